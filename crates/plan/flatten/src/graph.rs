//! The flattened model: every call inlined, every composite split into scalars.

use machine::{Op, Tables, Value};
use std::collections::HashMap;
use trace::Column;

pub type SignalId = u32;

#[derive(Clone, Debug, Default)]
pub struct Graph {
    /// In same-tick order: only a `Pre` may name a later signal.
    pub signals: Vec<Signal>,
    /// Each input variable of the main node, then each of its equations, then the parts that a
    /// placement takes from those.
    pub blocks: Vec<Block>,
    /// The block of each such part, by its name in the placement.
    pub parts: HashMap<String, u32>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// `Value::fault` n stands for `sites[n - 1]`.
    pub sites: Vec<Site>,
    pub tables: Tables,
    /// The leaves of the main node's variables, such as `a[1].f`. No other signal crosses blocks,
    /// except between a block and its parts.
    pub names: HashMap<SignalId, String>,
    /// For each output that a link carries, by its position: how many links in a row lead to it with no `pre`.
    /// Whoever knows the links fills it in before planning.
    pub link_depths: Vec<(usize, u32)>,
}

impl Graph {
    /// Whether the two have the same columns and the same signals, wherever their texts have those.
    pub fn computes_as(&self, other: &Self) -> bool {
        fn parts(it: &Graph) -> impl PartialEq {
            let defs = Vec::from_iter(it.signals.iter().map(|it| it.def));
            let inputs = Vec::from_iter(it.inputs.iter().map(|it| (&it.column, it.signal)));
            let outputs = Vec::from_iter(it.outputs.iter().map(|it| (&it.column, it.signal)));
            (defs, inputs, outputs, &it.names, &it.tables)
        }
        parts(self) == parts(other)
    }
}

/// What one row of a placement puts on a controller.
#[derive(Clone, Debug)]
pub struct Block {
    /// The input's name, or the variables that the equation defines.
    pub names: Vec<String>,
    pub is_input: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Signal {
    pub def: Def,
    /// The block that computes it. `Const` and `First` are free to copy into any block.
    pub block: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Def {
    Const(Value),
    /// True at tick 0 only.
    First,
    /// A position in `Graph::inputs`.
    Input(u32),
    /// Another block's signal, given a name by this block, so that `a = b` is a hop like any other.
    Copy(SignalId),
    Pre {
        of: SignalId,
        initial: Value,
    },
    /// Arguments past the operation's arity repeat the first.
    Apply {
        op: Op,
        args: [SignalId; 3],
        site: u32,
    },
}

impl Def {
    /// The signals that this one reads within a tick, which leaves out the operand of a `Pre`.
    pub fn same_tick_operands(&self) -> &[SignalId] {
        match self {
            Def::Pre { .. } => &[],
            _ => self.operands(),
        }
    }

    /// Every signal that this one reads.
    pub fn operands(&self) -> &[SignalId] {
        match self {
            Def::Const(_) | Def::First | Def::Input(_) => &[],
            Def::Copy(of) | Def::Pre { of, .. } => std::slice::from_ref(of),
            Def::Apply { op, args, .. } => &args[..op.arity()],
        }
    }
}

#[derive(Clone, Debug)]
pub struct Input {
    pub column: Column,
    pub signal: SignalId,
}

#[derive(Clone, Debug)]
pub struct Output {
    pub column: Column,
    pub signal: SignalId,
    /// The equation that defines the output, whose controller saves it.
    pub block: u32,
}

/// A place in the source where a value can become undefined, and why.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    pub file: String,
    pub line: u32,
    pub cause: String,
}
