//! A count of saved ticks is never below what any client has been shown.

use crate::support::{PATIENCE, Sandbox, eventually};
use deploy::api::Action;
use recorder::api::{STATUS, Status};

/// What one recorder says of the first stream.
fn count_at(cluster: &deploy::Cluster, seat: usize) -> Option<u64> {
    let (client, recorder) = (cluster.client().unwrap(), cluster.manifest.zones[0][seat].endpoint);
    let status = client.get_json::<Status>(recorder, STATUS, PATIENCE);
    let columns = net::runtime().unwrap().block_on(status).ok()?.columns;
    columns.iter().find(|it| it.column == volumes::Column::Output(0))?.next
}

/// Ticks that only one recorder knows to be saved are not shown on its word. They are not taken for lost while it is
/// down, and are shown once these orders have brought a second back.
fn assert_lone_ticks_last(orders: &[(Action, &str)]) {
    let site = Sandbox::new();
    site.write("model.lus", "node main(x: int) returns (y: int); let y = 0 -> pre y + 1; tel");
    let _run = site.start("model.lus --controllers 1 --random-inputs");
    let counts = || {
        let stdout = |command: &str| {
            let output = site.output(&format!("{command} --dir run"));
            assert!(matches!(output.status.code(), Some(0 | 1)), "{command}: {output:?}");
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        };
        let rows = |command| Some(stdout(command)?.lines().count() as u64 - 1);
        let backed_up = || {
            stdout("backup --out copy")?;
            Some(site.ok("export --dir copy").lines().count() as u64 - 1)
        };
        // Each may wait for 5 s before it fails.
        std::thread::scope(|scope| {
            let [export, replay] = ["export", "replay"].map(|it| scope.spawn(move || rows(it)));
            [site.saved("run"), backed_up(), export.join().unwrap(), replay.join().unwrap()]
        })
    };
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let column = volumes::Column::Output(0);
    let count_of = |seat| count_at(&cluster, seat);
    eventually("the third has a tick", || count_of(2).filter(|&it| it > 0));
    // The first recorder alone hears both receipts of the commits that it makes with the second.
    site.order("run", Action::Cut { outgoing: true, incoming: true }, "rec-0c");
    site.order("run", Action::Cut { outgoing: true, incoming: false }, "rec-0a");
    let (shown, lone) = eventually("there are lone ticks", || {
        let lone = count_of(0)?;
        let shared = client::Archive::new(&cluster).count_by_all(column).unwrap()?;
        (lone > shared + 10).then_some((shared, lone))
    });
    let watched = site.ok(&format!("watch --dir run --cursor cursor --to {shown}"));
    assert!(watched.ends_with(&format!("y {0} {0}\n", shown - 1)), "{watched}");
    let before = Some(lone);
    // Two have given receipts for the lone ticks, and a reader cannot tell whether those have reached a driver.
    let beside_two = counts();
    assert!(beside_two.iter().flatten().all(|&it| it >= lone), "{beside_two:?} after {lone}");
    assert_eq!(
        site.ok(&format!("export --dir run --to {shown}")).lines().count() as u64,
        shown + 1
    );

    site.order("run", Action::Hold, "rec-0a");
    let watch = site.spawn("watch --dir run --cursor cursor");
    // The other two cannot tell whether it has shown its lone ticks together with one of them.
    let beside_none = counts();
    assert!(beside_none.iter().flatten().all(|&it| it >= lone), "{beside_none:?} after {lone}");
    site.ok("export --dir run --to 1");
    assert!(
        std::iter::from_fn(|| watch.line()).any(|it| it.contains("stalled")),
        "{}",
        watch.stderr()
    );
    orders.iter().for_each(|&(action, node)| site.order("run", action, node));
    assert!(
        std::iter::from_fn(|| watch.line()).any(|it| it.starts_with("y ")),
        "{}",
        watch.stderr()
    );
    eventually("the count is back", || site.saved("run").filter(|&it| Some(it) >= before));
    assert!(eventually("all give a count", || counts().into_iter().min().flatten()) >= lone);
}

#[test]
fn lone_ticks_last_when_the_recorder_that_knew_of_them_comes_back() {
    assert_lone_ticks_last(&[
        (Action::Restart, "rec-0a"),
        (Action::Heal, "rec-0a"),
        (Action::Heal, "rec-0c"),
    ]);
}

#[test]
fn lone_ticks_last_when_only_a_recorder_that_is_behind_comes_back() {
    assert_lone_ticks_last(&[(Action::Heal, "rec-0c")]);
}

#[test]
fn two_recorders_give_counts_while_streams_move_and_once_their_controller_has_died() {
    let site = crate::fixture::sandbox();
    let _run = site.start("model.lus --placement placement.csv --random-inputs");
    for node in ["rec-0a", "c0"] {
        site.order("run", Action::Hold, node);
        let saved = eventually("status counts", || site.saved("run"));
        assert!(site.ok("export --dir run").lines().count() as u64 > saved);
    }
}

#[test]
fn early_ticks_are_exported_beside_a_dead_recorder_and_a_recorder_that_stays_behind() {
    let site = Sandbox::new();
    site.write("model.lus", "node main(x: int) returns (y: int); let y = 0 -> pre y + 1; tel");
    let _run = site.start("model.lus --controllers 1 --random-inputs");
    site.await_saved(1);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    eventually("each has two ticks", || {
        (0..3).all(|seat| count_at(&cluster, seat) > Some(1)).then_some(())
    });
    site.order("run", Action::Cut { outgoing: true, incoming: true }, "rec-0c");
    site.await_more("run", 20);
    site.order("run", Action::Hold, "rec-0a");
    assert_eq!(site.ok("export --dir run --to 2"), "tick,y\n0,0\n1,1\n");
}
