//! Rows of locks that differ only in their routes, which are added, dropped and moved beside other edits.
//! The oracle keeps each lock by its route, and knows nothing of how the row is spelt.

use super::{FOLLOWED, seeds, share_refused};
use crate::run::{Row, Run, load};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const ROUTES: usize = 7;
const NODES: &str = "
node Latch(on, off: bool) returns (q: bool); let q = on or (not off and (false -> pre q)); tel
node Wrapped(on, off: bool) returns (out: bool); let out = Latch(on, off); tel
node Machine(on, off: bool) returns (q: bool); var was: bool; n: int;
let was = false -> pre q; n = if on then 1 else if off then 0 else (0 -> pre n); q = on or was and n > 0; tel
";

/// How a lock is written, with `ON`, `OFF` and `SELF`.
const LOCKS: [&str; 5] = [
    "Latch(ON, OFF)",
    "Wrapped(ON, OFF)",
    "ON or (not OFF and (false -> pre SELF))",
    "if ON then true else if OFF then false else (false -> pre SELF)",
    // Only this has more state than the lock, so no other can be respelt as it.
    "Machine(ON, OFF)",
];

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    /// `y[i] = lock(on[i])`.
    Elementwise,
    /// `y = [lock(a), lock(b)]`.
    Listed,
    /// `y0 = lock(a); y1 = lock(b)`.
    Numbered,
}

const LAYOUTS: [Layout; 3] = [Layout::Elementwise, Layout::Listed, Layout::Numbered];

#[derive(Clone)]
struct Model {
    routes: Vec<usize>,
    layout: Layout,
    lock: &'static str,
    /// Routes are asked for by number, and not by an input each.
    is_coded: bool,
    /// Each condition is a variable, and each lock has a stream, of its route's name.
    names_conditions: bool,
    names_streams: bool,
    /// Requests come by way of an input's `pre`, so the locks read state.
    is_delayed: bool,
    /// Each lock also reads whether any route is asked for, which changes no value.
    reads_all: bool,
    has_release: bool,
    has_override: bool,
    /// A guard blocks a request after its delay, and a bar before it.
    has_guard: bool,
    has_bar: bool,
}

