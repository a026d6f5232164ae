//! What changes in a node, and the node that this gives.

use crate::{Binary, Expr, ExprId, Form, Node, Num};

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Change {
    Always(Form),
    /// For an operation, while its real operands have these bits. They come from a `pre`, which a change
    /// of model may give another value than its constant.
    While(Vec<u64>, Form),
}

/// In rising order.
pub type Changes = Vec<(ExprId, Change)>;

pub fn apply(mut node: Node, changes: Changes) -> Node {
    // Each expression's first new number, which for a guarded one is not its value's, and then the count.
    let (mut starts, mut changes) = (vec![0], changes.into_iter().peekable());
    let (mut exprs, mut made) = (Vec::with_capacity(node.exprs.len()), Vec::new());
    for (id, mut expr) in (0..).zip(std::mem::take(&mut node.exprs)) {
        match changes.next_if(|it| it.0 == id).map(|it| it.1) {
            None => {}
            Some(Change::Always(form)) => expr.form = form,
            Some(Change::While(bits, exact)) => {
                let (first, span) = (exprs.len(), expr.span);
                expr.form.each_operand(|it| *it = starts[*it as usize + 1] - 1);
                let forms = guarded(expr.form, bits, exact, first as ExprId);
                exprs.extend(forms.into_iter().map(|form| Expr { form, width: 1, span }));
                made.resize(exprs.len(), true);
                starts.push(exprs.len() as ExprId);
                continue;
            }
        }
        exprs.push(expr);
        made.push(false);
        starts.push(exprs.len() as ExprId);
    }
    let renumber = |id: &mut ExprId| *id = starts[*id as usize + 1] - 1;
    for (expr, _) in exprs.iter_mut().zip(made).filter(|it| !it.1) {
        expr.form.each_operand(renumber);
    }
    for equation in &mut node.equations {
        renumber(&mut equation.value);
        equation.exprs = starts[equation.exprs.start as usize]..starts[equation.exprs.end as usize];
    }
    node.asserts.iter_mut().for_each(|it| renumber(&mut it.holds));
    node.first_property_expr = starts[node.first_property_expr as usize];
    node.unguarded = node.unguarded.iter().map(|&id| starts[id as usize]).collect();
    Node { exprs, ..node }
}

/// The forms, numbered from `first`, of `if operands = bits then exact else operation`.
fn guarded(operation: Form, bits: Vec<u64>, exact: Form, first: ExprId) -> Vec<Form> {
    let mut forms = Vec::new();
    let mut add = |form| {
        forms.push(form);
        first + forms.len() as ExprId - 1
    };
    let mut condition = add(Form::Const(1));
    for (operand, bits) in operation.operands().into_iter().zip(bits) {
        let constant = add(Form::Const(bits));
        let is_equal = add(Form::Binary(Binary::Eq(Num::Real), operand, constant));
        condition = add(Form::Binary(Binary::And, condition, is_equal));
    }
    let (then, otherwise) = (add(exact), add(operation));
    add(Form::If { condition, then, otherwise });
    forms
}
