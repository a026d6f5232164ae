//! A gateway that runs on while the controllers get another plan or another age limit.

use super::*;

const MODEL: &str = "node main(a: bool) returns (x, y: bool^4); let x = true^4; y = true^4; tel";
const HEADER: &str = "signal,table,address,answer_ms,timeout_ms,watchdog_ms";

#[test]
fn a_change_or_a_resume_that_the_map_does_not_fit_is_refused_although_no_gateway_runs() {
    let rows = (0..4).map(|n| format!("\nx[{n}],coil,{}\ny[{n}],coil,{}", 2 * n, 2 * n + 1));
    let map = format!("{HEADER}\na,discrete,0,20,150,2000{}", String::from_iter(rows));
    let options = "--field a --standby --max-age-ms 3000";
    let (site, run) = hut(MODEL, "a x y", "a,true\nx,false\ny,false", options, &map);
    site.await_saved(10);
    let too_old = "`x[0]` would outlast the lamps' age limit";
    site.expect(2, &format!("map.csv:3: {too_old}"), &format!("{CHANGE} --max-age-ms 1000"));
    site.write("apart.csv", "signal,controller\na,hut\nx,hut\ny,post\n");
    let regroup = CHANGE.replace("placement.csv", "apart.csv");
    site.expect(2, "the stored map no longer fits, so give --modbus another. map.csv:4", &regroup);
    site.ok("stop --dir run");
    run.expect(0, "");
    site.expect(2, too_old, &format!("{RUN} --max-age-ms 1500"));
}

#[test]
fn a_gateway_waits_for_a_map_and_follows_each_change_of_it_but_for_one_that_strands_a_lamp() {
    let site = files(MODEL, "a x y", "a,true\nx,false\ny,false");
    let _run = site.spawn(&format!("{RUN} --safe safe.csv --field a"));
    let (device, address) = device(Limits::default());
    await_start(&site);
    site.expect(2, "give that to `lockstep change`", "modbus --dir run --map map.csv");
    let gateway = gateway(&site, address);
    await_told(&gateway, "waiting, since the plan gives this host no device");
    site.await_saved(10);
    let change = |rows: &str| {
        write_map(&site, &format!("signal,table,address\n{rows}"));
        format!("{CHANGE} --modbus map.csv")
    };
    site.ok(&change("x[0],coil,0"));
    await_words(&device, RED, &[1, 0]);
    site.ok(&change("x[0],coil,0\ny[0],coil,1"));
    await_words(&device, RED, &[1, 1]);

    let told = site.stderr(2, &change("x[0],coil,0"));
    assert!(told.contains("would keep `y[0]` lit at coil 1 of unit 1"), "{told}");
    assert!(told.contains(&format!("\n0,{DEVICE},coil,1,1")), "{told}");
    site.ok(&change("x[0],coil,0\n0,coil,1"));
    await_words(&device, RED, &[1, 0]);
    site.ok(&change("x[0],coil,0"));
    eventually("the write is shorter", || take_writes(&device).pop().filter(|it| it.words == [1]));
}

#[test]
fn a_gateway_that_ends_just_as_its_map_changes_leaves_no_lamp_lit() {
    let map = format!("{HEADER}\nx[0],coil,0,1,150,4000");
    let (site, _run) = hut(MODEL, "a x y", "x,false\ny,false", "--max-age-ms 6000", &map);
    let (device, address) = device(watched(4_000));
    let gateway = gateway(&site, address);
    await_words(&device, RED, &[1]);
    signal(gateway.pid(), Signal::STOP);
    write_map(&site, &format!("{map}\ny[0],coil,1"));
    site.ok(&format!("{CHANGE} --modbus map.csv"));
    [Signal::TERM, Signal::CONT].into_iter().for_each(|it| signal(gateway.pid(), it));
    gateway.expect(0, "");
    assert_eq!(device.get(RED, 2), [0, 0]);
}

#[test]
fn a_change_that_gives_one_controller_seventeen_units_is_refused() {
    let model = "node main(a: bool^16; b: bool) returns (x, y: bool); let x = a[0]; y = b; tel";
    let site = files(model, "a x b y", "a,true\nb,true");
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\nb,post\ny,post\n");
    let rows = String::from_iter((0..16).map(|n| format!("\na[{n}],discrete,0,{}", n + 1)));
    let header = "signal,table,address,unit,answer_ms,timeout_ms";
    let _run = launch(&site, "--field *", &format!("{header}{rows}\nb,discrete,0,17,1,8"));
    site.await_saved(10);
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\nb,hut\ny,hut\n");
    site.expect(2, ":18: controller `hut` takes inputs from at most 16 units", CHANGE);
}

