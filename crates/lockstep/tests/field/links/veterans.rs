//! Linkers that have lived through any changes and restarts of either area carry what fresh ones do.
//! `VETERAN_SEEDS` asks for more than CI runs.

use super::areas::{EAST, WEST, change, start_host};
use super::{DECLARED, FILES, await_value, linker_of, sandbox};
use crate::support::{Sandbox, eventually, signal};
use deploy::api::Action;
use rand::prelude::*;
use rustix::process::Signal;

const ASPECTS: [&str; 3] = ["Red", "Yellow", "Green"];

#[derive(Clone, Copy, Debug)]
struct Plan {
    /// The order of the constructors, and that which the east runs. A link whose ends differ in that is down.
    order: [&'static str; 3],
    read_as: [&'static str; 3],
    /// So many other streams come before the linked ones.
    others: usize,
    /// What the west sends, and the east's safe values.
    live: (&'static str, i64),
    safe: (&'static str, i64),
}

impl Plan {
    /// Only that area's values change, and never to those of the other.
    fn edit(mut self, area: &str, random: &mut SmallRng) -> Self {
        if area == "west" && random.random() {
            self.order.shuffle(random);
        }
        let mut aspects = ASPECTS.into_iter().filter(|&it| it != self.live.0 && it != self.safe.0);
        let aspect = aspects.next().unwrap();
        match area {
            "west" => Self {
                others: random.random_range(1..70),
                live: (aspect, random.random_range(100..1_000)),
                ..self
            },
            _ => Self { safe: (aspect, random.random_range(-9..0)), read_as: self.order, ..self },
        }
    }

    fn write(&self, site: &Sandbox) {
        let (Self { others, live: (aspect, speed), safe, .. }, order) =
            (self, self.order.join(", "));
        let model = format!(
            "type Aspect = enum {{ {order} }};
            node main(way_e: Aspect; speed_e: int)
            returns (others: bool^{others}; way_w: Aspect; speed_w: int; shown: Aspect; limit: int);
            let others = true^{others}; way_w = {aspect}; speed_w = {speed}; shown = way_e; limit = speed_e; tel"
        );
        site.write("model.lus", &model);
        site.write("safe.csv", &format!("signal,value\nway_e,{}\nspeed_e,{}\n", safe.0, safe.1));
    }

    fn assert_carried(&self, site: &Sandbox) {
        let await_values = |(aspect, speed): (&str, i64)| {
            await_value(site, EAST, "shown", aspect);
            await_value(site, EAST, "limit", &speed.to_string());
        };
        let live =
            (if self.order == self.read_as { self.live.0 } else { self.safe.0 }, self.live.1);
        await_values(live);
        site.order(WEST, Action::Pause, "west");
        await_values(self.safe);
        site.order(WEST, Action::Resume, "west");
        await_values(live);
    }
}

fn trial(seed: u64) {
    let (site, random) = (sandbox(), &mut SmallRng::seed_from_u64(seed));
    let places =
        "others,west\nway_w,west\nspeed_w,west\nway_e,east\nspeed_e,east\nshown,east\nlimit,east";
    site.write("placement.csv", &format!("signal,controller\n{places}\n"));
    site.write("links.csv", "output,input\nway_w,way_e\nspeed_w,speed_e\n");
    let mut plan = Plan {
        order: ASPECTS,
        read_as: ASPECTS,
        others: 1,
        live: ("Green", 100),
        safe: ("Red", -1),
    };
    plan.write(&site);
    site.ok(&format!(
        "bundle {FILES} {DECLARED} --max-age-ms 1500 --hosts hosts.toml --out bundles"
    ));
    let areas = [("west", 1), ("east", 2)];
    let mut hosts = areas.map(|(area, number)| Some(start_host(&site, area, number)));
    site.ok("begin --bundles bundles");
    plan.assert_carried(&site);
    let mut steps = [("change", 0), ("change", 0), ("change", 1), ("restart", 0), ("restart", 1)];
    steps.shuffle(random);
    for (step, side) in steps {
        let (area, number) = areas[side];
        if step == "change" {
            plan = plan.edit(area, random);
            plan.write(&site);
            site.migrate(&format!("{} {DECLARED} --same-meaning *", change(area)));
        } else {
            hosts[side] = None;
            hosts[side] = Some(start_host(&site, area, number));
            site.await_more([WEST, EAST][side], 5);
        }
        println!("seed {seed}: {step} of {area} to {plan:?}");
        plan.assert_carried(&site);
    }
    for host in hosts.iter().flatten() {
        let veteran = linker_of(host);
        signal(veteran, Signal::KILL);
        eventually("a fresh linker runs", || (linker_of(host) != veteran).then_some(()));
    }
    plan.assert_carried(&site);
}

#[test]
fn linkers_that_have_lived_through_anything_carry_what_fresh_ones_do() {
    (0..std::env::var("VETERAN_SEEDS").map_or(1, |it| it.parse().unwrap())).for_each(trial);
}
