//! The span and the count of streams in a stall's line, from what hosts have noted and what the saved times say.

use super::groups::{End, LOOK_MS, TOGETHER_MS};
use super::outages::Outage;
use super::spells::Spell;
use super::timeline::Seen;
use super::{Event, controller_of, sorted};
use std::collections::BTreeMap;
use trace::counted;

/// Some streams of one controller that stood still.
pub(super) struct Part<'a> {
    controller: &'a str,
    streams: u32,
    pub began: u64,
    pub ended: u64,
    end: End,
    time_ms: u64,
    /// The observation that tells of it.
    seen: Option<Seen<'a>>,
    /// The host and the boot that counted the streams, unless the saved times did.
    counter: Option<(&'a str, Option<u64>)>,
    is_doubtful: bool,
}

impl<'a> Part<'a> {
    pub fn noted(&Spell { ref node, span, streams, boot, is_doubtful, .. }: &'a Spell<'a>) -> Self {
        Self {
            controller: controller_of(node),
            streams,
            began: span.began(),
            ended: span.ended,
            end: span.end,
            time_ms: span.first.observation.time_ms,
            seen: Some(span.first),
            counter: Some((span.first.host, boot)),
            is_doubtful,
        }
    }

    pub fn saved(outage: &Outage<'a>, spells: &[Spell<'a>]) -> Self {
        let &Outage { controller, time_ms, began, ended, end, streams, spell, .. } = outage;
        let seen = spell.map(|at| spells[at].span.first);
        // A start that was noted well enough stays, and so does its order with its cause.
        let noted = seen.filter(|it| it.at.abs_diff(began) <= TOGETHER_MS);
        let (began, time_ms) = noted.map_or((began, time_ms), |it| (it.at, it.observation.time_ms));
        Self {
            controller,
            streams,
            began,
            ended,
            end,
            time_ms,
            seen,
            counter: None,
            is_doubtful: false,
        }
    }
}

/// Puts each part on the line of the first that it `fits`, unless all of that line had moved again long before.
pub(super) fn lines<'a>(
    mut parts: Vec<Part<'a>>,
    fits: impl Fn(&Part, &Part) -> bool,
) -> Vec<Vec<Part<'a>>> {
    parts.sort_by_key(|it| (it.began, it.seen.map(|it| it.order)));
    let (mut done, mut open) = (Vec::new(), Vec::<(u64, Vec<Part>)>::new());
    for part in parts {
        let slack = if part.counter.is_some() { LOOK_MS } else { 0 };
        done.extend(open.extract_if(.., |it| it.0.saturating_add(slack) < part.began));
        match open.iter_mut().find(|it| fits(&it.1[0], &part)) {
            Some((ended, line)) => {
                *ended = part.ended.max(*ended);
                line.push(part);
            }
            None => open.push((part.ended, vec![part])),
        }
    }
    done.into_iter().chain(open).map(|it| it.1).collect()
}

/// Of one of the [`lines`], without its cause.
pub(super) fn event(parts: &[Part]) -> Event {
    let (first, last) = (&parts[0], parts.iter().map(|it| (it.ended, it.end)).max());
    let (ended, end) = last.expect("a line has a part");
    let length = ended.saturating_sub(first.began);
    let text = format!("{} stalled {}", counted(streams(parts), "stream"), end.words(length));
    let event = Event {
        duration_ms: (end == End::Seen).then_some(length),
        controllers: sorted(parts.iter().map(|it| it.controller)),
        order: (first.began, 0),
        ..Event::new("stall", first.time_ms, text)
    };
    match first.seen {
        Some(seen) if seen.at == first.began => seen.placed(event),
        Some(seen) => Event { order: event.order, ..seen.placed(event) },
        None => event,
    }
}

/// The host that noted it, if all who did may only have been cut off.
pub(super) fn doubter<'a>(parts: &[Part<'a>]) -> Option<&'a str> {
    Some(parts[0].counter.filter(|_| parts.iter().all(|it| it.is_doubtful))?.0)
}

/// The sum over the controllers of the most streams that any one witness saw stand still at once.
fn streams(parts: &[Part]) -> usize {
    let mut by_controller = BTreeMap::<_, Vec<&Part>>::new();
    parts.iter().for_each(|it| by_controller.entry(it.controller).or_default().push(it));
    let most = |own: &Vec<&Part>| {
        let at_start_of = |one: &&Part| {
            let is_on = |it: &&&Part| {
                it.counter == one.counter && (it.began..it.ended).contains(&one.began)
            };
            own.iter().filter(is_on).map(|it| it.streams as usize).sum::<usize>()
        };
        own.iter().map(at_start_of).max()
    };
    by_controller.values().filter_map(most).sum()
}
