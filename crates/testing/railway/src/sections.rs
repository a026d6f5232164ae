//! Turns the links between sections into blocks.
//!
//! A section is a chain: `Track`, `Route`, its share of lineside equipment, then `Signal`. A tree of
//! `Converge` blocks merges the telegrams that it hears. Equipment takes the blocks that are left.

use crate::text::{Controller, Model};
use crate::topology::{Links, Timing};
use crate::{BLOCKS_PER_CONTROLLER, Load};
use rand::{Rng, rngs::StdRng};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

/// `Track`, `Route` and `Signal`.
const FIXED_BLOCKS: usize = 3;

#[derive(Clone, Copy)]
enum Lineside {
    Points,
    Crossing,
    Protection,
    /// With the section that passes the stop on to this one.
    Stop(Option<usize>),
}

pub fn model(
    title: String,
    links: &Links,
    stops: &[Range<usize>],
    load: Load,
    rng: &mut StdRng,
) -> Model {
    let count = links.0.len();
    let spare = (BLOCKS_PER_CONTROLLER - FIXED_BLOCKS) * count;
    let converge_blocks = |width: usize| {
        links.0.iter().map(|heard| heard.len().saturating_sub(1).div_ceil(width - 1)).sum::<usize>()
    };
    // Three telegrams a block, or more where the trees would leave under a fifth for equipment.
    let width = (3..)
        .find(|&width| converge_blocks(width) <= spare * 4 / 5)
        .expect("one block a section fits");

    let mut lineside = vec![Vec::new(); count];
    let relays = if load.counters > 0 { count } else { 0 };
    let load_blocks = load.senders(count).len() + load.receivers(count).count() + relays;
    for run in stops {
        for section in run.clone() {
            lineside[section].push(Lineside::Stop((section > run.start).then(|| section - 1)));
        }
    }
    let stop_blocks: usize = stops.iter().map(Range::len).sum();
    for _ in converge_blocks(width) + load_blocks + stop_blocks..spare {
        let item =
            [Lineside::Points, Lineside::Crossing, Lineside::Protection][rng.random_range(0..3)];
        lineside[rng.random_range(0..count)].push(item);
    }
    let mut converge_widths = BTreeSet::new();
    let sections =
        links.0.iter().zip(&lineside).enumerate().map(|(number, (speakers, lineside))| {
            let telegrams = speakers.iter().map(|(speaker, timing)| match timing {
                Timing::SameTick => format!("telegram_{speaker}"),
                Timing::Delayed => format!("SILENT -> pre telegram_{speaker}"),
            });
            let merge = |section: &mut Controller| {
                converge(section, number, telegrams.collect(), width, &mut converge_widths)
            };
            section(number, count, merge, lineside)
        });
    let mut sections = Vec::from_iter(sections);
    for sender in load.senders(count) {
        let data = sections[sender].local(format!("data_{sender}"), &load.array_type());
        sections[sender].block([&data], format!("Survey(check_{sender})"));
    }
    for receiver in load.receivers(count) {
        let [name, type_name, definition] = load.output(receiver, count);
        let name = sections[receiver].output(name, &type_name);
        sections[receiver].block([&name], definition);
    }
    for (n, section) in sections.iter_mut().enumerate().take(relays) {
        section.input(format!("train_{n}"), &format!("int^{}", load.counters));
        let relay = section.output(format!("relay_{n}"), "int");
        section.block([&relay], format!("Relay(train_{})", (n + count - 1) % count));
    }
    let nodes = [load.node(), load.relay_node()].into_iter();
    let nodes = nodes.chain(converge_widths.into_iter().map(converge_node)).collect();
    Model { title, nodes, controllers: sections }
}

