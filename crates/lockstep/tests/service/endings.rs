//! What a change does about inputs that end or differ, and about streams that have ended.

use crate::await_more;
use crate::support::{Sandbox, eventually};
use rustix::process::Signal;

const PLAN: &str = "m.lus --placement m.csv --no-shadows";

fn site(y: &str) -> Sandbox {
    let site = Sandbox::new();
    site.write("m.lus", &model(y));
    site.write("m.csv", "signal,controller\na,west\nx,west\nb,east\ny,east\n");
    site
}

fn model(y: &str) -> String {
    format!("node m(a, b: int) returns (x, y: int); let x = a; y = {y}; tel")
}

fn rows(row: &str, count: usize) -> String {
    (0..count).fold("tick,a,b\n".into(), |text, tick| text + &format!("{tick},{row}\n"))
}

#[test]
fn a_new_plan_that_would_end_before_it_begins_is_given_up() {
    let site = site("b");
    site.write("short.csv", &rows("1,1", 3));
    let _run = site.start(PLAN);
    site.await_saved(5);
    site.write("m.lus", &model("b + 1"));
    for option in ["--inputs short.csv", "--ticks 3"] {
        site.expect(1, "would end at tick 3", &format!("change --dir run {PLAN} {option} --yes"));
    }
    site.await_more("run", 5);
}

#[test]
fn streams_that_stand_at_different_ticks_go_on_with_no_other_file() {
    let site = site("b");
    site.write("first.csv", &rows("1,1", 50_000));
    site.write("other.csv", &rows("2,2", 50_000));
    let _run = site.start(&format!("{PLAN} --inputs first.csv --no-restart"));
    site.signal("east", Signal::KILL);
    let change = format!("change --dir run {PLAN} --yes --inputs");
    eventually("it is refused", || {
        let output = site.output(&format!("change --dir run {PLAN} --inputs other.csv"));
        assert!(!String::from_utf8_lossy(&output.stderr).contains("each stream goes on"));
        (output.status.code() == Some(2)).then_some(())
    });
    site.expect(2, "only the present input file", &format!("{change} other.csv"));
    site.ok(&format!("{change} first.csv"));
    await_more(&site, "run", "y", 5);
}

#[test]
fn the_listing_tells_a_stream_that_is_mended_from_one_that_stays_stopped() {
    let site = site("(0 -> pre y) + 1 div b");
    let _run = site.spawn(&format!("run {PLAN} --dir run"));
    await_more(&site, "run", "x", 5);
    let change = format!("change --dir run {PLAN}");
    eventually("the stream has stopped", || {
        let listing = site.stderr(0, &change);
        assert!(!listing.contains("after a gap"), "{listing}");
        listing.contains("still have no value: 1\n  y\n").then_some(())
    });
    site.write("m.lus", &model("(0 -> pre y) + b"));
    site.expect(0, "go on after a gap: 1\n  y\n", &site.confirmed(&change));
}

#[test]
fn a_run_whose_streams_have_all_ended_can_be_mended() {
    let site = site("b");
    site.write("m.lus", &model("100 div (7 - b)").replace("x = a", "x = a + y"));
    let mut run = site.start(PLAN);
    site.output("set --dir run b 7");
    assert_eq!(run.exit_code(), Some(1));
    let run = site.spawn(&format!("run {PLAN} --dir run"));
    eventually("it waits", || run.stderr().contains("waits for a `change`").then_some(()));
    site.write("m.lus", &model("b"));
    site.ok(&format!("change --dir run {PLAN} --yes"));
    await_more(&site, "run", "y", 5);
    site.ok("verify --dir run");
}

#[test]
fn a_deployment_with_no_input_whose_streams_have_all_ended_is_mended_at_the_second_try() {
    let site = Sandbox::new();
    let model = |end| {
        format!(
            "node m() returns (sum: int); var n: int; let n = 0 -> pre n + 1; sum = 1 div (if n < {end} then 1 else 0); tel"
        )
    };
    site.write("m.lus", &model(100));
    site.write("hosts.toml", &format!("[[host]]\nname = 'h1'\naddress = '{}.1'\n", site.subnet()));
    site.ok("bundle m.lus --controllers 1 --hosts hosts.toml --out bundles");
    let _host = site.spawn("host bundles/hosts/h1 --data data");
    site.ok("begin --bundles bundles");
    for end in [50, 1_000_000] {
        eventually("it has ended", || {
            site.status_of("bundles/client")?["streams"][0]["stopped"].is_string().then_some(())
        });
        site.write("m.lus", &model(end));
        site.ok("change --bundles bundles m.lus --controllers 1 --hosts hosts.toml --yes");
    }
    await_more(&site, "bundles/client", "sum", 5);
    site.ok("verify --dir bundles/client");
}

#[test]
fn a_change_that_does_not_mend_a_stream_adds_nothing_to_its_count() {
    let site = site("100 div (7 - b)");
    let _run = site.start(PLAN);
    site.ok("set --dir run b 7");
    let ended = || {
        let y = site.status()?["streams"][1].clone();
        y["stopped"].as_str().and(y["saved"].as_u64())
    };
    let saved = eventually("it has ended", ended);
    for _ in 0..2 {
        site.ok(&format!("change --dir run {PLAN} --yes"));
        await_more(&site, "run", "x", 5);
        assert_eq!(eventually("it has ended again", ended), saved);
    }
    assert!(site.ok("verify --dir run").contains(&format!(" {saved} to ")));
}

#[test]
fn a_change_that_would_end_a_live_stream_is_refused_unless_a_row_names_that_stream() {
    let site = site("0 -> pre b");
    let _run = site.start(PLAN);
    site.await_saved(5);
    let change = format!("change --dir run {PLAN} --carry rows.csv");
    site.write("rows.csv", "signal,from\n");
    for y in ["1 div (0 -> pre b)", "(0 -> pre b) div a"] {
        site.write("m.lus", &model(y));
        site.expect(2, "row `stream y,ends`", &change);
        site.expect(2, "\n  y: division by zero (m.lus:1)", &format!("{change} --yes"));
    }
    site.write("rows.csv", "signal,from\nstream x,ends\n");
    site.expect(2, "row `stream y,ends`", &change);
    site.write("rows.csv", "signal,from\nstream z,ends\n");
    site.expect(2, "rows.csv:2: the new model has no stream `z`", &change);
    await_more(&site, "run", "y", 5);

    site.write("rows.csv", "signal,from\nstream y,ends\n");
    site.expect(0, "would end, since they have no value: 1\n  y\n", &format!("{change} --yes"));
}

#[test]
fn so_is_one_whose_new_state_would_end_it_a_few_ticks_later() {
    let site = site("b");
    let _run = site.start(PLAN);
    site.await_saved(5);
    site.write("m.csv", "signal,controller\na,west\nx,west\nb,east\ny,east\nn,east\n");
    let text = model("b div n; n = (5 -> pre n) - 1").replace(" let", " var n: int; let");
    site.write("m.lus", &text);
    site.write("rows.csv", "signal,from\nn,5\n");
    site.expect(
        2,
        "row `stream y,ends`",
        &format!("change --dir run {PLAN} --carry rows.csv --yes"),
    );
}
