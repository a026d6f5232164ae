//! The saved times decide on stalls.

use super::*;
use client::{Known, Lull};
use deploy::events::Notice;

/// Two streams of `c0` saved nothing in each of these times. All else is known from the first second to the 99th.
fn stalls(lulls: &[(u64, Option<u64>)], is_seam: bool, hosts: [&[(u64, Fact)]; 2]) -> Vec<String> {
    let observations = [written_by("east", hosts[0]), written_by("west", hosts[1])].concat();
    stalls_beside(lulls, is_seam, &observations)
}

fn stalls_beside(
    lulls: &[(u64, Option<u64>)],
    is_seam: bool,
    observations: &[Observation],
) -> Vec<String> {
    let owner = (0, 0);
    let lull = |&(from, to): &(u64, Option<u64>)| {
        let (from_ms, to_ms) = (TODAY + from, to.map(|it| TODAY + it));
        (Lull { owner, heir: owner, from_ms, to_ms, is_seam }, 2)
    };
    let zone_ms = TODAY + 99_000;
    let known = Known { from_ms: TODAY + 1_000, to_ms: Some(zone_ms), zone_ms };
    let lulls = Lulls {
        all: lulls.iter().map(lull).collect(),
        known: [(owner, known)].into(),
        failure: None,
    };
    let Events(all) = with_context(&ALL, observations, Grouping::Together, |all, context| {
        Events::along(all, &Timeline::of(all, context.running), &context, (&lulls, Some(0)))
    });
    all.into_iter().filter(|it| it.kind == "stall" || it.is_gap()).map(|it| it.text).collect()
}

fn noted(from: u64, to: u64) -> [(u64, Fact); 2] {
    [(from, waits("c0", 2, Awaited::Recorders)), (to, moved("c0"))]
}

#[test]
fn an_outage_that_no_host_has_noted_is_listed_with_any_fault_of_its_controller() {
    let lulls = [(10_000, Some(17_000)), (20_000, Some(22_000)), (30_000, None)];
    let died = [(20_100, mishap("c0+standby", Mishap::Died))];
    let expected = ["for 7 s", "for 2 s, after c0+standby died", "until now"];
    assert_eq!(
        stalls(&lulls, false, [&[], &died]),
        expected.map(|it| format!("2 streams stalled {it}"))
    );
}

#[test]
fn a_note_gives_only_the_cause_where_the_times_are_known() {
    let expected = ["2 streams stalled for 7 s, waiting for the recorders"];
    for east in [&noted(14_000, 15_500)[..], &noted(10_000, 50_000), &noted(10_000, 0)[..1]] {
        assert_eq!(stalls(&[(10_000, Some(17_000))], false, [east, &[]]), expected);
        let mut other = east.to_vec();
        other[0].1 = stalled("c0", 1, 2);
        assert_eq!(stalls(&[], false, [&other, &[]]), [""; 0]);
    }
    for unknown in [noted(500, 7_500), noted(99_000, 106_000)] {
        assert_eq!(stalls(&[], false, [&unknown, &[]]), expected);
    }
}

#[test]
fn a_wait_for_the_recorders_begins_as_noted_since_one_recorder_goes_on_dating_values() {
    let line = |seconds| format!("2 streams stalled for {seconds} s, waiting for the recorders");
    assert_eq!(stalls(&[], false, [&noted(10_000, 12_100), &[]]), [line(2)]);
    let (first, later) = ((11_200, Some(14_000)), (30_000, Some(32_000)));
    let crash = [noted(10_000, 0)[0].clone(), (13_000, started())];
    for east in [&noted(10_000, 14_100)[..], &noted(10_000, 20_000), &crash] {
        assert_eq!(stalls(&[first], false, [east, &[]]), [line(4)]);
    }
    assert_eq!(stalls(&[first, later], false, [&noted(10_000, 50_000), &[]]), [line(4), line(2)]);
}

