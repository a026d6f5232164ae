//! Which nodes fire together.
//!
//! No merge here opens a path between controllers that the model lacks, or shortens one's delays.
//! So no cycle's ratio falls, no same-tick cycle appears, no stream waits for a controller that
//! the model would not make it wait for, and streams that the model does not connect stay apart.
//! Two parts of one controller merge when
//!
//! - one feeds only the other, which needs all that it needs,
//! - they need the same things, or the same things need them, or
//! - they are joined and always ready together.
//!
//! Those rules cannot cope with a crowded controller, whose blocks are first cut into [`layers`].

mod in_step;
mod layers;
mod signature;

use crate::netlist::{Netlist, NodeKind};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use signature::{Side, Signature};

/// Merges on one controller allow more on its neighbours, but each round finds far fewer.
const MAX_ROUNDS: usize = 3;

/// The group of each node, numbered from 0 without gaps. An input is alone in its group.
pub fn group(netlist: &Netlist) -> Vec<u32> {
    let mut parts = Parts::new(netlist);
    parts.absorb(|_, _| false);
    if let Some(leaders) = layers::leaders(&parts) {
        parts.contract(&leaders);
        parts.absorb(|_, _| false);
    }
    for _ in 0..MAX_ROUNDS {
        let before = parts.parts.len();
        let needs = parts.merge_alike(Side::Needs);
        parts.absorb(|part, reader| match (&needs[part], &needs[reader]) {
            (Some(part), Some(reader)) => signature::covers(reader, part),
            _ => false,
        });
        parts.merge_alike(Side::NeededBy);
        parts.contract(&in_step::classes(&parts));
        if parts.parts.len() == before {
            break;
        }
    }
    parts.of_node
}

#[derive(Clone, Copy)]
struct Part {
    controller: u32,
    block: u32,
    is_sensor: bool,
    has_stream: bool,
}

/// The least delay from one part to another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Link {
    from: u32,
    to: u32,
    delay: u32,
}

/// The netlist, contracted by the merges so far.
struct Parts {
    parts: Vec<Part>,
    /// Sorted, one for each pair, and none from a part to itself.
    links: Vec<Link>,
    of_node: Vec<u32>,
}

impl Parts {
    fn new(netlist: &Netlist) -> Self {
        let (mut parts, mut links) = (Vec::new(), Vec::new());
        for (node, to) in netlist.nodes.iter().zip(0..) {
            let is_sensor = matches!(node.kind, NodeKind::Input(_));
            parts.push(Part {
                controller: node.controller,
                block: node.block,
                is_sensor,
                has_stream: false,
            });
            let link = |wire: &crate::netlist::Wire| {
                Some(Link { from: wire.node()?, to, delay: wire.delay() })
            };
            links.extend(node.wires.iter().filter_map(link));
        }
        for &node in &netlist.outputs {
            parts[node as usize].has_stream = true;
        }
        let of_node = (0..parts.len() as u32).collect();
        Self { parts, links: tidy(links), of_node }
    }

    fn controller(&self, part: u32) -> u32 {
        self.parts[part as usize].controller
    }

    /// Merges the parts of a controller that have equal signatures, and returns those.
    fn merge_alike(&mut self, side: Side) -> Vec<Option<Signature>> {
        let mut signatures = signature::of_parts(self, side);
        let mut first_with = FxHashMap::default();
        let leaders: Vec<u32> = (self.parts.iter().zip(&signatures).zip(0..))
            .map(|((part, signature), index)| match signature {
                Some(signature) => *first_with.entry((part.controller, signature)).or_insert(index),
                None => index,
            })
            .collect();
        self.contract(&leaders);
        let mut leads = leaders.iter().zip(0..).map(|(&leader, index)| leader == index);
        signatures.retain(|_| leads.next() == Some(true));
        signatures
    }

    /// Moves each part that only one local part reads into that reader, if the reader needs it in
    /// the same tick or `covered(part, reader)`.
    fn absorb(&mut self, covered: impl Fn(usize, usize) -> bool) {
        let mut leaders: Vec<u32> = (0..self.parts.len() as u32).collect();
        for readers in self.links.chunk_by(|a, b| a.from == b.from).rev() {
            let from = readers[0].from;
            let part = self.parts[from as usize];
            let reader = leader(&mut leaders, readers[0].to);
            if !part.is_sensor
                && !part.has_stream
                && part.controller == self.controller(reader)
                && readers.iter().all(|link| leader(&mut leaders, link.to) == reader)
                && (readers.iter().any(|link| link.delay == 0)
                    || covered(from as usize, reader as usize))
            {
                leaders[from as usize] = reader;
            }
        }
        let leaders: Vec<u32> =
            (0..leaders.len() as u32).map(|p| leader(&mut leaders, p)).collect();
        self.contract(&leaders);
    }

    /// Replaces each part by its leader, which leads itself. Leaders keep their order.
    fn contract(&mut self, leaders: &[u32]) {
        let mut number = vec![0; leaders.len()];
        let mut parts = Vec::new();
        for (index, &part) in self.parts.iter().enumerate() {
            if leaders[index] as usize == index {
                number[index] = parts.len() as u32;
                parts.push(part);
            }
        }
        let renumber = |part: u32| number[leaders[part as usize] as usize];
        for (part, index) in self.parts.iter().zip(0..) {
            parts[renumber(index) as usize].has_stream |= part.has_stream;
        }
        self.parts = parts;
        self.of_node.iter_mut().for_each(|part| *part = renumber(*part));
        let moved =
            |link: &Link| Link { from: renumber(link.from), to: renumber(link.to), ..*link };
        self.links = tidy(self.links.iter().map(moved).collect());
    }
}

fn leader(leaders: &mut [u32], mut part: u32) -> u32 {
    while leaders[part as usize] != part {
        leaders[part as usize] = leaders[leaders[part as usize] as usize];
        part = leaders[part as usize];
    }
    part
}

fn tidy(mut links: Vec<Link>) -> Vec<Link> {
    links.retain(|link| link.from != link.to);
    links.par_sort_unstable();
    links.dedup_by_key(|link| (link.from, link.to));
    links
}
