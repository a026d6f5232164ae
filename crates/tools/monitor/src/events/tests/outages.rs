//! Stalls, and hosts that fall silent. Controller n has the streams 10n and 10n + 1.

use super::*;
use deploy::events::{Lateness, Part, Standing};

fn silence(host: &str, from: u64, to: u64) -> Vec<(u64, Fact)> {
    let ended = Fact::SilenceEnded { host: host.into(), is_heard: true };
    vec![(from, Fact::Silent { host: host.into(), is_cut_off: false }), (to, ended)]
}

fn pause(node: &str, from: u64, to: u64) -> Vec<(u64, Fact)> {
    vec![(from, mishap(node, Mishap::Paused)), (to, recovered(node, Mishap::Paused))]
}

/// A witness's account. It goes on if `to` is 0.
fn account(controller: u32, [from, to]: [u64; 2], unheard: &[&str]) -> Vec<(u64, Fact)> {
    let streams = vec![10 * controller, 10 * controller + 1];
    let controllers = vec![Standing(controller, false, streams.clone())];
    let unheard = unheard.iter().map(|&it| it.into()).collect();
    let mut all = vec![(from, Fact::StreamsStood { plan: 0, controllers, unheard })];
    all.extend((to > 0).then_some((to, Fact::StreamsMoved { streams })));
    all
}

fn stood(controller: u32, from: u64, to: u64) -> Vec<(u64, Fact)> {
    account(controller, [from, to], &[])
}

fn waits(time: u64, node: &str, awaited: Awaited) -> Vec<(u64, Fact)> {
    vec![(time, Fact::Waits { nodes: vec![node.into()], awaited })]
}

fn died(time: u64, node: &str) -> Vec<(u64, Fact)> {
    vec![(time, mishap(node, Mishap::Died))]
}

fn stalls(east: &[Vec<(u64, Fact)>], west: &[Vec<(u64, Fact)>]) -> Vec<String> {
    texts("stall", &ALL, &east.concat(), &west.concat())
}

/// The start and end of each, where `west` and `north` are the witnesses.
fn spans(running: &[&str], west: &[(u64, Fact)], north: &[(u64, Fact)]) -> Vec<(u64, Option<u64>)> {
    let all = [written_by("west", west), written_by("north", north)].concat();
    let stalls =
        events(running, &all, Grouping::Together).into_iter().filter(|it| it.kind == "stall");
    Vec::from_iter(
        stalls.map(|it| (it.time_ms - TODAY, it.duration_ms.map(|ms| it.time_ms + ms - TODAY))),
    )
}

#[test]
fn the_stall_of_a_dead_hosts_streams_has_a_start_an_end_and_a_cause_even_without_a_quorum() {
    for unheard in [&[][..], &["east"]] {
        let west =
            [silence("east", 10_000, 18_000), account(0, [10_000, 19_000], unheard)].concat();
        let seen = |kind| texts(kind, &ALL, &[(17_500, started())], &west);
        assert_eq!(seen("stall"), ["2 streams stalled for 9 s, after host east fell silent"]);
        assert_eq!(seen("silence"), ["host east was silent to host west for 8 s"]);
    }
}

#[test]
fn a_recorders_host_that_is_cut_off_invents_no_stall() {
    let west = account(0, [10_000, 19_000], &["east"]);
    assert_eq!(texts("stall", &ALL, &[], &west), [""; 0]);
    assert!(texts("stall", &["west"], &[], &west)[0].ends_with(", as far as host west can tell"));
    assert_eq!(
        texts("stall", &ALL, &stood(0, 10_000, 12_000), &west),
        ["2 streams stalled for 2 s"]
    );
}

#[test]
fn a_cut_is_told_from_the_side_that_has_kept_its_recorders() {
    let mut west = silence("east", 10_000, 18_000);
    west[0].1 = Fact::Silent { host: "east".into(), is_cut_off: true };
    let told = |east: &[(u64, Fact)]| texts("silence", &ALL, east, &west);
    assert_eq!(
        told(&silence("west", 10_100, 18_100)),
        ["host west was silent to host east for 8 s"]
    );
    assert_eq!(told(&[]), ["host east was silent to host west for 8 s"]);
}

#[test]
fn witnesses_that_are_cut_off_from_each_other_bear_each_other_out() {
    let [east, west] = ["west", "east"].map(|it| account(0, [10_000, 19_000], &[it]));
    assert_eq!(stalls(&[east], &[west]), ["2 streams stalled for 9 s"]);
}

#[test]
fn a_stall_lasts_from_the_first_start_to_the_first_end_that_its_witnesses_give() {
    let (both, two) =
        (["west", "north"], [stood(0, 10_000, 14_000), stood(0, 20_000, 24_000)].concat());
    for asleep in [stood(0, 10_000, 33_000), stood(0, 10_100, 33_000), stood(0, 10_000, 0)] {
        assert_eq!(spans(&both, &two, &asleep), [(10_000, Some(14_000)), (20_000, Some(24_000))]);
    }
    let restarted =
        [stood(0, 10_000, 0), vec![(13_000, started())], stood(0, 13_200, 25_000)].concat();
    assert_eq!(spans(&both, &restarted, &stood(0, 10_100, 25_000)), [(10_000, Some(25_000))]);
    assert_eq!(spans(&["north"], &stood(0, 10_000, 0), &stood(0, 11_000, 0)), [(10_000, None)]);
}