/// `merge` adds the blocks that merge the telegrams which the section hears.
fn section(
    n: usize,
    count: usize,
    merge: impl FnOnce(&mut Controller) -> String,
    lineside: &[Lineside],
) -> Controller {
    let mut section = Controller::of_section(n, count);
    let track = section.input(format!("track_{n}"), "bool");
    let speed = section.input(format!("speed_{n}"), "Speed");

    let occupied = section.output(format!("occupied_{n}"), "bool");
    let clear = section.local(format!("clear_{n}"), "bool");
    let track_code = section.local(format!("track_code_{n}"), "int");
    section.block([&occupied, &clear, &track_code], format!("Track({n}, {track}, {speed})"));

    let heard = merge(&mut section);
    let released = section.local(format!("released_{n}"), "bool");
    let mut ready = section.local(format!("ready_{n}"), "bool");
    let mut code = section.local(format!("code_{n}"), "int");
    section.block([&released, &ready, &code], format!("Route({clear}, {heard}, {track_code})"));

    for (position, item) in lineside.iter().enumerate() {
        let id = format!("{n}_{}", position + 1);
        let (stream, type_name, call) = match item {
            Lineside::Stop(before) => {
                let before = before.map_or("false".into(), |it| format!("stop_{it}"));
                let call = format!("Stop({before}, {speed}, {code})");
                let stop = section.output(format!("stop_{n}"), "bool");
                code = section.local(format!("code_{id}"), "int");
                section.block([&stop, &code], call);
                continue;
            }
            Lineside::Points => ("points", "Lie", format!("Points({released}, {ready}, {code})")),
            Lineside::Crossing => {
                ("barrier", "Barrier", format!("Crossing({released}, {ready}, {code})"))
            }
            Lineside::Protection => {
                ("brake", "bool", format!("Protection({speed}, {heard}, {code})"))
            }
        };
        let shown = section.output(format!("{stream}_{id}"), type_name);
        let result = if let Lineside::Protection = item {
            section.local(format!("permitted_{id}"), "int")
        } else {
            ready = section.local(format!("ready_{id}"), "bool");
            ready.clone()
        };
        code = section.local(format!("code_{id}"), "int");
        section.block([&shown, &result, &code], call);
    }

    let aspect = section.output(format!("aspect_{n}"), "Aspect");
    let telegram = section.local(format!("telegram_{n}"), "Telegram");
    let check = section.output(format!("check_{n}"), "int");
    section.block(
        [&aspect, &telegram, &check],
        format!("Signal({occupied}, {ready}, {heard}, {code})"),
    );
    section
}

/// Merges telegrams, at most `width` a block, and returns the expression for the result.
/// It notes in `widths` how many telegrams each block takes.
fn converge(
    section: &mut Controller,
    n: usize,
    mut telegrams: VecDeque<String>,
    width: usize,
    widths: &mut BTreeSet<usize>,
) -> String {
    while telegrams.len() > 1 {
        let merged: Vec<_> = telegrams.drain(..width.min(telegrams.len())).collect();
        let suffix =
            if telegrams.is_empty() { String::new() } else { format!("_{}", section.blocks.len()) };
        let heard = section.local(format!("heard_{n}{suffix}"), "Telegram");
        section.block([&heard], format!("Converge{}({})", merged.len(), merged.join(", ")));
        widths.insert(merged.len());
        telegrams.push_back(heard);
    }
    telegrams.pop_front().unwrap_or_else(|| "OPEN_LINE".into())
}

/// Declares the node that merges `width` telegrams.
fn converge_node(width: usize) -> String {
    let [from, first] = ["from", "first"]
        .map(|stem| Vec::from_iter((1..=width).map(|k| format!("{stem}{k}"))).join(", "));
    let step = |k: usize| format!("  first{k} = Restrict(first{}, from{k});\n", k - 1);
    format!(
        "node Converge{width}({from}: Telegram) returns (heard: Telegram);\n\
         var {first}: Telegram;\nlet\n  first1 = Restrict(OPEN_LINE, from1);\n\
         {}  heard = first{width};\ntel\n\n",
        String::from_iter((2..=width).map(step))
    )
}
