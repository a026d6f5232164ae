//! Hosts that fall silent.

use super::*;

fn silence(host: &str, from: u64, to: u64) -> [(u64, Fact); 2] {
    let ended = Fact::SilenceEnded { host: host.into(), is_heard: true };
    [(from, Fact::Silent { host: host.into() }), (to, ended)]
}

/// What `west` writes down while it does not hear `east`, where `c0` is led.
fn witnessed(is_sure: bool) -> Vec<(u64, Fact)> {
    let unsaved =
        Fact::Unsaved { controller: 0, term: term(1), host: "east".into(), streams: 2, is_sure };
    [silence("east", 10_000, 18_000), [(10_000, unsaved), (19_000, Fact::Saved { controller: 0 })]]
        .concat()
}

#[test]
fn the_stall_of_a_dead_hosts_streams_has_a_start_an_end_and_a_cause_even_without_a_quorum() {
    for west in [true, false].map(witnessed) {
        let seen = |kind| texts(kind, &ALL, &[(17_500, started())], &west);
        assert_eq!(seen("stall"), ["2 streams stalled for 9 s, after host east fell silent"]);
        assert_eq!(seen("silence"), ["host east was silent to host west for 8 s"]);
    }
}

#[test]
fn a_recorders_host_that_is_cut_off_invents_no_stall() {
    assert_eq!(texts("stall", &ALL, &[], &witnessed(false)), [""; 0]);
    let unconfirmed = texts("stall", &["west"], &[], &witnessed(false));
    assert!(unconfirmed[0].ends_with(", as far as host west can tell"));
}

#[test]
fn both_sides_accounts_of_a_host_that_is_cut_off_are_one_stall() {
    let own = [(10_020, waits("c0", 2, Awaited::Recorders)), (19_000, moved("c0"))];
    let east = [silence("west", 10_000, 18_000), own].concat();
    let expected = ["2 streams stalled for 9 s, after host east fell silent"];
    assert_eq!(texts("stall", &ALL, &east, &witnessed(true)), expected);
}

#[test]
fn a_frozen_host_is_the_cause_of_its_stall() {
    let east = [
        (10_000, waits("c0", 2, Awaited::Itself)),
        (10_200, Fact::StoodStill { duration_ms: 8_000 }),
        (18_000, moved("c0")),
    ];
    assert_eq!(
        texts("stall", &ALL, &east, &[]),
        ["2 streams stalled for 8 s, after host east stood still"]
    );
    assert_eq!(
        texts("standstill", &ALL, &east, &[]),
        ["the supervisor of host east stood still for 8 s"]
    );
}

#[test]
fn of_two_silent_hosts_a_stall_is_put_down_to_that_of_the_awaited_controller() {
    let stall =
        [(10_050, waits("c1+standby", 1, Awaited::Controller(0))), (18_000, moved("c1+standby"))];
    let west = [silence("east", 10_000, 18_000), silence("north", 10_040, 18_000), stall].concat();
    assert_eq!(
        texts("stall", &ALL, &[], &west),
        ["1 stream stalled for 8 s, after host east fell silent"]
    );
}

#[test]
fn a_takeover_from_a_frozen_host_has_that_cause_even_if_a_change_ends_the_old_leader() {
    let east = [(10_060, Fact::StoodStill { duration_ms: 18_000 }), (28_500, Fact::Replanned)];
    let west = [(10_000, takeover("c0+standby", 2))];
    assert_eq!(texts("takeover", &ALL, &east, &west), ["c0: the leader's host fell silent"]);
}

#[test]
fn a_stall_behind_a_cut_link_has_that_cause_even_if_it_is_dated_before_the_links_ends() {
    let spell = |at, node, awaited| {
        [(at, waits(node, 1, Awaited::Controller(awaited))), (18_000, moved(node))]
    };
    let east = [silence("west", 10_000, 18_000), spell(10_120, "c0", 1)].concat();
    let hosts = [
        ("east", &east[..]),
        ("west", &spell(10_110, "c1", 0)),
        ("north", &spell(10_100, "c2", 0)),
    ];
    let observations = hosts.map(|(host, facts)| written_by(host, facts)).concat();
    assert_eq!(
        texts_of("stall", &ALL, &observations),
        ["3 streams stalled for 8 s, after host west fell silent"]
    );
}