#[test]
fn a_stop_ends_no_stall_and_makes_none() {
    let until_stop = |from| {
        texts("stall", &[], &[stood(0, from, 0), vec![(13_000, Fact::Stopped)]].concat(), &[])
    };
    assert_eq!(until_stop(10_000), ["2 streams stalled for at least 3 s"]);
    assert_eq!(until_stop(11_800), [""; 0]);
}

#[test]
fn a_stall_that_spreads_is_one_however_slowly() {
    let wave = Vec::from_iter(
        (0..4).map(|it| stood(it, 20_000 + 900 * u64::from(it), 23_000 + 900 * u64::from(it))),
    );
    assert_eq!(stalls(&[died(19_900, "c0")], &wave), ["8 streams stalled for 6 s, after c0 died"]);
    let slow = [stood(0, 20_000, 0), stood(2, 23_000, 0), stood(3, 40_000, 0)];
    assert_eq!(
        stalls(&[died(19_900, "c0")], &slow),
        ["6 streams stalled until now, after c0 died"]
    );
}

#[test]
fn a_stall_that_lasts_hides_no_later_one_and_no_other_fault() {
    let faults = [
        died(19_900, "c0"),
        pause("c2", 28_000, 32_000),
        waits(40_000, "c3", Awaited::Input("track".into())),
    ];
    let expected = [
        "2 streams stalled until now, after c0 died",
        "2 streams stalled for 4 s, after c2 was paused",
        "2 streams stalled until now, waiting for input track",
    ];
    assert_eq!(
        stalls(&faults, &[stood(0, 20_000, 0), stood(2, 28_010, 32_010), stood(3, 40_000, 0)]),
        expected
    );

    let together =
        [died(19_900, "c0"), died(20_300, "c1"), stood(0, 20_000, 0), stood(1, 20_310, 0)].concat();
    let of = |grouping| {
        Vec::from_iter(
            events(&ALL, &written_by("east", &together), grouping)
                .into_iter()
                .filter(|it| it.kind == "stall"),
        )
    };
    let [line] = &of(Grouping::Together)[..] else { panic!("they began and go on together") };
    assert_eq!(line.text, "4 streams stalled until now, after c0 died, and 1 other fault");
    assert_eq!((&line.nodes, of(Grouping::Apart).len()), (&vec!["c0".into(), "c1".into()], 2));
}

#[test]
fn no_stall_is_put_down_to_a_fault_that_was_over_or_that_a_standby_made_up_for() {
    let cause = |east: &[Vec<(u64, Fact)>], west: &[(u64, Fact)]| {
        stalls(east, &[stood(0, 20_000, 22_000), west.into()])[0]
            .replace("2 streams stalled for 2 s", "")
    };
    assert_eq!(cause(&[pause("c1", 19_500, 19_990)], &[]), "");
    assert_eq!(
        cause(&[pause("c1", 19_900, 20_600), pause("c2", 20_100, 21_800)], &[]),
        ", after c2 was paused"
    );
    assert_eq!(cause(&[died(19_000, "c1")], &[]), ", after c1 died");
    assert_eq!(cause(&[died(19_000, "c1")], &[(19_060, takeover("c1+standby", 2))]), "");
    assert_eq!(
        cause(&[died(20_000, "c0")], &[(22_000, takeover("c0+standby", 2))]),
        ", after c0 died"
    );
    let unread = waits(20_000, "c0", Awaited::Input("track".into()));
    assert_eq!(cause(&[died(19_900, "rec-0a"), unread.clone()], &[]), ", waiting for input track");
    assert_eq!(cause(&[died(19_900, "feed-0"), unread], &[]), ", after feed-0 died");
    assert_eq!(
        cause(&[waits(20_000, "c0", Awaited::Recorders)], &[]),
        ", waiting for the recorders"
    );
}

#[test]
fn a_frozen_host_is_the_cause_of_its_stall_and_of_its_takeovers() {
    let east = [(10_060, Fact::StoodStill { duration_ms: 8_000 }), (28_500, Fact::Replanned)];
    let stall = ["2 streams stalled for 8 s, after host east stood still"];
    assert_eq!(texts("stall", &ALL, &east, &stood(0, 10_000, 18_000)), stall);
    assert_eq!(
        texts("standstill", &ALL, &east, &[]),
        ["the supervisor of host east stood still for 8 s"]
    );
    let west = [(10_000, takeover("c0+standby", 2))];
    assert_eq!(texts("takeover", &ALL, &east, &west), ["c0: the leader's host fell silent"]);
}

