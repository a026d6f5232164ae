//! Rows of locks that differ only in their routes, which are added, dropped and moved beside other edits.
//! The oracle keeps each lock by its route, and knows nothing of how the row is spelt.

use super::{FOLLOWED, seeds, share_refused};
use crate::run::{Row, Run, load};
use carry::Refusal;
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
    "Machine(ON, OFF)",
    "ON or (not OFF and (false -> pre SELF))",
    "if ON then true else if OFF then false else (false -> pre SELF)",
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
    has_release: bool,
    has_override: bool,
    has_guard: bool,
}

type Edit = (&'static str, fn(&mut SmallRng, &mut Model));

/// These need no help, alone or together.
const IN_PLACE: [Edit; 5] = [
    ("add a release", |_, it| it.has_release ^= true),
    ("add an override", |_, it| it.has_override ^= true),
    ("add a guard", |_, it| it.has_guard ^= true),
    ("name the conditions", |_, it| it.names_conditions ^= true),
    ("add the last route", |random, it| it.routes.push(it.unused(random))),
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
            layout: *[Layout::Elementwise, Layout::Listed, Layout::Numbered]
                .choose(random)
                .unwrap(),
            lock: LOCKS.choose(random).unwrap(),
            is_coded: random.random(),
            names_conditions: random.random(),
            names_streams: random.random(),
            is_delayed: random.random(),
            has_release: random.random(),
            has_override: random.random(),
            has_guard: random.random(),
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
                (self.is_delayed, "(false -> pre @)"),
                (self.has_guard, "(@ and not guard)"),
                (self.has_override, "(@ or all)"),
            ] {
                on = if is_used { form.replace('@', &on) } else { on };
            }
            if self.names_conditions { define(format!("wants{route}"), "bool", "", on) } else { on }
        }));
        let off = if self.has_release { "release" } else { "false" };
        let lock = |on: &str, own: &str| {
            self.lock.replace("ON", on).replace("OFF", off).replace("SELF", own)
        };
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

/// For each route, its lock and whether it was asked for at the last tick.
#[derive(Default)]
struct Oracle([(bool, bool); ROUTES]);

impl Oracle {
    fn follow(&mut self, model: &Model, run: &mut Run, random: &mut SmallRng, context: &str) {
        let code = random.random_range(0..2 * ROUTES);
        let [release, guard, all] = [0.1, 0.2, 0.02].map(|it| random.random_bool(it));
        let flags = [("release", release), ("guard", guard), ("all", all)];
        let flags = flags.map(|(name, it)| (name.to_owned(), it)).into_iter();
        let flags = flags.chain((0..ROUTES).map(|it| (format!("ask{it}"), it == code)));
        let mut row = Row::from_iter(flags.map(|(name, it)| (name, it.to_string())));
        row.insert("code".into(), code.to_string());
        let outputs = run.step(&row);
        for (route, (lock, was_asked)) in self.0.iter_mut().enumerate() {
            let before = std::mem::replace(was_asked, route == code);
            let Some(at) = model.routes.iter().position(|&it| it == route) else {
                *lock = false;
                continue;
            };
            let is_asked = if model.is_delayed { before } else { route == code };
            let on = is_asked && !(model.has_guard && guard) || model.has_override && all;
            *lock = on || *lock && !(model.has_release && release);
            if let Some(stream) = model.stream(at) {
                assert_eq!(outputs[&stream], lock.to_string(), "route {route}, {context}");
            }
        }
    }
}

/// Makes one of `first` and `others` edits in place at once. Says whether that was refused.
fn change(seed: u64, first: &[Edit], others: usize) -> (&'static str, bool) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let old = Model::new(random);
    let (mut new, &(name, edit)) = (old.clone(), first.choose(random).unwrap());
    // A route that is added where one is dropped would be an edit of that one's argument.
    Vec::from_iter(IN_PLACE[..4].choose_multiple(random, others))
        .iter()
        .for_each(|it| it.1(random, &mut new));
    edit(random, &mut new);
    let context = format!("seed {seed}, {name}:\n{}\nto\n{}", old.text(), new.text());
    let (mut run, mut oracle) = (Run::new(&old.text()), Oracle::default());
    (0..random.random_range(1..12)).for_each(|_| oracle.follow(&old, &mut run, random, &context));
    let model = load(&new.text());
    let mut run = match run.carry(&model, "") {
        Ok(carry) => run.carried(&model, &carry).unwrap(),
        Err(refusal @ Refusal::Questions(_)) => {
            if std::env::var_os("CARRY_REFUSALS").is_some() {
                println!("{context}\n{refusal}\n");
            }
            return (name, true);
        }
        Err(other) => panic!("{other}\n{context}"),
    };
    (0..FOLLOWED).for_each(|_| oracle.follow(&new, &mut run, random, &context));
    (name, false)
}

#[test]
fn locks_that_stay_in_their_places_keep_their_state_unaided() {
    let outcomes = seeds(300).map(|seed| change(seed, &IN_PLACE, seed as usize % 3));
    assert!(share_refused(Vec::from_par_iter(outcomes)) < 0.001);
}

#[test]
fn locks_that_move_keep_their_state_or_are_refused() {
    share_refused(Vec::from_par_iter(
        seeds(600).map(|seed| change(seed, &MOVES, seed as usize % 4)),
    ));
}
