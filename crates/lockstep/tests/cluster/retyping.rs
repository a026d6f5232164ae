//! Every client, across changes that add, drop, rename and retype streams at random.

use crate::console::Console;
use crate::support::{Sandbox, signal};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeMap;

/// A stream goes through the values of its type, one a tick.
#[derive(Clone, Debug, PartialEq)]
enum Type {
    Bool,
    UpTo(u64),
    Enum(Vec<char>),
}

type Streams = BTreeMap<char, Type>;
/// For each stream, its value at each tick that it has.
type History = BTreeMap<String, BTreeMap<u64, String>>;

impl Type {
    fn values(&self, name: char) -> Vec<String> {
        match self {
            Self::Bool => vec!["false".into(), "true".into()],
            Self::UpTo(most) => (0..=*most).map(|it| it.to_string()).collect(),
            Self::Enum(all) => all.iter().map(|it| format!("{it}{name}")).collect(),
        }
    }

    /// Mostly of the same sort: wider, narrower, or in another order.
    fn vary(&self, rng: &mut StdRng) -> Self {
        let mut constructors = ['R', 'Y', 'G', 'W'];
        constructors.shuffle(rng);
        let count = rng.random_range(2..=4);
        let mut all = vec![
            Self::Bool,
            Self::UpTo(3 * count as u64),
            Self::Enum(constructors[..count].into()),
        ];
        let alike =
            all.iter().position(|it| std::mem::discriminant(it) == std::mem::discriminant(self));
        all.swap_remove(alike.filter(|_| rng.random_ratio(3, 4)).unwrap_or(rng.random_range(0..3)))
    }
}

fn text(streams: &Streams) -> String {
    let (mut types, mut outputs, mut equations) = (String::new(), String::new(), String::new());
    for (&name, ty) in streams {
        let values = ty.values(name);
        let declared = match ty {
            Type::Bool => "bool".into(),
            Type::UpTo(most) => format!("subrange [0, {most}] of int"),
            Type::Enum(_) => format!("enum {{ {} }}", values.join(", ")),
        };
        let case = |(at, it)| format!("if n mod {} = {at} then {it} else ", values.len());
        types += &format!("type T{name} = {declared};\n");
        outputs += &format!("; {name}: T{name}");
        equations += &format!(
            "{name} = {}{};\n",
            String::from_iter(values.iter().enumerate().map(case)),
            values[0]
        );
    }
    format!(
        "{types}node main(x: bool) returns (n: int{outputs});\nlet\nn = 0 -> pre n + 1;\n{equations}tel\n"
    )
}

fn vary(streams: &Streams, rng: &mut StdRng) -> Streams {
    let mut next = Streams::new();
    for name in 'a'..='f' {
        let neighbour = streams.get(&char::from(name as u8 - 1));
        let ty = match (streams.get(&name), rng.random_range(0..6)) {
            (Some(_), 0) | (None, 0..3) => None,
            (Some(ty), 1) => Some(ty.clone()),
            (Some(ty), _) => Some(ty.vary(rng)),
            (None, _) => Some(neighbour.cloned().unwrap_or(Type::UpTo(5))),
        };
        next.extend(ty.map(|ty| (name, ty)));
    }
    next
}

fn expected(editions: &[(u64, Streams)], ticks: std::ops::Range<u64>) -> History {
    let mut history = History::new();
    for tick in ticks {
        history.entry("n".into()).or_default().insert(tick, tick.to_string());
        for (&name, ty) in &editions.iter().rfind(|it| it.0 <= tick).unwrap().1 {
            let values = ty.values(name);
            history
                .entry(name.into())
                .or_default()
                .insert(tick, values[tick as usize % values.len()].clone());
        }
    }
    history
}

/// Columns of one name are taken together.
fn traced(trace: &str) -> History {
    let mut rows = trace.lines().map(|row| Vec::from_iter(row.split(',')));
    let (heads, mut history) = (rows.next().unwrap(), History::new());
    for row in rows {
        for (head, cell) in
            heads.iter().zip(&row).skip(1).filter(|it| *it.0 != "x" && !it.1.is_empty())
        {
            let name = head.split('@').next().unwrap();
            history.entry(name.into()).or_default().insert(row[0].parse().unwrap(), (*cell).into());
        }
    }
    history
}

/// Each stream that `lines` has must have its values in order, from `from` to `to`. It may end early only
/// after saying that it has stopped, and only if it `may_stop` although more was saved. Gives their names.
#[track_caller]
fn assert_watched(
    lines: &str,
    all: &History,
    (from, to): (u64, u64),
    may_stop: bool,
) -> Vec<String> {
    let mut streams = BTreeMap::<String, Vec<Value>>::new();
    for line in lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        streams.entry(line["stream"].as_str().unwrap().into()).or_default().push(line);
    }
    for (name, lines) in &streams {
        let (mut rest, mut has_stopped) = (all[name].range(from..to).peekable(), false);
        let mut last = None;
        for line in lines.iter().filter(|it| it["tick"].as_u64() < Some(to)) {
            has_stopped |= line["event"] == "stopped";
            let (Some(value), Some(tick)) = (line.get("value"), line["tick"].as_u64()) else {
                continue;
            };
            assert_eq!(rest.next(), Some((&tick, &value.to_string().replace('"', ""))), "{name}");
            assert!(last.replace(tick).is_none_or(|it| it + 1 == tick) || has_stopped, "{line}");
            has_stopped = false;
        }
        assert!(rest.next().is_none() || has_stopped && may_stop, "{name} ends early");
    }
    streams.into_keys().collect()
}

