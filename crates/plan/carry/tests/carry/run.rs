//! A model that runs in the reference, and is changed as it goes.

use carry::{Carry, Draft, Listing, Migration, Refusal};
use lustre::Model;
use reference::{Checkpoint, Interpreter, Stimulus};
use std::collections::BTreeMap;

/// What most of the tests' models call.
pub const LIBRARY: &str = "
type Route = enum { Nothing, Main, Branch, Siding };
node Latch(on, off: bool) returns (q: bool); let q = on or (not off and (false -> pre q)); tel
node Edge(x: bool) returns (rises: bool); let rises = false -> x and not pre x; tel
node Timer(on: bool; limit: int) returns (done: bool); var count: int;
let count = if on then (0 -> pre count) + 1 else 0; done = count > limit; tel
node Count(step: int) returns (n: int); let n = (0 -> pre n) + step; tel
";

/// A text with this comment is read as Kind 2 v4 reads it, and any other as v3 does.
pub const FOR_V4: &str = "(* v4 *)";

pub fn load(text: &str) -> Model {
    let files = [("m.lus".to_owned(), text.to_owned())];
    let prover =
        if text.contains(FOR_V4) { lustre::Prover::Kind2V4 } else { lustre::Prover::Kind2V3 };
    let model = lustre::Reading::Of(prover).load_files(&files, None);
    model.unwrap_or_else(|error| panic!("{error}\n{text}"))
}

/// A main node with common inputs, these outputs, and `body`, which may begin with `var`.
pub fn main_of(outputs: &str, body: &str) -> String {
    format!("{LIBRARY} node m(a, b, rel: bool; cmd: Route; v: int) returns ({outputs}); {body}")
}

pub fn open(text: &str) -> Result<Migration, Refusal> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Migration::open(file.path())
}

/// A plain file with these rows, which have spaces between them.
pub fn plain(rows: &str) -> Result<Migration, Refusal> {
    open(&format!("signal,from\n{}", rows.replace(' ', "\n")))
}

pub fn csv(draft: &Draft) -> String {
    draft.to_csv(&["sha256:01".into(), "sha256:02".into()])
}

/// The draft as an engineer who agrees with every row hands it back.
pub fn confirm(draft: &Draft) -> Migration {
    open(&csv(draft).replace(",no,", ",yes,")).unwrap()
}

/// Values as text, by the names of their columns. An undefined one is `?`.
pub type Row = BTreeMap<String, String>;

pub struct Run {
    pub model: Model,
    interpreter: Interpreter,
    held: Vec<Option<u64>>,
}

impl Run {
    pub fn new(text: &str) -> Self {
        let model = load(text);
        let held = vec![None; model.inputs().len()];
        Self { interpreter: Interpreter::new(&model).unwrap(), model, held }
    }

    /// Runs one tick. Inputs that `settings` does not name hold their values.
    pub fn step(&mut self, settings: &Row) -> Row {
        let mut inputs = Vec::new();
        for (column, held) in self.model.inputs().iter().zip(&mut self.held) {
            *held = settings.get(&column.name).map(|it| column.kind.parse(it).unwrap()).or(*held);
            inputs.push(held.or(Some(column.kind.zero())));
        }
        let outputs = self.model.outputs().into_iter().zip(self.interpreter.step(&inputs).outputs);
        outputs
            .map(|(it, value)| (it.name, value.map_or("?".into(), |bits| it.kind.format(bits))))
            .collect()
    }

    /// Runs a tick for each `;` and one more, with settings such as `a=true v=3`. Gives the last tick's
    /// outputs in that form.
    pub fn ticks(&mut self, script: &str) -> String {
        let setting =
            |it: &str| it.split_once('=').map(|(a, b)| (a.to_owned(), b.to_owned())).unwrap();
        let rows =
            script.split(';').map(|row| self.step(&row.split_whitespace().map(setting).collect()));
        let last = Vec::from_iter(rows).pop().unwrap();
        Vec::from_iter(last.iter().map(|(name, value)| format!("{name}={value}"))).join(" ")
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.interpreter.checkpoint(&self.model, self.held.clone()).unwrap()
    }

    pub fn set_state(&mut self, state: &[reference::Value]) {
        self.interpreter.set_state(state);
    }

    pub fn state(&self) -> Vec<reference::Value> {
        self.interpreter.state()
    }

    pub fn carry(&self, new: &Model, rows: &str) -> Result<Carry, Refusal> {
        Carry::new(&self.model, new, &plain(rows)?, &self.checkpoint())
    }

    /// The draft that a plain file with these rows seeds.
    pub fn draft(&self, new: &Model, rows: &str) -> Result<Draft, Refusal> {
        Ok(Carry::drafted(&self.model, new, &plain(rows)?, &self.checkpoint())?.1)
    }

