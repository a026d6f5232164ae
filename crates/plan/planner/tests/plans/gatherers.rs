//! Plans for small hosts, in which cycles have their own copies of logic and large cores have gatherers.

use crate::support::{load, railway, run_graph, run_programs, tangle};
use crate::tangles::{TICKS, ticks_without};
use clap::ValueEnum;
use fixedbitset::FixedBitSet;
use flatten::{Def, Graph};
use machine::{Op, Value};
use planner::hosts::Host;
use planner::stages::StageGraph;
use planner::{Conditions, Hosts, Options, Placement, Plan, RECIPES, Recipe, plan_for};
use railway::Kind;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::collections::BTreeSet;

const WHOLE: Recipe =
    Recipe { core: u32::MAX, with_halo: 0, replicas: 1, at_bridges: 1, of_hubs: 0 };

fn plan(model: &(Graph, Placement), each: u32, shadow_recipe: Option<Recipe>) -> Plan {
    plan_in(u32::MAX, model, each, shadow_recipe)
}

fn plan_in(
    domains: u32,
    (graph, placement): &(Graph, Placement),
    each: u32,
    shadow_recipe: Option<Recipe>,
) -> Plan {
    let count = placement.controllers.len() as u32;
    let host = |number| Host { domain: number % domains, cores: 1.0, ..Host::ample("") };
    let hosts = Hosts {
        hosts: (0..count.div_ceil(each)).map(host).collect(),
        of_controller: (0..count).map(|it| it / each).collect(),
        ..Hosts::default()
    };
    let conditions = Conditions { network_ms: 5.0, ..Conditions::default() };
    let options = Options {
        conditions,
        shadows: shadow_recipe.is_some(),
        shadow_recipe,
        ..Options::default()
    };
    plan_for(graph, placement, hosts, &options).unwrap()
}

/// For each output, the controllers that it waits for.
fn upstream(stages: &StageGraph) -> Vec<(u32, FixedBitSet)> {
    let own = |id| FixedBitSet::from_iter([stages.stage(id).controller as usize]);
    let (mut all, mut before) = (Vec::from_iter(stages.ids().map(own)), Vec::new());
    while all != before {
        before.clone_from(&all);
        stages.pairs().for_each(|(from, to)| all[to as usize].union_with(&before[from as usize]));
    }
    let streams = stages.ids().flat_map(|id| stages.streams(id).iter().map(move |&it| (it, id)));
    let mut streams = Vec::from_iter(streams.map(|(it, id)| (it, all[id as usize].clone())));
    streams.sort_by_key(|it| it.0);
    streams
}

#[test]
fn no_stream_of_any_railway_waits_for_a_further_controller_because_of_gatherers_or_copied_logic() {
    let recipes = RECIPES.concat();
    for (&kind, seed) in Kind::value_variants().iter().zip(0..) {
        let model = railway(kind, 70, seed);
        let plain = planner::plan(&model.0, &model.1, &Options::textbook()).unwrap();
        let plain = upstream(&plain.stages);
        for recipe in [WHOLE, recipes[recipes.len() - 1 - seed as usize]] {
            let ours = upstream(&plan_in(3, &model, 3, Some(recipe)).stages);
            assert!(
                ours.iter().zip(&plain).all(|(ours, plain)| ours.1.is_subset(&plain.1)),
                "{kind}: {recipe:?}"
            );
        }
    }
}

#[test]
fn a_large_core_exchanges_cells_with_one_controller_of_each_other_host() {
    let stages = plan(&railway(Kind::Stations, 120, 1), 10, Some(WHOLE)).stages;
    let shadow = stages.ids().find(|&id| stages.is_shadow(id)).unwrap();
    let core = stages.stage(shadow).controller;
    let ends = stages.pairs().map(|(from, to)| [from, to].map(|it| stages.stage(it).controller));
    let peers = BTreeSet::from_iter(ends.filter(|it| it.contains(&core)).flatten());
    let remote = peers.into_iter().filter(|it| it / 10 != core / 10).count();
    // Its own section has up to four neighbours.
    assert!((11..=15).contains(&remote), "{remote}");
}

