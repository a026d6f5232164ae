//! The stalls of one instance. The buffers that are found at one look to have stood still for a second, and that
//! wait for the same thing, make a *spell*. It ends when all of them have moved.

use deploy::events::{Awaited, Fact, STALL_MS, Term};
use protocol::health::{Health, Wait};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Stands for all buffers of an instance that has not yet reported.
const UNREPORTED: u32 = u32::MAX;

#[derive(Default)]
pub struct Stalls {
    controller: u32,
    trigger_ms: f64,
    /// When the instance was last seen to run.
    ran: u64,
    /// Those that have not ended.
    buffers: Vec<Buffer>,
    /// The spell of each buffer that is in one.
    stalled: BTreeMap<u32, u32>,
    next_spell: u32,
    /// No spell begins before this time.
    floor: u64,
    /// A spell that no look has seen, and its end.
    lapse: Option<(u32, u64)>,
}

#[derive(Clone, Copy)]
struct Buffer {
    number: u32,
    moved: u64,
    streams: u32,
}

/// The instance's name and term.
type Leader<'a> = (&'a str, Term);
/// Its last report, and the names of the host's inputs.
type Report<'a> = (&'a Health, &'a BTreeMap<u32, String>);

impl Stalls {
    pub fn new(controller: u32, trigger_ms: f64) -> Self {
        Self { controller, trigger_ms, ..Self::default() }
    }

    /// The streams stand still from this time until the instance runs.
    pub fn await_start(&mut self, moved: u64, streams: u32) {
        self.buffers = vec![Buffer { number: UNREPORTED, moved, streams }];
    }

    /// For a new report of a running instance. A stream that is fired and not committed does not move.
    pub fn take_report(&mut self, now: u64, health: &Health) {
        let mut streams = vec![0; health.buffers.len()];
        for stream in health.streams.iter().filter(|it| it.stopped.is_none()) {
            streams.get_mut(stream.buffer as usize).into_iter().for_each(|count| *count += 1);
        }
        let buffers = health.buffers.iter().zip(streams);
        let open = buffers.filter(|it| it.0.wait != Wait::Done || health.summary.hold.is_some());
        self.ran = now;
        self.buffers = Vec::from_iter(open.map(|(it, streams)| {
            let idle_ms = self.milliseconds(it.idle.max(health.summary.log_silence));
            Buffer { number: it.buffer, moved: now.saturating_sub(idle_ms), streams }
        }));
    }

    pub fn streams(&self) -> u32 {
        self.buffers.iter().map(|it| it.streams).sum()
    }

    /// For a time without triggers. If the whole machine stood still, no look and no report has counted it.
    pub fn add_lapse(
        &mut self,
        [from, to]: [u64; 2],
        leader: Leader,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let unseen = self.buffers.iter().filter(|it| !self.stalled.contains_key(&it.number));
        let unseen = Vec::from_iter(unseen.map(|&it| Buffer { moved: from, ..it }));
        self.lapse = (!unseen.is_empty()).then_some((self.next_spell, to));
        self.begin(&unseen, Some(Awaited::Itself), leader, note);
    }

    /// At a change of the lead, which ends all spells.
    pub fn forget(&mut self, time: u64) {
        self.stalled.clear();
        self.floor = time + 1;
    }

    pub fn look(
        &mut self,
        now: u64,
        report: Report,
        leader: Leader,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let before = std::mem::take(&mut self.stalled);
        let (mut new, mut known) = (BTreeMap::<_, Vec<_>>::new(), HashMap::new());
        for &buffer in self.buffers.iter().filter(|it| it.moved + STALL_MS <= now) {
            if let Some(&spell) = before.get(&buffer.number) {
                self.stalled.insert(buffer.number, spell);
            } else {
                new.entry(self.awaited(now, buffer.number, report, &mut known))
                    .or_default()
                    .push(buffer);
            }
        }
        let [began, go_on] =
            [&before, &self.stalled].map(|it| BTreeSet::from_iter(it.values().copied()));
        let lapse = self.lapse.take();
        for spell in &began - &go_on {
            let end = lapse.filter(|it| it.0 == spell).map_or(now, |it| it.1);
            note(end, Fact::Moved { node: leader.0.into(), spell });
        }
        new.into_iter().for_each(|(awaited, buffers)| self.begin(&buffers, awaited, leader, note));
    }

    fn begin(
        &mut self,
        buffers: &[Buffer],
        awaited: Option<Awaited>,
        (node, term): Leader,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let Some(first) = buffers.iter().min_by_key(|it| (it.streams == 0, it.moved)) else {
            return;
        };
        let (spell, streams) = (self.next_spell, buffers.iter().map(|it| it.streams).sum());
        self.next_spell = spell.wrapping_add(1);
        self.stalled.extend(buffers.iter().map(|it| (it.number, spell)));
        note(
            first.moved.max(self.floor),
            Fact::Stalled { node: node.into(), term, streams, spell, awaited },
        );
    }

    /// Follows a buffer's waits until they leave the instance. `known` has the results for other buffers.
    fn awaited(
        &self,
        now: u64,
        mut buffer: u32,
        (health, inputs): Report,
        known: &mut HashMap<u32, Option<Awaited>>,
    ) -> Option<Awaited> {
        if now >= self.ran + STALL_MS / 2 {
            return Some(Awaited::Itself);
        }
        let lacks_log = self.milliseconds(health.summary.log_silence) >= STALL_MS / 2;
        let mut path = Vec::new();
        let awaited = loop {
            // On a circle, this finds the None that it has left there.
            if let Some(awaited) = known.get(&buffer) {
                break awaited.clone();
            }
            known.insert(buffer, None);
            path.push(buffer);
            break match health.buffers.get(buffer as usize)?.wait {
                _ if lacks_log => Some(Awaited::Recorders),
                Wait::Row { from: next, .. } | Wait::Room(next) | Wait::Release(next) => {
                    if next.controller == self.controller {
                        buffer = next.buffer;
                        continue;
                    }
                    Some(Awaited::Controller(next.controller))
                }
                Wait::Sensor(it) | Wait::Driver(it) | Wait::Scan(it) => {
                    inputs.get(&it).cloned().map(Awaited::Input)
                }
                Wait::Log => Some(Awaited::Recorders),
                Wait::Done => health.summary.hold.map(|_| Awaited::Change),
                _ => None,
            };
        };
        known.extend(path.into_iter().map(|it| (it, awaited.clone())));
        awaited
    }

    fn milliseconds(&self, triggers: u32) -> u64 {
        (f64::from(triggers) * self.trigger_ms) as u64
    }
}
