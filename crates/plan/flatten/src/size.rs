//! Bounds the inlined model before any of it is built.

use lustre::{Diagnostic, Expr, Form, Model, Var};

/// The most scalar variables and operations that a model may have once it is inlined, besides its
/// [allowance](lustre::limits::allowance).
pub const MAX_SCALARS: u64 = 20_000_000;

pub fn check(model: &Model) -> Result<(), Diagnostic> {
    let limit = MAX_SCALARS + lustre::limits::allowance(&model.sources);
    let mut sizes: Vec<u64> = Vec::with_capacity(model.nodes.len());
    for node in &model.nodes {
        // A callee's inputs are its caller's signals, however wide they are.
        let borrowed = if sizes.len() + 1 == model.nodes.len() { 0 } else { node.input_count };
        let width = |id, var: &Var| if id < borrowed { 1 } else { var.ty.width().max(1).into() };
        let vars = (0..).zip(&node.vars).map(|(id, var)| (width(id, var), var.span));
        let exprs = node.exprs.iter().map(|expr| (scalars(expr, &sizes), expr.span));
        let mut size = 0u64;
        for (scalars, span) in vars.chain(exprs) {
            size = size.saturating_add(scalars);
            if size > limit {
                let message = format!(
                    "node `{}` has more than {limit} scalar operations once its calls are \
                     inlined",
                    node.name
                );
                return Err(Diagnostic::error(message)
                    .label(span, "the limit is passed here")
                    .help("a computed index costs as much as the whole array, unless that is a constant"));
            }
        }
        sizes.push(size);
    }
    Ok(())
}

/// About how many signals inlining makes for an expression, given the size of each callee.
fn scalars(expr: &Expr, sizes: &[u64]) -> u64 {
    let width = u64::from(expr.width);
    match expr.form {
        Form::Var(_) | Form::Part { .. } => 1,
        Form::Pre { .. } => 4 * width,
        Form::Index { length, .. } => u64::from(length).saturating_mul(width + 2),
        Form::Lookup { .. } => 2 + 2 * width,
        Form::Update { length, .. } => width + 2 * u64::from(length),
        Form::Call { node, .. } => 1 + sizes[node as usize],
        _ => width.max(1),
    }
}
