//! A gateway that runs on while the controllers get another plan or another age limit.

use super::*;

const MODEL: &str = "node main(a: bool) returns (x, y: bool^4); let x = true^4; y = true^4; tel";
const HEADER: &str = "signal,table,address,answer_ms,timeout_ms,watchdog_ms";

#[test]
fn a_change_that_would_break_a_running_gateways_deadlines_is_refused_until_it_is_gone() {
    let options = "--field a --standby --max-age-ms 3000";
    let (site, _run) = hut(MODEL, "a x y", "a,true\nx,false\ny,false", options);
    let (device, address) = device(Limits::default());
    let rows = (0..4).map(|n| format!("\nx[{n}],coil,{}\ny[{n}],coil,{}", 2 * n, 2 * n + 1));
    let map = format!("{HEADER}\na,discrete,0,20,150,2000{}", String::from_iter(rows));
    let map = write_map(&site, address, &map);
    let gateway = site.spawn(&format!("modbus --dir run --map {map} --instance home"));
    await_words(&device, RED, &[1; 8]);

    site.write("apart.csv", "signal,controller\na,hut\nx,hut\ny,post\n");
    let change = |options| format!("change model.lus --dir run --yes --placement {options}");
    let (lower, regroup) = (change("placement.csv --max-age-ms 1000"), change("apart.csv"));
    site.expect(2, &format!("{map}:3: `x[0]` would outlast the lamps' age limit"), &lower);
    site.expect(2, &format!("{map}:2: `a` misses the inputs' lease"), &regroup);
    assert!(!gateway.stderr().contains("no longer fits"));
    drop(gateway);
    site.ok(&regroup);
}

#[test]
fn a_lamp_is_kept_safe_while_its_watchdog_is_too_slow_for_the_limit_of_a_resumed_run() {
    let (site, mut run) = hut(MODEL, "a x y", "x,false", "--max-age-ms 3000");
    let (device, address) = device(Limits::default());
    let gateway = gateway(&site, address, &format!("{HEADER}\nx[0],coil,0,1,150,2000"));
    await_words(&device, RED, &[1]);
    for limit in [1_500, 3_000] {
        site.ok("stop --dir run");
        run.expect(0, "");
        run = site.spawn(&format!("{RUN} --max-age-ms {limit}"));
        if limit < 2_000 {
            await_told(&gateway, "keeps 1 head at the safe value: line 2: `x[0]` would outlast");
            await_words(&device, RED, &[0]);
            device.take_record();
            site.await_more("run", 25);
            assert!(take_writes(&device).iter().all(|it| it.words == [0]));
        }
    }
    await_words(&device, RED, &[1]);
}

#[test]
fn a_change_that_gives_one_controller_seventeen_units_is_refused_even_after_the_gateways_file_is_lost()
 {
    let model = "node main(a: bool^16; b: bool) returns (x, y: bool); let x = a[0]; y = b; tel";
    let site = Sandbox::new();
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\na,hut\nx,hut\nb,post\ny,post\n");
    site.write("joined.csv", "signal,controller\na,hut\nx,hut\nb,hut\ny,hut\n");
    let _run = site.spawn(&format!("{RUN} --field *"));
    let (device, address) = device(Limits { units: (1..=17).collect(), ..Limits::default() });
    let rows = String::from_iter((0..16).map(|n| format!("\na[{n}],discrete,0,{}", n + 1)));
    let _gateway =
        gateway(&site, address, &format!("signal,table,address,unit{rows}\nb,discrete,0,17"));
    eventually("it reads", || device.take_record().pop());
    let entry = || {
        let mut files = std::fs::read_dir(site.path("run")).unwrap().flatten();
        files.find(|it| it.file_name().to_string_lossy().starts_with("field-gateway-"))
    };
    std::fs::remove_file(entry().unwrap().path()).unwrap();
    eventually("it is made again", entry);
    let change = "change model.lus --dir run --yes --placement joined.csv";
    site.expect(2, ":18: controller `hut` takes inputs from at most 16 units", change);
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
        (Sandbox::new(), size("CONTROLLERS", 640), size("CHANGES", 100));
    site.ok(&format!("generate junctions --controllers {controllers} --ticks 1 --out rail"));
    let read = |name| std::fs::read_to_string(site.path(name)).unwrap();
    let (model, placement) = (read("rail/model.lus"), read("rail/placement.csv"));
    let each = |text: &dyn Fn(usize) -> String| String::from_iter((0..HEADS).map(text));
    // Unlike Red, the safe value of these lamps is no value of the model.
    let outputs = each(&|n| format!(" lamp_{n}: subrange [0, 2] of int;"));
    let lamps = each(&|n| format!("  lamp_{n} = if aspect_{n} = Red then 1 else 2;\n"));
    let model = model.replace("\n) returns (\n", &format!("\n) returns ({outputs}\n"));
    let model = format!("{}{lamps}tel\n", model.strip_suffix("tel\n").unwrap());
    let home = |n| placement.lines().find_map(|it| it.strip_prefix(&format!("aspect_{n},")));
    site.write("model.lus", &model);
    site.write(
        "placement.csv",
        &(placement.clone() + &each(&|n| format!("lamp_{n},{}\n", home(n).unwrap()))),
    );
    let each_track = |text: &dyn Fn(usize) -> String| each(text) + &each(&|n| text(HEADS + n));
    site.write(
        "safe.csv",
        &format!("signal,value\nlamp_*,0\n{}", each_track(&|n| format!("track_{n},true\n"))),
    );
    let fields = each_track(&|n| format!(" --field track_{n}"));
    let _run = site.spawn(&format!("{RUN} --standby --random-inputs --safe safe.csv{fields}"));

    let (device, address) = device(Limits::default());
    device.delay(Delays { read: ms(19), write: ms(19), ..Delays::default() });
    let rows = each_track(&|n| format!("\ntrack_{n},discrete,{n},,20,60,250"))
        + &each(&|n| format!("\nlamp_{n},holding,{n},u16,20,60,250"));
    let map = format!("signal,table,address,type,answer_ms,timeout_ms,watchdog_ms{rows}");
    let gateway = gateway(&site, address, &map);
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
fn a_gateway_can_be_started_ahead_of_a_rename_on_one_machine() {
    let model = "node main(old: bool) returns (x: bool); let x = not old; tel";
    let (site, _run) = hut(model, "old x", "old,true\nx,false", "--field old --max-age-ms 2000");
    let (device, address) = device(Limits::default());
    let _old = gateway(&site, address, "signal,table,address\nold,discrete,0\nx,coil,0");
    await_words(&device, RED, &[1]);
    let map = write_map(&site, device.listen(0).unwrap(), "signal,table,address\nnew,discrete,0");
    site.expect(2, "`new`", &format!("modbus --dir run --map {map}"));
    let new = site.spawn(&format!("modbus --dir run --map {map} --ahead"));
    await_told(&new, ":2: waiting for a change");

    site.write("model.lus", &model.replace("old", "new"));
    site.write("placement.csv", "signal,controller\nnew,hut\nx,hut\n");
    site.write("safe.csv", "signal,value\nnew,true\nx,false\n");
    site.migrate(
        "change model.lus --placement placement.csv --dir run --yes --field new --safe safe.csv",
    );
    for track in [1, 0] {
        device.set(Table::Discrete.at(0), &[track]);
        await_words(&device, RED, &[1 - track]);
    }
}