/// Gives the new edition, once it has saved five ticks.
fn change(site: &Sandbox, streams: Streams) -> (u64, Streams) {
    site.write("model.lus", &text(&streams));
    let tick = site.ok("change --dir run model.lus --controllers 1 --yes").trim().parse().unwrap();
    site.await_saved(tick + 5);
    (tick, streams)
}

/// The lines of JSON among server-sent events.
fn messages(sent: &str) -> String {
    sent.lines().filter_map(|it| Some(format!("{{{}\n", it.strip_prefix("data: {")?))).collect()
}

/// Makes the changes, checks each client, and then has `cut` remove old ticks and checks again.
/// An earlier plan's volume goes only as a whole, and while it `is_still_there` a watch gets its ticks.
fn check(seed: u64, is_still_there: bool, cut: impl Fn(&Sandbox, u64) -> u64) {
    let (site, mut rng) = (Sandbox::new(), StdRng::seed_from_u64(seed));
    let types = [Type::Bool, Type::UpTo(9), Type::Enum(vec!['R', 'G', 'Y'])];
    let mut editions = vec![(0, Streams::from_iter(('a'..='e').zip(types.into_iter().cycle())))];
    site.write("model.lus", &text(&editions[0].1));
    let run = site.start("model.lus --controllers 1");
    let [live, lagging] = [(); 2].map(|()| site.spawn("watch --dir run --json"));
    let firsts = [&live, &lagging].map(|it| it.line().unwrap() + "\n");
    let (mut resumed, mut seen) = (String::new(), 0);
    for round in 0..6 {
        if round % 2 == 0 {
            seen = editions[round].0 + 3;
            resumed += &site.ok(&format!("watch --dir run --json --cursor cursor --to {seen}"));
        }
        signal(lagging.pid(), if round == 3 { Signal::CONT } else { Signal::STOP });
        let streams = vary(&editions[round].1, &mut rng);
        editions.push(change(&site, streams));
    }
    signal(lagging.pid(), Signal::CONT);
    let end = editions[6].0 + 5;
    let all = expected(&editions, 0..end);
    let console = Console::of(&site, &run);
    let sent = messages(&console.get(&format!("/v1/values?from=0&to={end}")).1);
    let present = editions[6].1.len() + 1;
    assert_eq!(assert_watched(&sent, &all, (0, end), false).len(), all.len());
    for name in editions[6].1.keys().map(char::to_string) {
        let page: Value =
            serde_json::from_str(&console.get(&format!("/v1/past/{name}?to={end}")).1).unwrap();
        let changes = page["changes"].as_array().unwrap().iter().rev();
        let values = &all[&name];
        let is_change =
            |it: &(&u64, &String)| it.0.checked_sub(1).and_then(|it| values.get(&it)) != Some(it.1);
        let wanted = values.range(page["from"].as_u64().unwrap()..).filter(is_change);
        let wanted = Vec::from_iter(wanted.map(|it| (Some(*it.0), Some(&**it.1))));
        assert_eq!(
            Vec::from_iter(changes.map(|it| (it["tick"].as_u64(), it["value"].as_str()))),
            wanted
        );
        let gaps = page["gaps"].as_array().unwrap().iter().rev();
        let gaps = gaps.flat_map(|it| it["from"].as_u64().unwrap()..it["to"].as_u64().unwrap());
        let from = page["from"].as_u64().unwrap();
        let lacking = (from..end).filter(|tick| !values.contains_key(tick));
        assert_eq!(Vec::from_iter(gaps.filter(|&it| it >= from)), Vec::from_iter(lacking));
    }
    site.ok("stop --dir run");
    run.expect(0, "");
    for (watch, first) in [live, lagging].into_iter().zip(firsts) {
        assert_eq!(assert_watched(&(first + &watch.expect(0, "")), &all, (0, end), true).len(), 6);
    }

    let assert_shown_from = |from: u64, end: u64| {
        let all = expected(&editions, from..end);
        assert_eq!(traced(&site.ok(&format!("export --dir run --to {end}"))), all);
        assert_eq!(traced(&site.ok(&format!("replay --dir run --from {from} --to {end}"))), all);
        let watched = site.ok(&format!("watch --dir run --json --to {end}"));
        assert_eq!(assert_watched(&watched, &all, (from, end), false).len(), present);
    };
    assert_shown_from(0, end);
    let resume = format!("watch --dir run --json --cursor cursor --to {end}");
    std::fs::copy(site.path("cursor"), site.path("earlier")).unwrap();
    assert!(assert_watched(&(resumed + &site.ok(&resume)), &all, (0, end), false).len() >= 6);

    let first = cut(&site, seen + 1);
    assert_shown_from(first, end.max(first + 5));
    let below = |command| format!("{command} --dir run --from {}", first - 1);
    site.expect(2, "is gone", &below("export"));
    for command in ["watch --json", "watch --json --cursor earlier"].map(below) {
        if is_still_there {
            let watched = assert_watched(&site.ok(&command), &all, (first - 1, end), false);
            assert!(expected(&editions, first - 1..end).keys().all(|it| watched.contains(it)));
        } else {
            site.expect(2, "is gone", &command);
        }
    }
}