#[test]
fn two_hosts_that_witness_each_others_stalls_count_no_stream_twice() {
    let side = |node, controller, host: &str| {
        let unsaved = Fact::Unsaved {
            controller,
            term: term(1),
            host: host.into(),
            streams: 1,
            is_sure: true,
        };
        let own =
            [(10_100, waits(node, 1, Awaited::Controller(controller))), (18_000, moved(node))];
        [
            silence(host, 10_000, 18_000),
            own,
            [(10_000, unsaved), (18_000, Fact::Saved { controller })],
        ]
        .concat()
    };
    let stalls = texts("stall", &ALL, &side("c0", 1, "west"), &side("c1", 0, "east"));
    assert!(stalls.len() == 2 && stalls.iter().all(|it| it.starts_with("1 stream")), "{stalls:?}");
}

fn leading(node: &str, epoch: u64) -> Fact {
    Fact::Leading { node: node.into(), term: term(epoch), streams: 2 }
}

#[test]
fn the_stall_of_a_standby_that_stands_down_lasts_until_either_instance_leads() {
    let node = "c0+standby";
    let stalls = |east: &[(u64, Fact)], then: &[(u64, Fact)]| {
        let deposed = Fact::Deposed { node: node.into(), failing: None };
        let west = [(10_000, waits(node, 2, Awaited::Recorders)), (14_000, deposed)];
        texts("stall", &ALL, east, &[&west, then].concat())
    };
    let stall = |length| [format!("2 streams stalled for {length}, waiting for the recorders")];
    assert_eq!(stalls(&[], &[(16_000, leading(node, 2))]), stall("6 s"));
    assert_eq!(stalls(&[(17_000, takeover("c0", 2))], &[]), stall("7 s"));
    assert_eq!(stalls(&[(13_990, leading("c0", 2))], &[]), stall("4 s"));
    assert_eq!(stalls(&[], &[]), stall("at least 4 s"));
}

#[test]
fn an_outage_lasts_through_restarts_of_the_leaders_host() {
    let stalls = |before: &[(u64, Fact)], east: &[(u64, Fact)], west: &[(u64, Fact)]| {
        let restarts = [(500, leading("c0", 1)), (13_200, started()), (18_000, started())];
        texts("stall", &ALL, &[before, &restarts, east].concat(), west)
    };
    let (stall, stop) = ((10_000, waits("c0", 2, Awaited::Recorders)), (13_000, Fact::Stopped));
    let (both, back) = ([stall.clone(), stop.clone()], [(25_000, leading("c0", 2))]);
    let away = [(25_000, leading("c0+standby", 2)), (25_000, takeover("c0+standby", 2))];
    let whole = ["2 streams stalled for 15 s, waiting for the recorders"];
    assert_eq!(stalls(&both, &back, &[]), whole);
    assert_eq!(stalls(&both, &[], &away), whole);
    assert_eq!(stalls(&[stall], &back, &[]), whole);
    assert!(stalls(&both, &[], &[])[0].contains("for at least 3 s"));
    let unseen = ["2 streams stalled for 12 s, after host east fell silent"];
    assert_eq!(stalls(&[stop], &back, &[]), unseen);
}

#[test]
fn neither_a_stop_of_all_hosts_nor_one_that_a_standby_makes_up_for_is_an_outage() {
    let down = [(10_000, Fact::Stopped), (20_000, started())];
    let east = [down.clone(), [(500, leading("c0", 1)), (25_000, leading("c0", 3))]].concat();
    assert_eq!(texts("stall", &ALL, &east, &down), [""; 0]);
    let west = [(10_100, leading("c0+standby", 2)), (10_100, takeover("c0+standby", 2))];
    let east = [&east[..], &[(25_000, takeover("c0", 3))]].concat();
    assert_eq!(texts("stall", &ALL, &east, &west), [""; 0]);
}

#[test]
fn a_stall_that_a_takeover_ends_has_the_takeovers_cause() {
    let east = [(10_000, mishap("c0", Mishap::Died)), (10_000, waits("c0", 1, Awaited::Itself))];
    let stalls = texts("stall", &ALL, &east, &[(13_000, takeover("c0+standby", 2))]);
    assert_eq!(stalls, ["1 stream stalled for 3 s, after c0 died"]);
}

#[test]
fn streams_that_two_boots_of_a_host_saw_stand_still_count_once() {
    let again = Fact::Stalled {
        node: "c0".into(),
        term: term(2),
        streams: 2,
        spell: 0,
        awaited: Some(Awaited::Controller(1)),
    };
    let east = [
        (500, leading("c0", 1)),
        (10_000, waits("c0", 2, Awaited::Controller(1))),
        (13_000, started()),
        (13_200, again),
        (13_500, leading("c0", 2)),
        (17_000, moved("c0")),
    ];
    let west = [
        (10_000, mishap("c1", Mishap::Paused)),
        (10_000, waits("c1", 1, Awaited::Itself)),
        (17_000, moved("c1")),
    ];
    assert_eq!(
        texts("stall", &ALL, &east, &west),
        ["3 streams stalled for 7 s, after c1 was paused"]
    );
}

