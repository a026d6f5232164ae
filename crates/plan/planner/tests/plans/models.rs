//! Plans of small models written for one point each.

use crate::support::load;
use planner::report::Subject;
use planner::stages::{Channel, Role};
use planner::{Options, Plan, plan};

fn options() -> Options {
    Options { shadows: false, ..Options::default() }
}

/// `placed` is `signal,controller` pairs, parted by spaces.
fn planned(model: &str, placed: &str, examine: impl FnOnce(Subject)) {
    let (graph, placement) =
        &load(model, &format!("signal,controller\n{}", placed.replace(' ', "\n")));
    let plan = &plan(graph, placement, &options()).unwrap();
    examine(Subject { graph, placement, options: &options(), plan });
}

fn stage(plan: &Plan, name: &str) -> u32 {
    plan.names.iter().position(|it| it == name).unwrap_or_else(|| panic!("{:?}", plan.names)) as u32
}

fn channel(plan: &Plan, from: &str, to: &str) -> Channel {
    let inputs = &plan.stages.stage(stage(plan, to)).inputs;
    *inputs.iter().find(|channel| channel.from == stage(plan, from)).unwrap()
}

#[test]
fn a_same_tick_round_trip_splits_its_controller_and_is_no_cycle() {
    let model = "node main(x: int) returns (c: int); var a, b: int;
        let a = x + 1; b = a * 2; c = a + b; tel";
    planned(model, "x,p a,p b,q c,p", |Subject { plan, .. }| {
        assert_eq!(plan.names, ["x", "a", "b", "c"]);
        assert_eq!((plan.cycle_ratio, plan.cycles.len()), (1.0, 0));
    });
}

#[test]
fn a_pre_inside_a_called_node_is_a_delay_on_the_cycle() {
    let model = "node hold(v: int) returns (was: int); let was = 0 -> pre (v + 1); tel
        node main() returns (a, b, c: int); let a = hold(c); b = a * 3; c = b mod 7; tel";
    planned(model, "a,p b,q c,r", |subject| {
        let report = subject.report(None);
        let cycle = report.critical_cycle.unwrap();
        let steps: Vec<_> =
            cycle.steps.iter().map(|it| (it.signal, it.controller, it.delays)).collect();
        assert_eq!(steps, [("a", "p", 1), ("b", "q", 0), ("c", "r", 0)]);
        assert_eq!(report.cycle_ratio, 1.0 / 3.0);
        assert!((report.bound_hz - 16.66).abs() < 0.01);
        assert!(report.timer_stretch > 1.0);
    });
}

#[test]
fn the_fields_of_a_record_on_a_cycle_share_a_stage_and_an_export() {
    let model = "node step(x, u, v: int) returns (m, n: int); let m = x + u; n = m + v; tel
        node main(x, y: int) returns (a, b, c, d: int);
        let a, b = step(x, 0 -> pre c, 0 -> pre d); c, d = step(y, 0 -> pre a, 0 -> pre b); tel";
    planned(model, "x,p a,p y,q c,q", |Subject { plan, .. }| {
        assert_eq!(plan.names, ["x", "y", "a", "c"]);
        let exports = plan.programs[0].buffers.iter().map(|buffer| buffer.exports.len());
        assert_eq!(exports.sum::<usize>(), 1);
    });
}

#[test]
fn unconnected_streams_on_one_controller_are_not_coupled() {
    let model = "node main() returns (a, b, c: int);
        let a = 0 -> pre a + 1; b = 0 -> pre b + 2; c = b + 1; tel";
    planned(model, "a,p b,p c,q", |subject| {
        let report = subject.report(Some(1));
        let down = report.down.unwrap();
        assert_eq!(report.regions.len(), 2);
        assert_eq!((down.downstream[0].stream, down.held_back[0].stream), ("c", "b"));
        assert_eq!(down.unaffected, ["a"]);
    });
}

/// A chain of eight hops with a bypass, and a sensor of its own at the far end.
const BYPASSED: &str =
    "node main(x, y: int) returns (near, far: int); var a, b, c, d, e, f, g: int;
    let near = x + 1; a = near + 1; b = a + 1; c = b + 1; d = c + 1; e = d + 1; f = e + 1;
    g = f + 1; far = g + near + y; tel";
const BYPASSED_ON: &str = "x,n near,n a,a b,b c,c d,d e,e f,f g,g far,z y,z";

#[test]
fn only_a_bypass_gets_a_wide_window() {
    planned(BYPASSED, BYPASSED_ON, |subject @ Subject { plan, .. }| {
        assert_eq!(channel(plan, "near", "far").window, 10);
        assert_eq!(channel(plan, "c", "d").window, 3);
        assert_eq!([channel(plan, "x", "near").window, channel(plan, "y", "far").window], [2, 2]);
        assert!(subject.report(None).predicted_hz > 49.9);
    });
}

#[test]
fn only_a_stage_with_something_to_gain_rides() {
    planned(BYPASSED, BYPASSED_ON, |Subject { plan, .. }| {
        let riders = plan.stages.ids().filter(|&id| plan.stages.stage(id).ride > 0);
        assert_eq!(Vec::from_iter(riders), [stage(plan, "near")]);
    });
}

#[test]
fn a_throttle_keeps_an_output_close_behind_its_sensor() {
    let model = "node main(x, r: int) returns (a, b: int);
        let a = x * x; b = a + (0 -> pre r); tel";
    planned(model, "x,p a,p b,p r,q", |subject| {
        let throttle = channel(subject.plan, "x", "b");
        assert_eq!((throttle.role, throttle.window), (Role::Throttle, 2));
        assert!(subject.report(None).local_reaction.unwrap().ms <= 100.0);
    });
}

#[test]
fn a_wide_row_takes_several_exports() {
    let model = "node main(x: int) returns (b: int^60); var a: int^60;
        let a[i] = x + i; b[i] = a[i] + a[0] + a[59]; tel";
    planned(model, "x,p a,p b,q", |Subject { plan, .. }| {
        let exports = plan.programs[0].buffers.iter().flat_map(|buffer| &buffer.exports);
        assert_eq!(Vec::from_iter(exports.map(|export| export.columns.len())), [24, 24, 12]);
    });
}