type Edit = (&'static str, fn(&mut SmallRng, &mut Model));

/// The draft is right for these, alone or together.
const IN_PLACE: [Edit; 5] = [
    ("add a release", |_, it| it.has_release ^= true),
    ("add an override", |_, it| it.has_override ^= true),
    ("add a guard", |_, it| it.has_guard ^= true),
    ("name the conditions", |_, it| it.names_conditions ^= true),
    ("add the last route", |random, it| it.routes.push(it.unused(random))),
];

/// These may be refused by themselves.
const REWRITES: [Edit; 5] = [
    ("delay the requests", |_, it| it.is_delayed ^= true),
    ("add a bar", |_, it| it.has_bar ^= true),
    ("name the streams", |_, it| it.names_streams ^= true),
    ("respell the locks", |random, it| it.lock = LOCKS[..4].choose(random).unwrap()),
    ("lay the row out anew", |random, it| it.layout = *LAYOUTS.choose(random).unwrap()),
];

const MOVES: [Edit; 4] = [
    ("insert a route", |random, it| {
        it.routes.insert(random.random_range(0..it.routes.len()), it.unused(random));
    }),
    ("remove a route", |random, it| _ = it.routes.remove(random.random_range(0..it.routes.len()))),
    ("rotate the routes", |_, it| it.routes.rotate_left(1)),
    ("shuffle the routes", |random, it| it.routes.shuffle(random)),
];

impl Model {
    fn new(random: &mut SmallRng) -> Self {
        let mut routes = Vec::from_iter(0..ROUTES);
        routes.shuffle(random);
        routes.truncate(random.random_range(2..=4));
        Self {
            routes,
            layout: *LAYOUTS.choose(random).unwrap(),
            lock: LOCKS.choose(random).unwrap(),
            is_coded: random.random(),
            names_conditions: random.random(),
            names_streams: random.random(),
            is_delayed: random.random(),
            reads_all: random.random(),
            has_release: random.random(),
            has_override: random.random(),
            has_guard: random.random(),
            has_bar: random.random(),
        }
    }

    fn unused(&self, random: &mut SmallRng) -> usize {
        *Vec::from_iter((0..ROUTES).filter(|it| !self.routes.contains(it))).choose(random).unwrap()
    }

    /// Where streams have names, route 0 has none.
    fn stream(&self, at: usize) -> Option<String> {
        match self.routes[at] {
            route if self.names_streams => (route > 0).then(|| format!("lock{route}")),
            _ => Some(format!("locks[{at}]")),
        }
    }

    fn text(&self) -> String {
        let (count, mut locals, mut body) = (self.routes.len(), String::new(), String::new());
        let mut define = |name: String, ty: &str, index: &str, value: String| {
            locals += &format!("{name}: {ty}; ");
            body += &format!("{name}{index} = {value};\n");
            name
        };
        let on = Vec::from_iter(self.routes.iter().map(|route| {
            let mut on =
                if self.is_coded { format!("(code = {route})") } else { format!("ask{route}") };
            for (is_used, form) in [
                (self.has_bar, "(@ and not guard)"),
                (self.is_delayed, "(false -> pre @)"),
                (self.has_guard, "(@ and not guard)"),
                (self.has_override, "(@ or all)"),
            ] {
                on = if is_used { form.replace('@', &on) } else { on };
            }
            if self.names_conditions { define(format!("wants{route}"), "bool", "", on) } else { on }
        }));
        define("some".into(), "bool", "", on.join(" or "));
        let spelt = self.lock.replace("ON", if self.reads_all { "(ON and some)" } else { "ON" });
        let off = if self.has_release { "release" } else { "false" };
        let lock =
            |on: &str, own: &str| spelt.replace("ON", on).replace("OFF", off).replace("SELF", own);
        let own = |at| {
            if self.layout == Layout::Numbered { format!("y{at}") } else { format!("y[{at}]") }
        };
        let (array, locks) =
            (format!("bool^{count}"), (0..count).map(|at| lock(&on[at], &own(at))));
        let list = |all: Vec<String>| format!("[{}]", all.join(", "));
        match self.layout {
            Layout::Elementwise => {
                define("on".into(), &array, "", list(on.clone()));
                define("y".into(), &array, "[i]", lock("on[i]", "y[i]"));
            }
            Layout::Listed => _ = define("y".into(), &array, "", list(locks.collect())),
            Layout::Numbered => {
                locks.enumerate().for_each(|(at, it)| _ = define(own(at), "bool", "", it))
            }
        }
        let streams = if self.names_streams {
            let shown = (0..count).filter_map(|at| Some((self.stream(at)?, own(at))));
            let shown = Vec::from_iter(shown.chain([("echo".into(), "all".into())]));
            shown.iter().for_each(|(name, value)| body += &format!("{name} = {value};\n"));
            Vec::from_iter(shown.into_iter().map(|it| it.0)).join(", ") + ": bool"
        } else {
            body += &format!("locks = {};\n", list((0..count).map(own).collect()));
            format!("locks: {array}")
        };
        let asks = String::from_iter((0..ROUTES).map(|it| format!("ask{it}, ")));
        format!(
            "{NODES}node top({asks}release, guard, all: bool; code: int) returns ({streams});\nvar {locals}\nlet\n{body}tel"
        )
    }
}

/// The lock of each route, and the last tick's code and guard.
#[derive(Default)]
struct Oracle {
    locks: [bool; ROUTES],
    last: Option<(usize, bool)>,
}

impl Oracle {
    /// Runs a tick, and says whether each lock is right.
    fn follow(&mut self, model: &Model, run: &mut Run, random: &mut SmallRng) -> bool {
        let code = random.random_range(0..2 * ROUTES);
        let [release, guard, all] = [0.1, 0.2, 0.02].map(|it| random.random_bool(it));
        let flags = [("release", release), ("guard", guard), ("all", all)];
        let flags = flags.map(|(name, it)| (name.to_owned(), it)).into_iter();
        let flags = flags.chain((0..ROUTES).map(|it| (format!("ask{it}"), it == code)));
        let mut row = Row::from_iter(flags.map(|(name, it)| (name, it.to_string())));
        row.insert("code".into(), code.to_string());
        let outputs = run.step(&row);
        let last = self.last.replace((code, guard));
        let request = if model.is_delayed { last } else { self.last };
        let mut is_right = true;
        for (route, lock) in self.locks.iter_mut().enumerate() {
            let Some(at) = model.routes.iter().position(|&it| it == route) else {
                *lock = false;
                continue;
            };
            let is_asked = request.is_some_and(|it| it.0 == route && !(model.has_bar && it.1));
            let on = is_asked && !(model.has_guard && guard) || model.has_override && all;
            *lock = on || *lock && !(model.has_release && release);
            if let Some(stream) = model.stream(at) {
                is_right &= outputs[&stream] == lock.to_string();
            }
        }
        is_right
    }
}

struct Outcome {
    edit: &'static str,
    needs_file: bool,
    /// The draft as it stands gives some lock a wrong value.
    needs_correction: bool,
    /// Each stream shows the same route in both models.
    keeps_streams: bool,
}

/// Makes one of `first` and `count` of `others` at once. A change that needs no file must keep every lock.
fn change(seed: u64, first: &[Edit], others: &[Edit], count: usize) -> Option<Outcome> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let old = Model::new(random);
    let (mut new, &(name, edit)) = (old.clone(), first.choose(random).unwrap());
    edit(random, &mut new);
    for (_, edit) in Vec::from_iter(others.choose_multiple(random, count)) {
        edit(random, &mut new);
    }
    // A new route in the place of a dropped one is only another argument.
    let is_replaced = |(a, b)| !new.routes.contains(a) && !old.routes.contains(b);
    (!old.routes.iter().zip(&new.routes).any(is_replaced)).then_some(())?;
    let context = format!("seed {seed}, {name}:\n{}\nto\n{}", old.text(), new.text());
    let (mut run, mut oracle) = (Run::new(&old.text()), Oracle::default());
    (0..random.random_range(1..12))
        .for_each(|_| assert!(oracle.follow(&old, &mut run, random), "{context}"));
    let model = load(&new.text());
    let unaided = run.carry(&model, "");
    let needs_file = unaided.is_err();
    let carry = unaided.or_else(|_| run.carry_confirmed(&model, "")).expect(&context);
    let mut run = run.carried(&model, &carry).unwrap();
    let needs_correction = !(0..FOLLOWED).all(|_| oracle.follow(&new, &mut run, random));
    assert!(needs_file || !needs_correction, "{context}");
    let keeps_streams = old.names_streams && new.names_streams || old.routes == new.routes;
    Some(Outcome { edit: name, needs_file, needs_correction, keeps_streams })
}

