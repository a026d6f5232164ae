//! What the cost model decides: work budgets, reaction, hosts and bottlenecks.

use crate::support::{load, railway, run_graph, run_programs, tangle};
use clap::ValueEnum;
use flatten::Graph;
use planner::hosts::Host;
use planner::report::Subject;
use planner::stages::Role;
use planner::{Conditions, Hosts, Options, Placement, Plan, plan, plan_for, predict};
use railway::Kind;
use rayon::prelude::*;

fn hertz(plan: &Plan, options: &Options) -> f64 {
    predict::rates(&plan.stages, options, predict::THOROUGH / 10).hertz
}

/// Runs of ten controllers, each on a host like `host`.
fn hosts(placement: &Placement, host: &Host) -> Hosts {
    let count = placement.controllers.len() as u32;
    let numbered = |domain| Host { name: format!("h{domain}"), domain, ..host.clone() };
    let hosts = (0..count.div_ceil(10)).map(numbered).collect();
    Hosts { hosts, of_controller: (0..count).map(|it| it / 10).collect(), ..Hosts::default() }
}

fn over(network_ms: f64) -> Options {
    Options { conditions: Conditions { network_ms, ..Conditions::default() }, ..Options::default() }
}

#[test]
fn every_kind_is_predicted_to_hold_the_rate() {
    for &kind in Kind::value_variants() {
        let ((graph, placement), options) = (railway(kind, 120, 3), Options::default());
        let hertz = hertz(&plan(&graph, &placement, &options).unwrap(), &options);
        assert!(hertz > 49.0, "{kind}: {hertz}");
    }
}

#[test]
fn a_controller_is_promised_the_rate_for_100_000_integer_operations_but_not_for_as_many_real_divisions()
 {
    let predicted = |(kind, element): (&str, &str)| {
        let model = format!(
            "node main(x: {kind}; at: int) returns (y: {kind}); var all: {kind}^100000;
            let all[i] = {element}; y = all[at]; tel"
        );
        let (graph, placement) = load(&model, "signal,controller\nx,p\nat,p\nall,p\ny,p");
        let options = Options::default();
        hertz(&plan(&graph, &placement, &options).unwrap(), &options)
    };
    let [integers, reals] = [("int", "x + i"), ("real", "real(i) / x")].map(predicted);
    assert!(integers > 49.0 && (25.0..40.0).contains(&reals), "{integers} and {reals} Hz");
}

#[test]
fn a_controllers_time_counts_products_and_remainders_as_dearer_than_sums() {
    let cpu_us = |element: &str| {
        let model = format!(
            "node main(x: int) returns (y: int); var a: int^20000;
            let a[i] = if i = 0 then x else {element}; y = a[19999]; tel"
        );
        let (graph, placement) = &load(&model, "signal,controller\nx,p\na,p\ny,p");
        let options = &Options::default();
        let plan = &plan(graph, placement, options).unwrap();
        Subject { graph, placement, options, plan }.report(None).per_controller[0].cpu_us_per_tick
    };
    // What journal/prices-of-a-trigger.md has measured.
    for (element, measured) in [("a[i - 1] + x - i", 403), ("(a[i - 1] * 31 + i) mod 1000003", 905)]
    {
        assert!(cpu_us(element).abs_diff(measured) < measured / 4, "{element}");
    }
}

#[test]
fn shadows_keep_within_the_work_budget() {
    let (graph, placement) = railway(Kind::Ring, 96, 1);
    let most = [1_000, 5_000].map(|shadow_operations| {
        let options = Options { shadow_operations, ..Options::default() };
        let stages = plan(&graph, &placement, &options).unwrap().stages;
        let mut work = [0; 96];
        for id in stages.ids().filter(|&id| stages.is_shadow(id)) {
            work[stages.stage(id).controller as usize] += stages.nodes(id).len();
        }
        work.into_iter().max().unwrap()
    });
    assert!(0 < most[0] && most[0] <= 1_000 && 1_000 < most[1] && most[1] <= 5_000, "{most:?}");
}

/// `a` to `b` and back is a cycle. `big` needs just what `b` does, and goes nowhere.
#[test]
fn a_shadow_leaves_out_what_stays_at_home() {
    let model = "node main() returns (a, b: int; big, bigger: int^300);
        let a = (0 -> pre b) + 1; b = a mod 7; big[i] = b * i; bigger[i] = a * i; tel";
    let (graph, placement) = load(model, "signal,controller\na,p\nbigger,p\nb,q\nbig,q");
    let options = Options { shadow_operations: 100, ..Options::default() };
    let plan = plan(&graph, &placement, &options).unwrap();
    let shadows = Vec::from_iter(plan.stages.ids().filter(|&id| plan.stages.is_shadow(id)));
    assert!(shadows.iter().all(|&id| plan.stages.nodes(id).len() < 5));
    assert!(shadows.iter().any(|&id| plan.stages.body(id).nodes.len() > 250));
    assert!(hertz(&plan, &options) > 49.9);
}

