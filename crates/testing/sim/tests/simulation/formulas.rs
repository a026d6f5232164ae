//! Random stages with state, run by both channels' interpreters on sound and on bad machines. `STAGES` sets their number.

use defects::{Defect, Flip, Slip, Unit};
use machine::program::Stage;
use machine::{Instruction, Op, Tables, Test, Value, Word};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const TICKS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Type {
    Bool,
    Int,
    Real,
    Bits,
}

/// An operation, the type of its arguments but for a condition, and that of its result.
fn any_op(rng: &mut SmallRng, word: Word) -> (Op, Type, Type) {
    use {Op::*, Type::*};
    let test = *[Test::Lt, Test::Eq, Test::Le, Test::Gt, Test::Ne, Test::Ge].choose(rng).unwrap();
    let words = [WordNeg, WordNot, WordAdd, WordSub, WordMul, WordDiv, WordRem, WordShl, WordShr];
    let any = *[Bool, Int, Real, Bits].choose(rng).unwrap();
    let groups: [(&[Op], _, _); _] = [
        (&[Not, Xor], Bool, Bool),
        (&[And, Or], Bool, Bool),
        (&[Select], any, any),
        (&[Neg, Add, Sub, Mul], Int, Int),
        (&[Div, Mod, Index, Lookup(0)], Int, Int),
        (&[Compare(test)], Int, Bool),
        (&[RealNeg, RealAdd, RealSub, RealMul, RealDiv], Real, Real),
        (&[CompareReal(test)], Real, Bool),
        (&words.map(|op| op(word)), Bits, Bits),
        (&[BitAnd, BitOr, Xor], Bits, Bits),
        (&[CompareUnsigned(test)], Bits, Bool),
        (&[IntToReal], Int, Real),
        (&[RealToInt], Real, Int),
        (&[UnsignedToInt], Bits, Int),
        (&[Wrap(word)], Int, Bits),
    ];
    let &(ops, from, to) = groups.choose(rng).unwrap();
    (*ops.choose(rng).unwrap(), from, to)
}

fn any_value(rng: &mut SmallRng, of: Type, word: Word) -> Value {
    let edges = [i64::MIN, i64::MAX, i64::MAX - 1, rng.random::<i64>() >> rng.random_range(0..64)];
    let number =
        if rng.random_bool(0.8) { rng.random_range(-2..6) } else { *edges.choose(rng).unwrap() };
    let int = Value::defined(number as u64);
    match of {
        Type::Bool => Value::defined(rng.random_range(0..2)),
        Type::Int => int,
        Type::Real => {
            let scale = [1.0, -1.0, 0.1, 1e-310, 1e280].choose(rng).unwrap();
            Value::defined((number as f64 * scale).to_bits())
        }
        Type::Bits => Op::Wrap(word).apply([int; 3], 0, &Tables::new()),
    }
}

/// All of its operations share their sites, as those of one line do.
fn any_stage(rng: &mut SmallRng) -> Stage {
    let word = Word { signed: rng.random(), bits: *[1, 8, 32, 64].choose(rng).unwrap() };
    let mut types = [Type::Bool, Type::Int, Type::Real, Type::Bits].repeat(3);
    let any_of = |rng: &mut SmallRng, types: &[Type], wanted| {
        let fitting = (0..types.len() as u32).rev().filter(|&it| types[it as usize] == wanted);
        fitting.take(if rng.random() { 1 } else { usize::MAX }).choose(rng).unwrap()
    };
    let (mut code, mut last) = (Vec::new(), any_op(rng, word));
    for _ in 0..rng.random_range(2..40) {
        // Repeats make chains.
        last = if rng.random_bool(0.3) { last } else { any_op(rng, word) };
        let (op, from, to) = last;
        let first = if op == Op::Select { Type::Bool } else { from };
        let args = [first, from, from].map(|it| any_of(rng, &types, it));
        code.push(Instruction { op, result: types.len() as u32, args, site: 1 });
        types.push(to);
    }
    Stage {
        registers: types.iter().map(|&it| any_value(rng, it, word)).collect(),
        reads: Vec::new(),
        row: code.iter().map(|it| it.result).filter(|_| rng.random()).collect(),
        updates: (0..4).map(|state| (state, any_of(rng, &types, types[state as usize]))).collect(),
        code,
    }
}

