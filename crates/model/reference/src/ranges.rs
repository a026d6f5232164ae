//! The subranges that a model must keep to. That of an input of the main node is assumed instead.

use crate::unfold::Unfolded;
use lustre::{Model, Span, Type};
use trace::Column;

/// One leaf of a variable of the model that runs.
pub struct Ranged {
    /// Its position in `Model::variables`.
    pub variable: usize,
    pub column: Column,
    pub span: Span,
}

pub fn ranged(model: &Model, all: &Unfolded) -> Vec<Ranged> {
    let leaves = (0..).zip(&all.instances).flat_map(|(number, instance)| {
        let vars = model.nodes[instance.node as usize].vars.iter();
        vars.flat_map(move |var| {
            let runs = instance.owner == number;
            are_ranged(&var.ty).into_iter().map(move |it| (it && runs).then_some(var.span))
        })
    });
    let columns = std::cell::LazyCell::new(|| model.variables());
    let ranged = |(variable, span): (usize, Option<Span>)| {
        Some(Ranged { variable, span: span?, column: columns[variable].clone() })
    };
    leaves.enumerate().skip(all.input_count).filter_map(ranged).collect()
}

fn are_ranged(ty: &Type) -> Vec<bool> {
    match ty {
        Type::Int { min, max } => vec![(*min, *max) != (i64::MIN, i64::MAX)],
        Type::Array { element, length } => are_ranged(element).repeat(*length as usize),
        Type::Record { fields, .. } => fields.iter().flat_map(|it| are_ranged(&it.1)).collect(),
        Type::Tuple(members) => members.iter().flat_map(are_ranged).collect(),
        _ => vec![false],
    }
}