    pub fn carry_confirmed(&self, new: &Model, rows: &str) -> Result<Carry, Refusal> {
        Carry::new(&self.model, new, &confirm(&self.draft(new, rows)?), &self.checkpoint())
    }

    /// A change that needs no more than these rows of a plain file.
    #[track_caller]
    pub fn changed(&self, text: &str, rows: &str) -> Self {
        let model = load(text);
        let carried = self.carry(&model, rows).and_then(|carry| self.carried(&model, &carry));
        carried.unwrap_or_else(|refusal| panic!("{refusal:#?}\n{text}"))
    }

    /// A change that is made with the draft that these rows seed, with each of its rows confirmed.
    #[track_caller]
    pub fn confirmed(&self, text: &str, rows: &str) -> Self {
        let model = load(text);
        let carried = self.carry_confirmed(&model, rows).and_then(|it| self.carried(&model, &it));
        carried.unwrap_or_else(|refusal| panic!("{refusal:#?}\n{text}"))
    }

    /// That of the change with its draft confirmed.
    pub fn listing(&self, text: &str) -> Listing {
        self.carry_confirmed(&load(text), "").unwrap().listing()
    }

    /// The names for which the change is refused, with spaces between them.
    #[track_caller]
    pub fn questions(&self, text: &str, rows: &str) -> String {
        let all = self.suggestions(text, rows);
        let mut names = Vec::from_iter(all.split("; ").map(|it| it.split(',').next().unwrap()));
        names.sort_unstable_by_key(|it| (it.starts_with("old "), *it));
        names.join(" ")
    }

    #[track_caller]
    pub fn assert_asked(&self, text: &str, rows: &str, name: &str) {
        let all = self.suggestions(text, rows);
        assert!(
            all.split("; ").any(|it| it.starts_with(&format!("{name},"))),
            "{name} is not in {all}\n{text}"
        );
    }

    /// The same names, each with the `from` that the draft suggests or with its obstacle.
    #[track_caller]
    pub fn suggestions(&self, text: &str, rows: &str) -> String {
        let all: Vec<_> = match self.carry(&load(text), rows).map(|it| it.listing()) {
            Err(Refusal::Unconfirmed(draft)) => {
                let open = draft.rows.iter().filter(|it| !it.is_confirmed());
                open.map(|it| format!("{},{}", it.signal, it.from)).collect()
            }
            Err(Refusal::Obstacles(all)) => {
                all.iter().map(|it| format!("{},{:?}", it.0, it.1)).collect()
            }
            other => panic!("no question was asked: {other:#?}"),
        };
        all.join("; ")
    }

    pub fn carried(&self, model: &Model, carry: &Carry) -> Result<Self, Refusal> {
        let (state, mut interpreter) =
            (carry.apply(&self.checkpoint())?, Interpreter::new(model).unwrap());
        interpreter.restore(&state);
        Ok(Self { model: model.clone(), interpreter, held: state.held })
    }
}

pub fn after(text: &str, script: &str) -> Run {
    let mut run = Run::new(text);
    run.ticks(script);
    run
}

pub fn random_rows(model: &Model, ticks: usize) -> Vec<Row> {
    let (columns, mut stimulus) = (model.inputs(), Stimulus::new([model]));
    let row = |_| {
        columns
            .iter()
            .map(|it| (it.name.clone(), it.kind.format(stimulus.value(&it.kind))))
            .collect()
    };
    (0..ticks).map(row).collect()
}

/// The change needs no file, and alters no stream.
#[track_caller]
pub fn assert_proved(old: &str, new: &str) {
    after(old, "").changed(new, "");
    assert_unnoticed(old, new);
}

/// The change is made with its draft at many ticks, and no output that both models have takes another value.
#[track_caller]
pub fn assert_unnoticed(old: &str, new: &str) {
    let (mut run, model) = (Run::new(old), load(new));
    let inputs = random_rows(&run.model, 60);
    let mut always = Run::new(old);
    let expected = Vec::from_iter(inputs.iter().map(|row| always.step(row)));
    run.step(&inputs[0]);
    let carry =
        run.carry_confirmed(&model, "").unwrap_or_else(|refusal| panic!("{refusal}\n{new}"));
    for tick in 1..50 {
        let mut changed = run.carried(&model, &carry).unwrap();
        for (row, expected) in inputs.iter().zip(&expected).skip(tick).take(10) {
            let mut outputs = changed.step(row);
            outputs.retain(|name, _| expected.contains_key(name));
            assert!(
                !outputs.is_empty() && outputs.iter().all(|(name, it)| expected[name] == *it),
                "after a change at {tick}: {outputs:?}, not {expected:?}\n{new}"
            );
        }
        run.step(&inputs[tick]);
    }
}