#[test]
fn a_note_from_before_the_known_times_is_not_listed_beside_the_lull_that_covers_it() {
    let east = [(700, stalled("c0", 1, 2)), (6_000, moved("c0"))];
    let west = [(800, mishap("c3", Mishap::Died))];
    let lines = stalls(&[(200, Some(6_000))], false, [&east, &west]);
    assert!(
        matches!(&lines[..], [only] if only.starts_with("2 streams stalled for 6 s")),
        "{lines:?}"
    );
}

#[test]
fn neither_a_stop_of_all_hosts_nor_a_clock_makes_an_outage() {
    let (lull, none) = ([(10_000, Some(21_000))], [""; 0]);
    let down = [(10_100, Fact::Stopped), (20_000, started())];
    assert_eq!(stalls(&lull, false, [&down, &down]), none);
    assert_eq!(stalls(&lull, false, [&down, &[]]).len(), 1);
    assert_eq!(stalls(&lull, true, [&[], &[]]), none);
    let step = |by_ms| [(21_200, Fact::Notice(Notice::ClockStepped { by_ms }))];
    assert_eq!(stalls(&lull, false, [&step(11_000), &[]]), none);
    assert_eq!(stalls(&[], false, [&noted(20_000, 23_000), &step(-3_000)]).len(), 1);
}

#[test]
fn a_time_with_no_leader_is_a_gap_only_where_the_saved_times_do_not_tell() {
    let vacancy = |at: u64, more: &[(u64, Fact)]| {
        let lead = |node: &str, at| Fact::Leading { node: node.into(), term: term(at), streams: 2 };
        let deposed = Fact::Deposed { node: "c0".into(), failing: None };
        let east = [&[(500, lead("c0", 1)), (at, deposed)], more].concat();
        stalls(&[], false, [&east, &[(at + 6_000, lead("c0+standby", 2))]])
    };
    let gap = ["streams of c0 may have stalled for up to 6 s, in which no instance kept the lead"];
    assert_eq!(vacancy(10_000, &[]), [""; 0]);
    assert_eq!(vacancy(120_000, &[]), gap);
    assert_eq!(
        vacancy(10_000, &[(17_000, Fact::Notice(Notice::ClockStepped { by_ms: -6_000 }))]),
        gap
    );
}

#[test]
fn a_clock_that_was_wrong_for_a_moment_leaves_the_times_of_a_later_outage_alone() {
    let step = |at, by_ms| (at, Fact::Notice(Notice::ClockStepped { by_ms }));
    let wrong = [step(10_000, -600_000), step(15_000, 600_000)];
    assert_eq!(
        stalls(&[(35_000, Some(39_000))], false, [&[], &wrong]),
        ["2 streams stalled for 4 s"]
    );
    for false_lull in [(10_000, Some(610_000)), (609_000, Some(612_000))] {
        assert_eq!(stalls(&[false_lull], false, [&[], &wrong]), [""; 0]);
    }
}

#[test]
fn a_clock_that_has_been_put_right_but_for_some_milliseconds_hides_no_later_outage() {
    let step = |at, by_ms| (at, Fact::Notice(Notice::ClockStepped { by_ms }));
    for (left_ms, lines) in [(1, 1), (-200, 1), (3_000, 0)] {
        let later = (30_000, Fact::Command(Command::plain("prune")));
        let mut west =
            written_by("west", &[step(10_000, -600_000), step(15_000, 600_000 + left_ms), later]);
        for (it, ahead_ms) in west.iter_mut().rev().zip([left_ms, left_ms, -600_000]) {
            it.time_ms = it.time_ms.saturating_add_signed(ahead_ms);
            it.stamp.as_mut().unwrap().ahead_ms = ahead_ms;
        }
        let all = [written_by("east", &[]), west].concat();
        assert_eq!(stalls_beside(&[(35_000, Some(39_000))], false, &all).len(), lines, "{left_ms}");
    }
}
