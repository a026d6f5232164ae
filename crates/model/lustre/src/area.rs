//! One area's part of a model.
//!
//! An area runs the text of the whole railway, with a last line that names its own variables of the main node. To a
//! prover that line is a comment. Here it takes all other inputs, outputs and equations out of the main node. So
//! whatever stores, hashes or reads a text needs to know nothing of areas.

use crate::{
    Assert, Equation, Error, ExprId, Form, Model, Node, Property, PropertyKind, Span, VarId,
};
use rustc_hash::FxHashSet;

const MARK: &str = "\n-- lockstep runs only these variables in this area:";

/// The text of a model's first file, for the area that has these variables.
pub fn text_of<'a>(text: &str, variables: impl Iterator<Item = &'a str>) -> String {
    let names = String::from_iter(variables.flat_map(|name| [" ", name]));
    format!("{}{MARK}{names}\n", whole_text(text))
}

/// The same text, for the whole railway.
pub fn whole_text(text: &str) -> &str {
    split(text).map_or(text, |it| it.0)
}

fn split(text: &str) -> Option<(&str, &str)> {
    let (before, last_line) = text.split_at(text.trim_end().rfind('\n')?);
    Some((before, last_line.strip_prefix(MARK)?))
}

impl Node {
    /// An expression, and all that it is made of.
    fn parts_of(&self, root: ExprId) -> FxHashSet<ExprId> {
        let (mut parts, mut waiting) = (FxHashSet::default(), vec![root]);
        while let Some(id) = waiting.pop() {
            if parts.insert(id) {
                waiting.extend(self.exprs[id as usize].form.operands());
            }
        }
        parts
    }

    /// The calls that are there only for their assertions, as a contract's is.
    fn bare_calls(&self, is_in_equation: &[bool]) -> impl Iterator<Item = ExprId> {
        let mut is_used = is_in_equation.to_vec();
        let operands = self.exprs.iter().flat_map(|it| it.form.operands());
        operands
            .chain(self.asserts.iter().map(|it| it.holds))
            .for_each(|id| is_used[id as usize] = true);
        let is_call = |id: usize| matches!(self.exprs[id].form, Form::Call { .. });
        (0..self.exprs.len()).filter(move |&id| !is_used[id] && is_call(id)).map(|id| id as ExprId)
    }

    /// The variables that an expression names.
    fn variables_of(&self, root: ExprId) -> impl Iterator<Item = VarId> {
        self.parts_of(root).into_iter().filter_map(|id| match self.exprs[id as usize].form {
            Form::Var(var) => Some(var),
            _ => None,
        })
    }
}

pub(crate) fn cut(mut model: Model) -> Result<Model, Error> {
    let file = &model.sources.files[0];
    let Some((_, names)) = split(&file.text) else { return Ok(model) };
    let (names, main) = (FxHashSet::from_iter(names.split_whitespace()), model.main());
    let is_own = Vec::from_iter(main.vars.iter().map(|it| names.contains(&*it.name)));
    let mut part = Part {
        main,
        is_own,
        is_kept: vec![false; main.exprs.len()],
        kept: Vec::new(),
        shared: Vec::new(),
    };
    let is_known = part.is_own.iter().filter(|&&it| it).count() == names.len();
    let node = part.node().filter(|_| is_known).ok_or_else(|| {
        Error(format!("{}: its last line names the variables of an area, and no longer fits the model; delete that line", file.name))
    })?;
    for span in part.shared {
        if model.main().asserts.iter().all(|it| it.span != span) {
            let contract =
                Property { kind: PropertyKind::Contract, name: node.name.clone(), is_named: true };
            model.properties.written.entry(span).or_insert(contract);
        }
        model
            .properties
            .skipped
            .insert(span, "it reads several areas, which have no tick in common".into());
    }
    *model.nodes.last_mut().expect("a model has a main node") = node;
    Ok(model)
}

struct Part<'a> {
    main: &'a Node,
    /// By variable.
    is_own: Vec<bool>,
    /// By expression.
    is_kept: Vec<bool>,
    /// Those expressions, in their new order.
    kept: Vec<ExprId>,
    /// The claims that read both this area and another.
    shared: Vec<Span>,
}

