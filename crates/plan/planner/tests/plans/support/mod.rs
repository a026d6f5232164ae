//! Seeded signal graphs, and a plain interpreter for graphs and for programs.
use flatten::{Block, Def, Graph, Input, Output, Signal};
use machine::program::{Program, Source};
use machine::{Op, Value};
use planner::Placement;
use rand::{Rng, SeedableRng, rngs::StdRng};
use trace::{Column, Kind};

/// A small graph of every kind of signal, tangled at random, and a random placement.
pub fn tangle(seed: u64) -> (Graph, Placement) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (inputs, signals) = (rng.random_range(0..4), rng.random_range(5..80u32));
    let (blocks, reach) = (inputs + rng.random_range(1..16), rng.random_range(2..40u32));
    let block = |id| Block { names: vec![format!("b{id}")], is_input: id < inputs };
    let mut graph = Graph { blocks: (0..blocks).map(block).collect(), ..Graph::default() };
    let column = |id| Column { name: format!("s{id}"), kind: Kind::INT };
    for id in 0..signals {
        let first = id.saturating_sub(reach);
        let value = Value::defined(rng.random_range(0..100));
        let def = match rng.random_range(0..20) {
            _ if id < inputs => Def::Input(id),
            0 => Def::Const(value),
            1 => Def::First,
            choice if choice < 8 || id == 0 => {
                Def::Pre { of: rng.random_range(first..signals.min(id + reach)), initial: value }
            }
            8..11 => Def::Copy(rng.random_range(first..id)),
            _ => {
                let [a, b] = [(); 2].map(|()| rng.random_range(first..id));
                Def::Apply { op: Op::Xor, args: [a, b, a], site: 0 }
            }
        };
        let block = if id < inputs { id } else { rng.random_range(inputs..blocks) };
        graph.signals.push(Signal { def, block });
        if id < inputs {
            graph.inputs.push(Input { column: column(id), signal: id });
        } else if id + 1 == signals || rng.random_bool(0.1) {
            graph.outputs.push(Output { column: column(id), signal: id, block });
        }
    }
    let count = rng.random_range(1..7);
    (graph, Placement::numbered(count, (0..blocks).map(|_| rng.random_range(0..count)).collect()))
}

/// A model and its placement file, as text.
pub fn load(model: &str, placement: &str) -> (Graph, Placement) {
    let graph = flatten::flatten(&lustre::load_text("model.lus", model, None).unwrap()).unwrap();
    let rows = trace::read_placement(placement.as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = Placement::from_rows(&graph, &rows).unwrap();
    (graph, placement)
}

pub fn railway(kind: railway::Kind, controllers: usize, seed: u64) -> (Graph, Placement) {
    let railway = railway::Railway::new(kind, controllers, seed).unwrap();
    load(&railway.model(), &railway.placement())
}

fn sensor(input: u32, tick: usize) -> Value {
    Value::defined((u64::from(input) + 3) * 7919 * (tick as u64 + 1) % 65521)
}

/// Each output's values, with every signal on one tick.
pub fn run_graph(graph: &Graph, ticks: usize) -> Vec<Vec<Value>> {
    let mut history: Vec<Vec<Value>> = Vec::new();
    for tick in 0..ticks {
        let mut now: Vec<Value> = Vec::new();
        for signal in &graph.signals {
            now.push(match signal.def {
                Def::Const(value) => value,
                Def::First => Value::defined((tick == 0).into()),
                Def::Input(input) => sensor(input, tick),
                Def::Copy(of) => now[of as usize],
                Def::Pre { of, initial } => history.last().map_or(initial, |was| was[of as usize]),
                Def::Apply { args: [a, b, _], .. } => {
                    Value::defined(now[a as usize].bits ^ now[b as usize].bits)
                }
            });
        }
        history.push(now);
    }
    let stream = |output: &Output| history.iter().map(|row| row[output.signal as usize]).collect();
    graph.outputs.iter().map(stream).collect()
}

/// Each output's values, firing whatever has its rows and ignoring windows. A controller that is
/// `down` fires nothing.
pub fn run_programs(programs: &[Program], ticks: usize, down: Option<usize>) -> Vec<Vec<Value>> {
    let mut live = programs.to_vec();
    let mut rows: Vec<Vec<Vec<Vec<Value>>>> =
        programs.iter().map(|program| vec![Vec::new(); program.buffers.len()]).collect();
    let mut moved = true;
    while std::mem::take(&mut moved) {
        for (at, program) in live.iter_mut().enumerate().filter(|(at, _)| Some(*at) != down) {
            for (index, buffer) in program.buffers.iter_mut().enumerate() {
                let tick = rows[at][index].len();
                let row = match &mut buffer.source {
                    Source::Sensor { input, .. } if tick < ticks => vec![sensor(*input, tick)],
                    Source::Stage(stage) if tick < ticks => {
                        let Some(row) = fire(stage, &program.tables, &rows[at], tick) else {
                            continue;
                        };
                        row
                    }
                    _ => continue,
                };
                for export in &buffer.exports {
                    let columns = export.columns.iter().map(|&column| row[column as usize]);
                    let mirror =
                        &mut rows[export.mirror.controller as usize][export.mirror.buffer as usize];
                    match mirror.get(tick) {
                        Some(first) => {
                            assert!(columns.eq(first.iter().copied()), "replicas differ")
                        }
                        None => mirror.push(columns.collect()),
                    }
                }
                rows[at][index].push(row);
                moved = true;
            }
        }
    }
    let mut streams: Vec<(u32, Vec<Value>)> = Vec::new();
    for (program, rows) in programs.iter().zip(&rows) {
        streams.extend(program.streams.iter().map(|stream| {
            let values = rows[stream.buffer as usize].iter().map(|row| row[stream.column as usize]);
            (stream.output, values.collect())
        }));
    }
    streams.sort_by_key(|stream| stream.0);
    streams.into_iter().map(|stream| stream.1).collect()
}

fn fire(
    stage: &mut machine::program::Stage,
    tables: &machine::Tables,
    rows: &[Vec<Vec<Value>>],
    tick: usize,
) -> Option<Vec<Value>> {
    for read in &stage.reads {
        let row = match tick.checked_sub(read.delay as usize) {
            Some(row) => Some(rows[read.buffer as usize].get(row)?),
            None => None,
        };
        for (load, &(column, register)) in read.loads.iter().enumerate() {
            let initial = || read.initial[tick * read.loads.len() + load];
            stage.registers[register as usize] =
                row.map_or_else(initial, |row| row[column as usize]);
        }
    }
    for step in &stage.code {
        let args = step.args.map(|register| stage.registers[register as usize]);
        stage.registers[step.result as usize] = step.op.apply(args, step.site, tables);
    }
    let before = stage.registers.clone();
    for &(state, from) in &stage.updates {
        stage.registers[state as usize] = before[from as usize];
    }
    Some(stage.row.iter().map(|&register| before[register as usize]).collect())
}