#[test]
fn of_two_silent_hosts_a_stall_is_put_down_to_the_leaders() {
    let west = [
        silence("north", 10_000, 18_500),
        silence("east", 10_040, 18_000),
        stood(0, 10_000, 19_000),
    ];
    assert_eq!(stalls(&[], &west), ["2 streams stalled for 9 s, after host east fell silent"]);
}

#[test]
fn a_leaders_stall_in_an_earlier_release_counts_only_until_it_was_replaced() {
    let stalled =
        Fact::Stalled { node: "c0".into(), term: term(1), streams: 6, spell: 0, awaited: None };
    let seen = |time| {
        texts("stall", &ALL, &[(20_000, stalled.clone())], &[(time, takeover("c0+standby", 2))])
    };
    assert_eq!([19_000, 20_060, 23_000].map(seen), [&[][..], &[], &["6 streams stalled for 3 s"]]);
}

#[test]
fn both_accounts_of_a_stall_in_an_earlier_release_are_one() {
    let (node, host, awaited) = (|| "c0".into(), "east".into(), Some(Awaited::Recorders));
    let stalled = Fact::Stalled { node: node(), term: term(1), streams: 2, spell: 0, awaited };
    let east = vec![(10_020, stalled), (19_000, Fact::Moved { node: node(), spell: 0 })];
    let unsaved = Fact::Unsaved { controller: 0, term: term(1), host, streams: 2, is_sure: true };
    let west = [
        silence("east", 10_000, 18_000),
        vec![(10_000, unsaved), (19_000, Fact::Saved { controller: 0 })],
    ];
    let expected = ["2 streams stalled for 9 s, after host east fell silent"];
    assert_eq!(stalls(&[east, silence("west", 10_000, 18_000)], &west), expected);
}

#[test]
fn a_fall_names_a_fault_or_else_the_latest_host_link_or_disk() {
    let late = |part: Part, worst_ms| {
        vec![
            (9_000, Fact::Late { part: part.clone(), late_ms: 1 }),
            (12_000, Fact::OnTime { part, worst_ms }),
        ]
    };
    let cause = |time, west: &[Vec<(u64, Fact)>]| {
        let suspect = Some(Lateness { host: "north".into(), part: Part::Host, late_ms: 9 });
        let falls = vec![Fall("c0".into(), Lamp::Safe("a".into()), 1, 7)];
        let fell = Fact::Falls { falls, suspect: suspect.filter(|_| time < 40_000) };
        texts("fall", &ALL, &[(time, fell)], &west.concat())[0]
            .replace("a fell to its safe value", "")
    };
    let all = [
        late(Part::Link("east".into()), 90),
        late(Part::Disk, 120),
        late(Part::Host, 80),
        died(9_600, "c1"),
    ];
    assert_eq!(cause(10_000, &all[..1]), ", while the link from host west to host east was late");
    assert_eq!(cause(10_000, &all[..2]), ", while the disk of host west was late");
    assert_eq!(cause(10_000, &all[..3]), ", while host west was late");
    assert_eq!(cause(10_000, &all), ", after c1 died");
    let mut chronic = late(Part::Disk, 120);
    chronic[1].0 = 30_000;
    assert_eq!(cause(20_000, &[chronic]), ", while host north was late");
    let moved = vec![(49_900, takeover("c1+standby", 2))];
    assert_eq!(cause(50_000, &[moved]), ", as the lead of c1 moved");
    assert_eq!(cause(50_000, &[vec![(49_900, Fact::Replanned)]]), ", at a change");
    assert_eq!(texts("late", &ALL, &[], &all[2]), ["host west was 80 ms late for 3 s"]);
}

#[test]
fn a_stall_behind_a_cut_link_has_that_cause_even_if_it_is_dated_before_the_silences() {
    let east = [silence("west", 10_300, 18_000), stood(0, 10_000, 18_000)];
    let west = [silence("east", 10_320, 18_000), stood(0, 10_000, 18_000)];
    assert_eq!(stalls(&east, &west), ["2 streams stalled for 8 s, after host east fell silent"]);
}

#[test]
fn a_stall_that_is_dated_a_look_early_is_still_put_down_to_its_leaders_host() {
    let west =
        [stood(0, 10_000, 0), pause("rec-0c", 10_460, 10_700), silence("east", 10_750, 18_000)];
    assert_eq!(stalls(&[], &west), ["2 streams stalled until now, after host east fell silent"]);
}

#[test]
fn a_witness_that_is_late_for_a_change_invents_no_stall_of_the_old_plan() {
    let late = [account(0, [10_000, 0], &["west"]), vec![(14_000, Fact::Replanned)]];
    assert_eq!(stalls(&late, &[vec![(10_100, Fact::Replanned)]]), [""; 0]);
}

#[test]
fn a_witness_that_a_change_has_left_out_takes_the_old_plans_end_for_no_stall() {
    let under_plan = |until| {
        vec![(1, Fact::Placed { plan: 0, instances: Vec::new() }), (until, Fact::Replanned)]
    };
    assert_eq!(stalls(&[under_plan(14_000), stood(0, 10_000, 0)], &[under_plan(10_200)]), [""; 0]);
}
