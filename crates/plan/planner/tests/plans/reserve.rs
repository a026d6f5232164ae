//! Which regions get a reserve in their windows.

use crate::support::railway;
use planner::hosts::Host;
use planner::stages::{Role, StageGraph};
use planner::{Conditions, Hosts, Options, plan_for};
use railway::Kind;

fn stages(kind: Kind, (cores, network_ms): (f64, f64), options: Options) -> StageGraph {
    let (graph, placement) = railway(kind, 40, 1);
    let hosts = Hosts {
        hosts: (0..4).map(|domain| Host { domain, cores, ..Host::ample("") }).collect(),
        of_controller: (0..40).map(|it| it / 10).collect(),
        ..Hosts::default()
    };
    let conditions = Conditions { network_ms, ..Conditions::default() };
    plan_for(&graph, &placement, hosts, &Options { conditions, ..options }).unwrap().stages
}

#[test]
fn a_reserve_widens_every_hop_and_tether_and_has_every_sensor_follow_stages_beside_it() {
    let [narrow, wide] = [0, 5].map(|reserve| {
        stages(Kind::Junctions, (1.0, 5.0), Options { reserve, ..Options::default() })
    });
    assert!(narrow.channels().any(|it| it.0.role == Role::Tether));
    for ((old, to), (new, _)) in narrow.channels().zip(wide.channels()) {
        assert_eq!(new.delay - old.delay, if old.role == Role::Tether { 5 } else { 0 });
        if narrow.is_hop(old.from, to) {
            assert_eq!(new.window - new.delay, old.window - old.delay + 5);
        }
    }
    for id in wide.ids() {
        let follows = &wide.stage(id).follows;
        assert_eq!(follows.is_empty(), !wide.is_sensor(id));
        assert!(follows.iter().all(|&it| !wide.is_hop(it, id)));
        assert!(narrow.stage(id).follows.is_empty());
    }
}

#[test]
fn no_reserve_takes_a_sensor_over_twelve_rows_ahead_of_a_stream_beside_it() {
    let [narrow, wide] = [0, 12].map(|reserve| {
        stages(Kind::Junctions, (1.0, 5.0), Options { reserve, ..Options::default() })
    });
    let mut widened = 0;
    for ((old, to), (new, _)) in narrow.channels().zip(wide.channels()) {
        if wide.is_sensor(new.from) && !wide.is_hop(new.from, to) && !wide.streams(to).is_empty() {
            assert!(new.window <= old.window.max(new.delay + 12), "{old:?}, {new:?}");
            widened += usize::from(new.window > old.window);
        }
    }
    assert!(widened > 0);
}

#[test]
fn windows_stay_narrow_where_a_reserve_would_fill_or_gain_nothing() {
    let windows = |stages: StageGraph| Vec::from_iter(stages.channels().map(|it| *it.0));
    let has_reserve = |kind, hosts, shadows| {
        let [narrow, usual] = [0, Options::default().reserve]
            .map(|reserve| stages(kind, hosts, Options { reserve, shadows, ..Options::default() }));
        windows(narrow) != windows(usual)
    };
    assert!(has_reserve(Kind::Line, (1.0, 0.0), true), "small hosts");
    assert!(has_reserve(Kind::Line, (32.0, 5.0), true), "far hosts");
    assert!(!has_reserve(Kind::Line, (32.0, 0.0), true), "large hosts that are near");
    assert!(!has_reserve(Kind::Pairs, (1.0, 5.0), false), "a region under the full rate");
    assert!(!has_reserve(Kind::Reconvergent, (1.0, 5.0), true), "sensors that hear of no others");
}
