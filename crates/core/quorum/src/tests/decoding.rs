//! Sizes, and bytes that no node of ours would write.

use super::zone::{Message, Zone};
use crate::epoch::{Epoch, Rank};
use crate::frames::{Call, Control, Demand, Holding, Promise, RUN_HEAD, Rest, Run, Status};
use crate::message::{Answer, Route, Source, Suffix};
use crate::wiring::LOGS_PER_CELL;
use crate::{
    Address, Claim, Digest, Entry, LogMeta, MAX_ENTRY, MAX_MESSAGE, Prefix, Reply, SEATS, Tuning,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use std::time::Duration;

fn size(value: &impl serde::Serialize) -> usize {
    postcard::to_stdvec(value).unwrap().len()
}

#[test]
fn the_largest_of_everything_fits() {
    let most = u64::MAX;
    let epoch = Epoch { counter: most, nonce: most };
    let (rank, starts) = (Rank { epoch, length: most }, [most; SEATS]);
    let era = epoch.tag();
    let digest = Digest(most);
    let before = Prefix { length: most, digest };
    let committed = Claim { epoch, length: most, digest: Some(digest) };
    let read = Demand::Read { from: Some(most), committed, clock: Some(u32::MAX) };
    let lamps = crate::Lamps {
        epoch: crate::Lamps::LAST_EPOCH,
        streams: most,
        wiring: (1 << crate::Lamps::WIRING_BITS) - 1,
    };
    let note = crate::Note {
        lacks: crate::Lacks { inputs: crate::Lacks::MOST_INPUTS, lamps: crate::Lacks::MOST_LAMPS },
        unheard: crate::Unheard::new(Some(usize::MAX)),
        lamps,
        timing: crate::Timing::Away,
        is_strained: true,
    };
    for demand in [read, Demand::Write { adopted: rank, digest, settled: most, era }] {
        assert!(
            size(&Control { epoch, demand, note, alert: u8::MAX, latest: epoch })
                <= crate::CONTROL_BYTES
        );
    }
    let promise = Some(Promise {
        epoch,
        era,
        replay_from: most,
        settled: most,
        gathered: most,
        silent_ms: u8::MAX,
    });
    let (clock, echo) = (Some(1 << 47), u8::MAX);
    let status = Status { call: Call::None, note, starts, rank, digest, promise, clock, echo };
    for status in [status, status.calling(Call::Alert(u8::MAX, era), note)] {
        assert!(size(&status) <= crate::STATUS_BYTES);
    }
    assert!(
        size(&Run {
            epoch,
            before,
            settled: most,
            seal: u32::MAX,
            rest: Rest::Ring(u32::MAX),
            beat: crate::beat::Beat::Late(u8::MAX, u8::MAX)
        }) <= RUN_HEAD
    );
    let mut holding = Vec::new();
    Holding {
        rank,
        digest: u32::MAX,
        is_receipt: true,
        leader: crate::Instance::Standby,
        suspects: true,
    }
    .put(&mut holding);
    assert!(size(&(era, starts)) + LOGS_PER_CELL * holding.len() <= crate::RECEIPTS_BYTES);

    let meta = LogMeta { promised: epoch, epoch, length: most, settled: most, partial: true };
    let suffixes =
        vec![
            Suffix { log: 1_000, meta, source: Source::After(before), entries: Vec::new() };
            1_000
        ];
    let from = Address { zone: u32::MAX, seat: 2 };
    let route = Route { from, to: from, attempt: epoch, sent: Duration::MAX };
    let last_entry = Entry { replay_from: most, digest, payload: vec![0; MAX_ENTRY] };
    let entries = Tuning::default().reply_bytes + size(&last_entry);
    let answer = Answer::Fetch { era: epoch, has_opened: true, suffixes };
    assert!(size(&Reply { route, answer }) + entries <= MAX_MESSAGE);
}

#[test]
fn what_a_writer_encodes_and_decodes_by_hand_has_postcards_bytes() {
    use crate::beat::Beat;
    for number in [0, 127, 128, 1 << 20, crate::epoch::MAX_COUNTER] {
        let (epoch, digest) = (Epoch { counter: number, nonce: !number }, Digest(number ^ 0x55));
        let before = Prefix { length: number + 1, digest };
        for rest in [Rest::NotShown, Rest::Ring(number as u32), Rest::WithPeers] {
            let counted = [Beat::Count, |it| Beat::Late(it, 7), Beat::Resign, Beat::Replaying]
                .map(|it| it(200));
            for beat in counted.into_iter().chain([Beat::None]) {
                let run = Run { epoch, before, settled: number + 2, seal: 0x0102_0384, rest, beat };
                let mut out = port::bytes::Pen { bytes: &mut [0; RUN_HEAD], at: 0 };
                run.put(&mut out);
                assert_eq!(out.written(), postcard::to_stdvec(&run).unwrap());
            }
        }
        let receipt = |step: u64| Status {
            starts: [number, 3, number],
            rank: Rank { epoch, length: number * step },
            digest: Digest(step),
            promise: None,
            echo: 200 + step as u8,
            clock: Some(-7 * step as i64),
            call: Call::None,
            note: Default::default(),
        };
        let [first, next] = [1, 2].map(|step| postcard::to_stdvec(&receipt(step)).unwrap());
        let [first, next] = [&first, &next].map(|it| crate::frames::Progress::split(it).unwrap());
        let mut status = receipt(1);
        status.advance(next.1);
        assert_eq!((first.0, status, first.2), (next.0, receipt(2), next.2));
    }
}

/// Overwrites some bytes, and may cut the rest short.
#[derive(Clone, Debug)]
struct Damage {
    bytes: Vec<(Index, u8)>,
    cut: Option<Index>,
}

impl Damage {
    fn any() -> impl Strategy<Value = Self> {
        let byte = prop_oneof![any::<u8>(), 0..4u8, Just(0xff)];
        (vec((any::<Index>(), byte), 0..12), proptest::option::weighted(0.2, any::<Index>()))
            .prop_map(|(bytes, cut)| Self { bytes, cut })
    }

    fn apply(&self, sample: &[u8]) -> Vec<u8> {
        let mut sample = sample.to_vec();
        for (place, byte) in &self.bytes {
            let place = place.index(sample.len() + 1);
            sample.splice(place..sample.len().min(place + 1), [*byte]);
        }
        sample.truncate(self.cut.map_or(usize::MAX, |cut| cut.index(sample.len() + 1)));
        sample
    }
}

/// A zone in the middle of a controller's start and a recorder's merge.
fn busy_zone(triggers: usize) -> Zone {
    let mut zone = Zone::running(2, 2);
    zone.boot_controller(0);
    zone.disks[0] = Default::default();
    zone.boot_recorder(0);
    zone.run(triggers);
    zone.step(0);
    zone
}

/// Gives one sample in every cell.
struct Noise<'a>(&'a [Vec<u8>]);

