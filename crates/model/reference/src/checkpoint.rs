//! A model's whole state at one tick, and the bytes that later releases must still read.
//!
//! How memories are numbered follows from how the front end builds its expressions, which a release
//! may change. A stored model's text never changes. So the bytes give each memory an *address*: where
//! its `pre` or `->` stands in the text, and where each call does that leads to it.
//!
//! So a model and the same [with its properties](Model::with_properties) read each other's bytes. The first passes
//! over the properties' own memories, and the second takes any of those that are missing to be undefined.

use crate::unfold::width_of;
use crate::{Undefined, Value};
use lustre::{Form, Model, Node, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The state before some tick K.
///
/// It holds the memories of one tick earlier, and that tick's inputs. They give the state at K, and
/// also every variable at K - 1, from which a new model's state is worked out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// Before tick K - 1, or before K if there are no `last_inputs`. None is [`Undefined::Fault`].
    pub memories: Vec<Value>,
    /// The inputs of tick K - 1. There are none at a model's first tick.
    pub last_inputs: Option<Vec<Option<u64>>>,
    /// The value that each input keeps until it is given another.
    pub held: Vec<Option<u64>>,
    /// The cause of each [`Undefined::Carried`], in the order of the memories.
    pub faults: Vec<Fault>,
}

/// Where and why a value became undefined, in words that outlast its model.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fault {
    pub file: String,
    pub line: u32,
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnreadableCheckpoint {
    #[error("the checkpoint is damaged")]
    Damaged,
    #[error("the checkpoint has format {0}, which a later release wrote")]
    Later(u8),
    #[error("the checkpoint is of another model")]
    OtherModel,
}

/// The first byte. The rest is a [`Stored`] in postcard's encoding, compressed with zstd.
const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Stored {
    /// The addresses, as a tree: the nodes' state, with the main node's last.
    nodes: Vec<Vec<Holder>>,
    /// For each memory of that tree in turn: its bits, or its fault, or no fault if it is unknown.
    memories: Vec<Result<i64, Option<u32>>>,
    last_inputs: Option<Vec<Option<u64>>>,
    held: Vec<Option<u64>>,
    faults: Vec<Fault>,
}

/// An expression that has state, and the offset in the model's text at which it starts.
#[derive(Serialize, Deserialize)]
struct Holder {
    start: u32,
    holds: Holds,
}

/// Set in the `start` of a holder whose state is all of properties. No text is long enough to set it.
const OF_PROPERTIES: u32 = 1 << 31;

impl Holder {
    fn serves_properties(&self) -> bool {
        self.start & OF_PROPERTIES != 0
    }
}

#[derive(Serialize, Deserialize)]
enum Holds {
    Pre { leaves: u32 },
    Arrow,
    Call(NodeId),
}

impl Fault {
    /// That of a property's own memory, where a checkpoint does not have its value.
    pub fn no_history() -> Self {
        let cause = "it looks back to before a change or an upgrade".into();
        Fault { file: String::new(), line: 0, cause }
    }

    /// That of a property's own memory which a change could not carry over, so that no earlier state has it either.
    pub fn not_carried() -> Self {
        Fault { cause: "it looks back to before a change".into(), ..Self::no_history() }
    }

    /// Whether it is one of those two.
    pub fn is_of_history(&self) -> bool {
        *self == Self::no_history() || *self == Self::not_carried()
    }

    /// The cause, and the place if it has one.
    pub fn with_place(&self) -> String {
        match self {
            Fault { line: 0, cause, .. } => cause.clone(),
            Fault { file, line, cause } => format!("{cause} ({file}:{line})"),
        }
    }

    /// `carried` has the faults of the checkpoint that the value may come from.
    pub fn of(undefined: Undefined, model: &Model, carried: &[Fault]) -> Option<Fault> {
        match undefined {
            Undefined::Unknown => None,
            Undefined::Carried(number) => Some(carried[number as usize].clone()),
            Undefined::Fault { span, cause } => {
                let (file, line) = model.sources.locate(span);
                Some(Fault { file: file.into(), line, cause: cause.to_string() })
            }
        }
    }
}