/// The bits and the fault of each value of each row, until the channel objects.
macro_rules! values {
    ($machine:ident, $stage:expr) => {{
        let stage: $machine::program::Stage = postcard::from_bytes($stage).unwrap();
        let tables = [(0, vec![1, u64::MAX, 0, 2].into())].into();
        let (mut tape, routines) = $machine::Tape::new([&stage].into_iter(), tables);
        let (mut row, mut values) = ($machine::Words::new(stage.row.len()), Vec::new());
        for _ in 0..TICKS {
            tape.begin(&routines[0]);
            tape.finish(&routines[0], row.row_mut(0..stage.row.len()));
            if tape.has_dispute() {
                break;
            }
            values.extend(row.row(0..stage.row.len()).values().map(|it| (it.bits, it.fault)));
        }
        values
    }};
}

fn both(stage: &[u8]) -> [Vec<(u64, u32)>; 2] {
    [values!(machine, stage), values!(machine_b, stage)]
}

/// Each with its seed, as the bytes that the channels load.
fn stages(usual: u64) -> impl Iterator<Item = (u64, Vec<u8>, SmallRng)> {
    (0..std::env::var("STAGES").map_or(usual, |it| it.parse().unwrap())).map(|seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        (seed, postcard::to_stdvec(&any_stage(&mut rng)).unwrap(), rng)
    })
}

#[test]
fn on_a_sound_machine_the_channels_agree_on_every_value_and_neither_objects() {
    for (seed, stage, _) in stages(20_000) {
        let [a, b] = both(&stage);
        let width = postcard::from_bytes::<Stage>(&stage).unwrap().row.len();
        assert!(a == b && b.len() == TICKS * width, "seed {seed}: {a:x?} {b:x?}");
    }
}

#[test]
fn on_a_bad_processor_each_of_channel_bs_rows_is_right_until_it_objects() {
    for unit in Unit::ALL {
        let mut wrong = 0;
        for (seed, stage, mut rng) in stages(5_000) {
            let bit = *[0, 0, 1, 63, rng.random_range(0..64)].choose(&mut rng).unwrap();
            let offset = Slip::Adds(*[1, u64::MAX, rng.random()].choose(&mut rng).unwrap() << bit);
            let slips = [offset, Slip::Flips(bit), Slip::Sets(bit), Slip::Clears(bit)];
            let defect = Defect { unit, slip: *slips.choose(&mut rng).unwrap() };
            let right = values!(machine, &stage);
            let [a, b] = defects::with(Some(defect), || both(&stage));
            assert!(right.starts_with(&b), "seed {seed}, {defect:?}: {b:x?} for {right:x?}");
            wrong += usize::from(a != right);
        }
        assert!(wrong > 100, "{unit:?} has made only {wrong} stages wrong");
    }
}

#[test]
fn so_it_is_on_a_unit_whose_errors_follow_no_pattern() {
    for unit in Unit::ALL {
        let mut wrong = 0;
        for (seed, stage, mut rng) in stages(5_000) {
            let mask = *[1, 3, 0xff, u64::MAX, rng.random()].choose(&mut rng).unwrap();
            let defect = Defect { unit, slip: Slip::Garbles { seed: rng.random(), mask } };
            let right = values!(machine, &stage);
            let [a, b] = defects::with(Some(defect), || both(&stage));
            assert!(right.starts_with(&b), "seed {seed}, {defect:?}: {b:x?} for {right:x?}");
            wrong += usize::from(a != right);
        }
        assert!(wrong > 100, "{unit:?} has made only {wrong} stages wrong");
    }
}

#[test]
fn a_flipped_bit_in_a_register_leaves_one_channel_right() {
    let mut wrong = [0, 0];
    for (seed, stage, mut rng) in stages(5_000) {
        let right = values!(machine, &stage);
        let flip = Flip { after: rng.random_range(0..100), bit: rng.random_range(0..64) };
        let are_wrong = defects::with_flip(&mut Some(flip), || both(&stage)).map(|it| it != right);
        assert_ne!(are_wrong, [true; 2], "seed {seed}, {flip:?}");
        wrong = [0, 1].map(|it| wrong[it] + usize::from(are_wrong[it]));
    }
    assert!(wrong.iter().all(|&it| it > 100), "{wrong:?}");
}
