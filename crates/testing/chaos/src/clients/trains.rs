//! Sends trains over the driven inputs. A long one is as good as a stop that is pressed.
//!
//! Each input's ticks are cut into *spells*, with at most one train in each. A spell ends only once
//! the input is committed well past the end of its train. So the check knows in which ticks a train
//! must show, whatever has stalled, and needs no time of any latch.

use super::Clients;
use crate::Result;
use crate::record::{Record, Spell, Time, TrackEvent};
use rand::prelude::*;
use remote_io::{Device, Table};
use std::ops::Range;
use std::{thread, time::Duration};

const COUNTING: Duration = Duration::from_millis(250);
/// More ticks than an input can have latched and not yet committed.
const MARGIN: u64 = 64;
/// Most spells are clear, so that a train which is invented has no real one to hide behind.
const TRAIN_ODDS: f64 = 0.25;
const APPROACH: Range<Time> = 0..300_000;
/// A gateway that keeps scanning reads the shortest, and a lamp must be dark before the longest ends.
const PASSAGE: Range<Time> = 120_000..1_500_000;

/// The ticks of each driven input that were committed, by an `export` that began at `asked`.
#[derive(Default)]
pub struct Committed {
    asked: Time,
    ticks: Vec<u64>,
}

/// Keeps [`Clients::committed`] up to date.
pub fn count(clients: &Clients) -> Result<()> {
    let Clients { program, record, manifest, driven, .. } = clients;
    let names = Vec::from_iter(driven.inputs.iter().map(|&it| &*manifest.inputs[it].column.name));
    let mut ticks = vec![0; names.len()];
    while let Some(start) = clients.await_cluster() {
        let Some(visit) = clients.visit(&start) else { continue };
        let (asked, from) = (record.now(), ticks.iter().copied().min().unwrap_or(0));
        match program.committed_from(&names, from) {
            Ok(counts) => {
                ticks.iter_mut().zip(counts).for_each(|(known, count)| *known = count.max(*known));
                *net::lock(&clients.committed) = Committed { asked, ticks: ticks.clone() };
            }
            Err(error) => clients.excuse(error)?,
        }
        drop(visit);
        thread::sleep(COUNTING);
    }
    Ok(())
}

pub struct Trains {
    /// The present spell of each input.
    spells: Vec<(Spell, Stage)>,
    rng: StdRng,
}

#[derive(Clone, Copy)]
enum Stage {
    Approaching { until: Time },
    Passing { since: Time, until: Time },
    Clear { since: Time },
    Ending { at_tick: u64 },
}

impl Trains {
    pub fn new(inputs: usize, seed: u64) -> Self {
        let first = |input| {
            (Spell { input, ticks: 0..0, time: 0..0, train: None }, Stage::Clear { since: 0 })
        };
        Self { spells: (0..inputs).map(first).collect(), rng: StdRng::seed_from_u64(seed) }
    }

    /// Adds the spells that have ended to `events`.
    pub fn advance(
        &mut self,
        record: &Record,
        device: &Device,
        committed: &Committed,
        events: &mut Vec<TrackEvent>,
    ) {
        let (now, rng) = (record.now(), &mut self.rng);
        for ((spell, stage), &ticks) in self.spells.iter_mut().zip(&committed.ticks) {
            let occupy = |is_occupied: bool| {
                device.set(Table::Discrete.at(spell.input as u16), &[is_occupied.into()]);
                record.now()
            };
            *stage = match *stage {
                Stage::Approaching { until } if now >= until => {
                    let since = occupy(true);
                    Stage::Passing { since, until: since + rng.random_range(PASSAGE) }
                }
                Stage::Passing { since, until } if now >= until => {
                    spell.train = Some(since..now);
                    Stage::Clear { since: occupy(false) }
                }
                Stage::Clear { since } if committed.asked >= since => {
                    Stage::Ending { at_tick: ticks + MARGIN }
                }
                Stage::Ending { at_tick } if ticks >= at_tick => {
                    (spell.ticks.end, spell.time.end) = (ticks, now);
                    let next = Spell { ticks: ticks..ticks, time: now..now, train: None, ..*spell };
                    events.push(TrackEvent::Spell(std::mem::replace(spell, next)));
                    match rng.random_bool(TRAIN_ODDS) {
                        true => Stage::Approaching { until: now + rng.random_range(APPROACH) },
                        false => Stage::Ending { at_tick: ticks + MARGIN },
                    }
                }
                stage => stage,
            };
        }
    }
}
