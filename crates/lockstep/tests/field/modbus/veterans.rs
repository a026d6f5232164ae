//! A driver that has lived through any changes, resumes and wipes acts like a fresh one, or the change is refused.
//! `VETERAN_SEEDS` asks for more than CI runs.

use super::*;
use crate::{Field, is_live, is_safe};
use rand::prelude::*;
use serde_json::{Value, json};

const ASPECTS: [&str; 3] = ["Red", "Yellow", "Green"];
/// The veteran's device has the input, and each fresh gateway serves the other.
const MAP: &str = "device,signal,table,address,type,codes,answer_ms,timeout_ms,watchdog_ms
127.0.0.1:1,a,discrete,3
127.0.0.1:1,aspect,holding,0,,Red=10 Yellow=11 Green=12,1,150,2000
127.0.0.1:1,speed,holding,1,u16
127.0.0.1:2,aspect,holding,0,,Red=10 Yellow=11 Green=12,1,150,2000
127.0.0.1:2,speed,holding,1,u16";

#[derive(Clone, Debug)]
struct Plan {
    /// The order of the constructors.
    order: [&'static str; 3],
    /// The live aspect and speed, and the safe ones.
    values: [(usize, i64); 2],
    top_speed: i64,
    is_split: bool,
    max_age: u64,
}

impl Plan {
    /// One that does not `fit` has too low a limit for the map's watchdog, or a safe value that its register lacks.
    fn draw(random: &mut SmallRng, fits: bool) -> Self {
        let (mut order, is_too_quick) = (ASPECTS, random.random());
        order.shuffle(random);
        let safe_speed = if fits || is_too_quick { random.random_range(0..10) } else { -1 };
        let speeds = [random.random_range(10..100), safe_speed];
        Self {
            order,
            values: speeds.map(|speed| (random.random_range(0..3), speed)),
            top_speed: random.random_range(100..70_000),
            is_split: random.random(),
            max_age: if !fits && is_too_quick { 1_500 } else { random.random_range(2_300..2_600) },
        }
    }

    /// Writes its files, and gives its options.
    fn write(&self, site: &Sandbox) -> String {
        let [(aspect, speed), (safe_aspect, safe_speed)] = self.values;
        let model = format!(
            "type Aspect = enum {{ {} }};
            node main(a: bool) returns (aspect: Aspect; speed: subrange [-1, {}] of int);
            let aspect = {}; speed = if a then {speed} else 100; tel",
            self.order.join(", "),
            self.top_speed,
            ASPECTS[aspect]
        );
        let other = if self.is_split { "post" } else { "hut" };
        write_map(site, MAP);
        site.write("model.lus", &model);
        site.write(
            "placement.csv",
            &format!("signal,controller\na,hut\nspeed,{other}\naspect,{other}\n"),
        );
        let safe = format!("signal,value\naspect,{}\nspeed,{safe_speed}\n", ASPECTS[safe_aspect]);
        site.write("safe.csv", &safe);
        format!("{WIRED} --field a --max-age-ms {}", self.max_age)
    }
}

/// A gateway on a device of its own, and `lockstep field`.
struct Drivers {
    device: Device,
    gateway: Background,
    lines: Field,
}

impl Drivers {
    fn start(site: &Sandbox, name: &str) -> Self {
        let (device, address) = device(Limits::default());
        device.set(CLEAR, &[1]);
        await_start(site);
        let gateway =
            site.spawn(&format!("modbus --dir run --only {name} --reach {name}={address}"));
        Self { device, gateway, lines: Field::start(site, "aspect speed") }
    }

    fn await_values(&self, plan: &Plan, are_safe: bool) {
        let (aspect, speed) = plan.values[usize::from(are_safe)];
        let mut wanted = vec![json!(ASPECTS[aspect]), json!(speed)];
        while !wanted.is_empty() {
            let is_told = |value: &Value, line: &Value| match are_safe {
                true => is_safe(line) && line["value"] == *value,
                false => is_live(value.clone())(line),
            };
            let lines = self.lines.until(|line| wanted.iter().any(|it| is_told(it, line)));
            wanted.retain(|it| !is_told(it, lines.last().unwrap()));
        }
        await_words(&self.device, Table::Holding.at(0), &[10 + aspect as u16, speed as u16]);
    }
}

fn trial(seed: u64) {
    let (site, random) = (Sandbox::new(), &mut SmallRng::seed_from_u64(seed));
    let start = |plan: &Plan| site.spawn(&format!("{RUN} {}", plan.write(&site)));
    let change = |plan: &Plan| {
        let options = plan.write(&site);
        site.output(&format!(
            "change model.lus --placement placement.csv --dir run --yes {options}"
        ))
    };
    let mut plan = Plan::draw(random, true);
    let mut run = start(&plan);
    let veterans = Drivers::start(&site, DEVICE);
    veterans.await_values(&plan, false);
    let mut steps = ["change", "change", "refusal", "refusal", "resume", "wipe"];
    steps.shuffle(random);
    for step in steps {
        let next = Plan::draw(random, step != "refusal");
        println!("seed {seed}: {step} to {next:?}");
        if let "change" | "refusal" = step {
            let outcome = change(&next);
            let told = String::from_utf8_lossy(&outcome.stderr);
            assert_eq!(outcome.status.code(), Some(if step == "change" { 0 } else { 2 }), "{told}");
            assert!(step == "change" || told.contains(".csv:"), "{told}");
            plan = if step == "change" { next } else { plan };
        } else {
            site.ok("stop --dir run");
            run.expect(0, "");
            plan = match step {
                "resume" => Plan { max_age: next.max_age, ..plan },
                _ => std::fs::remove_dir_all(site.path("run")).map(|()| next).unwrap(),
            };
            run = start(&plan);
        }
        veterans.await_values(&plan, false);
        let fresh = Drivers::start(&site, "127.0.0.1:2");
        fresh.await_values(&plan, false);
        let names = &["hut", "post"][..1 + usize::from(plan.is_split)];
        names.iter().for_each(|name| site.signal(name, Signal::STOP));
        [&veterans, &fresh].iter().for_each(|it| it.await_values(&plan, true));
        names.iter().for_each(|name| site.signal(name, Signal::CONT));
        [&veterans, &fresh].iter().for_each(|it| it.await_values(&plan, false));
    }
    assert!(!veterans.gateway.stderr().contains("no longer"), "{}", veterans.gateway.stderr());
    signal(veterans.gateway.pid(), Signal::TERM);
    veterans.gateway.expect(0, "");
}

#[test]
fn a_gateway_and_a_field_program_that_have_lived_through_anything_show_what_fresh_ones_do() {
    (0..std::env::var("VETERAN_SEEDS").map_or(1, |it| it.parse().unwrap())).for_each(trial);
}
