//! The short form of code, and the loop that runs it for as long as every value is defined.
//!
//! Code is read once a trigger, from cold memory, so a step has eight bytes. Its result goes to the
//! next register. What an operation means is still [`Arithmetic::compute`].

use crate::op::{Arithmetic, Own};
use crate::{Instruction, Op, Tables, Test};
use alloc::boxed::Box;
use alloc::vec::Vec;

#[derive(Clone, Copy, Debug, Hash)]
pub struct Step {
    form: Form,
    args: [u16; 3],
}

/// `Last` takes its first argument from the step before, and so does not wait for that to pass
/// through memory.
#[derive(Clone, Copy, Debug, Hash)]
#[repr(u8)]
enum Form {
    Add,
    AddLast,
    Sub,
    Mul,
    /// Two instructions: a product, and its sum with the third argument.
    MulAdd,
    MulAddLast,
    Div,
    Mod,
    ModLast,
    Not,
    And,
    Or,
    Select,
    SelectLast,
    Compare(Test),
    /// Any other operation, or one with a far register. The instruction says the rest.
    Long,
}

/// `code` gives its results to consecutive registers.
pub fn shorten(mut code: &[Instruction]) -> Box<[Step]> {
    let (mut steps, mut last) = (Vec::new(), None);
    while let Some(&Instruction { op, mut result, mut args, .. }) = code.split_off_first() {
        let is_near = |args: [u32; 3]| args.iter().all(|&it| u16::try_from(it).is_ok());
        let sum = code.first().filter(|it| it.op == Op::Add && it.args[0] == result);
        let form = match (op, last == Some(args[0]), sum) {
            _ if !is_near(args) => Form::Long,
            (Op::Mul, follows, Some(sum)) if is_near(sum.args) => {
                (args[2], result, code) = (sum.args[1], sum.result, &code[1..]);
                if follows { Form::MulAddLast } else { Form::MulAdd }
            }
            (Op::Add, true, _) => Form::AddLast,
            (Op::Mod, true, _) => Form::ModLast,
            (Op::Select, true, _) => Form::SelectLast,
            (Op::Add, ..) => Form::Add,
            (Op::Sub, ..) => Form::Sub,
            (Op::Mul, ..) => Form::Mul,
            (Op::Div, ..) => Form::Div,
            (Op::Mod, ..) => Form::Mod,
            (Op::Not, ..) => Form::Not,
            (Op::And, ..) => Form::And,
            (Op::Or, ..) => Form::Or,
            (Op::Select, ..) => Form::Select,
            (Op::Compare(test), ..) => Form::Compare(test),
            _ => Form::Long,
        };
        steps.push(Step { form, args: args.map(|it| it as u16) });
        last = Some(result);
    }
    steps.into()
}

/// Runs the `steps` of `code`, whose results begin at register `first`. Stops before the first
/// instruction whose result is undefined, and returns how many it has run.
pub fn run(
    steps: &[Step],
    code: &[Instruction],
    tables: &Tables,
    bits: &mut [u64],
    first: usize,
) -> usize {
    let mut at = first;
    let mut run_all = || {
        let mut last = 0;
        for step in steps {
            let arg = |position: usize| bits[usize::from(step.args[position])];
            let with = |op, first| Own::compute(op, first, arg(1), || arg(2), &NO_TABLES);
            last = match step.form {
                Form::Add => with(Op::Add, arg(0)),
                Form::AddLast => with(Op::Add, last),
                Form::Sub => with(Op::Sub, arg(0)),
                Form::Mul => with(Op::Mul, arg(0)),
                Form::MulAdd => mul_add(arg(0), step, bits, &mut at),
                Form::MulAddLast => mul_add(last, step, bits, &mut at),
                Form::Div => with(Op::Div, arg(0)),
                Form::Mod => with(Op::Mod, arg(0)),
                Form::ModLast => with(Op::Mod, last),
                Form::Not => with(Op::Not, arg(0)),
                Form::And => with(Op::And, arg(0)),
                Form::Or => with(Op::Or, arg(0)),
                Form::Select => with(Op::Select, arg(0)),
                Form::SelectLast => with(Op::Select, last),
                Form::Compare(test) => with(Op::Compare(test), arg(0)),
                Form::Long => long(&code[at - first], bits, tables),
            }?;
            bits[at] = last;
            at += 1;
        }
        Some(())
    };
    run_all();
    at - first
}

/// For the operations that have a short form.
static NO_TABLES: Tables = Tables::new();

/// Stores the product, and returns the sum.
#[inline(always)]
fn mul_add(factor: u64, step: &Step, bits: &mut [u64], at: &mut usize) -> Option<u64> {
    let product = Own::compute(Op::Mul, factor, bits[usize::from(step.args[1])], || 0, &NO_TABLES)?;
    bits[*at] = product;
    *at += 1;
    Own::compute(Op::Add, product, bits[usize::from(step.args[2])], || 0, &NO_TABLES)
}

#[inline(never)]
fn long(instruction: &Instruction, bits: &[u64], tables: &Tables) -> Option<u64> {
    let [a, b, c] = instruction.args.map(|it| bits[it as usize]);
    Own::compute(instruction.op, a, b, || c, tables)
}
