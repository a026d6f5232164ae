//! Damaged, forged, foreign and replayed datagrams, and replaced hosts.

use crate::world::{MS, World, first_byte, key};
use node::medium::{Counts, Station};
use port::Cells;
use rand::Rng;
use rand::seq::SliceRandom;
use std::net::SocketAddr;

/// Traffic of a start and of 20 values, the last of which is 20.
fn recorded(world: &mut World) -> Vec<(SocketAddr, Vec<u8>)> {
    world.recording = Some(Vec::new());
    for value in 1..=20 {
        world.write_all(value, 30);
        world.run(10 * MS);
        if value % 6 == 0 {
            world.restart(usize::from(value / 6) % world.segments);
        }
    }
    assert!(world.all_see(20));
    world.recording.take().unwrap()
}

fn refused(counts: Counts) -> u64 {
    counts.forged + counts.foreign + counts.replayed
}

#[test]
fn damaged_datagrams_change_nothing_and_are_all_counted() {
    let mut world = World::running(2, 2, 1);
    let before = refused(world.counts(0));
    world.conditions.loss = 1.0;
    world.recording = Some(Vec::new());
    world.write_all(9, 30);
    world.run(3 * MS);
    let to = world.sites[0].config.listen;
    let (_, sound) = world.recording.take().unwrap().into_iter().find(|it| it.0 == to).unwrap();
    let flipped = |bit: usize| {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    };
    let mut damaged: Vec<Vec<u8>> = (0..sound.len() * 8).map(flipped).collect();
    damaged.extend((0..sound.len()).map(|length| sound[..length].to_vec()));
    damaged.extend((1..2_000).map(|more| [&sound[..], &vec![0; more]].concat()));
    damaged.iter().for_each(|datagram| world.inject(to, datagram));
    assert_eq!(refused(world.counts(0)) - before, damaged.len() as u64);
    assert_eq!(world.seen(2, 0), 0);
    world.inject(to, &sound);
    assert_eq!(world.seen(2, 0), 9);
}

#[test]
fn another_key_or_run_is_not_heard() {
    // Site 2 is a host of the same deployment, which may not speak for site 1.
    for (key, run) in [(key(8), 1), (key(2), 1), (key(1), 2)] {
        let mut world = World::stopped(3, 1, 2);
        (world.sites[1].config.key, world.sites[1].config.run) = (key, run);
        (0..2).for_each(|site| world.restart(site));
        world.write_all(1, 8);
        world.run(500 * MS);
        let counts = world.counts(0);
        assert!(counts.forged > 0 && counts.forged == counts.received);
        assert_eq!((world.seen(0, 1), world.seen(1, 0)), (0, 0));
    }
}

#[test]
fn no_datagram_shows_a_cell() {
    let traffic = recorded(&mut World::running(2, 2, 1));
    let shows = |bytes: &[u8]| bytes.windows(8).any(|it| it.iter().all(|&byte| byte == it[0]));
    assert!(traffic.len() > 40 && !traffic.iter().any(|(_, datagram)| shows(datagram)));
}

#[test]
fn a_medium_whose_wall_clock_has_gone_back_is_heard_at_once() {
    let mut world = World::running(2, 1, 1);
    for value in 1..10 {
        world.wall_clock_ns /= 2;
        world.restart(usize::from(value % 3 == 0));
        world.write_all(value, 8);
        world.expect_all(value, 8);
    }
}

#[test]
fn datagrams_sent_to_the_wrong_medium_are_counted_as_foreign() {
    let mut world = World::running(3, 1, 3);
    let here = world.sites[0].config.listen;
    let mut others = recorded(&mut world);
    others.retain(|(to, _)| *to != here);
    others.iter().for_each(|(_, datagram)| world.inject(here, datagram));
    assert_eq!(world.counts(0).foreign, others.len() as u64);
    assert!(world.all_see(20));
}

#[test]
fn replays_neither_undo_nor_delay_a_value_whoever_restarts() {
    for seed in 0..10 {
        let mut world = World::running(2, 2, seed);
        let mut replays = recorded(&mut world);
        for value in 21..40 {
            world.recording = Some(Vec::new());
            if world.rng.random() {
                let site = world.rng.random_range(0..2);
                world.restart(site);
            }
            world.write_all(value, 30);
            for _ in 0..8 {
                replays.shuffle(&mut world.rng);
                for (to, datagram) in &replays[..100.min(replays.len())] {
                    world.inject(*to, datagram);
                    assert!(world.pairs().all(|(from, to)| world.seen(from, to) >= value - 1));
                }
                world.run(MS);
            }
            assert!(world.all_see(value), "seed {seed}, value {value}");
            replays.extend(world.recording.take().unwrap());
        }
        assert!(world.counts(0).replayed > 100);
    }
}

