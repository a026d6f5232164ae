//! A `change` on a machine that computes wrongly hands over nothing. The test is that machine.

use crate::support::Sandbox;
use carry::{Carry, Migration};
use deploy::Cluster;
use provision::{NextPlan, Planned, RunOptions};
use service::{Change, Course};

const MODEL: &str = "node m(x: bool) returns (n: int); let n = 0 -> pre n + 1; tel";

fn change_wrongly(planned_text: &str, rows: &str) -> Result<u64, String> {
    change_and(planned_text, rows, |_| {})
}

/// Changes a run to the same model, but plans `planned_text` and carries the state as `rows` would.
fn change_and(planned_text: &str, rows: &str, at_once: fn(&Sandbox)) -> Result<u64, String> {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    site.write("wrong.csv", &format!("signal,from\n{rows}"));
    let _run = site.start("model.lus --controllers 1");
    let cluster = Cluster::open(&site.path("run")).unwrap();
    let (text, tell) = (cluster.model().unwrap(), |_: &str, _, _| ());
    let model = text.load().unwrap();
    let mut change =
        Change::new(&cluster, (&text, model.clone()), &Migration::default(), &tell).unwrap();

    let wrong_model = lustre::load_text("model.lus", planned_text, None).unwrap();
    let graph = flatten::flatten_from(&wrong_model, &change.begins()).unwrap();
    let (placement, options) =
        (planner::Placement::automatic(&graph, 1).unwrap(), planner::Options::default());
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    let planned = Planned { model: text, graph, placement, options, plan };
    let run_options = RunOptions { conditions: options.conditions, ..RunOptions::default() };
    let next = NextPlan::local(&cluster, (&planned, true), &run_options).unwrap();

    let mut interpreter = reference::Interpreter::new(&model).unwrap();
    interpreter.step(&[Some(0)]);
    let now = interpreter.checkpoint(&model, vec![None]).unwrap();
    let wrong_rows = Migration::open(&site.path("wrong.csv")).unwrap();
    change.course = Course::Even(Carry::new(&model, &model, &wrong_rows, &now).unwrap().into());

    let outcome = change.make((&planned, &[]), next, &tell).map_err(|it| it.to_string());
    at_once(&site);
    site.await_more("run", 20);
    let saved = site.ok("export --dir run");
    assert!(
        (0..).zip(crate::column(&saved, "n")).all(|(tick, n)| n == tick.to_string()),
        "{saved}"
    );
    outcome
}

#[test]
fn a_change_is_made_if_both_machines_agree() {
    change_wrongly(MODEL, "").unwrap();
}

/// No process has to end or to start between the two, as it would for two commands.
#[test]
fn an_order_that_follows_a_change_at_once_is_carried_out() {
    let order = |site: &Sandbox| site.order("run", deploy::api::Action::Restart, "c000");
    (0..5).for_each(|_| _ = change_and(MODEL, "", order).unwrap());
}

#[test]
fn a_wrong_plan_is_not_handed_over() {
    let error = change_wrongly(&MODEL.replace("+ 1", "+ 3"), "").unwrap_err();
    assert!(error.contains("have not worked out the same plan"), "{error}");
}

#[test]
fn a_wrong_state_is_not_handed_over() {
    let error = change_wrongly(MODEL, "n,-40").unwrap_err();
    assert!(error.contains("have not worked out the same state"), "{error}");
}

#[test]
fn the_end_of_an_old_plan_does_not_end_the_next_changes_cross_check() {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let _run = site.start("model.lus --controllers 1");
    for _ in 0..2 {
        let said = site.stderr(0, "change --dir run model.lus --controllers 1 --yes");
        assert!(!said.contains("its process has ended"), "{said}");
    }
}

#[test]
fn a_change_goes_round_a_dead_controller_although_a_zone_has_no_recorder_on_the_second_machine() {
    let site = crate::support::Sandbox::new();
    site.ok("generate line --controllers 24 --ticks 1 --out rail");
    let write_hosts = |site: &crate::support::Sandbox, count| {
        let host = |n| format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n", site.subnet());
        site.write("hosts.toml", &String::from_iter((1..=count).map(host)));
    };
    write_hosts(&site, 6);
    let model = "rail/model.lus --placement rail/placement.csv";
    let mut it = crate::hosts::Deployment::launch(site, 6, &format!("{model} --random-inputs"));
    let cluster = deploy::Cluster::read(&it.path("client")).unwrap();
    assert!(cluster.keepers(0).iter().all(|host| !cluster.keepers(1).contains(host)));
    crate::await_more(&it, "client", "aspect_23", 25);
    it.kill(6);
    write_hosts(&it, 5);
    it.expect(
        0,
        "stands still",
        &format!("change --bundles bundles {model} --hosts hosts.toml --yes"),
    );
    crate::await_more(&it, "client", "aspect_23", 25);
    it.ok("verify --dir client");
}
