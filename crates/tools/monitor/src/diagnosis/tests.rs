//! Surveys made by hand, for what real processes cannot be made to do.

mod lateness;
mod silences;
pub(crate) mod standbys;

use super::*;
use crate::survey::{HostSurvey, Saved};
use crate::{Status, Why};
use deploy::api::{MediumReport, NodeStatus};
use deploy::{Input, Manifest, Node, PlanInfo, Role, Service, plan_info};
use proptest::prelude::*;
use protocol::health::{BufferHealth, Health, Speed, Summary};
use recorder::api::{Disk, Phase};

const CONTROLLERS: u32 = 6;
const LONG: u32 = LONG_WAIT;

fn on(controller: u32) -> BufferRef {
    BufferRef { controller, buffer: 0 }
}

fn row(controller: u32) -> Wait {
    Wait::Row { from: on(controller), row: 100 }
}

/// Controller `cN` has one stage, `sN`, at tick 100, and is on segment N mod 3. All is well.
pub(super) fn healthy() -> Survey {
    let node = |name, role, segment| Node { name, role, host: 0, segment, zone: Some(0) };
    let mut nodes: Vec<_> =
        (0..CONTROLLERS).map(|n| node(format!("c{n}"), Role::Controller, n % 3)).collect();
    nodes.push(node("feed-0".into(), Role::Feeder, 0));
    nodes.extend((0..3).map(|n| node(format!("rec-{n}"), Role::Recorder, n)));
    nodes.extend((0..3).map(|n| node(format!("med-{n}"), Role::Medium, n)));
    let service = |name: &str| Service { name: name.into(), endpoint: deploy::api::supervisor(0) };
    let column = |name| trace::Column { name, kind: trace::Kind::Bool };
    let stream = |n| deploy::Stream { column: column(format!("s{n}")), controller: n, zone: 0 };
    let manifest = Manifest {
        run: 0,
        local: true,
        inputs: vec![Input { column: column("track".into()), controller: 0, zone: 0, feeder: 0 }],
        streams: (0..CONTROLLERS).map(stream).collect(),
        sites: Vec::new(),
        nodes,
        zones: vec![["rec-0", "rec-1", "rec-2"].map(service)],
        feeders: vec![service("feed-0")],
        hosts: 1,
        blocks: CONTROLLERS,
        standbys: Vec::new(),
        placement: None,
        gaps: Default::default(),
        bound_hz: 50.0,
    };
    let plan_info = PlanInfo {
        arrangement: Vec::new(),
        names: (0..CONTROLLERS).map(|n| format!("s{n}")).collect(),
        controllers: (0..CONTROLLERS)
            .map(|n| plan_info::Controller {
                buffers: vec![plan_info::Buffer {
                    name: n,
                    kind: plan_info::Kind::Home,
                    readers: Vec::new(),
                }],
                hears: Vec::new(),
            })
            .collect(),
        streams: vec![
            plan_info::Stream { buffer: 0, region: 0, input: None };
            CONTROLLERS as usize
        ],
        cycles: vec![None],
        predicted_hz: vec![50.0],
        network_ms: 0.0,
    };
    let health = Health {
        summary: Summary { triggers: 1000, running: true, ..Summary::default() },
        buffers: vec![BufferHealth {
            buffer: 0,
            tick: 100,
            idle: 0,
            wait: Wait::Pace,
            substituted: None,
        }],
        streams: Vec::new(),
        speeds: Vec::new(),
        other: Default::default(),
    };
    let medium = |segment| {
        let silent_ms = (0..3).filter(|&peer| peer != segment).map(|peer| (peer, Some(10)));
        let counts = Default::default();
        (
            segment,
            MediumReport {
                segment,
                counts,
                silent_ms: silent_ms.collect(),
                strain: Default::default(),
                faults: Default::default(),
                links: Default::default(),
            },
        )
    };
    let up = |node| NodeStatus { pid: Some(1), ..NodeStatus::down(node, None) };
    let host = net::Network::loopback().directory.hosts[&0].clone();
    Survey {
        checkers: Vec::new(),
        keep_ticks: None,
        links: Default::default(),
        has_fresh_falls: false,
        unread_alarms: Vec::new(),
        recovered: Vec::new(),
        stopped: false,
        tick_limit: None,
        slowest_clock: 1.0,
        hosts: vec![HostSurvey {
            number: 0,
            build: None,
            boot: 0,
            host,
            answer: Ok(1),
            faults: Default::default(),
            abandoned: None,
            devices: Vec::new(),
            takeovers: 0,
            unreached: Vec::new(),
        }],
        nodes: manifest.nodes.iter().map(up).collect(),
        health: vec![Some(health); CONTROLLERS as usize],
        hung: vec![false; CONTROLLERS as usize],
        media: (0..3).map(medium).collect(),
        alarms: Vec::new(),
        saved: Saved::of(&manifest, []),
        lacks_events: false,
        events: Default::default(),
        away: Default::default(),
        unknown_leads: Default::default(),
        manifest: manifest.into(),
        plan_info: plan_info.into(),
    }
}

