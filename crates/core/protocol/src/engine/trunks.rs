//! Keeps the outputs of a trunk within a few ticks of each other.
//!
//! Their reader takes them at one tick, and an output that is far ahead is too old by then. So one that has gained a
//! little waits, and afterwards gives its gain back. That cannot deadlock, since a tick needs no later tick.
//!
//! One that is found far ahead, as an earlier release may have left it, does not wait. It only runs a little slower.

use super::Engine;
use crate::field::TrunkOutput;
use crate::ring::Tick;
use alloc::vec::Vec;

/// A wait for more ticks than this would drop lamps.
const FAR_APART: Tick = 15;
/// A gain that has come to no wait may be natural, and then comes back at once. So it gives back only one tick in so many.
const ROWS_A_TRIAL: Tick = 100;

#[derive(Clone, Debug)]
pub struct Member {
    stream: usize,
    /// The lead that it has over the last of its trunk in calm running.
    usual: Tick,
    /// The gain on that at which it waits.
    slack: Tick,
    /// Its next row at the last trigger.
    head: Tick,
    /// The most ticks that it is still to give back.
    owed: Tick,
    is_far_ahead: bool,
}

impl Engine {
    pub fn connect_trunks(&mut self, trunks: &[Vec<TrunkOutput>]) {
        let member = |it: &TrunkOutput| Member {
            stream: it.place,
            usual: it.lead.into(),
            slack: it.most.saturating_sub(it.lead).into(),
            head: 0,
            owed: 0,
            is_far_ahead: false,
        };
        self.trunks = trunks.iter().map(|it| it.iter().map(member).collect()).collect();
    }

    /// Call it once a trigger, before tokens are earned.
    #[inline]
    pub(super) fn hold_trunks(&mut self) {
        if self.trunks.is_empty() {
            return;
        }
        let mut trunks = core::mem::take(&mut self.trunks);
        for member in trunks.iter().flatten() {
            self.flows[self.streams[member.stream].program.buffer as usize].tie = None;
        }
        trunks.iter_mut().for_each(|it| self.hold_trunk(it));
        self.trunks = trunks;
    }

    #[inline(never)]
    fn hold_trunk(&mut self, trunk: &mut [Member]) {
        let place = |engine: &Self, member: &Member| {
            let stream = &engine.streams[member.stream];
            let buffer = stream.program.buffer as usize;
            stream.stopped.is_none().then(|| (engine.made(buffer), buffer))
        };
        let Some((least, last)) = trunk.iter().filter_map(|it| place(self, it)).min() else {
            return;
        };
        for member in trunk {
            let Some((head, buffer)) = place(self, member) else { continue };
            let (gain, slack) = (head - least - member.usual, member.slack);
            member.is_far_ahead = gain > slack + if member.is_far_ahead { 0 } else { FAR_APART };
            // A gain that is no stall's doing would come back at once, so it is not given back again and again.
            member.owed = match gain {
                ..=0 => 0,
                _ if gain >= slack => gain,
                _ => member.owed,
            };
            let flow = &mut self.flows[buffer];
            let rows = core::mem::replace(&mut member.head, head)..head;
            if member.owed > 0 {
                member.owed -= Tick::from(flow.fall_back(rows, &self.pacing));
            } else if gain > 1 && rows.start / ROWS_A_TRIAL < rows.end / ROWS_A_TRIAL {
                flow.skip_a_tick(&self.pacing);
            }
            if !member.is_far_ahead && buffer != last {
                let tie = (least + member.usual + slack, last);
                flow.tie = Some(flow.tie.map_or(tie, |other| other.min(tie)));
            }
        }
    }
}