impl Checkpoint {
    /// A checkpoint with these memories and no inputs. `carried` is as for [`Fault::of`].
    pub fn of(mut memories: Vec<Value>, model: &Model, carried: &[Fault]) -> Self {
        let (mut faults, mut numbers) = (Vec::new(), FxHashMap::default());
        for undefined in memories.iter_mut().filter_map(|value| value.as_mut().err()) {
            if let Some(fault) = Fault::of(*undefined, model, carried) {
                *undefined =
                    Undefined::Carried(*numbers.entry(fault).or_insert_with_key(|fault| {
                        faults.push(fault.clone());
                        faults.len() as u32 - 1
                    }));
            }
        }
        let held = vec![None; width_of(model.main().inputs()) as usize];
        Self { memories, last_inputs: None, held, faults }
    }

    /// A state whose regions are at different ticks. Each memory and each input is from the part that is given for it.
    pub fn composed(
        parts: &[Self],
        model: &Model,
        of_memory: impl Fn(usize) -> usize,
        of_input: impl Fn(usize) -> usize,
    ) -> Self {
        let faults = Vec::from_iter(parts.iter().flat_map(|it| it.faults.iter().cloned()));
        let memory = |memory| {
            let part = of_memory(memory);
            let earlier = || parts[..part].iter().map(|it| it.faults.len() as u32).sum::<u32>();
            match parts[part].memories[memory] {
                Err(Undefined::Carried(fault)) => Err(Undefined::Carried(earlier() + fault)),
                value => value,
            }
        };
        let last = |input| parts[of_input(input)].last_inputs.as_ref()?[input];
        Self {
            last_inputs: parts[0].last_inputs.as_ref().map(|it| (0..it.len()).map(last).collect()),
            held: (0..parts[0].held.len())
                .map(|input| parts[of_input(input)].held[input])
                .collect(),
            ..Self::of((0..parts[0].memories.len()).map(memory).collect(), model, &faults)
        }
    }

    /// Whether the two are the same, but perhaps for why a memory is undefined. That depends on where a replay began.
    pub fn has_values_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| it.memories.iter().map(|value| value.ok()));
        ours.eq(theirs) && (&self.last_inputs, &self.held) == (&other.last_inputs, &other.held)
    }

    pub fn to_bytes(&self, model: &Model) -> Vec<u8> {
        let fault = |it| if let Undefined::Carried(number) = it { Some(number) } else { None };
        let stored = Stored {
            nodes: holders(model),
            memories: self.memories.iter().map(|it| it.map(|b| b as i64).map_err(fault)).collect(),
            last_inputs: self.last_inputs.clone(),
            held: self.held.clone(),
            faults: self.faults.clone(),
        };
        let plain = postcard::to_stdvec(&stored).expect("a vector has room");
        [vec![FORMAT], zstd::bulk::compress(&plain, 0).expect("a vector has room")].concat()
    }

    /// The same state for `to`, which is the model `from` with its properties or without them.
    pub fn convert(&self, from: &Model, to: &Model) -> Self {
        Self::from_bytes(&self.to_bytes(from), to).expect("they have the same running memories")
    }

    /// `model` is read from the same text. The bytes have no checksum, so the caller must keep one.
    pub fn from_bytes(bytes: &[u8], model: &Model) -> Result<Self, UnreadableCheckpoint> {
        use UnreadableCheckpoint::{Damaged, Later, OtherModel};
        let plain = match bytes {
            [FORMAT, body @ ..] => zstd::decode_all(body).or(Err(Damaged))?,
            &[format, ..] if format > FORMAT => return Err(Later(format)),
            _ => return Err(Damaged),
        };
        let Stored { nodes, memories, last_inputs, held, faults } =
            postcard::from_bytes(&plain).or(Err(Damaged))?;
        let is_known =
            |it: &Result<_, _>| it.err().flatten().is_none_or(|it| it < faults.len() as u32);
        let layouts = Layout::of(&nodes).filter(|all| {
            all.last().is_some_and(|main| main.size == memories.len())
                && memories.iter().all(is_known)
        });
        let layouts = layouts.ok_or(Damaged)?;

        let (ours, mut places) = (holders(model), Vec::new());
        let mains = (ours.len() - 1, layouts.len() - 1);
        locate((&ours, &layouts), mains, 0, &mut places).ok_or(OtherModel)?;
        let inputs = width_of(model.main().inputs()) as usize;
        if last_inputs.iter().chain([&held]).any(|row| row.len() != inputs) {
            return Err(OtherModel);
        }
        let undefined = |fault: Option<u32>| fault.map_or(Undefined::Unknown, Undefined::Carried);
        let lacking = Undefined::Carried(faults.len() as u32);
        let faults = [faults, vec![Fault::no_history()]].concat();
        let value = |place: Place| {
            memories[place.ok_or(lacking)?].map(|bits| bits as u64).map_err(undefined)
        };
        let memories = places.into_iter().map(value).collect();
        Ok(Self { last_inputs, held, ..Self::of(memories, model, &faults) })
    }
}