impl Survey {
    fn waiting(mut self, controller: u32, idle: u32, wait: Wait) -> Self {
        let buffer = &mut self.health[controller as usize].as_mut().unwrap().buffers[0];
        (buffer.idle, buffer.wait) = (idle, wait);
        self
    }

    fn killed(mut self, name: &str) -> Self {
        let node = self.node_named(name);
        (self.nodes[node].pid, self.nodes[node].last_exit) = (None, Some("was killed".into()));
        self
    }

    /// Every stream runs at this rate, and the controllers have these triggers.
    fn running_at(mut self, hertz: u32, triggers: [u32; CONTROLLERS as usize]) -> Self {
        let speed = |buffer, hertz| Speed { buffer, millihertz: 1000 * hertz, has_stalled: false };
        for (health, triggers) in self.health.iter_mut().flatten().zip(triggers) {
            health.speeds = vec![speed(None, triggers), speed(Some(0), hertz)];
        }
        self
    }

    fn committing_in(mut self, times_ms: [u32; 3]) -> Self {
        let status = |(seat, commit_ms)| {
            let (phase, disk) = (Phase::Serving, Disk { commit_ms, ..Disk::default() });
            recorder::api::Status {
                zone: 0,
                seat,
                phase,
                era: None,
                why: None,
                head: None,
                base: None,
                pruned: 0,
                columns: Vec::new(),
                epochs: Vec::new(),
                disk,
            }
        };
        self.saved.recorders = (0..).zip(times_ms).map(status).collect();
        self
    }

    fn deaf(mut self, segment: u32, peer: u32) -> Self {
        self.media.get_mut(&segment).unwrap().silent_ms.insert(peer, Some(5000));
        self
    }

    fn summary(&self) -> String {
        Diagnosis::of(self).verdict().summary
    }
}

#[test]
fn waits_for_values_and_for_room_are_counted_apart() {
    let survey = healthy().killed("c0").waiting(1, 5, row(0)).waiting(2, 5, row(1));
    let survey = survey.waiting(3, 5, Wait::Room(on(2))).waiting(4, 5, row(3));
    assert_eq!(survey.summary(), "c0 is down; 3 streams wait on it, 2 more by back-pressure");
    assert_eq!(
        Why::of(&Diagnosis::of(&survey), 3).to_string(),
        "s3 is held back, because c0 is down
  s3 on c3, at tick 100, has no room until c2 reads
  s2 on c2, at tick 100, needs tick 100 of s1 on c1
  s1 on c1, at tick 100, needs tick 100 of s0 on c0
  c0 is down: it was killed
"
    );
}

#[test]
fn a_stream_downstream_of_the_cause_waits_on_it_even_if_it_lacks_room_first() {
    let mut survey = healthy().killed("c0").waiting(1, 5, Wait::Room(on(0)));
    assert_eq!(survey.summary(), "c0 is down; 1 stream waits on it, 1 more by back-pressure");
    let plan_info = std::sync::Arc::make_mut(&mut survey.plan_info);
    plan_info.controllers[0].buffers[0].readers.push(on(2));
    plan_info.controllers[2].buffers[0].readers.push(on(1));
    assert_eq!(survey.summary(), "c0 is down; 2 streams wait on it");
}

#[test]
fn a_circle_of_waits_is_a_deadlock_only_once_it_lasts() {
    let circle = |idle| healthy().waiting(1, idle, row(2)).waiting(2, LONG, row(1)).summary();
    assert_eq!(circle(LONG - 1), "healthy");
    assert_eq!(circle(LONG), "stages wait for one another, round s1 on c1; 2 streams wait on it");
}

#[test]
fn a_row_that_is_made_and_does_not_arrive_is_blamed_on_its_path_only_once_that_lasts() {
    let made = Wait::Row { from: on(2), row: 99 };
    let lost = |idle| healthy().waiting(1, LONG, made).waiting(2, idle, Wait::Done).summary();
    assert_eq!(lost(5), "healthy");
    assert_eq!(lost(LONG), "values from c2 do not reach c1; 1 stream waits on it");
}

