//! A country's field controllers. Each is a chain of equipment, along which its proof passes.

use super::Inputs;
use super::network::{Buffered, Network};
use crate::text::Controller;
use crate::trains::Sensor;
use rand::{Rng, rngs::StdRng};
use std::iter::repeat_n;
use std::ops::RangeInclusive;

/// The machines that throw one set of points.
const POINT_MACHINES: RangeInclusive<usize> = 1..=2;
/// The shares of open-line sections that have a level crossing, and of all that have a balise.
const CROSSINGS: f64 = 0.3;
const BALISES: f64 = 0.7;

#[derive(Clone, Copy)]
enum Equipment {
    PointMachine,
    Barrier,
    Balise,
}

pub fn controllers(network: &Network, inputs: &mut Inputs, rng: &mut StdRng) -> Vec<Controller> {
    let mut controllers = Vec::new();
    for district in &network.districts {
        for place in &network.places[district.places.clone()] {
            for (cell, n) in place.sections.clone().enumerate() {
                let has_points = place.table.as_ref().is_some_and(|it| it.has_points(cell));
                let machines = if has_points { rng.random_range(POINT_MACHINES) } else { 0 };
                let has_crossing = place.table.is_none() && rng.random_bool(CROSSINGS);
                let equipment = repeat_n(Equipment::PointMachine, machines)
                    .chain(has_crossing.then_some(Equipment::Barrier))
                    .chain(rng.random_bool(BALISES).then_some(Equipment::Balise));
                let mut controller = Controller::of_section(n, network.sections());
                equip(&mut controller, n, equipment, district.buffered, inputs);
                controllers.push(controller);
            }
        }
    }
    controllers
}

fn equip(
    it: &mut Controller,
    n: usize,
    equipment: impl Iterator<Item = Equipment>,
    buffered: Buffered,
    inputs: &mut Inputs,
) {
    let [track, speed, position, axles, lamp, supply] = [
        ("track", Sensor::Track(n)),
        ("speed", Sensor::Speed(n)),
        ("position", Sensor::Position(n)),
        ("axles", Sensor::Axles(n)),
        ("lamp", Sensor::Contact(true)),
        ("supply", Sensor::Volts),
    ]
    .map(|(stem, sensor)| inputs.add(it, stem, &n.to_string(), sensor));
    let order = if buffered == Buffered::Orders {
        format!("(NO_ORDER -> pre order_{n})")
    } else {
        format!("order_{n}")
    };

    let occupied = it.output(format!("occupied_{n}"), "bool");
    let detection = it.local(format!("detection_{n}"), "Detection");
    it.block(
        [&occupied, &detection],
        format!("Detect({n}, {track}, {speed}, {position}, {axles})"),
    );

    let aspect = it.output(format!("aspect_{n}"), "Aspect");
    let confirmed = it.output(format!("confirmed_{n}"), "bool");
    let mut proof = it.local(format!("proof_{n}_0"), "Proof");
    it.block(
        [&aspect, &confirmed, &proof],
        format!("SignalHead({order}, {lamp}, {detection}.code)"),
    );

    for (item, place) in equipment.zip(1..) {
        let id = format!("{n}_{place}");
        let mut read = |sensors: &[(&'static str, Sensor)]| {
            Vec::from_iter(sensors.iter().map(|&(stem, sensor)| inputs.add(it, stem, &id, sensor)))
                .join(", ")
        };
        let (closed, open) = (Sensor::Contact(true), Sensor::Contact(false));
        let (stream, type_name, call) = match item {
            Equipment::PointMachine => {
                let sensors =
                    read(&[("detected", closed), ("trailed", open), ("gap", Sensor::Gap(n))]);
                ("points", "Lie", format!("PointMachine({order}.reverse, {sensors}, {proof})"))
            }
            Equipment::Barrier => {
                let sensors = read(&[("intact", closed), ("obstacle", open)]);
                ("barrier", "Barrier", format!("BarrierMachine({order}.open, {sensors}, {proof})"))
            }
            Equipment::Balise => {
                ("brake", "bool", format!("Balise({order}.authority, {speed}, {proof})"))
            }
        };
        let shown = it.output(format!("{stream}_{id}"), type_name);
        proof = it.local(format!("proof_{id}"), "Proof");
        it.block([&shown, &proof], call);
    }

    let check = it.output(format!("check_{n}"), "int");
    let whole = it.local(format!("proof_{n}"), "Proof");
    it.block([&check, &whole], format!("Cabinet({supply}, {proof})"));
}