/// The expressions of each node that have state, in the order of their memories.
fn holders(model: &Model) -> Vec<Vec<Holder>> {
    let of_node = |node: &Node, callees: &[Vec<Holder>]| {
        Vec::from_iter((0..).zip(&node.exprs).filter_map(|(id, expr)| {
            let holds = match expr.form {
                Form::Pre { .. } if expr.width > 0 => Holds::Pre { leaves: expr.width },
                Form::First => Holds::Arrow,
                Form::Call { node, .. } if !callees[node as usize].is_empty() => Holds::Call(node),
                _ => return None,
            };
            let serves_properties = id >= node.first_property_expr
 || matches!(holds, Holds::Call(it) if callees[it as usize].iter().all(Holder::serves_properties));
            let mark = if serves_properties { OF_PROPERTIES } else { 0 };
            Some(Holder { start: expr.span.start | mark, holds })
        }))
    };
    model.nodes.iter().fold(Vec::new(), |mut all, node| {
        all.push(of_node(node, &all));
        all
    })
}

/// A holder's start, its kind, and how many before it have the same two. An element-wise equation
/// has one such holder for each element.
type Step = (u32, std::mem::Discriminant<Holds>, u32);

fn steps(holders: &[Holder]) -> impl Iterator<Item = (Step, &Holds)> {
    let mut counts = FxHashMap::default();
    holders.iter().map(move |&Holder { start, ref holds, .. }| {
        let kind = std::mem::discriminant(holds);
        ((start, kind, *counts.entry((start, kind)).and_modify(|it| *it += 1).or_insert(0)), holds)
    })
}

/// Where a stored node has the memories of each holder.
struct Layout<'a> {
    offsets: FxHashMap<Step, (usize, &'a Holds)>,
    size: usize,
}

impl<'a> Layout<'a> {
    fn of(nodes: &'a [Vec<Holder>]) -> Option<Vec<Self>> {
        let mut all: Vec<Self> = Vec::new();
        for node in nodes {
            let mut layout = Layout { offsets: FxHashMap::default(), size: 0 };
            for (step, holds) in steps(node) {
                layout.offsets.insert(step, (layout.size, holds));
                layout.size = layout.size.checked_add(match *holds {
                    Holds::Pre { leaves } => leaves as usize,
                    Holds::Arrow => 1,
                    Holds::Call(callee) => all.get(callee as usize)?.size,
                })?;
            }
            all.push(layout);
        }
        Some(all)
    }
}

/// A memory's position among the stored ones, if it is stored.
type Place = Option<usize>;

/// Adds a place for each memory of a holder that is not stored.
fn lack(ours: &[Vec<Holder>], holder: &Holder, places: &mut Vec<Place>) {
    match holder.holds {
        Holds::Pre { leaves } => places.extend((0..leaves).map(|_| None)),
        Holds::Arrow => places.push(None),
        Holds::Call(node) => ours[node as usize].iter().for_each(|it| lack(ours, it, places)),
    }
}

/// Adds the stored place of each memory of one instance, whose stored memories begin at `first`.
fn locate(
    all @ (ours, stored): (&[Vec<Holder>], &[Layout]),
    (node, stored_node): (usize, usize),
    first: usize,
    places: &mut Vec<Place>,
) -> Option<()> {
    for ((step, holds), holder) in steps(&ours[node]).zip(&ours[node]) {
        let Some(&(offset, stored_holds)) = stored[stored_node].offsets.get(&step) else {
            holder.serves_properties().then(|| lack(ours, holder, places))?;
            continue;
        };
        let first = first + offset;
        match (holds, stored_holds) {
            (Holds::Pre { leaves }, Holds::Pre { leaves: same }) if leaves == same => {
                places.extend((first..first + *leaves as usize).map(Some));
            }
            (Holds::Arrow, _) => places.push(Some(first)),
            (&Holds::Call(callee), &Holds::Call(stored_callee)) => {
                locate(all, (callee as usize, stored_callee as usize), first, places)?;
            }
            _ => return None,
        }
    }
    Some(())
}
