//! Areas change one at a time, and a link between two is up while both have the same row for it. No check can find out
//! what a link means. So if its output is edited, the engineer either raises its version or says that it means the same.

use crate::exit::refuse;
use anyhow::Result;
use deploy::links::{Link, Links};
use flatten::{Def, Graph, SignalId};
use machine::Op;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// A model of the whole railway, with the links that go with it.
pub struct Edition<'a> {
    graph: &'a Graph,
    /// By the name of the input.
    links: &'a BTreeMap<String, Link>,
    outputs: HashMap<&'a str, SignalId>,
}

impl<'a> Edition<'a> {
    pub fn new(graph: &'a Graph, links: &'a BTreeMap<String, Link>) -> Self {
        let outputs = graph.outputs.iter().map(|it| (&*it.column.name, it.signal)).collect();
        Self { graph, links, outputs }
    }

    fn has(&self, link: &Link) -> bool {
        self.links.get(&link.input.signal).is_some_and(|it| it.is_same(link))
    }

    fn definition(&self, mut signal: SignalId) -> Def {
        loop {
            match self.graph.signals[signal as usize].def {
                Def::Copy(of) => signal = of,
                other => return other,
            }
        }
    }

    /// If `old` computes these outputs in the same way from the same inputs: the links from other areas that they read.
    fn sources_if_kept(
        &self,
        old: &Edition,
        outputs: impl IntoIterator<Item = &'a str>,
    ) -> Option<Vec<&'a Link>> {
        let both = |name: &str| Some((*self.outputs.get(name)?, *old.outputs.get(name)?));
        let mut open = outputs.into_iter().map(both).collect::<Option<Vec<_>>>()?;
        let (mut seen, mut sources) = (HashSet::new(), Vec::new());
        // The sites of faults are numbered through the whole text.
        let value = |it: machine::Value| (it.bits, it.fault == 0);
        while let Some(pair) = open.pop() {
            if !seen.insert(pair) {
                continue;
            }
            let (now, was) = (self.definition(pair.0), old.definition(pair.1));
            let is_same = match (now, was) {
                (Def::First, Def::First) => true,
                (Def::Const(now), Def::Const(was))
                | (Def::Pre { initial: now, .. }, Def::Pre { initial: was, .. }) => {
                    value(now) == value(was)
                }
                (
                    Def::Apply { op: Op::Lookup(now), .. },
                    Def::Apply { op: Op::Lookup(was), .. },
                ) => self.graph.tables[&now] == old.graph.tables[&was],
                (Def::Apply { op: now, .. }, Def::Apply { op: was, .. }) => now == was,
                (Def::Input(now), Def::Input(was)) => {
                    let input = &self.graph.inputs[now as usize].column;
                    let link = self.links.get(&input.name);
                    match link {
                        Some(link) if crosses(link) => sources.push(link),
                        Some(link) => open.push(both(&link.output.signal)?),
                        None => {}
                    }
                    *input == old.graph.inputs[was as usize].column
                        && link.map_or(!old.links.contains_key(&input.name), |it| old.has(it))
                }
                _ => false,
            };
            is_same.then_some(())?;
            open.extend(now.operands().iter().copied().zip(was.operands().iter().copied()));
        }
        Some(sources)
    }
}

fn crosses(link: &Link) -> bool {
    link.input.area != link.output.area
}

/// For a change to the `new` edition of the area whose links were `own`, and which is to have these `outputs`. `running`
/// gives what an area runs now. `confirmed` has the patterns of `--same-meaning`.
pub fn check<'a>(
    (new, outputs): (&Edition<'a>, impl Iterator<Item = &'a str>),
    own: &Links,
    running: impl Fn(&Option<String>) -> &'a Edition<'a>,
    confirmed: &[String],
) -> Result<()> {
    let (old, mut edited) = (running(&own.area), Vec::new());
    let has_edits = new.sources_if_kept(old, outputs).is_none();
    let crossing = || new.links.values().filter(|it| crosses(it));
    for link in crossing().filter(|it| it.output.area == own.area) {
        let reader = running(&link.input.area);
        let is_awaited = !old.has(link) && reader.graph.computes_as(new.graph);
        let differs = |from| new.sources_if_kept(from, [&*link.output.signal]).is_none();
        // A row that this area takes up again, as from a stale file, means what it does in the reader's model.
        let is_edited = || has_edits && differs(old) || !old.has(link) && differs(reader);
        if reader.has(link) && !is_awaited && is_edited() {
            edited.push(link);
        }
    }
    // This area is to read what the others still compute in their old way, perhaps through several links in a row.
    let incoming = crossing().filter(|it| has_edits && it.input.area == own.area);
    let (mut open, mut seen) = (Vec::from_iter(incoming), HashSet::new());
    while let Some(link) = open.pop() {
        let source = running(&link.output.area);
        if link.output.area != own.area && source.has(link) && seen.insert(&link.input.signal) {
            match new.sources_if_kept(source, [&*link.output.signal]) {
                Some(sources) => open.extend(sources),
                None => edited.push(link),
            }
        }
    }
    edited.retain(|link| !confirmed.iter().any(|it| trace::matches(it, &link.output.signal)));
    let Some(first) = edited.first() else { return Ok(()) };
    let rows = BTreeSet::from_iter(edited.iter().map(|Link { place, output, input, .. }| {
        format!("\n  {place}: `{}` to `{}`", output.signal, input.signal)
    }));
    refuse!(
        "the edit computes {} otherwise, and areas change one at a time. If such a link means something else now, raise its \
         `version` in --links, so that it is down until both its areas have changed. If a reader may take the old values and \
         the new alike, give --same-meaning {}, and the same for any other:{}",
        trace::counted(rows.len(), "linked output"),
        first.output.signal,
        String::from_iter(rows.into_iter().take(20))
    )
}