#[test]
fn cores_on_paths_compute_the_model_and_sit_only_upstream_of_their_homes() {
    let count = |seed| {
        let mut shadows = 0;
        let (graph, placement) = tangle(seed);
        let plan =
            plan(&graph, &placement, &Options { reaction_ms: 1, ..Options::default() }).unwrap();
        assert_eq!(run_programs(&plan.programs, 12, None), run_graph(&graph, 12), "{seed}");
        let plain = planner::plan(&graph, &placement, &Options::textbook()).unwrap().stages;
        for (tether, to) in plan.stages.channels().filter(|it| it.0.role == Role::Tether) {
            let (mut upstream, mut next) = (vec![tether.from], 0);
            while let Some(&stage) = upstream.get(next) {
                let sources = plain.stage(stage).inputs.iter().map(|it| it.from);
                upstream.extend(Vec::from_iter(sources.filter(|it| !upstream.contains(it))));
                next += 1;
            }
            let host = plan.stages.stage(to).controller;
            assert!(upstream.iter().any(|&it| plain.stage(it).controller == host), "{seed}");
            shadows += 1;
        }
        shadows
    };
    let shadows: usize = (0..600).into_par_iter().map(count).sum();
    assert!(shadows > 100, "{shadows}");
}

#[test]
fn shadows_never_make_small_hosts_slower_and_carry_cycles_over_a_slow_network() {
    for (kind, cores, least) in
        [(Kind::Junctions, 1.0, 45.0), (Kind::Stations, 1.0, 45.0), (Kind::Mesh, 0.15, 0.0)]
    {
        let (graph, placement) = railway(kind, 160, 1);
        let hosts = hosts(&placement, &Host { cores, ..Host::ample("") });
        let [without, with] = [false, true].map(|shadows| {
            let options = Options { shadows, ..over(10.0) };
            hertz(&plan_for(&graph, &placement, hosts.clone(), &options).unwrap(), &options)
        });
        assert!(without < 35.0 && with >= without.max(least), "{kind}: {without} {with}");
    }
}

#[test]
fn only_the_hops_between_distant_domains_get_wide_windows() {
    let (graph, placement) = railway(Kind::Reconvergent, 30, 1);
    let hosts =
        Hosts { delays_ms: [((1, 2), 100.0)].into(), ..hosts(&placement, &Host::ample("")) };
    let options = Options { shadows: false, ..over(0.5) };
    let stages = plan_for(&graph, &placement, hosts, &options).unwrap().stages;
    let narrowest = |from: u32| {
        let ends = |a, b| [a, b].map(|it| stages.stage(it).controller);
        let hops = stages.channels().filter(|&(it, to)| ends(it.from, to) == [from, from - 1]);
        hops.map(|(it, _)| it.window).min().unwrap()
    };
    assert!([5, 10].map(narrowest) == [3, 3] && narrowest(20) > 12, "{}", narrowest(20));
}

fn bottleneck(graph: &Graph, placement: &Placement, host: Host) -> (String, f64) {
    let options = &over(0.5);
    let plan = &plan_for(graph, placement, hosts(placement, &host), options).unwrap();
    let report = Subject { graph, placement, options, plan }.report(None);
    assert!(report.predicted_hz < 1.01 * 50.0 / report.bottleneck.share);
    assert!(report.to_string().contains("WARNING: the bottleneck is"));
    (report.bottleneck.resource, report.bottleneck.share)
}

#[test]
fn what_cannot_carry_a_model_is_named_and_sets_the_prediction() {
    let ((graph, placement), ample) = (railway(Kind::Line, 30, 1), Host::ample(""));
    for (host, name) in [
        (Host { cores: 0.01, ..ample.clone() }, "the CPU of host"),
        (Host { mbit_s: 0.02, ..ample.clone() }, "the network link of host h1"),
        (Host { disk_mb_s: 0.01, ..ample.clone() }, "disk bandwidth"),
    ] {
        let (resource, share) = bottleneck(&graph, &placement, host);
        assert!(resource.contains(name) && share > 1.0, "{resource} {share}");
    }
}
