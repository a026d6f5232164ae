//! Hosts that give no report.

use super::standbys::paired;
use super::*;
use deploy::Instance;
use std::sync::Arc;

const EAST: u32 = 0;
const WEST: u32 = 1;
const CENTRE: u32 = 2;

/// As [`paired`], with all other nodes on a third host.
fn three_hosts() -> Survey {
    let mut survey = paired().committing_in([1; 3]);
    let manifest = Arc::make_mut(&mut survey.manifest);
    manifest.nodes.iter_mut().filter(|it| !it.role.fires()).for_each(|it| it.host = CENTRE);
    manifest.zones[0].iter_mut().for_each(|it| it.endpoint.host = CENTRE);
    manifest.hosts = 3;
    survey.hosts.push(survey.hosts[0].clone());
    survey.hosts[2].host.name = "centre".into();
    survey
}

impl Survey {
    fn without_a_report_from(mut self, host: u32) -> Self {
        self.hosts[host as usize].answer = Err("it is late".into());
        for (at, node) in self.manifest.nodes.iter().enumerate().filter(|it| it.1.host == host) {
            self.nodes[at] = NodeStatus::down(node, None);
            self.health.get_mut(at).map(Option::take);
        }
        self
    }

    fn with_streams_that_move(mut self, has_moved: bool) -> Self {
        self.saved.has_moved = (0..CONTROLLERS as usize).map(|it| (it, has_moved)).collect();
        self
    }

    fn status(self) -> serde_json::Value {
        serde_json::to_value(Status::of(&Diagnosis::of(&self.with_leaders_first()))).unwrap()
    }
}

#[test]
fn a_paused_supervisor_is_not_taken_for_a_missing_driver() {
    let mut survey = three_hosts();
    survey.health.iter_mut().flatten().for_each(|it| it.summary.lacks.lamps = 1);
    let status = survey.without_a_report_from(EAST).with_streams_that_move(true).status();
    assert_eq!(status["causes"], serde_json::json!([]));
    assert_eq!(status["summary"], "host east runs, but its supervisor does not answer: it is late");
}

#[test]
fn a_lag_clears_no_host_while_a_host_is_silent() {
    let survey = three_hosts().without_a_report_from(WEST);
    let text = Cause::SlowRegion(0).describe(&survey).text;
    assert_eq!(text, "a part of the model lags while a host does not answer");
}

/// `east` is dead, and `west` has taken over while its supervisor is paused.
fn after_an_unreported_takeover() -> serde_json::Value {
    let mut survey = three_hosts().without_a_report_from(EAST).without_a_report_from(WEST);
    let epoch = quorum::Epoch { counter: 2, nonce: Instance::Standby.mark(0) };
    survey.saved.recorders.iter_mut().for_each(|it| it.epochs = vec![epoch; CONTROLLERS as usize]);
    survey.with_streams_that_move(true).status()
}

#[test]
fn streams_that_the_recorders_see_move_are_not_stalled_whoever_is_silent() {
    let status = after_an_unreported_takeover();
    assert_eq!([&status["state"], &status["streams"][0]["state"]], ["degraded", "moving"]);
}

#[test]
fn the_recorders_tell_who_leads_when_neither_instance_reports() {
    let leader = &after_an_unreported_takeover()["nodes"][0];
    assert_eq!((&leader["host"], &leader["at_home"]), (&"west".into(), &false.into()));
}

#[test]
fn a_standby_that_has_not_reported_is_neither_ready_nor_lost() {
    let mut survey = three_hosts().without_a_report_from(WEST);
    Arc::make_mut(&mut survey.manifest).zones[0][0].endpoint.host = WEST;
    assert!(
        Why::of(&Diagnosis::of(&survey), 0).to_string().contains("on host west has not reported")
    );
    assert_eq!(survey.status()["nodes"][CONTROLLERS as usize].get("ready"), None);
}

#[test]
fn each_of_two_silent_hosts_is_blamed_only_for_its_own_standbys() {
    let mut survey = three_hosts();
    let nodes = &mut Arc::make_mut(&mut survey.manifest).nodes;
    nodes[..6].iter_mut().for_each(|it| it.host = CENTRE);
    nodes[6..8].iter_mut().for_each(|it| it.host = EAST);
    let survey = survey.without_a_report_from(EAST).without_a_report_from(WEST);
    let text = Status::of(&Diagnosis::of(&survey)).to_string();
    for (lost, host) in [("c0 and 1 more", "east"), ("c2 and 3 more", "west")] {
        let line =
            format!("{lost} have no standby; no stream waits on it (host {host} does not answer)");
        assert!(text.contains(&line), "{text}");
    }
}

#[test]
fn a_stall_behind_a_silent_host_is_told_only_if_a_recorder_sees_it() {
    let survey = || three_hosts().without_a_report_from(EAST).without_a_report_from(WEST);
    assert_eq!(survey().with_streams_that_move(false).status()["state"], "stalled");
    let mut mute = survey().without_a_report_from(CENTRE);
    (mute.saved.recorders, mute.media) = Default::default();
    let status = mute.status();
    assert_eq!([&status["state"], &status["streams"][0]["state"]], ["unknown"; 2]);
    assert_eq!(status["nodes"][0].get("at_home"), None);
    assert!(status["causes"].as_array().unwrap().iter().all(|it| it["kind"] == "host_silent"));
}

#[test]
fn the_text_gives_the_reason_for_every_silent_host() {
    let mut survey = three_hosts().without_a_report_from(EAST).without_a_report_from(WEST);
    survey.hosts[WEST as usize].answer = Err("it speaks protocol 5".into());
    let text = Status::of(&Diagnosis::of(&survey)).to_string();
    assert!(
        text.contains("east: it is late") && text.contains("west: it speaks protocol 5"),
        "{text}"
    );
}