#[test]
fn a_link_that_is_silent_one_way_is_blamed_both_ways() {
    for (segment, peer) in [(1, 2), (2, 1)] {
        assert_eq!(
            healthy().deaf(segment, peer).waiting(1, 5, row(2)).summary(),
            "the link between med-1 and med-2 is down; 1 stream waits on it"
        );
    }
}

#[test]
fn a_medium_that_hears_nobody_is_one_fault() {
    let summary = healthy().deaf(1, 0).deaf(1, 2).summary();
    assert_eq!(summary, "med-1 is cut off; 2 streams wait on it");
}

#[test]
fn an_input_that_a_live_feeder_withholds_is_named() {
    let summary = healthy().waiting(0, LONG, Wait::Sensor(0)).summary();
    assert_eq!(summary, "input track is not coming from feed-0; 1 stream waits on it");
}

#[test]
fn a_shadow_that_differs_and_a_low_disk_raise_alarms() {
    let mut survey = healthy().waiting(4, 0, Wait::Differs(on(1)));
    let disk = Disk {
        used_bytes: 0,
        free_bytes: 3 << 30,
        bytes_per_day: Some(2 << 30),
        low: true,
        ..Disk::default()
    };
    let (phase, columns) = (Phase::Serving, Vec::new());
    survey.saved.recorders.push(recorder::api::Status {
        zone: 0,
        seat: 1,
        phase,
        era: None,
        why: None,
        head: None,
        base: None,
        pruned: 0,
        columns,
        epochs: Vec::new(),
        disk,
    });
    let text = Status::of(&Diagnosis::of(&survey)).to_string();
    assert!(text.contains("ALARM        s4 on c4 differs from its home on c1\n"));
    assert!(
        text.contains("ALARM        rec-1 has only 3072 MiB of disk left, enough for 1.5 days")
    );
}

