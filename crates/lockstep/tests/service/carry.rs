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

/// `second` is set by `go`. The new model, which is safe from tick 0, lets it be set only if `first` is not.
fn routes(is_interlocked: bool) -> String {
    let (guard, property) = match is_interlocked {
        true => ("and not first", "--%PROPERTY \"apart\" not (first and second);"),
        false => ("", ""),
    };
    format!(
        "node m(go: bool) returns (first, second: bool); var n: int; let
        n = if go then (0 -> pre n) + 1 else 0;
        first = true -> pre first;
        second = (n > 0 {guard}) or (false -> pre second);
        {property}
        tel"
    )
}

#[test]
fn a_state_that_breaks_a_property_is_refused_also_if_that_shows_only_at_the_last_tick() {
    let site = Sandbox::new();
    site.write("model.lus", &routes(false));
    site.write("new.lus", &routes(true));
    site.write("carry.csv", "signal,from\nsecond,keep\n");
    let _run = site.start("model.lus --controllers 2");
    let change = format!("{CHANGE} --carry carry.csv");
    site.ok(&change);

    // `change` reads the placement after its first look at the state, and so waits at this pipe.
    let pipe = site.path("pipe.csv");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let late = site.spawn("change --dir run new.lus --placement pipe.csv --carry carry.csv --yes");
    let mut placement = std::fs::File::options().write(true).open(pipe).unwrap();
    site.ok("set --dir run go true");
    std::io::Write::write_all(&mut placement, b"signal,controller\ngo,a\nn,a\nfirst,a\nsecond,a\n")
        .unwrap();
    drop(placement);
    late.expect(2, "and the old plan goes on");
    site.await_more("run", 20);
    assert_eq!(deploy::Cluster::open(&site.path("run")).unwrap().edition(), (0, 0));

    site.expect(2, "new.lus:5: property `apart` is broken at tick", &change);
    site.expect(1, "property `apart` is broken at tick", &format!("{change} --rehearse 0.2s"));
    site.write("carry.csv", "signal,from\nsecond,false\n");
    site.ok(&format!("{change} --rehearse 0.2s"));
    site.ok(&format!("{change} --yes"));
}

#[test]
fn the_file_for_the_prover_begins_in_the_state_that_was_carried() {
    let site = Sandbox::new();
    let model = |property| {
        format!("node m(x: bool) returns (n: int); let n = 0 -> pre n + 1;\n{property}\ntel")
    };
    site.write("model.lus", &model(""));
    site.write("new.lus", &model("--%PROPERTY n >= 0;"));
    let _run = site.start("model.lus --controllers 1");
    let change = "change --dir run new.lus --controllers 1 --out proofs";
    site.expect(0, "proofs/carried-", change);
    let tick = site.ok(&format!("{change} --yes"));
    site.write("one.csv", "tick,x\n0,false\n");
    let first = site.ok(&format!("reference proofs/carried-{}.lus --inputs one.csv", tick.trim()));
    assert_eq!(column(&first, "n"), [tick.trim()]);
}
