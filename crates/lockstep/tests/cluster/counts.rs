//! A count of saved ticks never falls.

use crate::fixture::await_standstill;
use crate::support::{Sandbox, eventually};
use deploy::api::Action;

/// Ticks that only one recorder knows to be saved are not counted, and not taken for lost, while that one is down
/// and once these orders have brought a second back.
fn assert_lone_ticks_last(orders: &[(Action, &str)]) {
    let site = Sandbox::new();
    site.write("model.lus", "node main(x: int) returns (y: int); let y = 0 -> pre y + 1; tel");
    let _run = site.start("model.lus --controllers 1 --random-inputs");
    let exported = || {
        let output = site.output("export --dir run");
        output
            .status
            .success()
            .then(|| output.stdout.iter().filter(|&&it| it == b'\n').count() as u64 - 1)
    };
    // The first recorder alone hears both receipts of the commits that it makes with the second.
    site.order("run", Action::Cut { outgoing: true, incoming: true }, "rec-0c");
    site.order("run", Action::Cut { outgoing: true, incoming: false }, "rec-0a");
    await_standstill(&site);
    let watch = site.spawn("watch --dir run --cursor cursor --latest");
    eventually("the watch has noted its place", || {
        let cursor = std::fs::read_to_string(site.path("cursor")).ok()?;
        cursor.contains('-').then_some(())
    });
    drop(watch);
    let before = site.saved("run").max(exported());

    site.order("run", Action::Hold, "rec-0a");
    let watch = site.spawn("watch --dir run --cursor cursor");
    for after in [site.saved("run"), exported()] {
        assert!(after.is_none() || after >= before, "{after:?} after {before:?}");
    }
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
