//! Each controller's home is on `east`, and its standby on `west`.

mod clocks;
mod outages;

use super::*;
use deploy::events::{
    Awaited, Command, Fact, Failing, Fall, Id, Lamp, Mishap, Observation, Stamp, Term,
};
use std::collections::BTreeSet;

const DAY: u64 = 86_400_000;
const TODAY: u64 = 20_000 * DAY;
const ALL: [&str; 2] = ["east", "west"];

fn term(epoch: u64) -> Term {
    Term { plan: 0, epoch: [epoch, 0] }
}

fn mishap(node: &str, mishap: Mishap) -> Fact {
    Fact::mishap(node.into(), mishap)
}

fn recovered(node: &str, from: Mishap) -> Fact {
    Fact::Recovered { node: node.into(), from }
}

fn takeover(node: &str, epoch: u64) -> Fact {
    Fact::Takeover { node: node.into(), term: term(epoch) }
}

fn started() -> Fact {
    Fact::Started {
        version: "1".into(),
        generation: 0,
        is_blank: false,
        is_put_back: false,
        last_ms: None,
        follows: None,
    }
}

/// A host's observations, with a boot for each start, a sound disk and a true clock.
fn written_by(host: &str, facts: &[(u64, Fact)]) -> Vec<Observation> {
    let mut facts = [&[(0, started())], facts].concat();
    facts.sort_by_key(|it| it.0);
    let mut last = None::<Id>;
    Vec::from_iter(facts.into_iter().map(|(time_ms, mut fact)| {
        let mut id = last.map(|it| Id { sequence: it.sequence + 1, ..it });
        if let Fact::Started { follows, .. } = &mut fact {
            (*follows, id) = (last, None);
        }
        let new = Id { boot: (u64::from(host.as_bytes()[0]) << 32) - time_ms, sequence: 0 };
        let Id { boot, sequence } = *last.insert(id.unwrap_or(new));
        let stamp = Some(Stamp { boot, sequence, steady_ms: time_ms, ahead_ms: 0 });
        Observation { time_ms: TODAY + time_ms, host: host.into(), fact, stamp }
    }))
}

/// `observations` has each host's in the order in which they were written.
fn events(running: &[&str], observations: &[Observation], grouping: Grouping) -> Vec<Event> {
    with_context(running, observations, grouping, |observations, context| {
        Events::of(observations, &context)
    })
    .0
}

fn with_context<T>(
    running: &[&str],
    observations: &[Observation],
    grouping: Grouping,
    read: impl FnOnce(&BTreeSet<Observation>, Context) -> T,
) -> T {
    let boot = |host: &&str| Some(observations.iter().rfind(|it| it.host == *host)?.stamp?.boot);
    let context = Context {
        links: &Default::default(),
        manifest: &crate::diagnosis::tests::standbys::paired().manifest,
        hosts: (0..).zip(ALL).collect(),
        models: &Models::default(),
        running: &running.iter().filter_map(boot).collect(),
        is_whole: true,
        is_partial: false,
        grouping,
    };
    read(&observations.iter().cloned().collect(), context)
}

fn texts_of(kind: &str, running: &[&str], observations: &[Observation]) -> Vec<String> {
    let text = |it: Event| it.text.replace(" went from host east to host west", "");
    events(running, observations, Grouping::Together)
        .into_iter()
        .filter(|it| it.kind == kind)
        .map(text)
        .collect()
}

/// The texts of one kind of event.
fn texts(kind: &str, running: &[&str], east: &[(u64, Fact)], west: &[(u64, Fact)]) -> Vec<String> {
    texts_of(kind, running, &[written_by("east", east), written_by("west", west)].concat())
}