#[test]
fn the_past_of_a_stream_that_begins_with_a_gap_lists_it() {
    let site = Sandbox::new();
    site.write("model.lus", "node m(x: int) returns (n, q: int); let n = x; q = 1 div x; tel");
    let run = site.spawn("run model.lus --controllers 1 --dir run");
    crate::support::eventually("it runs", || site.status());
    site.ok("watch --dir run n --to 5");
    site.write("model.lus", "node m(x: int) returns (n, q: int); let n = x; q = x + 1; tel");
    let tick = site.ok("change --dir run model.lus --controllers 1 --yes");
    let tick: u64 = tick.trim().parse().unwrap();
    let page: Value = serde_json::from_str(&Console::of(&site, &run).get("/v1/past/q").1).unwrap();
    assert_eq!(page["gaps"], serde_json::json!([{"from": 0, "to": tick}]), "{page}");
}

#[test]
fn a_cursor_gets_the_ticks_between_a_change_of_type_and_its_undoing() {
    let site = Sandbox::new();
    let streams = |constructors: &[char]| Streams::from([('a', Type::Enum(constructors.into()))]);
    let mut editions = vec![(0, streams(&['R', 'G']))];
    site.write("model.lus", &text(&editions[0].1));
    let run = site.start("model.lus --controllers 1");
    let watch = "watch --dir run --json --cursor cursor";
    let live = site.spawn(watch);
    let first = live.line().unwrap() + "\n";
    for streams in [streams(&['R', 'Y', 'G']), streams(&['R', 'G'])] {
        editions.push(change(&site, streams));
    }
    site.ok("stop --dir run");
    run.expect(0, "");
    let (lines, end) = (first + &live.expect(0, "") + &site.ok(watch), editions[2].0 + 5);
    assert_eq!(assert_watched(&lines, &expected(&editions, 0..end), (0, end), false).len(), 2);
}

#[test]
fn each_client_gives_every_saved_tick_and_says_which_are_pruned() {
    check(1, false, |site, before| {
        site.ok(&format!("prune --dir run --before {before}"));
        before
    });
}

#[test]
fn each_client_gives_every_saved_tick_and_says_which_are_dropped() {
    check(2, false, |site, beyond| {
        let run = site.start("model.lus --controllers 1 --keep 1s");
        let beyond = beyond.max(deploy::Cluster::open(&site.path("run")).unwrap().edition().1);
        site.await_floor("run", beyond);
        site.ok("stop --dir run");
        run.expect(0, "");
        site.floor("run").unwrap()
    });
}

#[test]
fn each_client_gives_every_saved_tick_with_a_floor_inside_an_earlier_plan() {
    check(2, true, |site, tick| {
        let run = site.start("model.lus --controllers 1");
        site.await_more("run", 10);
        site.set_floor(tick);
        site.ok("stop --dir run");
        run.expect(0, "");
        tick
    });
}

#[test]
fn a_client_that_comes_back_gets_the_unread_tail_of_a_stream_that_has_been_dropped() {
    let site = Sandbox::new();
    let streams = Streams::from([('a', Type::UpTo(9))]);
    site.write("model.lus", &text(&streams));
    let run = site.start("model.lus --controllers 1");
    let console = Console::of(&site, &run);
    let (_, sent) = console.get("/v1/values?streams=a&from=0&to=3");
    let id = sent.lines().filter_map(|it| it.strip_prefix("id: ")).next_back().unwrap();
    let editions = [(0, streams), change(&site, Streams::new())];
    let end = editions[1].0 + 5;
    let all = expected(&editions, 0..end);
    for (query, headers, count) in
        [("a", &*format!("last-event-id: {id}\r\n"), 1), ("a,n&from=3", "", 2)]
    {
        let request = format!("GET /v1/values?to={end}&streams={query}");
        let (status, lines) = console.send(&request, headers, "");
        assert_eq!(status, 200);
        let sent = messages(&Vec::from_iter(lines).join("\n"));
        assert_eq!(assert_watched(&sent, &all, (3, end), false).len(), count);
        assert!(sent.contains("has no such stream now"), "{sent}");
    }
    let watched = site.ok("watch --dir run --json a --from 3");
    assert_eq!(assert_watched(&watched, &all, (3, end), false), ["a"]);
    assert_eq!(console.get("/v1/values?streams=a").0, 404);
}
