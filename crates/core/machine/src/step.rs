//! The short form of code, and the loop that runs it for as long as every value is defined.
//!
//! Code is read once a trigger, from cold memory, so a step has eight bytes. Its result goes to the
//! next register. What an operation means is still [`Arithmetic::compute`].
//!
//! A control table is mostly *chains*, such as `a or b or c or d`. A chain is one step, which stores only its last result.

use crate::op::{Arithmetic, Own};
use crate::program::Stage;
use crate::{Instruction, Op, Tables, Test};
use alloc::vec;
use alloc::vec::Vec;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Step {
    form: Form,
    args: [u16; 3],
}

/// `Last` takes its first argument from the step before, and so does not wait for that to pass
/// through memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
    /// A chain. Its number counts its terms.
    All,
    Any,
    Select,
    SelectLast,
    Compare(Test),
    /// Any other operation, or one with a far register. Its number is that of its instruction.
    Long,
}

/// Which of a stage's instructions are links: only the next reads their result, and both are an `and` or both an `or`.
pub fn links(stage: &Stage) -> Vec<bool> {
    let mut reads = vec![0u8; stage.registers.len()];
    let args = stage.code.iter().flat_map(|it| &it.args[..it.op.arity()]);
    for &register in args.chain(&stage.row).chain(stage.updates.iter().map(|(_, from)| from)) {
        reads[register as usize] = reads[register as usize].saturating_add(1);
    }
    let is_link = |[it, next]: &[Instruction; 2]| {
        matches!((it.op, next.op), (Op::And, Op::And) | (Op::Or, Op::Or))
            && reads[it.result as usize] == 1
            && next.args[..2].contains(&it.result)
    };
    stage.code.array_windows().map(is_link).chain([false]).collect()
}

impl Step {
    fn with_number(form: Form, number: usize) -> Self {
        Self { form, args: [0, 16, 32].map(|shift| (number as u64 >> shift) as u16) }
    }

    #[inline(always)]
    fn number(self) -> usize {
        self.args.iter().rfold(0, |number, &part| number << 16 | u64::from(part)) as usize
    }
}

/// The steps of `code`, and the registers that their chains read, one chain after another. But for its `links`, `code`
/// gives its results to consecutive registers.
pub fn compile(code: &[Instruction], links: &[bool]) -> (Vec<Step>, Vec<u32>) {
    let (mut steps, mut terms, mut next) = (Vec::new(), Vec::new(), 0);
    while let Some(&Instruction { op, result, mut args, .. }) = code.get(next) {
        let first = next;
        next += 1 + links[first..].iter().take_while(|&&it| it).count();
        if next > first + 1 {
            let other =
                |[link, it]: &[Instruction; 2]| it.args[usize::from(it.args[0] == link.result)];
            terms.extend(&args[..2]);
            terms.extend(code[first..next].array_windows().map(other));
            let form = if op == Op::And { Form::All } else { Form::Any };
            steps.push(Step::with_number(form, next - first + 1));
            continue;
        }
        let is_near = |args: [u32; 3]| args.iter().all(|&it| u16::try_from(it).is_ok());
        let follows = code[..first].last().is_some_and(|it| it.result == args[0]);
        let sum = code.get(next).filter(|it| it.op == Op::Add && it.args[..2].contains(&result));
        let form = match (op, follows, sum) {
            _ if !is_near(args) => Form::Long,
            (Op::Mul, _, Some(sum)) if is_near(sum.args) => {
                (args[2], next) = (sum.args[usize::from(sum.args[0] == result)], next + 1);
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
        steps.push(match form {
            Form::Long => Step::with_number(form, first),
            _ => Step { form, args: args.map(|it| it as u16) },
        });
    }
    (steps, terms)
}

/// Gives their results to the registers from `at` on. Stops at the first result that is undefined, and returns its register.
#[inline(never)]
pub fn run(
    (steps, mut terms): (&[Step], &[u32]),
    (code, tables): (&[Instruction], &Tables),
    bits: &mut [u64],
    mut at: usize,
) -> Result<(), usize> {
    let mut last = 0;
    for step in steps {
        let arg = |position: usize| bits[usize::from(step.args[position])];
        let with = |op, first| Own::compute(op, first, arg(1), || arg(2), &NO_TABLES);
        let result = match step.form {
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
            Form::All => chain::<true>(&mut terms, step.number(), bits),
            Form::Any => chain::<false>(&mut terms, step.number(), bits),
            Form::Select => with(Op::Select, arg(0)),
            Form::SelectLast => with(Op::Select, last),
            Form::Compare(test) => with(Op::Compare(test), arg(0)),
            Form::Long => long(&code[step.number()], bits, tables),
        };
        last = result.ok_or(at)?;
        bits[at] = last;
        at += 1;
    }
    Ok(())
}

/// Takes the next chain's terms.
#[inline(never)]
fn chain<const ALL: bool>(terms: &mut &[u32], count: usize, bits: &[u64]) -> Option<u64> {
    let op = if ALL { Op::And } else { Op::Or };
    let own = terms.split_off(..count).expect("each chain has its terms");
    own[1..].iter().try_fold(bits[own[0] as usize], |sum, &term| {
        Own::compute(op, sum, bits[term as usize], || 0, &NO_TABLES)
    })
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
