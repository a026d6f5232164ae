//! Locks and inputs across a change of model, on real processes.

use crate::support::Sandbox;
use crate::{await_more, column};

const MODEL: &str = "
type Route = enum { Nothing, Main, Branch };
node Latch(on, off: bool) returns (q: bool); let q = on or (not off and (false -> pre q)); tel
node Yard(cmd, want: Route; rel: bool; speed: int) returns (clear, lock: bool; asked: Route; shown: int);
let
  clear = Latch(cmd = Main, rel) and not Latch(cmd = Branch, rel);
  lock = false -> pre (lock or cmd = Branch);
  asked = want;
  shown = speed;
tel";
const CHANGE: &str = "change --dir run new.lus --controllers 2";

/// A run in which the branch route has been set, and nothing asks for it any more.
fn locked() -> (Sandbox, crate::support::Background) {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let run = site.spawn("run model.lus --controllers 2 --dir run");
    await_more(&site, "run", "clear", 5);
    for setting in ["cmd Branch", "cmd Nothing", "want Branch", "speed 80"] {
        site.ok(&format!("set --dir run {setting}"));
    }
    await_more(&site, "run", "clear", 5);
    (site, run)
}

/// Makes the change, and gives some streams' values at the first ticks of the new model.
fn changed(site: &Sandbox, model: &str, options: &str, streams: &[&str]) -> Vec<String> {
    site.write("new.lus", model);
    let tick: u64 = site.migrate(&format!("{CHANGE} {options} --yes")).trim().parse().unwrap();
    streams.iter().for_each(|stream| _ = await_more(site, "run", stream, 3));
    let saved = site.ok(&format!("export --dir run --from {tick} --to {}", tick + 2));
    site.ok("verify --dir run");
    streams.iter().map(|stream| column(&saved, stream).join(" ")).collect()
}

#[test]
fn locks_and_inputs_keep_their_meaning_through_two_changes_in_a_row() {
    let (site, _run) = locked();
    let streams = ["clear", "lock", "asked", "shown"];
    let expected = ["false false", "true true", "Branch Branch", "80 80"];
    let first = MODEL
        .replace(
            "Latch(cmd = Main, rel) and not Latch(cmd = Branch, rel)",
            "not Latch(cmd = Branch, rel) and Latch(cmd = Main, rel)",
        )
        .replace("pre (lock or cmd = Branch)", "pre (cmd = Branch or lock) or pre lock")
        .replace("speed: int", "speed: subrange [0, 500] of int")
        .replace("Nothing, Main", "Nothing, Siding, Main");
    assert_eq!(changed(&site, &first, "", &streams), expected);

    let second = first.replace("Latch", "Hold").replace("shown: int", "shown: int; rose: bool");
    let second = second
        .replace("  asked =", "  rose = false -> speed > 50 and not pre (speed > 50); asked =");
    assert_eq!(
        changed(&site, &second, "", &[&streams[..], &["rose"]].concat()),
        [&expected[..], &["false false"]].concat()
    );
}

#[test]
fn unproved_state_is_refused_until_each_row_of_the_draft_is_confirmed() {
    let (site, _run) = locked();
    let new = (MODEL
        .replace("clear, lock:", "clear, free:")
        .replace("speed: int", "speed: subrange [0, 60] of int"))
    .replace(
        "lock = false -> pre (lock or cmd = Branch)",
        "free = cmd <> Branch and (true -> pre free)",
    );
    site.write("new.lus", &new);
    let refusal = site.stderr(2, &format!("{CHANGE} --yes"));
    for part in ["has 3 rows to confirm", "  free: afresh.", "Branch): drop.", "  speed: afresh."] {
        assert!(refusal.contains(part), "{refusal}");
    }
    let name = refusal.split_whitespace().find(|it| it.ends_with(".csv")).unwrap();
    let draft = std::fs::read_to_string(site.path(name)).unwrap();
    site.expect(
        2,
        "has 3 rows to confirm, from line 4, 5, 6",
        &format!("{CHANGE} --carry {name} --yes"),
    );
    // An engineer's work is not overwritten.
    let edited = draft.replace("free,afresh", "free,FALSE").replace("speed,afresh", "speed,60");
    let edited = edited.replace(",no,", ",yes,");
    site.write(name, &edited);
    site.expect(2, &name.replace(".csv", "-2.csv"), &format!("{CHANGE} --yes"));
    site.write("other.lus", &new.replace("true -> pre free", "false -> pre free"));
    let other = format!("change --dir run other.lus --controllers 2 --carry {name} --yes");
    site.expect(2, "was drafted for another new model", &other);
    site.write("carry.csv", "signal,from\nfre,false\n");
    site.expect(
        2,
        "carry.csv:2: the new model has no state `fre`",
        &format!("{CHANGE} --carry carry.csv --yes"),
    );
    site.expect(2, "none.csv: cannot be read", &format!("{CHANGE} --carry none.csv --yes"));
    assert_eq!(deploy::Cluster::open(&site.path("run")).unwrap().edition(), (0, 0));

    assert_eq!(
        changed(&site, &new, &format!("--carry {name}"), &["free", "shown"]),
        ["false false", "60 60"]
    );
}

#[test]
fn a_rehearsal_lists_the_streams_that_would_have_differed_and_changes_nothing() {
    let (site, run) = locked();
    let first: u64 = site.ok("set --dir run speed 120").trim().parse().unwrap();
    site.await_saved(first + 10);
    site.write(
        "new.lus",
        &MODEL
            .replace("shown = speed", "shown = if speed > 100 then 100 else speed")
            .replace("Nothing, Main", "Nothing, Siding, Main"),
    );
    let latest = site.ok(&format!("{CHANGE} --rehearse 0.2s"));
    assert!(latest.starts_with("shown differs at 10 of 10 ticks, first at "), "{latest}");
    assert_eq!(latest.lines().count(), 1);
    site.expect(2, "such as 90s", &format!("{CHANGE} --rehearse 10"));
    site.expect(2, "cannot be used with", &format!("{CHANGE} --rehearse 1m --yes"));

    site.ok("stop --dir run");
    drop(run);
    let saved = site.ok("export --dir run");

    assert!(
        site.ok(&format!("{CHANGE} --rehearse 1d"))
            .ends_with(&format!("first at {first}: 100, not 120\n"))
    );
    site.expect(0, "0 of 4 streams", "change --dir run model.lus --controllers 2 --rehearse 1h");
    assert_eq!(site.ok("export --dir run"), saved);
}