#[test]
fn a_core_for_forty_small_hosts_shares_its_gatherers_and_needs_no_relay() {
    let stages = plan_in(3, &railway(Kind::Stations, 160, 1), 4, Some(WHOLE)).stages;
    let ways = stages.pairs().filter(|&(from, _)| stages.is_shadow(from));
    let network_ms =
        ways.map(|(from, to)| stages.delay(from, to, &Conditions::default()).network_ms);
    assert_eq!(network_ms.fold(0.0, f64::max), 5.0);
    let busiest = stages.routing.traffic.iter().map(|it| it.datagrams()).fold(0.0, f64::max);
    assert!(busiest < 3_000.0, "{busiest}");
}

#[test]
fn no_lamp_at_a_junction_waits_for_the_stage_that_takes_a_hubs_sensor_straight_from_it() {
    for (controllers, fewest) in [(60, 20), (80, 21)] {
        let stages = plan(&railway(Kind::Junctions, controllers, 1), 10, None).stages;
        let takes_sensors = |id| {
            let mut inputs = stages.stage(id).inputs.iter();
            inputs.any(|it| stages.is_sensor(it.from) && stages.is_hop(it.from, id))
        };
        assert!(stages.ids().filter(|&id| takes_sensors(id)).count() >= fewest);
        assert!(stages.pairs().all(|(from, _)| !takes_sensors(from)));
    }
}

/// Gives how many operations the plan has copied.
fn assert_computes_the_graph_and_waits_no_sooner(model: &(Graph, Placement), seed: u64) -> usize {
    let ((graph, placement), plan) = (model, plan(model, 1, None));
    assert_eq!(run_programs(&plan.programs, TICKS, None), run_graph(graph, TICKS), "{seed}");
    for down in 0..placement.controllers.len() {
        let streams = run_programs(&plan.programs, TICKS, Some(down));
        let owed = ticks_without(graph, placement, down as u32);
        assert!(streams.iter().zip(owed).all(|(saved, owed)| saved.len() >= owed), "{seed}");
    }
    let operations = plan.netlist.nodes.iter().filter(|it| it.wires.len() > 1);
    operations.clone().count() - BTreeSet::from_iter(operations.map(|it| it.signal)).len()
}

#[test]
fn tangles_on_several_hosts_compute_the_graph_and_wait_no_sooner_than_it_does() {
    let check = |seed| _ = assert_computes_the_graph_and_waits_no_sooner(&tangle(seed), seed);
    (0..3_000).into_par_iter().for_each(check);
}

/// A ring whose every section has a lamp on its own sensor and another's, and a state that reads that lamp.
fn ring_with_lamps(seed: u64) -> (Graph, Placement) {
    let mut random = StdRng::seed_from_u64(seed);
    let count = random.random_range(2..6);
    let (mut body, mut rows) = (String::new(), String::from("signal,controller\n"));
    for n in 0..count {
        let [near, far, next] = [0; 3].map(|_| (n + random.random_range(1..count)) % count);
        let [a, b, c] = [0..3, 0..2, 1..3].map(|it| "pre ".repeat(random.random_range(it)));
        body += &format!(
            "lamp{n} = s{n} xor {a}s{near}; state{n} = {b}lamp{n} xor s{n} xor {c}state{far} xor pre state{next};\n"
        );
        rows += &format!("s{n},c{n}\nlamp{n},c{n}\nstate{n},c{n}\n");
    }
    let all = |name| Vec::from_iter((0..count).map(|n| format!("{name}{n}"))).join(", ");
    let [sensors, lamps, states] = ["s", "lamp", "state"].map(all);
    let head = format!("node main({sensors}: bool) returns ({lamps}, {states}: bool);");
    let (mut graph, placement) = load(&format!("{head} let {body} tel"), &rows);
    // As in a tangle, every bit of every sensor counts.
    for signal in &mut graph.signals {
        match &mut signal.def {
            Def::Apply { op, .. } => *op = Op::Xor,
            Def::Pre { initial, .. } => *initial = Value::defined(random.random_range(0..100)),
            _ => {}
        }
    }
    (graph, placement)
}

#[test]
fn cycles_with_copied_logic_compute_the_graph_and_wait_no_sooner_than_it_does() {
    let check = |seed| assert_computes_the_graph_and_waits_no_sooner(&ring_with_lamps(seed), seed);
    let with_copies = (0..500).into_par_iter().filter(|&seed| check(seed) > 0).count();
    assert!(with_copies > 100, "{with_copies}");
}