/// Sixteen signals and tracks of a generated railway are on one device, with sixteen more tracks that see no train.
/// All other inputs are random.
/// `CONTROLLERS` and `CHANGES` set the size.
#[test]
#[ignore = "expected to fail: journal/gap-at-a-change.md"]
fn changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms() {
    const HEADS: usize = 16;
    /// A track clears once the standby has seen the train leave too. The ticks until then are marked, change or no change.
    const LEAVING_TICKS: usize = 5;
    let size = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (site, controllers, changes) =
        (Sandbox::new(), size("CONTROLLERS", 32), size("CHANGES", 20));
    site.ok(&format!("generate junctions --controllers {controllers} --ticks 1 --out rail"));
    let read = |name| std::fs::read_to_string(site.path(name)).unwrap();
    let (model, placement) = (read("rail/model.lus"), read("rail/placement.csv"));
    let each = |text: &dyn Fn(usize) -> String| String::from_iter((0..HEADS).map(text));
    // Unlike Red, the safe value of these lamps is no value of the model.
    let outputs = each(&|n| format!(" lamp_{n}: subrange [0, 2] of int;"));
    let lamps = each(&|n| format!("  lamp_{n} = if aspect_{n} = Red then 1 else 2;\n"));
    let model = model.replace("\n) returns (\n", &format!("\n) returns ({outputs}\n"));
    let model = format!("{}{lamps}tel\n", model.strip_suffix("tel\n").unwrap());
    // A unit's lamps are on one controller, and that in the middle is nearest to them all.
    let middle = format!("aspect_{},", HEADS / 2);
    let home = placement.lines().find_map(|it| it.strip_prefix(&middle)).unwrap();
    site.write("model.lus", &model);
    site.write("placement.csv", &(placement.clone() + &each(&|n| format!("lamp_{n},{home}\n"))));
    let each_track = |text: &dyn Fn(usize) -> String| each(text) + &each(&|n| text(HEADS + n));
    site.write(
        "safe.csv",
        &format!("signal,value\nlamp_*,0\n{}", each_track(&|n| format!("track_{n},true\n"))),
    );
    let fields = each_track(&|n| format!(" --field track_{n}"));
    let (device, address) = device(Limits::default());
    device.delay(Delays { read: ms(19), write: ms(19), ..Delays::default() });
    let rows = each_track(&|n| format!("\ntrack_{n},discrete,{n},,20,60,250"))
        + &each(&|n| format!("\nlamp_{n},holding,{n},u16,20,60,250"));
    let map = format!("signal,table,address,type,answer_ms,timeout_ms,watchdog_ms{rows}");
    let _run = launch(&site, &format!("--standby --random-inputs{fields}"), &map);
    let gateway = gateway(&site, address);
    let is_lit = || !device.get(Table::Holding.at(0), HEADS).contains(&0);
    eventually("all lamps are lit", || is_lit().then_some(()));
    site.await_more("run", 250);
    let first = site.count("run");
    device.take_record();

    let (mut tracks, mut dark_writes) = ((0..HEADS as u16).cycle(), Vec::new());
    for number in 0..changes {
        site.write("model.lus", &format!("{model}-- Change {number}.\n"));
        std::thread::scope(|scope| {
            let change = scope
                .spawn(|| site.ok("change model.lus --placement placement.csv --dir run --yes"));
            while !change.is_finished() {
                // No train is so short that it is over before the pause is.
                let track = Table::Discrete.at(tracks.next().unwrap());
                device.set(track, &[rand::random_bool(0.3).into()]);
                std::thread::sleep(ms(50));
            }
        });
        site.await_more("run", 50);
        let dark = take_writes(&device).iter().filter(|it| it.words.contains(&0)).count();
        dark_writes.extend((dark > 0).then_some((number, dark)));
    }
    let inputs = site.ok(&format!(
        "export --dir run --inputs --substitutes --from {first}{}",
        each_track(&|n| format!(" track_{n}"))
    ));
    let rows = Vec::from_iter(inputs.lines().skip(1).map(|it| Vec::from_iter(it.split(','))));
    let count = |head: usize| {
        let [value, mark] = [1, 2].map(|it| it + 2 * head);
        let is_train = |row: &Vec<&str>| row[value] == "true" && row[mark] != "true";
        let spans = rows.windows(LEAVING_TICKS + 1);
        spans.filter(|it| it[LEAVING_TICKS][mark] == "true" && !it.iter().any(is_train)).count()
    };
    // Nothing excuses a mark on a track with no train.
    let marks = |track: usize| rows.iter().filter(|it| it[2 + 2 * track] == "true").count();
    let substitutes: usize = (0..HEADS).map(|it| count(it) + marks(HEADS + it)).sum();
    println!(
        "{changes} changes: {substitutes} substitutes; safe writes by change: {dark_writes:?}"
    );
    assert!(substitutes == 0 && dark_writes.is_empty(), "{}", gateway.stderr());
    site.ok("verify --dir run");
}

#[test]
fn a_gateway_goes_on_with_an_input_that_a_change_renames() {
    let model = "node main(old: bool) returns (x: bool); let x = not old; tel";
    let map = "signal,table,address\nold,discrete,0\nx,coil,0";
    let (site, _run) =
        hut(model, "old x", "old,true\nx,false", "--field old --max-age-ms 2000", map);
    let (device, address) = device(Limits::default());
    let _gateway = gateway(&site, address);
    await_words(&device, RED, &[1]);

    site.write("model.lus", &model.replace("old", "new"));
    site.write("placement.csv", "signal,controller\nnew,hut\nx,hut\n");
    site.write("safe.csv", "signal,value\nnew,true\nx,false\n");
    write_map(&site, &map.replace("old", "new"));
    site.migrate(&format!("{CHANGE} --field new {WIRED}"));
    for track in [1, 0] {
        device.set(Table::Discrete.at(0), &[track]);
        await_words(&device, RED, &[1 - track]);
    }
}