#[test]
fn a_survey_has_an_outages_length_through_a_restart_unless_it_may_lack_a_lead() {
    let stall = (10_000, waits("c0", 2, Awaited::Recorders));
    let east = [(500, leading("c0", 1)), stall, (13_000, started()), (25_000, leading("c0", 3))];
    let stalls = |west: &[Observation]| {
        let all = [&written_by("east", &east), west].concat();
        let Events(all) = with_context(&ALL, &all, Grouping::Together, |all, context| {
            Events::of(all, &Context { is_whole: false, ..context })
        });
        Vec::from_iter(all.into_iter().filter(|it| it.kind == "stall").map(|it| it.duration_ms))
    };
    let west = written_by("west", &silence("north", 20_000, 30_000));
    assert_eq!([stalls(&west), stalls(&west[2..])], [[Some(15_000)], [None]]);
}

#[test]
fn a_lead_that_moves_while_the_recorders_are_away_is_a_takeover() {
    let deposed = Fact::Deposed { node: "c0".into(), failing: None };
    let east = [(500, leading("c0", 1)), (9_000, deposed)];
    let west = [(10_000, leading("c0+standby", 2)), (10_000, takeover("c0+standby", 2))];
    let expected = texts("takeover", &ALL, &east, &west);
    assert_eq!((expected.len(), &expected), (1, &texts("takeover", &ALL, &east, &west[..1])));
}

#[test]
fn such_a_takeover_stays_listed_if_the_old_leaders_host_crashes_later() {
    let deposed = Fact::Deposed { node: "c0".into(), failing: None };
    let east = [(500, leading("c0", 1)), (9_950, deposed), (30_000, started())];
    let west = [(10_000, leading("c0+standby", 2))];
    assert_eq!(texts("takeover", &ALL, &east, &west).len(), 1);
}

#[test]
fn such_a_takeover_is_listed_although_its_instance_takes_over_just_before_or_after() {
    let told = |node, at, epoch| [(at, leading(node, epoch)), (at, takeover(node, epoch))];
    let east = [&[(500, leading("c0", 1))][..], &told("c0", 11_000, 3)].concat();
    let untold = |at, epoch| [(at, leading("c0+standby", epoch))];
    for west in [
        [&untold(10_000, 2)[..], &told("c0+standby", 12_000, 4)].concat(),
        [&told("c0+standby", 10_000, 2)[..], &untold(12_000, 4)].concat(),
    ] {
        assert_eq!(texts("takeover", &ALL, &east, &west).len(), 3);
    }
}

#[test]
fn the_stall_of_a_host_that_is_late_for_a_change_ends_when_the_new_plan_runs() {
    let mut models = Models::default();
    models.plans = vec![(0, 0), (5, 0)];
    let east = [(10_000, waits("c0", 2, Awaited::Recorders)), (13_000, Fact::Replanned)];
    let lengths = |at| {
        let term = Term { plan: 5, ..term(1) };
        let west = [(at, Fact::Leading { node: "c0+standby".into(), term, streams: 2 })];
        let all = [written_by("east", &east), written_by("west", &west)].concat();
        let Events(all) = with_context(&ALL, &all, Grouping::Together, |all, context| {
            Events::of(all, &Context { models: &models, ..context })
        });
        Vec::from_iter(
            all.into_iter().filter(|it| it.kind == "stall").flat_map(|it| it.duration_ms),
        )
    };
    assert_eq!([10_200, 12_000, 14_000].map(lengths), [vec![], vec![2_000], vec![3_000]]);
}

/// The lengths of the stalls and of the gaps. `c0` leads, and stands down after 10 s.
fn after_standing_down(east: &[(u64, Fact)], west: &[(u64, Fact)]) -> [Vec<u64>; 2] {
    let deposed = Fact::Deposed { node: "c0".into(), failing: None };
    let east = [&[(500, leading("c0", 1)), (10_000, deposed)], east].concat();
    let observations = [written_by("east", &east), written_by("west", west)].concat();
    let all = events(&ALL, &observations, Grouping::Together);
    ["stall", "gap"]
        .map(|kind| all.iter().filter(|it| it.kind == kind).flat_map(|it| it.duration_ms).collect())
}

