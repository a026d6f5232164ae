//! Safe values that would give the model inputs which its proof does not cover.

use crate::{DECLARED, MODEL, RUN, sandbox};

#[test]
fn safe_values_that_break_an_assertion_are_refused_at_a_start_a_resume_and_a_change() {
    let site = sandbox("track,true\ntrain,0\n");
    let assuming = |what| MODEL.replace("tel", &format!("assert {what};\ntel"));
    site.write("model.lus", &assuming("train.speed <= 160"));
    site.write("fast.csv", "signal,value\ntrain.speed,200\ntrain.place,0\n");
    let broken = "`assert` at model.lus:7, so the model's proof does not cover them: train.speed = 200 (safe)";
    site.expect(2, broken, &format!("{RUN} --safe fast.csv"));
    site.expect(2, broken, "plan model.lus --placement placement.csv --safe fast.csv");
    site.ok(&format!("{RUN} {DECLARED} --ticks 1"));
    site.expect(2, broken, &format!("{RUN} --safe fast.csv --no-safe track --no-safe aspect"));

    let _run = site.spawn(&format!("{RUN} --ticks 100000"));
    crate::eventually("it runs", || site.pid("run", "hut"));
    let change = "change --dir run new.lus --placement placement.csv";
    site.write("new.lus", &assuming("not (track and key)"));
    site.expect(2, "track = true (safe), key = true (read)", change);
    site.write("new.lus", &assuming("train.speed > 0 => not track"));
    site.expect(2, "the safe values break the `assert` at new.lus:7", change);
}

#[test]
fn safe_values_that_break_an_assertion_only_when_some_stand_in_are_refused() {
    let site = sandbox("");
    site.write("safe.csv", "signal,value\na,true\nb,false\n");
    site.write(
        "m.lus",
        "node m(a, b: bool) returns (up, down: bool); let assert a xor b; up = a; down = b; tel",
    );
    site.write("hosts.toml", "[[host]]\nname = 'one'\n");
    for command in ["plan", "run --dir run --ticks 1", "bundle --hosts hosts.toml --out bundles"] {
        let said = site.stderr(
            2,
            &format!("{command} m.lus --controllers 1 --field a --field b --safe safe.csv"),
        );
        assert!(
            ["`assert` at m.lus:1", "(safe)", "(read)"].iter().all(|it| said.contains(it)),
            "{said}"
        );
    }
}

#[test]
fn safe_values_for_only_some_field_inputs_of_a_record_or_array_are_refused() {
    let site = sandbox("train.speed,0\n");
    let (torn, plan) =
        ("`train.speed` has a safe value and `train.place` has none", "--placement placement.csv");
    site.write("hosts.toml", "[[host]]\nname = 'one'\n");
    for command in ["plan", "run --dir run", "bundle --hosts hosts.toml --out bundles"] {
        site.expect(2, torn, &format!("{command} model.lus {plan} {DECLARED}"));
    }
    site.ok(&format!("{RUN} --field train.speed --safe safe.csv --ticks 1"));
    site.expect(2, torn, &format!("{RUN} --field train"));

    let _run = site.spawn(&format!("{RUN} --ticks 100000"));
    crate::eventually("it runs", || site.pid("run", "hut"));
    site.expect(2, torn, &format!("change --dir run model.lus {plan} --field train"));

    site.write("array.lus", "node main(a: bool^2) returns (x: bool^2); let x = a; tel");
    site.write("safe.csv", "signal,value\na[1],true\n");
    let torn = "`a[1]` has a safe value and `a[0]` has none";
    site.expect(2, torn, "plan array.lus --controllers 1 --field a --safe safe.csv");
}