impl port::Port for Noise<'_> {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        Some(&self.0[cell])
    }

    fn show(&mut self, _: usize, payload: &[u8]) {
        assert!(payload.len() <= port::MAX_PAYLOAD);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn entries_come_out_of_their_frames_unchanged(
        entries in vec((any::<u64>(), vec(any::<u8>(), 0..=MAX_ENTRY)), 0..4),
        cut: Index,
    ) {
        let entries = entries.iter().scan(Digest(1), |before, (from, bytes)| {
            let entry = Entry::after(*before, *from, bytes);
            *before = entry.digest;
            Some(entry)
        });
        let mut framed = Vec::new();
        entries.clone().for_each(|entry| entry.frame(&mut framed));
        prop_assert!(Entry::unframe(Digest(1), &framed).eq(entries.clone()));
        let short: Vec<_> = Entry::unframe(Digest(1), &framed[..cut.index(framed.len() + 1)]).collect();
        prop_assert!(entries.take(short.len()).eq(short));
    }

    #[test]
    fn no_sample_or_message_makes_a_node_panic_or_break_its_store(
        triggers in 0..3usize,
        damages in vec((any::<Index>(), Damage::any()), 1..20),
    ) {
        let mut zone = busy_zone(triggers);
        let mut samples: Vec<_> = zone.cells.iter().map(|cell| cell.shown.clone()).collect();
        for (which, damage) in damages {
            let (cell, sample) = which.get(&zone.writes);
            samples[*cell] = damage.apply(sample);
            for message in std::mem::take(&mut zone.messages) {
                let bytes = postcard::to_stdvec(&message).unwrap();
                let damaged = postcard::from_bytes::<Message>(&damage.apply(&bytes));
                damaged.into_iter().filter(|m| m.seats()[1] < SEATS).for_each(|m| zone.deliver(m));
                zone.deliver(message);
            }
            for controller in zone.controllers.iter_mut().flatten() {
                controller.writer.sample(&mut Noise(&samples));
                controller.writer.show(&mut Noise(&samples));
            }
            for (process, disk) in zone.processes.iter_mut().flatten().zip(&mut zone.disks) {
                let requests = process.recorder.step(&mut Noise(&samples), disk, zone.now).unwrap();
                zone.messages.extend(requests.into_iter().map(Message::Request));
            }
        }
    }
}
