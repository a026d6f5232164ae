use super::*;
use net::linking::{Railway, Retirement};
use net::{Authority, Directory, Host};
use tempfile::TempDir;

/// The keys of two areas that are linked.
struct Keys {
    root: Authority,
    railway: Railway,
}

impl Keys {
    fn new() -> Self {
        let root = Authority::new().unwrap();
        Self { railway: Railway::of(&root), root }
    }

    fn bundle(&mut self, area: &str, incarnation: u64) -> Authority {
        let mut authority = Authority::new().unwrap();
        authority.link_secret = self.root.link_secret;
        self.railway =
            self.railway.clone().with(area, incarnation, [&authority, &self.root]).unwrap();
        authority
    }

    fn start(&self, area: &str, credentials: Credentials, peers: &[&Machine]) -> Machine {
        let linked = ["east", "west"].map(String::from).into();
        let trust = Trust { area: area.into(), linked, railway: self.railway.clone() };
        let dir = tempfile::tempdir().unwrap();
        let network = LinkNetwork {
            trust: vec![serde_json::to_string(&trust).unwrap()],
            notices: Vec::new(),
            moves: Some(dir.path().join("moves.json")),
            listen: "127.0.0.1:0".parse().unwrap(),
            own: ("127.0.0.1".into(), 0),
            peers: peers.iter().map(|it| it.wire.peers[0].address.clone()).collect(),
        };
        let mut wire = Wire::new(dir.path(), credentials).unwrap();
        wire.follow(Some(&network)).unwrap();
        Machine { wire, network, dir }
    }
}

struct Machine {
    wire: Wire,
    network: LinkNetwork,
    dir: TempDir,
}

fn admit(authority: &Authority, number: u32) -> Credentials {
    authority.admit(number, &mut Host::default()).unwrap()
}

/// All send their positions to all that they know. Gives who the first hears, and for which area it takes them.
fn exchange(machines: &mut [&mut Machine]) -> Vec<(u8, String)> {
    let mut heard = Vec::new();
    for (Machine { wire, .. }, position) in machines.iter_mut().zip(0..) {
        let cells = wire.receive().into_iter().filter(|_| position == 0);
        heard.extend(cells.map(|(host, cell)| (cell[0], wire.hosts.areas[host].clone())));
        (1..wire.peers.len()).for_each(|host| wire.send(&(host, vec![position])));
    }
    heard.sort();
    heard.dedup();
    heard
}

/// Waits until the first machine hears just these, twenty times in a row.
#[track_caller]
fn assert_settles(machines: &mut [&mut Machine], expected: &[(u8, &str)]) {
    let (began, mut in_a_row) = (Instant::now(), 0);
    while in_a_row < 20 {
        let heard = exchange(machines);
        let is_right = heard.iter().map(|it| (it.0, &*it.1)).eq(expected.iter().copied());
        in_a_row = if is_right { in_a_row + 1 } else { 0 };
        assert!(began.elapsed() < Duration::from_secs(60), "it hears {heard:?}");
    }
}

#[test]
fn another_area_stops_hearing_a_host_that_has_been_replaced_or_retired() {
    let mut keys = Keys::new();
    let [east, west] = ["east", "west"].map(|it| keys.bundle(it, 1));
    let mut reader = keys.start("east", admit(&east, 0), &[]);
    let [mut sound, mut stolen, mut left] =
        [0, 1, 2].map(|it| keys.start("west", admit(&west, it), &[&reader]));
    let all = &mut [&mut reader, &mut sound, &mut stolen, &mut left];
    assert_settles(all, &[(1, "west"), (2, "west"), (3, "west")]);

    let mut successor = Host { generation: 1, ..Host::default() };
    west.admit(1, &mut successor).unwrap();
    let directory = Directory { moves: all[1].network.moves.clone(), ..Directory::of([].into()) };
    assert_eq!(directory.learn(&[(1, successor.clone())].into()).unwrap(), [1]);
    assert_settles(all, &[(1, "west"), (3, "west")]);

    // The second change follows a putting back of the first.
    let mut last = None;
    for (retired, heard) in [(&[2][..], &[(1, "west")][..]), (&[], &[(1, "west"), (3, "west")])] {
        let retirement =
            Retirement::of(&retired.iter().copied().collect(), last.as_ref(), &west).unwrap();
        let notice = Notice::Retirement("west".into(), last.insert(retirement).clone());
        let Machine { wire, network, .. } = all[1];
        network.notices = vec![serde_json::to_string(&notice).unwrap()];
        wire.follow(Some(network)).unwrap();
        assert_settles(all, heard);
    }
}

