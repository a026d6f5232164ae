//! Lost standbys.

use super::*;
use deploy::{Instance, StandbyNode};
use std::sync::Arc;

/// Each controller has a standby on the next segment, and on a second host.
pub(crate) fn paired() -> Survey {
    let mut survey = healthy();
    let manifest = Arc::make_mut(&mut survey.manifest);
    for controller in 0..CONTROLLERS {
        let (node, name) = (CONTROLLERS + controller, format!("c{controller}+standby"));
        let segment = (controller + 1) % 3;
        let standby = Node { name, role: Role::Standby, host: 1, segment, zone: Some(0) };
        let status = NodeStatus { pid: Some(1), ..NodeStatus::down(&standby, None) };
        survey.nodes.insert(node as usize, status);
        manifest.nodes.insert(node as usize, standby);
        manifest.standbys.push(StandbyNode { controller, node, feeder: 0 });
        let summary = Summary { stands_by: true, log_silence: 9999, ..Summary::default() };
        survey.health.push(Some(Health { summary, ..Health::default() }));
        survey.hung.push(false);
    }
    manifest.hosts = 2;
    survey.hosts.push(survey.hosts[0].clone());
    (survey.hosts[0].host.name, survey.hosts[1].host.name) = ("east".into(), "west".into());
    survey
}

#[test]
fn lost_standbys_are_one_line_and_no_stream_waits_on_them() {
    assert_eq!(paired().summary(), "healthy");
    let lost = || paired().killed("c1+standby").killed("c2+standby").killed("c4+standby");
    assert_eq!(lost().summary(), "c1 and 2 more have no standby; no stream waits on it");
    let stalled = lost().killed("c1").waiting(2, LONG, row(1));
    assert_eq!(stalled.summary(), "c1 is down; 2 streams wait on it (and 1 other fault)");
}

#[test]
fn a_standby_that_has_missed_an_election_or_reaches_one_recorder_is_lost() {
    let mut survey = paired();
    survey.health[3].as_mut().unwrap().summary.latest.counter = 2;
    let why = Why::of(&Diagnosis::of(&survey), 3).to_string();
    assert!(
        why.contains("on host west is lost, as c3+standby does not hear its recorders"),
        "{why}"
    );
    let survey = paired().deaf(1, 0).deaf(1, 2);
    assert!(Diagnosis::of(&survey).chains.faults.lost_standbys().eq([6, 9]));
}

#[test]
fn the_waits_that_a_deposed_leader_left_behind_raise_nothing() {
    let mut survey = paired().killed("c0").waiting(0, LONG, Wait::Differs(on(1)));
    survey.health[6] = survey.health[1].clone();
    let Summary { latest, committed, .. } = &mut survey.health[6].as_mut().unwrap().summary;
    (latest.counter, latest.nonce) = (2, Instance::Standby.mark(0));
    committed.epoch = *latest;
    let survey = survey.with_leaders_first();
    assert_eq!(survey.summary(), "c0 has no standby; no stream waits on it");
    assert_eq!(alarms(&survey), ["1 standby is not ready for a takeover, c0+standby first"]);
}

fn alarms(survey: &Survey) -> Vec<String> {
    Diagnosis::of(survey).verdict().alarms.into_iter().map(|it| it.text).collect()
}

#[test]
fn a_lost_recorder_is_an_alarm_and_recorders_that_start_together_are_none() {
    assert_eq!(alarms(&paired().killed("rec-1")), ["zone 0 lacks rec-1 on east"]);
    let mut survey = paired();
    for name in ["rec-0", "rec-1", "rec-2", "c0+standby"] {
        let node = survey.node_named(name);
        survey.nodes[node].pid = None;
    }
    assert_eq!(alarms(&survey), [""; 0]);
}

/// Why the standby of c0, on segment 1, cannot take over from segment 0.
fn hindrance(survey: &Survey, field: &[&str]) -> Option<&'static str> {
    let inputs = field.iter().map(|it| it.to_string()).collect();
    let field = deploy::FieldSettings { inputs, ..Default::default() };
    survey.hindrances((&survey.manifest, &field), &[(0, Instance::Standby)].into()).remove(&0)
}

#[test]
fn a_successor_needs_its_links_to_the_leader_and_to_its_neighbours() {
    assert_eq!(hindrance(&paired(), &[]), None);
    assert_eq!(hindrance(&paired().deaf(1, 0), &[]), Some("has no link to the leader"));
    let mut survey = paired().deaf(2, 1);
    assert_eq!(hindrance(&survey, &[]), None);
    Arc::make_mut(&mut survey.plan_info).controllers[2].hears.push(0);
    assert!(hindrance(&survey, &[]).unwrap().contains("no link to a controller"));
}

#[test]
fn a_successor_needs_its_feeder_unless_drivers_supply_all_its_inputs() {
    let survey = paired().killed("feed-0");
    assert!(hindrance(&survey, &[]).unwrap().contains("has a feeder that is down"));
    assert_eq!(hindrance(&survey, &["track"]), None);
}

#[test]
fn one_slow_disk_leaves_an_upgrade_no_margin_and_equally_slow_disks_lose_nothing_by_it() {
    let settings =
        r#"{"inputs": "manual", "seed": 0, "drift_ppm": 0, "jitter_ms": 0, "medium_ms": 1}"#;
    let settings = serde_json::from_str(settings).unwrap();
    let troubles = |times_ms| {
        let troubles = paired().committing_in(times_ms).redundancy(&settings).troubles;
        Vec::from_iter(troubles.into_iter().map(|it| it.text))
    };
    assert!(troubles([2, 3, 700])[0].starts_with("rec-2 on host east takes 700 ms to commit"));
    assert_eq!([[2, 3, 90], [150, 140, 160]].map(troubles), [[""; 0]; 2]);
}

#[test]
fn a_successor_whose_host_has_not_answered_is_not_taken_for_sound() {
    let mut survey = paired();
    let host = survey.manifest.nodes[CONTROLLERS as usize].host;
    survey.hosts[host as usize].answer = Err("it is late".into());
    assert_eq!(hindrance(&survey, &["track"]), Some("is down, paused or cut off"));
}
