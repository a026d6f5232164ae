//! A centralised railway: thin field controllers under a few interlockings in data centres.
//!
//! A field controller talks only to its interlocking. It sends what it detects, gets an order, and
//! proves through a `pre` what its equipment made of the order. Neighbouring places hear each other
//! through a `pre`, also where they belong to two interlockings.

mod control_table;
mod field;
mod machines;
mod network;

pub use machines::HOSTS_BANNER;

use crate::Railway;
use crate::text::{Controller, Model};
use crate::trains::Sensor;
use network::{Buffered, District, Network};
use rand::rngs::StdRng;
use std::collections::BTreeMap;

const EQUIPMENT: &str = include_str!("equipment.lus");

/// The inputs that have been declared so far.
#[derive(Default)]
struct Inputs {
    sensors: Vec<(String, Sensor)>,
    /// By the stem of their names.
    safe_values: BTreeMap<&'static str, String>,
}

impl Inputs {
    /// Declares the input `STEM_ID`, and returns that name.
    fn add(&mut self, to: &mut Controller, stem: &'static str, id: &str, sensor: Sensor) -> String {
        let (type_name, safe) = match sensor {
            Sensor::Track(_) | Sensor::Contact(false) => ("bool", "true"),
            Sensor::Contact(true) => ("bool", "false"),
            Sensor::Speed(_) => ("Speed", "200"),
            Sensor::Position(_) => ("Position", "0"),
            Sensor::Axles(_) => ("Axles", "255"),
            Sensor::Gap(_) => ("Gap", "99"),
            Sensor::Volts => ("Volts", "0"),
            Sensor::Request(_) => ("Request", "0"),
            Sensor::Tick => ("int", "0"),
        };
        let name = to.input(format!("{stem}_{id}"), type_name);
        self.safe_values.entry(stem).or_insert_with(|| format!("{stem}_*,{safe}\n"));
        self.sensors.push((name.clone(), sensor));
        name
    }
}

pub fn railway(title: String, controllers: usize, seed: u64, rng: &mut StdRng) -> Railway {
    let (network, mut inputs) = (Network::new(controllers, rng), Inputs::default());
    let mut controllers = field::controllers(&network, &mut inputs, rng);
    for (number, district) in network.districts.iter().enumerate() {
        controllers.push(interlocking(number, district, &network, &mut inputs));
    }
    let stations = network.places.iter().enumerate();
    let tables = stations.filter_map(|(number, it)| Some(it.table.as_ref()?.node(number)));
    let nodes = [EQUIPMENT.to_owned()].into_iter().chain(tables).collect();
    let names = Vec::from_iter(controllers.iter().map(|it| it.name.as_str()));
    let (field, interlockings) = names.split_at(network.sections());
    let safe_values = String::from_iter(inputs.safe_values.into_values());
    Railway {
        links: None,
        deployment: Some(machines::deployment(field, interlockings, rng)),
        model: Model { title, nodes, controllers },
        sections: network.sections(),
        sensors: inputs.sensors,
        safe_values: format!("signal,value\n{safe_values}aspect_*,Red\n"),
        seed,
    }
}

/// It has a block for each place, and one that sums the district up for the signaller.
fn interlocking(
    number: usize,
    district: &District,
    network: &Network,
    inputs: &mut Inputs,
) -> Controller {
    let mut it = Controller::new(format!("ixl{number:02}"), format!("Interlocking {number}"));
    let halt = inputs.add(&mut it, "halt", &number.to_string(), Sensor::Contact(false));
    let heard = |place: &usize| format!("SILENT -> pre telegram_{place}");
    let reports = |n: usize| {
        let buffer =
            if district.buffered == Buffered::Detections { "NO_DETECTION -> pre " } else { "" };
        format!("{buffer}detection_{n}, NO_PROOF -> pre proof_{n}")
    };
    for p in district.places.clone() {
        let place = &network.places[p];
        let ahead = place.ahead.iter().map(heard);
        let ahead = ahead.fold("OPEN_LINE".into(), |all, next| format!("Restrict({all}, {next})"));
        let behind = place.behind.as_ref().map_or("OPEN_LINE".into(), heard);
        let reports = Vec::from_iter(place.sections.clone().map(reports)).join(", ");
        let arguments = [halt.clone(), ahead, behind, reports].join(", ");

        let mut defines = vec![it.local(format!("telegram_{p}"), "Telegram")];
        defines.extend(place.sections.clone().map(|n| it.local(format!("order_{n}"), "Order")));
        if let Some(table) = &place.table {
            let request =
                inputs.add(&mut it, "request", &p.to_string(), Sensor::Request(table.routes()));
            defines.push(it.output(format!("routes_{p}"), "int"));
            it.block(&defines, format!("Station{p}({request}, {arguments})"));
        } else {
            it.block(&defines, format!("BlockSection({arguments})"));
        }
    }
    let sum =
        |term: fn(usize) -> String| Vec::from_iter(district.places.clone().map(term)).join(" + ");
    let sums = [sum(|p| format!("Bit(telegram_{p}.train)")), sum(|p| format!("telegram_{p}.code"))];
    let defines = ["trains", "seal"].map(|stem| it.output(format!("{stem}_{number}"), "int"));
    it.block(&defines, format!("({})", sums.join(", ")));
    it
}
