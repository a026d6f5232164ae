//! Outputs that fell to their safe values.

use super::causes::{Effect, Suspects};
use super::event::Event;
use super::groups::{Grouping, Likeness, Span};
use super::timeline::{Seen, Timeline};
use super::words::{controller_of, first_and_more, sorted};
use deploy::events::{Fact, Fall, Lamp, Lateness, STALL_MS};
use rustc_hash::FxHashSet;
use trace::counted;

/// How a line words them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Sort {
    Safe,
    Stale,
    Unnamed,
}

/// Those of one sort in one observation: each one's instance, stream and count.
struct Batch<'a> {
    seen: Seen<'a>,
    sort: Sort,
    falls: Vec<(&'a str, &'a str, u64)>,
    suspect: Option<&'a Lateness>,
}

pub(super) fn events(timeline: &Timeline, suspects: &Suspects, grouping: Grouping) -> Vec<Event> {
    let (mut told, mut batches) = (FxHashSet::default(), Vec::new());
    for &seen in &timeline.all {
        let (mut falls, suspect) = match seen.fact {
            Fact::Falls { falls, suspect } => (falls.iter().map(parts).collect(), suspect.as_ref()),
            Fact::Fell { node, stream, boot_ms } => {
                (vec![(Sort::Safe, *boot_ms, (&**node, &**stream, 1))], None)
            }
            Fact::FellUnnamed { node, count } => {
                (vec![(Sort::Unnamed, 0, (&**node, "", *count))], None)
            }
            _ => continue,
        };
        // A driver tells a host's next start again of a lamp that is still out.
        falls.retain(|&(sort, boot_ms, it)| {
            sort == Sort::Unnamed || told.insert((seen.host, it.1, boot_ms))
        });
        falls.sort_by_key(|it| it.0);
        for some in falls.chunk_by(|a, b| a.0 == b.0 && grouping == Grouping::Together) {
            batches.push(Batch {
                seen,
                sort: some[0].0,
                falls: some.iter().map(|it| it.2).collect(),
                suspect,
            });
        }
    }
    let groups = grouping.join(batches, |it| Likeness(Span::moment(it.seen), it.sort, it.falls[0]));
    groups.into_iter().map(|(span, batches)| event(span, &batches, suspects)).collect()
}

fn parts(Fall(node, lamp, count, boot_ms): &Fall) -> (Sort, u64, (&str, &str, u64)) {
    let (sort, stream) = match lamp {
        Lamp::Safe(stream) => (Sort::Safe, &**stream),
        Lamp::Stale(stream) => (Sort::Stale, &**stream),
        Lamp::Unnamed => (Sort::Unnamed, ""),
    };
    (sort, *boot_ms, (node, stream, *count))
}

fn event(span: Span, batches: &[Batch], suspects: &Suspects) -> Event {
    let falls = || batches.iter().flat_map(|it| &it.falls);
    let signals = sorted(falls().map(|it| it.1).filter(|it| !it.is_empty()));
    let controllers = sorted(falls().map(|it| controller_of(it.0)));
    let (names, count) = (first_and_more(&signals), falls().map(|it| it.2).sum::<u64>());
    let mut text = match batches[0].sort {
        Sort::Safe if signals.len() == 1 => format!("{names} fell to its safe value"),
        Sort::Safe => format!("{names} fell to their safe values"),
        Sort::Stale => format!("{names} went stale"),
        Sort::Unnamed => format!(
            "{} of {} fell",
            counted(count as usize, "output"),
            first_and_more(&controllers)
        ),
    };
    if (1..count).contains(&(signals.len() as u64)) {
        text += &format!(" {count} times");
    }
    // A lamp outlasts the start of a gap by up to its age limit.
    let cause = suspects.cause_of_fall(&Effect {
        began: span.began()..span.began(),
        outlasted: [span.began().saturating_sub(STALL_MS), span.began()],
        leaders: falls().map(|it| it.0).collect(),
        hosts: batches.iter().map(|it| it.seen.host).collect(),
        suspects: batches.iter().filter_map(|it| it.suspect).collect(),
    });
    cause.add_to(Event {
        signals,
        controllers,
        count: Some(count),
        ..span.first.event("fall", text)
    })
}
