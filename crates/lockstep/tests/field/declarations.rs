//! Declarations under which a sensor, a lamp or a flag could lie are refused at the start.

use crate::support::Sandbox;

const MODEL: &str = "node m(t1, t2, ok, far: bool; n: int) returns (g1, g2: bool);
let g1 = not t1 and ok; g2 = not t2; tel";
const PLAN: &str = "m.lus --placement m.csv --safe safe.csv";

fn sandbox(safe: &str) -> Sandbox {
    let site = Sandbox::new();
    site.write("m.lus", MODEL);
    site.write(
        "m.csv",
        "signal,controller\nt1,hut\nt2,hut\nok,hut\nn,hut\ng1,hut\ng2,hut\nfar,post\n",
    );
    write_safe(&site, safe);
    site
}

fn write_safe(site: &Sandbox, rows: &str) {
    site.write("safe.csv", &format!("signal,value,valid\n{}\n", rows.replace(' ', "\n")));
}

/// Gives a `change` to `model`, with one rename in its carry file.
fn rename(site: &Sandbox, model: &str, [was, now]: [&str; 2]) -> &'static str {
    site.write("next.lus", model);
    site.write("carry.csv", &format!("signal,from\n{now},{was}\n"));
    "change --dir run next.lus --controllers 1 --carry carry.csv --safe safe.csv"
}

#[test]
fn an_input_with_a_safe_value_must_be_declared_to_have_a_driver_or_none() {
    let site = sandbox("t*,true g*,false");
    let hosts = (1..4).map(|it| format!("[[host]]\nname = 'h{it}'\naddress = '127.0.0.{it}'\n"));
    site.write("hosts.toml", &String::from_iter(hosts));
    for command in ["run --dir run --ticks 1", "plan", "bundle --hosts hosts.toml --out b"] {
        site.expect(2, "Give --field t2 if a driver", &format!("{command} {PLAN} --field t1"));
    }
    site.expect(2, "2 inputs with a safe value", &format!("run --dir run --ticks 1 {PLAN}"));

    let _run = site.start(&format!("{PLAN} --field t1 --no-field t2"));
    site.ok("set --dir run t2 true");
    site.ok(&format!("change --dir run {PLAN}"));
    write_safe(&site, "t*,true g*,false far,true");
    site.expect(2, "Give --field far if a driver", &format!("change --dir run {PLAN}"));
}

#[test]
fn a_prefix_in_no_field_excuses_no_sensor_that_a_later_model_adds() {
    let site = sandbox("t*,true g*,false");
    let _run = site.start(&format!("{PLAN} --field t1 --no-field t*"));
    site.write("next.lus", &MODEL.replace("t1, ", "t1, t3, "));
    site.expect(2, "Give --field t3 if a driver", "change --dir run next.lus --controllers 1");
}

#[test]
fn a_sensor_that_deployed_bundles_leave_out_stays_at_its_safe_value_until_it_is_declared() {
    let site = sandbox("t*,true g*,false");
    let host = |it| format!("[[host]]\nname = 'h{it}'\naddress = '{}.{it}'\n", site.subnet());
    site.write("hosts.toml", &String::from_iter((1..4).map(host)));
    site.ok(&format!("bundle --hosts hosts.toml --out b {PLAN} --field t1 --no-field t2"));
    // The last release wrote the same bundles, but for that one declaration.
    let dirs = (1..4).flat_map(|it| [format!("b/hosts/h{it}/client"), format!("b/hosts/h{it}")]);
    for dir in dirs.chain(["b/client".into()]).filter(|it| site.path(it).exists()) {
        let mut settings = deploy::inventory::check(&site.path(&dir), &[]).unwrap().settings;
        settings.field.undriven.clear();
        deploy::inventory::write(&site.path(&dir), &settings, None).unwrap();
        site.list_files_anew(&dir);
    }
    let _hosts = [1, 2, 3].map(|it| site.spawn(&format!("host b/hosts/h{it}")));
    site.ok("begin --bundles b");
    site.await_more("b/client", 25);
    assert!(!site.ok("export --dir b/client g2").contains("true"));
    site.expect(2, "with --no-field t2", "set --dir b/client t2 false");

    site.ok(&format!("change --bundles b --hosts hosts.toml {PLAN} --no-field t2 --yes"));
    site.ok("set --dir b/client t2 false");
    site.await_more("b/client", 25);
    assert!(site.ok("export --dir b/client g2").contains("true"));
}

