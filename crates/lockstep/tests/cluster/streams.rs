//! What a run saves equals the reference, whatever the model's shape and the clocks do.

use crate::fixture::{RUN, assert_watched_all, sandbox, steps};
use crate::support::{PATIENCE, Sandbox, eventually, signal};
use rustix::process::Signal;

fn run_to_the_end(model: &str, placement: &str) {
    let site = sandbox();
    site.write("model.lus", model);
    site.write("placement.csv", placement);
    site.write("inputs.csv", &steps(30));
    site.ok(&format!("{RUN} --inputs inputs.csv --seed 1"));
    site.assert_equals_reference("run");
}

#[test]
fn a_generated_railway_equals_the_reference() {
    let site = Sandbox::new();
    site.ok("generate junctions --controllers 12 --ticks 60 --out .");
    let summary = site.ok(&format!("{RUN} --inputs inputs.csv --seed 1"));
    assert!(summary.contains("ticks saved:  60,"), "{summary}");
    site.assert_equals_reference("run");
}

#[test]
fn wild_clocks_and_a_slow_medium_change_no_value() {
    let site = sandbox();
    site.write("inputs.csv", &steps(12));
    site.ok(&format!(
        "{RUN} --inputs inputs.csv --seed 2 --drift-ppm 300000 --jitter-ms 60 --medium-ms 100"
    ));
    site.assert_equals_reference("run");
}

#[test]
fn two_controllers_may_exchange_signals_both_ways_within_a_tick() {
    run_to_the_end(
        "node main(step: int) returns (ask, answer, again, last: int);
         let ask = step + 1; answer = ask * 3; again = answer - step; last = again + ask; tel",
        "signal,controller\nstep,a\nask,a\nanswer,b\nagain,a\nlast,b\n",
    );
}

#[test]
fn feedback_may_pass_through_a_pre_inside_a_called_node() {
    run_to_the_end(
        "node both(x: int) returns (before, twice: int); let before = 0 -> pre x; twice = 2 * x; tel
         node main(step: int) returns (before, twice, sum: int);
         let before, twice = both(sum); sum = before + step; tel",
        "signal,controller\nstep,a\nbefore,b\nsum,a\n",
    );
}

#[test]
fn an_undefined_output_stops_alone_and_is_reported_with_its_line() {
    let site = sandbox();
    site.write("model.lus", "node main(step: int) returns (fine, bad: int);\nlet\n  fine = step;\n  bad = 8 div (step - 2);\ntel\n");
    let run = site
        .spawn("run model.lus --controllers 2 --dir run --inputs inputs.csv --ticks 20 --seed 1");
    run.expect(1, "bad stopped before tick 3: division by zero at model.lus:4");
    let streams = &site.stopped_status("run")["streams"];
    assert_eq!((streams[0]["saved"].as_u64(), streams[1]["saved"].as_u64()), (Some(20), Some(3)));
}

#[test]
fn every_kind_of_node_is_restarted_and_a_watch_misses_nothing() {
    let site = sandbox();
    let run = site.spawn(&format!("{RUN} --random-inputs --seed 1"));
    site.await_more("run", 1);
    let watch = site.spawn("watch --dir run --json");
    for name in ["c1", "med-0", "rec-0b", "feed-0"] {
        let pid = site.pid("run", name).unwrap();
        signal(pid, Signal::KILL);
        eventually("it is restarted", || site.pid("run", name).filter(|&new| new != pid));
        site.await_more("run", 10);
    }
    site.ok("stop --dir run");
    run.expect(0, "c1 was ended by signal 9; restarting it");
    assert_watched_all(&watch.expect(0, ""), &site.ok("export --dir run"));
    site.ok("verify --dir run");
}

#[test]
fn without_restarts_a_dead_node_stays_down_until_it_is_restarted() {
    let site = sandbox();
    let _run = site.spawn(&format!("{RUN} --no-restart --seed 1"));
    site.await_more("run", 1);
    signal(site.pid("run", "c1").unwrap(), Signal::KILL);
    signal(site.pid("run", "rec-0a").unwrap(), Signal::STOP);
    eventually("the death shows", || site.pid("run", "c1").is_none().then_some(()));
    eventually("the pause shows", || (site.node("run", "rec-0a")?["paused"] == true).then_some(()));
    assert!(site.ok("status --dir run").contains("c1 is down"));
    site.expect(2, "did you mean `c1`?", "restart --dir run c11");
    assert_eq!(site.pid("run", "c1"), None);

    site.ok("restart --dir run c1");
    site.await_more("run", 20);
    site.ok("verify --dir run");
}

#[test]
fn the_demo_runs_and_verifies_a_railway() {
    let report = sandbox().ok("demo --controllers 6 --ticks 30");
    assert!(report.contains("equal the reference"), "{report}");
}

#[test]
fn two_thousand_watches_keep_out_neither_a_restarted_recorder_nor_stop() {
    if net::open_files() < 8_000 {
        return crate::support::skip("the limit on open files is too low");
    }
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv");
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let (client, recorder) = (cluster.client().unwrap(), cluster.manifest.zones[0][0].endpoint);
    let watch = async |_| {
        let ending = client.stream(deploy::api::supervisor(0), deploy::api::ENDING, PATIENCE);
        let request = r#"{"spans": [{"column": {"output": 0}, "from": 0}]}"#;
        let values = client.post_stream(recorder, "/v1/follow?pause_ms=250", request, PATIENCE);
        let (ending, mut values) = (ending.await.unwrap(), values.await.unwrap());
        assert!(values.chunk().await.unwrap().is_some());
        (ending, values)
    };
    let runtime = net::runtime().unwrap();
    let watches = runtime.block_on(futures_util::future::join_all((0..2_000).map(watch)));

    site.ok("restart --dir run rec-0b");
    eventually("it has caught up", || {
        site.node("run", "rec-0b")
            .filter(|it| it.get("disk").is_some() && it.get("starting").is_none())
    });
    site.ok("set --dir run step 7");
    let stop = site.spawn("stop --dir run");
    for (mut ending, _) in watches {
        assert!(runtime.block_on(ending.chunk()).unwrap().is_some());
    }
    drop(runtime);
    stop.expect(0, "");
    run.expect(0, "");
}