#[test]
fn the_notes_alone_have_a_gap_from_a_leaders_standing_down_to_the_next_lead() {
    let (lead, none) = (|at| (at, leading("c0+standby", 2)), [[0; 0]; 2]);
    assert_eq!(after_standing_down(&[], &[lead(16_000)]), [vec![], vec![6_000]]);
    for at in [100, 4_000, 9_900, 10_400] {
        assert_eq!(after_standing_down(&[], &[lead(at)]), none, "{at}");
    }
    let stall = [(8_000, waits("c0", 2, Awaited::Recorders))];
    assert_eq!(after_standing_down(&stall, &[lead(16_000)]), [vec![8_000], vec![]]);
    let night = [(10_300, Fact::Stopped), (90_000, started())];
    assert_eq!(after_standing_down(&night, &[&night[..], &[lead(90_400)]].concat()), none);
}

#[test]
fn the_notes_alone_have_a_gap_while_the_instances_keep_deposing_each_other() {
    let turns = |node: &str, first: u64| {
        let turn = |epoch: u64| {
            let (at, deposed) =
                (8_300 + 800 * epoch, Fact::Deposed { node: node.into(), failing: None });
            [(at, leading(node, epoch)), (at, takeover(node, epoch)), (at + 900, deposed)]
        };
        Vec::from_iter((first..9).step_by(2).flat_map(turn))
    };
    let east = [turns("c0", 3), vec![(15_500, leading("c0", 9))]].concat();
    assert_eq!(after_standing_down(&east, &turns("c0+standby", 2)), [vec![], vec![5_600]]);
}

#[test]
fn a_stall_under_a_new_plan_does_not_begin_with_a_silence_that_is_older() {
    let unsaved = Fact::Unsaved {
        controller: 0,
        term: term(1),
        host: "east".into(),
        streams: 2,
        is_sure: true,
    };
    let facts = [
        (30_000, Fact::Followed { turn: 1 }),
        (31_000, unsaved),
        (33_000, Fact::Saved { controller: 0 }),
    ];
    let mut west = written_by("west", &facts);
    (west[2].time_ms, west[2].stamp.as_mut().unwrap().steady_ms) = (TODAY + 8_000, 8_000);
    let all = events(&ALL, &[written_by("east", &[]), west].concat(), Grouping::Together);
    let stalls = all.iter().filter(|it| it.kind == "stall").map(|it| (it.time_ms, it.duration_ms));
    assert_eq!(Vec::from_iter(stalls), [(TODAY + 30_000, Some(3_000))]);
}

fn unsaved(from: u64, to: u64) -> [(u64, Fact); 2] {
    let (term, host) = (term(1), "east".into());
    let unsaved = Fact::Unsaved { controller: 0, term, host, streams: 2, is_sure: true };
    [(from, unsaved), (to, Fact::Saved { controller: 0 })]
}

#[test]
fn a_witness_that_sleeps_through_the_end_of_a_stall_does_not_join_it_to_the_next() {
    let west = written_by("west", &[unsaved(10_000, 14_000), unsaved(20_000, 24_000)].concat());
    for asleep in [&unsaved(9_900, 33_000)[..], &unsaved(10_100, 33_000), &unsaved(9_900, 0)[..1]] {
        let all = [&west[..], &written_by("north", asleep)].concat();
        let all = events(&["west", "north"], &all, Grouping::Apart);
        let stalls = all.into_iter().filter(|it| it.kind == "stall");
        let ends = stalls.map(|it| it.duration_ms.map(|length| it.time_ms + length - TODAY));
        assert_eq!(Vec::from_iter(ends), [Some(14_000), Some(24_000)]);
    }
}

#[test]
fn a_stall_that_several_hosts_have_witnessed_from_different_times_has_one_line() {
    let west = written_by("west", &[unsaved(10_000, 12_000), unsaved(12_000, 16_000)].concat());
    let all = [west, written_by("north", &unsaved(12_400, 16_000))].concat();
    for grouping in [Grouping::Together, Grouping::Apart] {
        let stalls =
            events(&["west", "north"], &all, grouping).into_iter().filter(|it| it.kind == "stall");
        assert_eq!(Vec::from_iter(stalls.map(|it| it.duration_ms)), [Some(6_000)]);
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/r-stall-is-listed-by-each-witness.md"]
fn a_stall_that_goes_on_after_its_host_is_back_has_one_line() {
    let west = written_by("west", &unsaved(10_000, 12_400));
    let east = [(12_000, started()), (12_100, stalled("c0", 1, 1)), (15_000, moved("c0"))];
    let all = events(&ALL, &[west, written_by("east", &east)].concat(), Grouping::Apart);
    let stalls = all.into_iter().filter(|it| it.kind == "stall");
    assert_eq!(Vec::from_iter(stalls.map(|it| it.duration_ms)), [Some(5_000)]);
}