#[test]
fn a_resume_neither_ignores_standby_nor_drops_a_safe_value_unasked() {
    let site = sandbox("t*,true g1,false g2,false");
    let run = format!("run --dir run --ticks 1 {PLAN} --field t*");
    site.ok(&run);
    site.expect(2, "holds a run with no standbys", &format!("{run} --standby"));
    site.expect(2, "`t1` still has a safe value by the row `t*`", &format!("{run} --no-safe t1"));
    write_safe(&site, "t*,true g1,false");
    site.expect(2, "or give --no-safe g2", &run);
    for _ in 0..2 {
        site.ok(&format!("{run} --no-safe g2"));
    }
    let stored = deploy::Cluster::read(&site.path("run")).unwrap().settings.field.safe;
    assert_eq!(Vec::from_iter(stored.keys()), ["g1", "t*"]);
}

#[test]
fn no_signal_is_renamed_to_the_name_of_another_sensor_or_lamp() {
    let site = sandbox("t*,true g*,false");
    let _run = site.start(&format!("{PLAN} --field t*"));
    let without_t1 = MODEL.replace("t1, ", "").replace("not t1 and ", "");
    let change = rename(&site, &without_t1.replace("t2", "t1"), ["t2", "t1"]);
    site.expect(2, "`t2` is renamed to `t1`, which drivers know as another sensor", change);
    let change = rename(&site, &without_t1.replace("ok", "t1"), ["ok", "t1"]);
    site.expect(2, "`ok` is renamed to `t1`, which drivers know as another sensor", change);
    let without_g1 = MODEL.replace("g1, ", "").replace("g1 = not t1 and ok; ", "");
    let change = rename(&site, &without_g1.replace("g2", "g1"), ["g2", "g1"]);
    site.expect(2, "`g2` is renamed to `g1`, which drivers know as another lamp", change);
    site.ok(rename(&site, &without_t1.replace("t2", "t9"), ["t2", "t9"]));
}

#[test]
fn a_flag_is_a_boolean_input_that_serves_one_field_input_beside_it_and_has_no_other_source() {
    let cases = [
        ("t1,true,okay", "t1", "safe.csv:2: column `valid`: the model has no input `okay`"),
        ("t1,true,g1", "t1", "the model has no input `g1`"),
        ("t1,true,n", "t1", "the flag `n` must be an input of type bool"),
        ("t1,true,far", "t1", "its flag `far` is on `post`"),
        ("t*,true,ok", "t*", "`ok` would serve both `t1` and `t2`"),
        ("t1,true,ok t2,true,ok", "t*", "safe.csv:3: the flag `ok` would serve both"),
        ("t1,true,ok t1,true,t2", "t1", "`t1` has another flag"),
        ("t1,true g1,false,ok", "t1", "`g1` is the row of no input"),
        ("t1,true,t1", "t1", "the row `t1` gives the flag `t1` a safe value"),
        ("t1,true,ok o*,false", "t1", "the row `o*` gives the flag `ok` a safe value"),
        ("t1,true,ok", "t1 --field o*", "--field gives the flag `ok` to a driver"),
        ("t1,true,ok", "t2 --no-field t1", "give --field t1"),
    ];
    for (safe, field, cause) in cases {
        sandbox(safe).expect(2, cause, &format!("run --dir run --ticks 1 {PLAN} --field {field}"));
    }
}

#[test]
fn a_flag_stays_a_flag_for_as_long_as_the_model_has_it() {
    let site = sandbox("t1,true,ok");
    let run = site.start(&format!("{PLAN} --field t1"));
    site.expect(2, "`ok` is the `valid` flag of `t1`", "set --dir run ok true");
    let unchanged = "change --dir run m.lus --placement m.csv";
    site.expect(2, "--field gives the flag `ok`", &format!("{unchanged} --field ok"));

    write_safe(&site, "t1,true");
    site.expect(2, "`ok` would no longer be a flag", &format!("change --dir run {PLAN}"));
    let change = rename(&site, &MODEL.replace("ok", "sure"), ["ok", "sure"]);
    site.expect(2, "`sure` is the flag `ok`", change);
    site.write("next.lus", &MODEL.replace(" ok,", "").replace(" and ok", ""));
    site.ok("change --dir run next.lus --controllers 1 --safe safe.csv");
    site.ok("stop --dir run");
    run.expect(0, "");
    site.expect(2, "`ok` would no longer be a flag", &format!("run --dir run {PLAN}"));
}

#[test]
fn an_assertion_is_judged_with_a_false_flag_beside_each_substitute() {
    let site = sandbox("t1,true,ok");
    for (assertion, code) in [("ok", 2), ("t1 xor t2", 2), ("ok => t1 xor t2", 0)] {
        site.write("m.lus", &MODEL.replace("let ", &format!("let assert {assertion}; ")));
        let said = site.stderr(code, &format!("plan {PLAN} --field t1"));
        assert_eq!(said.contains("break the `assert`"), code == 2, "{said}");
    }
}