/// A key exchange allocates, and nothing else that a medium does with a frame.
#[test]
fn a_forged_handshake_costs_no_key_exchange() {
    let mut world = World::running(2, 1, 1);
    let to = world.sites[0].config.listen;
    world.run(50 * MS);
    world.conditions.loss = 1.0;
    world.recording = Some(Vec::new());
    world.restart(1);
    world.run(5 * MS);
    let (_, sound) = world.recording.take().unwrap().into_iter().find(|it| it.0 == to).unwrap();
    let flipped = |at: usize| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat();
    let forged = Vec::from_iter((7..sound.len()).map(flipped));
    let (now_ns, medium) = (world.now_ns, world.sites[0].medium.as_mut().unwrap());
    let mut wire = |_, _: &[u8]| panic!("a forgery was answered");
    let receive = || forged.iter().for_each(|it| medium.receive(now_ns, it, &mut wire));
    assert_eq!(allocation_counter::measure(receive).count_total, 0);
    assert_eq!(world.counts(0).forged, forged.len() as u64);
}

#[test]
fn recorded_handshakes_cost_only_a_few_key_exchanges_at_each_refresh() {
    let mut world = World::running(2, 1, 1);
    world.recording = Some(Vec::new());
    for _ in 0..50 {
        world.restart(1);
        world.run(10 * MS);
    }
    let (replays, before) = (world.recording.take().unwrap(), world.counts(0).greetings);
    replays.iter().for_each(|(to, datagram)| world.inject(*to, datagram));
    assert!(world.counts(0).greetings - before <= 4);
}

#[test]
fn a_held_back_handshake_of_a_dead_boot_does_not_displace_the_live_one() {
    let mut world = World::running(2, 1, 4);
    world.run(50 * MS);
    // The test carries the datagrams itself, and keeps the dead boot's proof for later.
    world.conditions.loss = 1.0;
    world.restart(1);
    world.recording = Some(Vec::new());
    world.run(2 * MS);
    for _ in ["initiation", "response"] {
        let sent = world.recording.replace(Vec::new()).unwrap();
        sent.iter().for_each(|(to, datagram)| world.inject(*to, datagram));
    }
    let held = world.recording.take().unwrap();
    assert!(!held.is_empty());
    world.conditions.loss = 0.0;
    world.restart(1);
    world.run(10 * MS);
    held.iter().for_each(|(to, datagram)| world.inject(*to, datagram));
    world.write_all(1, 8);
    world.expect_all(1, 3);
}

#[test]
fn a_replacement_is_heard_once_the_directory_has_it_and_the_old_key_never_again() {
    const NEW: usize = 3;
    let mut world = World::running(3, 1, 5);
    let replays = recorded(&mut world);
    world.add_site(1, 1);
    world.restart(NEW);
    world.sites[NEW].nodes[0].write(0, &[30]);
    world.run(100 * MS);
    assert_eq!(world.seen(1, 0), 20);
    let [old, new] = [1, NEW].map(|site| {
        let config = &world.sites[site].config;
        Station::new(1, &config.directory.hosts[&1], Some(config.listen))
    });
    let tell = |world: &mut World, site: usize, station| {
        world.sites[site].medium.as_mut().unwrap().locate(station);
    };
    tell(&mut world, 0, new);
    world.run(10 * MS);
    assert_eq!((first_byte(&mut world.sites[NEW].nodes[0], 0), world.seen(1, 0)), (20, 30));

    tell(&mut world, 0, old);
    // The old machine is refused even if it claims the new generation.
    for generation in [0, 1] {
        world.sites[1].config.directory.hosts.get_mut(&1).unwrap().generation = generation;
        world.restart(1);
        world.node(1).write(0, &[99]);
        replays.iter().for_each(|(to, datagram)| world.inject(*to, datagram));
        world.run(300 * MS);
        assert_eq!(world.seen(1, 0), 30);
    }
    assert!(world.counts(0).fenced > 0);
    assert_eq!(world.sites[0].report().links[0].peer, new);

    let twin = Station { tenure: net::Tenure { serial: 1, ..new.tenure }, ..new };
    tell(&mut world, NEW, twin);
    world.run(5 * MS);
    assert!(world.sites[NEW].medium.is_none());
    assert_eq!(world.sites[NEW].report().replaced_by, Some(twin));
}