impl Part<'_> {
    /// None if one of its equations has a variable of another area.
    fn node(&mut self) -> Option<Node> {
        let main = self.main;
        let mut is_in_equation = vec![false; main.exprs.len()];
        let mut equations = Vec::new();
        for equation in &main.equations {
            equation.exprs.clone().for_each(|id| is_in_equation[id as usize] = true);
            let is_own = equation.targets.iter().any(|&it| self.is_own[it as usize]);
            if is_own
                || equation.targets.is_empty() && self.keep_claim(equation.value, equation.span)
            {
                for id in equation.exprs.clone().chain([equation.value]) {
                    self.keep(main.exprs[id as usize].form.operands().into_iter().chain([id]));
                }
                equations.push(equation);
            }
        }
        // What runs comes first, in an order that no property alters, since memories are numbered by it.
        let (mut asserts, mut ends) = (Vec::new(), Vec::new());
        for range in
            [0..main.first_property_expr, main.first_property_expr..main.exprs.len() as ExprId]
        {
            for assert in main.asserts.iter().filter(|it| range.contains(&it.holds)) {
                asserts.extend(self.keep_claim(assert.holds, assert.span).then_some(*assert));
            }
            let calls = main.bare_calls(&is_in_equation).filter(|it| range.contains(it));
            calls.for_each(|id| _ = self.keep_claim(id, main.exprs[id as usize].span));
            self.kept[ends.last().copied().unwrap_or(0)..].sort_unstable();
            ends.push(self.kept.len());
        }
        self.renumber(&equations, &asserts, ends[0])
    }

    fn keep(&mut self, ids: impl IntoIterator<Item = ExprId>) {
        self.kept.extend(
            ids.into_iter().filter(|&id| !std::mem::replace(&mut self.is_kept[id as usize], true)),
        );
    }

    /// Keeps an expression that defines nothing, if it reads no other area.
    fn keep_claim(&mut self, root: ExprId, span: Span) -> bool {
        let owners =
            FxHashSet::from_iter(self.main.variables_of(root).map(|it| self.is_own[it as usize]));
        if owners.contains(&false) {
            self.shared.extend(owners.contains(&true).then_some(span));
            return false;
        }
        self.keep(self.main.parts_of(root));
        true
    }

    fn renumber(
        &self,
        equations: &[&Equation],
        asserts: &[Assert],
        running: usize,
    ) -> Option<Node> {
        let Self { main, is_own, kept, .. } = self;
        let own = Vec::from_iter((0..).zip(is_own).filter(|it| *it.1).map(|it| it.0));
        let var = |old: VarId| own.binary_search(&old).ok().map(|it| it as VarId);
        let vars_below = |end: u32| own.partition_point(|&it| it < end) as u32;
        let exprs_below = |end: ExprId| kept[..running].partition_point(|&it| it < end) as ExprId;
        let mut ids = vec![0; main.exprs.len()];
        kept.iter().zip(0..).for_each(|(&old, new)| ids[old as usize] = new);

        let expr = |&old: &ExprId| {
            let mut expr = main.exprs[old as usize].clone();
            expr.form.each_operand(|it| *it = ids[*it as usize]);
            if let Form::Var(it) = &mut expr.form {
                *it = var(*it)?;
            }
            Some(expr)
        };
        let equation = |it: &&Equation| {
            Some(Equation {
                targets: it.targets.iter().copied().map(var).collect::<Option<_>>()?,
                value: ids[it.value as usize],
                exprs: exprs_below(it.exprs.start)..exprs_below(it.exprs.end),
                span: it.span,
            })
        };
        let unguarded = main.unguarded.iter().filter(|&&it| self.is_kept[it as usize]);
        Some(Node {
            name: main.name.clone(),
            vars: own.iter().map(|&it| main.vars[it as usize].clone()).collect(),
            input_count: vars_below(main.input_count),
            output_count: vars_below(main.input_count + main.output_count)
                - vars_below(main.input_count),
            parameters: main.parameters.clone(),
            exprs: kept.iter().map(expr).collect::<Option<_>>()?,
            equations: equations.iter().map(equation).collect::<Option<_>>()?,
            asserts: asserts
                .iter()
                .map(|it| Assert { holds: ids[it.holds as usize], ..*it })
                .collect(),
            first_property_expr: running as ExprId,
            is_contract: main.is_contract,
            unguarded: unguarded.map(|&it| ids[it as usize]).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: &str = "node main(a, b: bool) returns (x, y: bool);
        (*@contract guarantee x or y or true; *)
        let
          y = false -> pre b; x = false -> pre a;
          assert a or pre a; assert b;
          check \"own\" true -> x = pre a; check \"other\" y; check \"both\" x or y;
        tel";

    fn area(variables: &[&str]) -> Result<Model, Error> {
        let files = [("m.lus".into(), text_of(WHOLE, variables.iter().copied()))];
        crate::Reading::Of(crate::Prover::Kind2V3).load_files(&files, None)
    }

    #[test]
    fn an_area_keeps_its_own_claims_and_lists_those_that_it_shares_as_skipped() {
        let model = area(&["a", "x"]).unwrap().with_properties();
        let kept = model.main().asserts.iter().map(|it| model.describe_assertion(it.span));
        assert_eq!(Vec::from_iter(kept), ["assert", "property `own`"]);
        let skipped = model.properties.skipped.keys().map(|&it| model.describe_assertion(it));
        assert_eq!(Vec::from_iter(skipped), ["contract `main`", "property `both`"]);
    }

    #[test]
    fn a_last_line_that_does_not_fit_its_model_is_refused() {
        for variables in [&["x"][..], &["a", "x", "z"]] {
            assert!(area(variables).unwrap_err().to_string().contains("delete that line"));
        }
    }

    #[test]
    fn an_areas_text_gives_the_whole_text_back() {
        for text in [WHOLE.to_owned(), format!("{WHOLE}\n")] {
            assert_eq!(
                whole_text(&text_of(&text_of(&text, ["a"].into_iter()), ["b"].into_iter())),
                text
            );
        }
    }
}