#[test]
fn locks_that_stay_in_their_places_keep_their_state_by_the_draft() {
    seeds(300).for_each(|seed| {
        let outcome = change(seed, &IN_PLACE, &IN_PLACE, seed as usize % 3);
        assert!(outcome.is_none_or(|it| !it.needs_correction), "seed {seed}");
    });
}

#[test]
fn reordered_locks_need_a_file_exactly_if_a_stream_then_shows_another_route() {
    seeds(300).for_each(|seed| {
        let outcome = change(seed, &MOVES[2..], &[], 0).unwrap();
        assert_eq!(outcome.needs_file, !outcome.keeps_streams, "seed {seed}");
    });
}

#[test]
fn locks_that_move_keep_their_state_or_are_refused() {
    let others = [&IN_PLACE[..], &REWRITES, &MOVES[..1]].concat();
    let outcomes = seeds(2000).filter_map(|seed| change(seed, &MOVES, &others, seed as usize % 4));
    let outcomes = Vec::from_par_iter(outcomes);
    assert!(share_refused(outcomes.iter().map(|it| (it.edit, it.needs_file))) < 0.9);
    assert!(share_refused(outcomes.iter().map(|it| (it.edit, it.needs_correction))) < 0.22);
}

#[test]
#[ignore = "expected to fail: journal/bugs/k24-what-a-change-cannot-know.md"]
fn the_draft_suggests_the_right_source_for_every_lock_that_moves() {
    seeds(300).for_each(|seed| {
        let outcome = change(seed, &MOVES, &IN_PLACE, seed as usize % 4);
        assert!(outcome.is_none_or(|it| !it.needs_correction), "seed {seed}");
    });
}
