use super::Complemented;
use crate::plain::Plain;
use crate::{Op, Tables, Test, Value, Word};
use defects::{Defect, Slip, Unit};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};

fn any_op(rng: &mut SmallRng) -> Op {
    use Op::*;
    let test = *[Test::Lt, Test::Eq, Test::Le, Test::Gt, Test::Ne, Test::Ge].choose(rng).unwrap();
    let bits = *[1, 8, 32, 63, 64, 64, rng.random_range(1..=64)].choose(rng).unwrap();
    let word = Word { signed: rng.random(), bits };
    let words =
        [WordNeg, WordNot, WordAdd, WordSub, WordMul, WordDiv, WordRem, WordShl, WordShr, Wrap];
    let groups: [&[Op]; 4] = [
        &[Not, And, Or, Select, Xor, BitAnd, BitOr, Compare(test), CompareUnsigned(test)],
        &[Index, Lookup(0), Neg, Add, Sub, Mul, Div, Mod, UnsignedToInt],
        &[CompareReal(test), RealNeg, RealAdd, RealSub, RealMul, RealDiv, IntToReal, RealToInt],
        &words.map(|op| op(word)),
    ];
    *groups.choose(rng).unwrap().choose(rng).unwrap()
}

/// Integers and reals, with many at the edges: subnormals, ties, infinities and NaNs among them.
fn any_bits(rng: &mut SmallRng) -> u64 {
    let near = |rng: &mut SmallRng, edge: u64| edge.wrapping_add_signed(rng.random_range(-3..=3));
    let sign = u64::from(rng.random::<bool>()) << 63;
    let exponents = [0, 1, 2, 486, 511, 512, 970, 1022, 1023, 1024, 1075, 1085, 1086, 2046, 2047];
    let exponent = *exponents.choose(rng).unwrap() << 52;
    let power = 1 << rng.random_range(0..64);
    match rng.random_range(0..7) {
        0 => near(rng, 0),
        1 => near(rng, power),
        2 => (rng.random::<i64>() >> rng.random_range(0..64)) as u64,
        3 => near(rng, sign | exponent),
        4 => sign | exponent | rng.random::<u64>() >> 12,
        5 => sign | exponent | rng.random::<u64>() << rng.random_range(12..64) >> 12,
        _ => rng.random(),
    }
}

fn cases(count: usize) -> impl Iterator<Item = (Op, [Value; 3])> {
    let mut rng = SmallRng::seed_from_u64(1);
    (0..count)
        .map(move |_| (any_op(&mut rng), [(); 3].map(|()| Value::defined(any_bits(&mut rng)))))
}

fn tables() -> Tables {
    [(0, vec![5, u64::MAX, 0, 9].into())].into()
}

fn both(op: Op, args: [Value; 3], tables: &Tables) -> [Value; 2] {
    [op.apply_in::<Plain>(args, 1, tables), op.apply_in::<Complemented>(args, 1, tables)]
}

#[test]
fn complemented_words_and_software_reals_give_the_plain_results_bit_for_bit() {
    let tables = tables();
    for (op, args) in cases(10_000_000) {
        let [a, b] = both(op, args, &tables);
        assert_eq!(a, b, "{op:?} {args:x?}");
    }
}

#[test]
fn the_channels_never_agree_on_a_result_that_a_defective_unit_has_made_wrong() {
    let tables = tables();
    let of_bit =
        |bit: u8| [Slip::Adds(1 << bit), Slip::Flips(bit), Slip::Sets(bit), Slip::Clears(bit)];
    for unit in Unit::ALL {
        let mut wrong = 0;
        for slip in [0, 1, 5, 31, 63].into_iter().flat_map(of_bit) {
            for (op, args) in cases(20_000) {
                let [right, _] = both(op, args, &tables);
                let [a, b] = defects::with(Some(Defect { unit, slip }), || both(op, args, &tables));
                assert!(a == right || a != b, "{unit:?} {slip:?}: {op:?} {args:x?}");
                wrong += usize::from(a != right);
            }
        }
        assert!(wrong > 1_000, "{unit:?} has made only {wrong} results wrong");
    }
}

/// As in `not a or c`, where an `or` that is stuck at 1 strikes channel B at the first operation and channel A at the second.
#[test]
fn the_channels_never_agree_on_a_wrong_result_of_two_operations() {
    use Op::*;
    let ops = [Not, And, Or, Xor, Add, Sub, Mul, Compare(Test::Eq), Compare(Test::Lt)];
    let slips = [Slip::Adds(1), Slip::Flips(0), Slip::Sets(0), Slip::Clears(0)];
    let tables = tables();
    for defect in Unit::ALL.into_iter().flat_map(|unit| slips.map(|slip| Defect { unit, slip })) {
        for (inner, outer) in ops.into_iter().flat_map(|inner| ops.map(|outer| (inner, outer))) {
            if matches!((inner, outer), (Add | Sub | Mul, Not | And | Or | Xor)) {
                continue;
            }
            for bits in 0..8 {
                let [x, y, z] = [0, 1, 2].map(|bit| Value::defined(bits >> bit & 1));
                let formula = |channel: usize| {
                    both(outer, [both(inner, [x, y, y], &tables)[channel], z, z], &tables)[channel]
                };
                let [a, b] = defects::with(Some(defect), || [0, 1].map(formula));
                assert!(a == formula(0) || a != b, "{defect:?}: {inner:?} {outer:?} {bits:03b}");
            }
        }
    }
}