/// Shakes hands with site 0 as site 1, and returns what sends it a frame's number and contents.
fn own_peer(world: &mut World) -> impl Fn(&mut World, u64, Vec<u8>) + use<> {
    use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit};
    use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
    let prologue = ("lockstep medium frames", port::PROTOCOL, 1u64, [1u32, 0]);
    let (prologue, own, theirs) =
        (postcard::to_stdvec(&prologue).unwrap(), key(1), key(0).public());
    let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
    let protocol = "Noise_KK_25519_AESGCM_SHA256".parse().unwrap();
    let builder = snow::Builder::with_resolver(protocol, Box::new(resolver));
    let builder = builder.prologue(&prologue).unwrap().local_private_key(&own.0).unwrap();
    let mut noise = builder.remote_public_key(&theirs.0).unwrap().build_initiator().unwrap();
    let (to, mut room) = (world.sites[0].config.listen, [0; 256]);
    let length = noise.write_message(&[], &mut room).unwrap();
    let material = postcard::to_stdvec(&(own.shared_with(&theirs), 1u64, [1u32, 0])).unwrap();
    let voucher = blake3::derive_key("lockstep medium vouchers, format 1", &material);
    let (voucher, mut stamp) = (Aes256GcmSiv::new(&voucher.into()), [1, 1, 1]);
    let tag =
        voucher.encrypt_inout_detached(&[0; 12].into(), &room[..length], (&mut stamp[..]).into());
    let message = [&room[..length], &stamp, &tag.unwrap()].concat();
    world.recording = Some(Vec::new());
    world.inject(to, &[&[1, 0, 0, 0, 0, 0, message.len() as u8], &message[..]].concat());
    noise.read_message(&world.recording.take().unwrap()[0].1[10..][..length], &mut room).unwrap();
    let envelope = [&[1, 0, 0, 0, 2], &noise.get_handshake_hash()[..4]].concat();
    let cipher = Aes256GcmSiv::new(&noise.dangerously_get_raw_split().0.into());
    move |world, number, mut bytes| {
        let envelope = postcard::to_extend(&number, envelope.clone()).unwrap();
        let nonce: [u8; 12] = [&number.to_le_bytes()[..], &[0; 4]].concat().try_into().unwrap();
        let tag = cipher.encrypt_inout_detached(&nonce.into(), &envelope, (&mut bytes[..]).into());
        let length = [bytes.len() as u8 + 16];
        world.inject(to, &[&envelope, &length[..], &bytes, &tag.unwrap()].concat());
    }
}

/// Only a medium whose memory has been put back gets such a receipt.
#[test]
fn a_receipt_for_a_frame_that_was_never_sent_ends_the_keys() {
    for (highest, last_seen) in [(0, 8), (100, 7)] {
        let mut world = World::stopped(2, 1, 1);
        world.restart(0);
        let send = own_peer(&mut world);
        for (number, highest, value) in [(1, highest, 7), (2, 0, 8)] {
            send(&mut world, number, vec![highest, 0, 0, 1, 0, 0, 0, 1, value]);
            world.run(5 * MS);
        }
        assert_eq!(world.seen(1, 0), last_seen);
    }
}

/// A peer with a true key encrypts nonsense, to reach the code behind the cipher.
#[test]
fn no_authentic_datagram_however_malformed_makes_a_medium_panic() {
    let mut accepted = 0;
    for seed in 0..200 {
        let mut world = World::stopped(2, 2, seed);
        world.restart(0);
        world.write_all(1, 30);
        let send = own_peer(&mut world);
        for serial in 1..=500 {
            let mut bytes =
                [&[0, 2, 0, 1, 0, 1, 9, 9, 2, 1, 0, 1, 0, 5][..], &[0, 3, 7, 7, 7], &[3, 2, 7, 7]]
                    .concat();
            // A receipt for a frame that was never sent ends the session, so that comes last.
            for _ in 0..world.rng.random_range(1..4) {
                let at = world.rng.random_range(usize::from(serial < 490)..=bytes.len());
                let end = bytes.len().min(at + world.rng.random_range(0..3));
                let filler = [0, 0xFF, world.rng.random()][world.rng.random_range(0..3)];
                bytes.splice(at..end, vec![filler; [0, 1, 1, 9][world.rng.random_range(0..4)]]);
            }
            let number = if serial < 490 { serial } else { u64::MAX - 501 + serial };
            send(&mut world, number, bytes);
            world.run(MS / 10);
        }
        let counts = world.counts(0);
        accepted += counts.received - counts.forged - counts.replayed;
    }
    assert!(accepted > 10_000, "the mutations no longer get past the cipher");
}
