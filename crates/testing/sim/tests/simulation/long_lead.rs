//! With a lead of 64 ticks, streams that need nothing of a controller ride through a second without it.

use planner::Options;
use port::NodeId;
use railway::Kind;
use sim::{Cluster, SECOND};

const VICTIM: NodeId = NodeId::Controller(2);

fn long() -> Options {
    Options { ride: 64, ..Options::default() }
}

fn saved(cluster: &Cluster) -> Vec<usize> {
    cluster.saved().outputs.iter().map(|column| column.values.len()).collect()
}

/// Takes controller 2 down for a second. Returns the fewest ticks that a later section's track
/// circuit saved in that second and in each of the next 15, and the most that one still leads its
/// section's signal by.
fn ride_through(kind: Kind, controllers: usize, options: &Options) -> (Vec<usize>, usize) {
    let (mut cluster, graph) = crate::support::railway(kind, controllers, options);
    let streams = |stem: &str| -> Vec<usize> {
        (3..controllers)
            .map(|section| crate::support::stream(&graph, &format!("{stem}_{section}")))
            .collect()
    };
    let (tracks, signals) = (streams("occupied"), streams("aspect"));
    cluster.run_for(10 * SECOND).unwrap();
    cluster.kill(VICTIM);
    let fewest = (0..16).map(|second| {
        if second == 1 {
            cluster.start(VICTIM);
        }
        let before = saved(&cluster);
        cluster.run_for(SECOND).unwrap();
        let after = saved(&cluster);
        tracks.iter().map(|&track| after[track] - before[track]).min().unwrap()
    });
    let (fewest, saved) = (fewest.collect(), saved(&cluster));
    let leads = tracks.iter().zip(signals).map(|(&track, signal)| saved[track] - saved[signal]);
    (fewest, leads.max().unwrap())
}

#[test]
fn upstream_keeps_four_fifths_of_its_rate_in_every_second_and_its_lead_is_gone_in_fifteen() {
    for kind in [Kind::Line, Kind::Reconvergent, Kind::Ring, Kind::BunchedRing] {
        let (fewest, lead) = ride_through(kind, 96, &long());
        assert!(fewest.iter().all(|&ticks| ticks > 40) && lead <= 6, "{kind}: {fewest:?} {lead}");
    }
}

#[test]
fn a_slow_region_takes_only_the_lead_that_it_can_give_back_in_fifteen_seconds() {
    let options = Options { shadows: false, ..long() };
    let (fewest, lead) = ride_through(Kind::Routes, 24, &options);
    assert!(fewest.iter().all(|&ticks| ticks >= 10) && lead <= 3, "{fewest:?} {lead}");
}

/// The fewest ticks that any track circuit but the victim's saves in each second from the start of
/// a second's pause.
fn round_a_pause(kind: Kind, controllers: usize, seconds: usize) -> Vec<usize> {
    let options = Options { shadows: false, ..long() };
    let (mut cluster, graph) = crate::support::railway(kind, controllers, &options);
    let others = (0..controllers).filter(|&section| section != 2);
    let tracks: Vec<_> =
        others.map(|it| crate::support::stream(&graph, &format!("occupied_{it}"))).collect();
    cluster.run_for(12 * SECOND).unwrap();
    let fewest = (0..seconds).map(|second| {
        cluster.pause(VICTIM, second == 0);
        let before = saved(&cluster);
        cluster.run_for(SECOND).unwrap();
        let after = saved(&cluster);
        tracks.iter().map(|&track| after[track] - before[track]).min().unwrap()
    });
    fewest.collect()
}

#[test]
fn upstream_keeps_four_fifths_far_along_a_line_where_a_pause_has_broken_into_short_gaps() {
    let fewest = round_a_pause(Kind::Line, 320, 5);
    assert!(fewest.iter().all(|&ticks| ticks > 40), "{fewest:?}");
}

#[test]
fn sensors_on_a_slow_ring_ride_through_a_pause_that_is_shorter_than_a_lap() {
    for kind in [Kind::Ring, Kind::BunchedRing] {
        let fewest = round_a_pause(kind, 192, 8);
        assert!(fewest.iter().all(|&ticks| ticks >= 3), "{kind}: {fewest:?}");
    }
}