#[test]
fn a_takeover_gets_its_cause_from_the_other_host() {
    let causes = |running: &[&str], east: &[(u64, Fact)], more: &[(u64, Fact)]| {
        let west = [(10_000, takeover("c0+standby", 2)), (10_010, takeover("c3+standby", 2))];
        texts("takeover", running, east, &[&west, more].concat())
    };
    let silent = ["c0 and 1 more: the leader's host fell silent"];
    assert_eq!(causes(&["west"], &[], &[]), silent);
    assert_eq!(causes(&ALL, &[(17_000, started())], &[]), silent);
    assert_eq!(causes(&ALL, &[(9_900, Fact::Stopped), (17_000, started())], &[]), silent);
    let switch =
        Command { nodes: vec!["c0".into(), "c3".into()], ..Command::plain(Command::SWITCH) };
    assert_eq!(
        causes(&["west"], &[], &[(9_900, Fact::Command(switch))]),
        ["c0 and 1 more: it was switched on purpose"]
    );
    let medium = [(9_900, mishap("med-0", Mishap::Died))];
    assert_eq!(causes(&ALL, &medium, &[]), ["c0 and 1 more: the leader was cut off"]);
    let own = [
        (9_900, mishap("c0", Mishap::Paused)),
        (10_020, mishap("c0", Mishap::Died)),
        (7_000, mishap("c3", Mishap::Paused)),
        (7_030, recovered("c3", Mishap::Paused)),
    ];
    assert_eq!(
        causes(&ALL, &own, &[]),
        [
            "c0: the leader was paused",
            "c3: the leader ran, but was out of touch with its recorders, a neighbour or its feeder"
        ]
    );
}

#[test]
fn a_takeover_under_an_earlier_plan_keeps_its_cause_if_the_old_leader_was_seen_again() {
    let term = Term { plan: 9, ..term(2) };
    let west = [(10_000, Fact::Takeover { node: "c0+standby".into(), term })];
    let cause = |east: &[(u64, Fact)]| texts("takeover", &ALL, east, &west);
    let deposed = (10_400, Fact::Deposed { node: "c0".into(), failing: None });
    assert_eq!(
        cause(&[deposed]),
        ["c0: the leader ran, but was out of touch with its recorders, a neighbour or its feeder"]
    );
    assert_eq!(cause(&[(9_950, mishap("c0", Mishap::Died))]), ["c0: the leader died"]);
    assert_eq!(cause(&[]), ["c0 went to host west: the leader fell silent"]);
}

#[test]
fn a_takeover_from_a_dead_host_keeps_its_hosts_and_its_cause_after_a_change() {
    let instances =
        vec![deploy::events::Placement { node: "c0".into(), controller: 0, segment: 0 }];
    let takeover = Fact::Takeover { node: "c0+standby".into(), term: Term { plan: 9, ..term(2) } };
    let (east, west) = ([(1, Fact::Placed { plan: 9, instances })], [(10_000, takeover)]);
    assert_eq!(texts("takeover", &["west"], &east, &west), ["c0: the leader's host fell silent"]);
}

#[test]
fn two_hosts_stops_share_a_line_only_if_they_coincide() {
    let stops = |time| texts("stop", &[], &[(5_000, Fact::Stopped)], &[(time, Fact::Stopped)]);
    assert_eq!(stops(5_100), ["host east and 1 more stopped"]);
    assert_eq!(stops(5_400), ["host east stopped", "host west stopped"]);
}