fn any_waits(idle: std::ops::Range<u32>) -> impl Strategy<Value = Survey> {
    let other = || (0..CONTROLLERS).prop_map(on);
    let wait = prop_oneof![
        (other(), 98..102u64).prop_map(|(from, row)| Wait::Row { from, row }),
        other().prop_map(Wait::Room),
        other().prop_map(Wait::Release),
        Just(Wait::Sensor(0)),
        Just(Wait::Driver(0)),
        Just(Wait::Scan(0)),
        Just(Wait::Log),
        Just(Wait::Pace),
    ];
    prop::collection::vec((idle, wait), CONTROLLERS as usize).prop_map(|waits| {
        let waits = (0..).zip(waits);
        waits.fold(healthy(), |survey, (at, (idle, wait))| survey.waiting(at, idle, wait))
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn no_mix_of_short_waits_looks_like_a_fault(survey in any_waits(0..LONG)) {
        prop_assert_eq!(survey.summary(), "healthy");
    }

    #[test]
    fn a_streams_state_does_not_depend_on_the_chains_followed_before(survey in any_waits(0..3 * LONG)) {
        let survey = survey.killed("c5");
        for (stream, together) in Diagnosis::of(&survey).stream_states.iter().enumerate() {
            prop_assert_eq!(&stream_state(&survey, &mut Chains::new(&survey), stream), together);
        }
    }
}

#[test]
fn streams_under_the_planned_rate_are_blamed_on_what_is_slow() {
    let slow = || healthy().running_at(30, [50; 6]);
    let is = |survey: Survey, cause: &str| {
        assert_eq!(Diagnosis::of(&survey).verdict().state, State::Degraded);
        let rate = "30.0 Hz, where 50.0 Hz is planned";
        assert_eq!(survey.summary(), format!("{cause}; it slows 6 streams to {rate}"));
        let why = Why::of(&Diagnosis::of(&survey), 2).to_string();
        assert!(why.starts_with(&format!("s2 is moving, but at {rate}, because {cause}")), "{why}");
    };
    is(slow().committing_in([1, 300, 250]), "the disks of zone 0 take 250 ms for a commit");
    is(slow().running_at(30, [50, 50, 30, 50, 50, 50]), "c2 has only 60% of its triggers");
    let host = &healthy().hosts[0].host.name;
    is(slow().running_at(30, [40, 50, 30, 40, 40, 50]), &format!("host {host} is short of CPU"));
    let mut survey = slow().committing_in([1, 1, 300]);
    is(survey.clone(), "a part of the model lags, though no disk, link or host does");
    survey.media.get_mut(&1).unwrap().strain.usual_us = 4_000;
    is(survey.clone(), &format!("host {host} is late, by 4.0 ms on average"));
    let link = node::medium::Quality { full_percent: 80, round_trip_ms: 3, lost_percent: 0 };
    survey.media.get_mut(&1).unwrap().links.insert(2, link);
    is(
        survey,
        "the link from med-1 to med-2 is slow (a round trip of 3 ms, 0% lost, full 80% of the time)",
    );
}

#[test]
fn two_pauses_that_are_over_get_nothing_blamed_and_more_of_them_their_controller() {
    let after = |pauses: &[&str]| {
        let mut survey = healthy().running_at(30, [50, 50, 30, 50, 50, 50]).committing_in([30; 3]);
        survey.recovered = pauses.iter().map(|&it| it.into()).collect();
        survey.summary()
    };
    assert_eq!(after(&["c2", "c2"]), "healthy");
    assert!(after(&["c2"; 3]).starts_with("c2 has only 60% of its triggers"));
    assert!(after(&["c1"]).starts_with("c2 has only 60% of its triggers"));
}

#[test]
fn a_recorder_that_runs_and_has_not_answered_is_not_taken_for_sound() {
    let mut survey = healthy();
    survey.saved.silent = vec!["rec-1".into()];
    assert_eq!(survey.summary(), "rec-1 is starting; no stream waits on it");
    survey.saved.mute = vec!["rec-1".into()];
    assert_eq!(survey.summary(), "rec-1 runs, but does not answer; no stream waits on it");
}

#[test]
fn recorders_that_are_slow_to_answer_have_lost_no_quorum_while_they_commit() {
    let mut survey = healthy();
    survey.saved.mute = vec!["rec-0".into(), "rec-1".into()];
    let verdict = Diagnosis::of(&survey).verdict();
    assert_eq!((verdict.state, verdict.alarms.len()), (State::Degraded, 0));
    survey.health.iter_mut().flatten().for_each(|it| it.summary.log_silence = LONG_WAIT);
    assert!(survey.summary().starts_with("zone 0 has no quorum (rec-0 runs, but does not answer"));
}

#[test]
fn a_busy_host_is_not_blamed_for_a_link_or_disks_that_lag_elsewhere() {
    let with_busy = |segment, mut survey: Survey| {
        survey.media.get_mut(&segment).unwrap().strain.usual_us = 4_000;
        survey.summary()
    };
    let mut survey = healthy().running_at(30, [50; 6]);
    let disks = || survey.clone().committing_in([1, 40, 40]);
    assert!(with_busy(0, disks()).starts_with("the disks of zone 0 take 40 ms"));
    assert!(with_busy(1, disks()).contains("is late"));
    let medium = survey.node_named("med-2");
    std::sync::Arc::make_mut(&mut survey.manifest).nodes[medium].host = 1;
    std::sync::Arc::make_mut(&mut survey.manifest).hosts = 2;
    survey.hosts.push(survey.hosts[0].clone());
    let link = node::medium::Quality { full_percent: 0, round_trip_ms: 20, lost_percent: 0 };
    survey.media.get_mut(&1).unwrap().links.insert(2, link);
    assert!(with_busy(0, survey.clone()).starts_with("the link from med-1 to med-2 is slow"));
    assert!(with_busy(2, survey).contains("is late"));
}

#[test]
fn a_slow_disk_that_costs_no_rate_is_no_fault() {
    assert_eq!(healthy().running_at(49, [50; 6]).committing_in([300; 3]).summary(), "healthy");
}

#[test]
fn one_disk_that_hangs_is_a_fault_although_no_stream_waits_on_it() {
    let summary = healthy().committing_in([1, 18_000, 1]).summary();
    assert!(summary.starts_with("the disk of rec-1 takes seconds for a commit"), "{summary}");
}

#[test]
fn a_circle_that_waits_for_a_snapshot_is_no_deadlock() {
    let circle = || {
        let survey = healthy().waiting(0, LONG, Wait::Release(on(1)));
        survey.waiting(1, LONG, Wait::Room(on(2))).waiting(2, LONG, row(0))
    };
    assert!(circle().summary().starts_with("c1 commits no snapshot;"));
    assert!(circle().committing_in([900; 3]).summary().starts_with("the disks of zone 0 take 900"));
}

#[test]
fn controllers_that_stop_triggering_beside_a_late_medium_are_put_down_to_their_host() {
    let mut survey = healthy();
    (survey.hung[0], survey.hung[3]) = (true, true);
    assert!(survey.summary().starts_with("c0 has stopped triggering"));
    survey.media.get_mut(&0).unwrap().strain.usual_us = 6_000;
    assert!(survey.summary().ends_with("is short of CPU; 2 streams wait on it"));
}
