//! Random declarations: constants, functions, nodes, and last the main node.

use crate::dice::Dice;
use crate::expression::{Scope, Signature, Var};
use crate::types::{BOOL, INT, Shape, Ty, Types, join};
use crate::v4;
use std::ops::Range;

pub fn model(dice: &Dice, is_v4: bool) -> String {
    let types = Types::random(dice, is_v4);
    let mut text = types.declarations(dice);
    text += if is_v4 { v4::DECLARATIONS } else { "" };
    let base = Scope {
        dice,
        types: &types,
        constants: &[],
        callees: &[],
        vars: &[],
        ready: 0,
        in_function: false,
        is_v4,
        hazard: dice.pick(&[0.0, 0.0, 0.02, 0.3]),
        depth: 0,
    };
    let mut constants: Vec<Var> = (0..dice.within(0..3))
        .map(|k| Var { name: format!("K{k}"), ty: types.any(dice) })
        .collect();
    for Var { name, ty } in &mut constants {
        let (type_name, value) = (types.name(*ty), base.literal(*ty));
        text += &format!("const {name}: {type_name} = {value};\n");
        // In some places Kind 2 misreads the name of a constant that holds an array.
        if value.contains(['[', '^']) {
            text += &format!("function {name}_() returns (k: {type_name}); let k = {name}; tel\n");
            *name += "_()";
        }
    }
    text += "function same(x: int) returns (y: int); let y = x; tel\n";

    let mut callees = Vec::new();
    for k in 0..dice.within(0..=4) {
        let in_function = dice.chance(0.25);
        let scope = Scope { constants: &constants, callees: &callees, in_function, ..base };
        let (signature, declaration) = node(scope, format!("N{k}"), false);
        text += &declaration;
        callees.push(signature);
    }
    text + &node(Scope { constants: &constants, callees: &callees, ..base }, "main".into(), true).1
}

/// What one step of a node defines: some consecutive variables, which may read those before them.
struct Definition<'a> {
    targets: Range<usize>,
    callee: Option<&'a Signature>,
}

fn node(scope: Scope, name: String, is_main: bool) -> (Signature, String) {
    let Scope { dice, types, .. } = scope;
    let var = |prefix, k, ty| Var { name: format!("{prefix}{k}"), ty };
    let mut vars = vec![var("i", 0, BOOL), var("i", 1, INT)];
    vars.extend(
        (2..dice.within(2..=if is_main { 6 } else { 3 })).map(|k| var("i", k, types.any(dice))),
    );
    let prompt_inputs = vars.len();

    let mut definitions = Vec::new();
    for _ in 0..dice.within(1..=if is_main { dice.pick(&[4, 10, 24]) } else { 3 }) {
        let callee = dice.any(scope.callable()).filter(|_| dice.chance(0.3));
        let start = vars.len();
        let tys = callee.map_or_else(|| vec![types.any(dice)], |callee| callee.outputs.clone());
        vars.extend((start..).zip(tys).map(|(k, ty)| var("v", k, ty)));
        definitions.push(Definition { targets: start..vars.len(), callee });
    }
    // An input that comes last is never ready, so callers may close a loop through it.
    let defined = prompt_inputs..vars.len();
    if !is_main && !scope.in_function && dice.chance(0.6) {
        vars.push(var("late", 0, types.any(dice)));
    }

    let share = if is_main { 0.7 } else { 0.15 };
    let (outputs, locals): (Vec<_>, Vec<_>) =
        defined.clone().partition(|&k| k + 1 == defined.end || dice.chance(share));
    let inputs: Vec<_> = (0..prompt_inputs).chain(defined.end..vars.len()).collect();
    let declare = |list: &[usize]| {
        join(list, "; ", |&k| match &vars[k] {
            Var { name, ty: INT } if is_main && k < prompt_inputs && dice.chance(0.3) => {
                format!(
                    "{name}: subrange [{}] of int",
                    dice.pick(&["0, 5", "-3, 3", "2, 9", "-8, -1"])
                )
            }
            Var { name, ty } => format!("{name}: {}", types.name(*ty)),
        })
    };

    let keyword = if scope.in_function { "function" } else { "node" };
    let mut text =
        format!("\n{keyword} {name}({}) returns ({});\n", declare(&inputs), declare(&outputs));
    if !locals.is_empty() {
        text += &format!("var {};\n", declare(&locals));
    }
    text += &format!("let\n{}tel\n", body(Scope { vars: &vars, ..scope }, definitions));
    let signature = Signature {
        name,
        is_function: scope.in_function,
        inputs: inputs.iter().map(|&k| (vars[k].ty, k >= prompt_inputs)).collect(),
        outputs: outputs.iter().map(|&k| vars[k].ty).collect(),
    };
    (signature, text)
}

/// The equations, in random order. Two definitions that are far apart may share one, so that blocks
/// can need each other within a tick although no signal needs itself.
fn body(scope: Scope, mut definitions: Vec<Definition>) -> String {
    let dice = scope.dice;
    let at = |definition: &Definition| Scope {
        ready: definition.targets.start,
        depth: dice.within(0..=3),
        ..scope
    };
    let targets = |definition: &Definition| {
        join(&scope.vars[definition.targets.clone()], ", ", |var| var.name.clone())
    };
    let value = |definition: &Definition| match definition.callee {
        Some(callee) => at(definition).call(callee),
        None => at(definition).expression(scope.vars[definition.targets.start].ty),
    };

    dice.shuffle(&mut definitions);
    let mut text = String::new();
    while let Some(definition) = definitions.pop() {
        let (left, first) = (targets(&definition), &scope.vars[definition.targets.start]);
        let condition = || at(&definition).expression(BOOL);
        let equation = match (dice.within(0..10), &scope.types.0[first.ty]) {
            (0..=1, _) if let Some(other) = definitions.pop() => {
                let right = format!("({}, {})", value(&definition), value(&other));
                format!("{left}, {} = {right};", targets(&other))
            }
            (7..=8, _) if scope.is_v4 && !scope.in_function => {
                let is_single = definition.targets.len() == 1;
                at(&definition)
                    .block_of_v4(&left, is_single.then_some(first.ty), &|| value(&definition))
            }
            (2, _) => {
                let branch = || format!("{left} = {};", value(&definition));
                let middle = join(0..dice.within(0..2), "", |_| {
                    format!(" elsif {} then {}", condition(), branch())
                });
                format!("if {} then {}{middle} else {} fi", condition(), branch(), branch())
            }
            (3..=6, &Shape::Array { element, .. }) if definition.callee.is_none() => {
                elementwise(at(&definition), &left, element)
            }
            _ => format!("{left} = {};", value(&definition)),
        };
        text += &format!("  {equation}\n");
        text += dice.pick(&["", "", "", "", "", "  -- note\n", "  (* note *)\n", "  /* note */\n"]);
    }
    if dice.chance(0.2) {
        let holds = Scope { ready: scope.vars.len(), depth: 1, ..scope }.expression(BOOL);
        text += &format!("  {} {holds};\n", dice.pick(&["assert", "check", "--%PROPERTY"]));
    }
    text
}

/// Defines an array by its elements, each of which may read the one before.
fn elementwise(scope: Scope, array: &str, element: Ty) -> String {
    let scope = Scope { depth: scope.depth.min(2), ..scope };
    let (start, other) = (scope.expression(element), scope.expression(element));
    let condition = format!("k < {}", scope.expression(INT));
    format!(
        "{array}[k] = if k = 0 then {start} else if {condition} then {array}[k - 1] else {other};"
    )
}