/// Release 0.5.0 made such areas, and a restored one looks like the one that it has replaced.
#[test]
fn an_area_that_no_root_has_signed_is_believed_only_under_a_plan_that_names_it() {
    let mut keys = Keys::new();
    let [east, west] = ["east", "west"].map(|it| admit(&keys.bundle(it, 1), 0));
    let mut named = Railway::of(&keys.root);
    named.add(&Railway::default().only("east", &east));
    named.add(&Railway::default().only("west", &west));
    keys.railway = Railway::default();
    let mut old = keys.start("west", west.clone(), &[]);
    let mut reader = keys.start("east", east.clone(), &[&old]);
    old.network.peers.insert(reader.wire.peers[0].address.clone());
    old.wire.follow(Some(&old.network)).unwrap();
    (0..200).for_each(|_| assert_eq!(exchange(&mut [&mut reader, &mut old]), []));

    keys.railway = named;
    let mut reader = keys.start("east", east, &[]);
    let mut source = keys.start("west", west, &[&reader]);
    assert_settles(&mut [&mut reader, &mut source], &[(1, "west")]);
}

#[test]
fn a_host_cannot_pass_for_one_of_another_area_nor_use_anothers_card() {
    let mut keys = Keys::new();
    let [east, west] = ["east", "west"].map(|it| keys.bundle(it, 1));
    let mut reader = keys.start("east", admit(&east, 0), &[]);
    let mut sound = keys.start("west", admit(&west, 0), &[&reader]);
    let [mut liar, mut thief] = [1, 2].map(|it| keys.start("west", admit(&east, it), &[&reader]));
    (thief.wire.card, thief.wire.peers[0].key) = (sound.wire.card.clone(), sound.wire.peers[0].key);
    let mut forged = Keys::new();
    forged.root.link_secret = keys.root.link_secret;
    let rival = forged.bundle("west", 2);
    forged.railway.add(&keys.railway);
    let mut forger = forged.start("west", admit(&rival, 0), &[&reader]);
    assert_settles(
        &mut [&mut reader, &mut sound, &mut liar, &mut thief, &mut forger],
        &[(1, "west")],
    );
    assert!(
        [liar, thief, forger].iter().all(|it| it.wire.others().count() == 1),
        "they sent nothing"
    );
}

#[test]
fn an_abandoned_incarnation_is_reported_and_stays_shut_out_through_a_restart() {
    let mut keys = Keys::new();
    let [east, west] = ["east", "west"].map(|it| keys.bundle(it, 1));
    let mut old = keys.start("west", admit(&west, 0), &[]);
    let mut reader = keys.start("east", admit(&east, 0), &[&old]);
    assert_settles(&mut [&mut reader, &mut old], &[(1, "west")]);
    assert_eq!(reader.wire.abandoned(), None);

    let restored = keys.bundle("west", 2);
    let mut new = keys.start("west", admit(&restored, 0), &[&reader]);
    assert_settles(&mut [&mut reader, &mut old, &mut new], &[(2, "west")]);

    let began = Instant::now();
    let is_in_time = || began.elapsed() < Duration::from_secs(60);
    while Archive::open(reader.dir.path()).unwrap().1 != reader.wire.register.notices() {
        assert!(is_in_time(), "its notices are not stored");
        std::thread::sleep(ROUND / 20);
    }
    reader.wire = Wire::new(reader.dir.path(), reader.wire.credentials.clone()).unwrap();
    reader.wire.follow(Some(&reader.network)).unwrap();
    while reader.wire.abandoned().is_none() {
        assert!(is_in_time() && exchange(&mut [&mut reader, &mut old]).is_empty());
    }
    assert_settles(&mut [&mut reader, &mut old], &[]);
}