#[test]
fn the_lines_of_an_earlier_release_are_read_and_a_new_start_follows_them() {
    let lines = [
        r#"1000,"fact":{"started":{"version":"0.4.0","generation":0}}"#,
        r#"2000,"fact":{"mishap":{"node":"c1","mishap":"paused","how":null}}"#,
        r#"2010,"fact":{"stalled":{"node":"c0","term":{"plan":0,"epoch":[1,0]},"streams":1}}"#,
        r#"3500,"fact":{"stalled":{"node":"c0","term":{"plan":0,"epoch":[1,0]},"streams":2}}"#,
        r#"4000,"fact":{"substituted":{"node":"c0","term":{"plan":0,"epoch":[1,0]},"inputs":["a"]}}"#,
        r#"5000,"fact":{"moved":{"node":"c0"}}"#,
        r#"6000,"fact":{"read":{"node":"c0"}}"#,
    ];
    let old = lines
        .map(|it| serde_json::from_str(&format!(r#"{{"host":"east","time_ms":{it}}}"#)).unwrap());
    let all = [&old[..], &written_by("east", &[])].concat();
    let expected = [
        "host east started on lockstep 0.4.0",
        "c1 was paused",
        "2 streams stalled for 3 s, after c1 was paused",
        "a took its safe value for 2 s",
        "host east started on lockstep 1, after a crash",
    ];
    assert_eq!(
        Vec::from_iter(events(&ALL, &all, Grouping::Together).into_iter().map(|it| it.text)),
        expected
    );
}

#[test]
fn a_leader_that_lives_on_says_why_it_was_replaced_however_late_it_runs_again() {
    let cause = |east: &[(u64, Fact)]| {
        texts("takeover", &ALL, east, &[(10_000, takeover("c0+standby", 2))]).remove(0)
    };
    let deposed = |time, it| (time, Fact::Deposed { node: "c0".into(), failing: Some(it) });
    let lacked = "c0: the leader lacked a driver that the other had";
    assert_eq!(cause(&[deposed(10_400, Failing::NoDriver)]), lacked);
    let thawed = deposed(70_000, Failing::StoodStill);
    assert_eq!(cause(std::slice::from_ref(&thawed)), "c0: the leader's host fell silent");
    assert!(cause(&[(30_000, takeover("c0", 3)), thawed]).ends_with("a neighbour or its feeder"));
}

#[test]
fn what_follows_an_order_has_the_name_that_the_operator_gave() {
    let (nodes, alias) = (vec!["c0+standby".into()], Some("c0".into()));
    let order = Fact::Command(Command { nodes, alias, ..Command::plain("hold") });
    let died = || mishap("c0+standby", Mishap::Died);
    let west = [(100, order), (105, died()), (60_000, died())];
    assert_eq!(texts("command", &ALL, &[], &west), ["hold c0 (instance c0+standby)"]);
    let exits = ["c0 (instance c0+standby) died", "c0+standby died"];
    assert_eq!(texts("exit", &ALL, &[], &west), exits);
}

#[test]
fn an_input_that_fails_later_is_not_dated_by_another_of_its_controller() {
    let failed = |name: &str| Fact::Substituted {
        node: "c0".into(),
        term: term(1),
        inputs: vec![name.into()],
    };
    let east = [
        (20_000, failed("a")),
        (28_000, failed("b")),
        (32_000, Fact::Read { node: "c0".into(), inputs: Vec::new() }),
    ];
    assert_eq!(
        texts("substitute", &ALL, &east, &[]),
        ["a took its safe value for 12 s", "b took its safe value for 4 s"]
    );
}

#[test]
fn what_a_leader_sees_counts_only_until_it_is_replaced() {
    let failed = Fact::Substituted { node: "c0".into(), term: term(1), inputs: vec!["a".into()] };
    let east = [(20_500, failed)];
    let seen = |kind, west: &[(u64, Fact)]| texts(kind, &ALL, &east, west);
    for time in [19_000, 20_060] {
        let west = [(time, takeover("c0+standby", 2))];
        assert!(seen("substitute", &west).is_empty());
    }
    let late = [(23_000, takeover("c0+standby", 2))];
    assert_eq!(seen("substitute", &late), ["a took its safe value for 3 s"]);
    let others = [(5_000, takeover("c0+standby", 0)), (20_060, takeover("c1+standby", 2))];
    assert_eq!(seen("substitute", &others), ["a took its safe value until now"]);
}

#[test]
fn each_crash_of_one_node_is_listed_and_those_of_many_at_once_are_one_line() {
    let crash = |node, time| {
        [(time, mishap(node, Mishap::Died)), (time + 5, recovered(node, Mishap::Died))]
    };
    let nine = Vec::from_iter((0..9).flat_map(|it| crash("c0", 10 * it)));
    assert_eq!(texts("restart", &ALL, &nine, &[]), ["c0 died, and was started again"; 9]);
    let many = Vec::from_iter(["c0", "c1", "c2"].into_iter().flat_map(|it| crash(it, 7)));
    assert_eq!(texts("restart", &ALL, &many, &[]), ["c0 and 2 more died, and were started again"]);
    let held = [(0, mishap("c0", Mishap::Died)), (60_000, recovered("c0", Mishap::Died))];
    assert_eq!(texts("exit", &ALL, &held, &[]), ["c0 died"]);
    assert_eq!(texts("restart", &ALL, &held, &[]), ["c0 was started again"]);
}

#[test]
fn a_command_to_several_hosts_is_one_and_two_to_one_host_are_two() {
    let stop = [(7, Fact::Command(Command::plain("stop")))];
    assert_eq!(texts("command", &ALL, &stop, &stop), ["stop"]);
    let kill =
        |node: &str| Fact::Command(Command { nodes: vec![node.into()], ..Command::plain("kill") });
    let kills = [(1, kill("c0")), (2, kill("c1")), (3, kill("c1"))];
    assert_eq!(texts("command", &ALL, &kills, &[]), ["kill c0", "kill c1", "kill c1"]);
}

#[test]
fn a_fall_that_is_told_twice_counts_once_and_one_with_no_name_counts_too() {
    let fall = |lamp, count| Fall("c0".into(), lamp, count, 7);
    let falls = [(Lamp::Safe("a".into()), 1), (Lamp::Stale("b".into()), 3), (Lamp::Unnamed, 28)];
    let east = [
        (100, Fact::Fell { node: "c0".into(), stream: "a".into(), boot_ms: 7 }),
        (900, Fact::Falls { falls: falls.map(|it| fall(it.0, it.1)).into(), suspect: None }),
    ];
    let expected = ["a fell to its safe value", "b went stale 3 times", "28 outputs of c0 fell"]
        .map(|it| format!("{it}, though no host, link or disk was found late"));
    assert_eq!(texts("fall", &ALL, &east, &[]), expected);
}

#[test]
fn a_set_that_several_hosts_have_noted_is_listed_once() {
    use deploy::events::{Attempt, Notice};
    let (what, report) = ("set x to 1".to_owned(), "set x to 1 at tick 7");
    let attempt = Attempt { what, plan: 0, zone: 0, input: 0, number: 1, id: 9, operator: None };
    let doubt = (5, Fact::Notice(Notice::InDoubt(attempt.clone())));
    let settled = (10, Fact::Notice(Notice::Settled { attempt, tick: Some(7) }));
    let east = [settled, (20, Fact::Command(Command::plain(report)))];
    assert_eq!(texts("command", &ALL, &east, &east), [report]);
    let both = ["set x to 1, in doubt", report].map(|it| format!("{it} (attempt 00000009)"));
    assert_eq!(texts("command", &ALL, &east, &[doubt.clone(), doubt]), both);
}

#[test]
fn all_that_a_host_ever_saw_may_be_missing_from_a_backup_that_has_nothing_of_it() {
    let mut unheard = Observation::lone(String::new(), Fact::Unheard { host: "north".into() });
    unheard.time_ms = TODAY + 60_000;
    let all = events(&[], &[written_by("east", &[]), vec![unheard]].concat(), Grouping::Together);
    let gap = all.iter().find(|it| it.is_gap()).unwrap();
    assert_eq!((gap.time_ms, gap.duration_ms), (TODAY, Some(60_000)));
}

#[test]
fn a_command_that_a_restore_has_undone_stays_undone_once_its_plan_is_forgotten() {
    let set = |tick| (tick, Fact::Command(Command::plain(format!("set x to 1 at tick {tick}"))));
    let placed = |at, plan| (at, Fact::Placed { plan, instances: Vec::new() });
    let facts = [placed(1, 7), set(29), set(30), set(35), (100, started()), placed(101, 8)];
    let mut models = Models::default();
    (models.plans, models.forgotten) = (vec![(7, 0), (8, 0)], [(0, [30, 35])].into());
    let all =
        with_context(&ALL, &written_by("east", &facts), Grouping::Together, |all, context| {
            Events::of(all, &Context { models: &models, ..context })
        });
    let commands = all.0.into_iter().filter(|it| it.kind == "command").map(|it| it.text);
    let expected = [
        "set x to 1 at tick 29",
        "set x to 1, perhaps undone by a restore",
        "set x to 1, undone by a restore",
    ];
    assert_eq!(Vec::from_iter(commands), expected);
}
