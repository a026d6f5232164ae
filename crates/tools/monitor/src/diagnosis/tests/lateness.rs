//! Late hosts, links and disks.

use super::standbys::paired;
use super::*;
use node::medium::{LinkFault, Quality};
use std::sync::Arc;

/// The medium and the recorder of segment 2 are on the standbys' host.
fn with_strains(east_us: u32, west_us: u32) -> Survey {
    let mut survey = paired();
    for name in ["med-2", "rec-2"] {
        let node = survey.node_named(name);
        Arc::make_mut(&mut survey.manifest).nodes[node].host = 1;
    }
    for (segment, usual_us) in [(0, east_us), (2, west_us)] {
        survey.media.get_mut(&segment).unwrap().strain.usual_us = usual_us;
    }
    survey
}

#[test]
fn a_late_host_is_listed_and_is_a_fault_once_lamps_fall() {
    let mut survey = with_strains(0, 2_500);
    let late = "host west is late, by 2.5 ms on average";
    let diagnosis = Diagnosis::of(&survey);
    assert_eq!(survey.summary(), "healthy");
    for text in [Status::of(&diagnosis).to_string(), Why::of(&diagnosis, 0).to_string()] {
        assert!(text.contains(&format!("late         {late}\n")), "{text}");
    }
    survey.has_fresh_falls = true;
    assert_eq!(survey.summary(), format!("{late}; lamps have just fallen"));
    assert_eq!(Diagnosis::of(&survey).verdict().state, State::Degraded);
}

#[test]
fn one_stall_is_named_only_if_lamps_have_fallen() {
    let mut survey = with_strains(500, 0);
    assert!(Diagnosis::of(&survey).late.is_empty());
    survey.has_fresh_falls = true;
    assert!(survey.summary().starts_with("host east is late, by 0.5 ms"));
}

#[test]
fn two_late_hosts_that_no_lead_can_escape_come_first() {
    let survey = with_strains(3_000, 4_000);
    let late = Diagnosis::of(&survey).late;
    assert_eq!(
        Vec::from_iter(late.iter().map(|it| it.describe(&survey).text)),
        [
            "hosts east and west are both late, and have both instances of some controllers",
            "hosts east and west are both late, and have two recorders of zone 0",
            "host west is late, by 4.0 ms on average",
            "host east is late, by 3.0 ms on average",
        ]
    );
}

#[test]
fn a_lossy_link_is_one_fault_although_the_leads_have_left_it() {
    let mut survey = with_strains(0, 0);
    for (from, to, late_ms) in [(0, 2, 70), (2, 0, 90)] {
        let report = survey.media.get_mut(&from).unwrap();
        report.faults.insert(to, LinkFault { late_ms, overdue_ms: 0 });
        report.links.insert(to, Quality { lost_percent: 82, ..Quality::default() });
    }
    let link = "the link between host east and host west is late, by 90 ms, and loses 82%";
    assert_eq!(survey.summary(), format!("{link}; no stream waits on it"));
    assert_eq!(Diagnosis::of(&survey.running_at(30, [50; 6])).verdict().causes.len(), 1);
}

#[test]
fn disks_that_stall_are_named_between_their_stalls() {
    let summary = |longest_ms: [u32; 3]| {
        let mut survey = healthy().running_at(30, [50; 6]).committing_in([1; 3]);
        let disks = survey.saved.recorders.iter_mut().zip(longest_ms);
        disks.for_each(|(it, ms)| it.disk.longest_commit_ms = ms);
        survey.summary()
    };
    assert!(summary([300, 2, 310]).starts_with("the disks of zone 0 stall, for up to 310 ms;"));
    assert!(summary([300, 2, 2]).starts_with("a part of the model lags"));
}

#[test]
fn no_lead_is_switched_home_to_a_host_that_would_hand_it_straight_back() {
    let hindrance = |survey: &Survey, goal| {
        let field = deploy::FieldSettings::default();
        survey.hindrances((&survey.manifest, &field), &[(1, goal)].into()).remove(&1)
    };
    let mut survey = with_strains(0, 20_000);
    assert_eq!(hindrance(&survey, deploy::Instance::Home), None);
    let fault = LinkFault { late_ms: 90, overdue_ms: 0 };
    survey.media.get_mut(&2).unwrap().faults.insert(1, fault);
    assert!(hindrance(&survey, deploy::Instance::Home).unwrap().contains("a bad link"));
    survey.media.get_mut(&2).unwrap().faults.clear();
    survey.media.get_mut(&2).unwrap().strain.recent_us = 40_000;
    assert!(hindrance(&survey, deploy::Instance::Home).unwrap().contains("is late"));
    assert_eq!(hindrance(&survey, deploy::Instance::Standby), None);
}
