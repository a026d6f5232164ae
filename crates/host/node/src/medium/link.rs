//! The frames between this medium and one peer, from end to end.
//!
//! Every frame carries a receipt. A link *waits* from sending cells until a receipt has passed them,
//! and the cells of a frame that a receipt reports missing are sent again. A link that waits is never
//! quiet for long, so that its last frame is not lost unnoticed. A link that has waited in vain sheds
//! its load to one frame a heartbeat, and one whose frames meet a queue slows its [`Pace`].
//! A link that has nothing to carry is silent.

use super::courier::Courier;
use super::fabric::{End, Fabric, Shared};
use super::frame::{Contents, Frame, Header, Kind, MAX_DATAGRAM, TAG_BYTES};
use super::gauge::Gauge;
use super::inbox::Inbox;
use super::inspection::{Finding, finding};
use super::outbox::Outbox;
use super::pace::Pace;
use super::packer::Packer;
use super::session::{Boot, Identity, Refusal, Sessions};
use super::{Counts, LinkReport, MILLISECOND_NS, Station};
use port::cache::warm_at;

/// How long repeating goes on after the last sign of loss.
const LOSSY_NS: u64 = 10_000 * MILLISECOND_NS;
/// The longest that a link is quiet while it waits. At twice the tick period, a busy link never is.
const HEARTBEAT_NS: u64 = 40 * MILLISECOND_NS;
/// The longest that it is quiet while it owes a receipt, which is then in time to save a heartbeat.
const RECEIPT_NS: u64 = 30 * MILLISECOND_NS;
/// A receipt also goes back after this many arrivals, well before they leave its window.
const RECEIPT_EVERY: u64 = 32;
/// A link that has waited this long with no new receipt is *stalled*.
const STALLED_NS: u64 = 100 * MILLISECOND_NS;
/// The longest that a link to a next hop is quiet. That shows it alive, and keeps the path open.
const KEEPALIVE_NS: u64 = 1_000 * MILLISECOND_NS;
/// A peer is greeted again, at every heartbeat, if it has not used a new session after this long.
const UNUSED_NS: u64 = 4 * HEARTBEAT_NS;
/// The same for a session that has worked. A peer that restarts greets by itself, so this is
/// rarely needed, and key exchanges would only add to the load of one that is late.
const SILENCE_NS: u64 = 1_000 * MILLISECOND_NS;
/// A link that has greeted this often in vain, which takes five seconds, makes its greeting anew.
const STALE_GREETINGS: u8 = 125;

/// What all of a medium's links work with.
pub struct Context {
    pub identity: Identity,
    pub contents: Contents,
    pub packers: Vec<Packer>,
    /// How many more handshakes this refresh may begin.
    pub initiations_left: usize,
    /// How many more it may answer that may be recordings.
    pub doubtful_left: usize,
    pub fabric: Fabric,
    pub counts: Counts,
    /// Links share a network, so loss on one is a warning for all.
    pub lossy_until_ns: u64,
    /// Set by a receipt for a frame that was never sent: this medium's memory has been put back.
    pub is_rolled_back: bool,
}

pub struct Link {
    pub outbox: Outbox,
    pub courier: Courier,
    inbox: Inbox,
    sessions: Sessions,
    /// By slot.
    outgoing: Vec<End>,
    /// The number of the last frame of cells, and when that was made.
    number: u64,
    sent_ns: u64,
    /// The last frame that needs a receipt, and the highest that has one.
    asked: u64,
    receipted: u64,
    /// While it waits: since it began to, or last got a new receipt.
    waiting_since_ns: u64,
    /// How long it waits before it greets the peer again.
    patience_ns: u64,
    greet_at_ns: u64,
    /// How often it has sent its present greeting.
    greetings: u8,
    /// Cells for the spare room of the next frame: the last ones sent if the network is lossy, and
    /// at a heartbeat all that lack a receipt.
    repeats: Vec<u32>,
    /// Whether a turn has passed with nothing sent.
    rested: bool,
    /// A receipt is due once the inbox has reached this number.
    receipt_at: u64,
    owes_receipt: bool,
    is_heard: bool,
    gauge: Gauge,
    pace: Pace,
    /// Until then any loss is put down to a full queue, which repeats would feed.
    crowded_until_ns: u64,
}

impl Link {
    pub fn new(peer: Station, Shared { outgoing, incoming }: Shared, courier: Courier) -> Self {
        Self::with(peer, outgoing, Inbox::new(incoming), courier)
    }

    fn with(peer: Station, outgoing: Vec<End>, inbox: Inbox, courier: Courier) -> Self {
        Self {
            outbox: Outbox::new(outgoing.len()),
            courier,
            inbox,
            sessions: Sessions::new(peer),
            outgoing,
            number: 0,
            sent_ns: 0,
            asked: 0,
            receipted: 0,
            waiting_since_ns: 0,
            patience_ns: 0,
            greet_at_ns: 0,
            greetings: 0,
            repeats: Vec::new(),
            rested: false,
            receipt_at: 0,
            owes_receipt: false,
            is_heard: false,
            gauge: Gauge::default(),
            pace: Pace::default(),
            crowded_until_ns: 0,
        }
    }

    /// The same link, for another boot of this medium.
    pub fn renewed(mut self) -> Self {
        self.inbox.clear();
        Self::with(self.sessions.peer, self.outgoing, self.inbox, self.courier.renewed())
    }

    pub fn peer(&self) -> Station {
        self.sessions.peer
    }

    pub fn address(&self) -> Option<std::net::SocketAddr> {
        self.sessions.address()
    }

    pub fn locate(&mut self, peer: Station) {
        let before = self.sessions.peer;
        self.sessions.locate(peer);
        if self.sessions.peer != before && self.sessions.adopted().is_none() {
            (self.greet_at_ns, self.is_heard) = (0, false);
        }
    }

    pub fn report(&self) -> LinkReport {
        LinkReport {
            peer: self.sessions.peer,
            is_heard: self.is_heard,
            is_next_hop: self.courier.second.is_none(),
            waiting_since_ns: self.is_waiting().then_some(self.waiting_since_ns),
            quality: self.gauge.quality(),
        }
    }

    pub fn inspect(&self, now_ns: u64) -> Finding {
        let is_possible = self.sent_ns.max(self.waiting_since_ns) <= now_ns
            && self.greet_at_ns <= now_ns + HEARTBEAT_NS
            && self.patience_ns <= SILENCE_NS
            && self.asked.max(self.receipted) <= self.number
            && self.outbox.is_consistent()
            && self.sessions.is_consistent(now_ns);
        finding(is_possible, (&self.outgoing, self.inbox.inspect()?, self.courier.renewed()))
    }

    fn is_waiting(&self) -> bool {
        self.receipted < self.asked
    }

    fn has_waited(&self, now_ns: u64, duration_ns: u64) -> bool {
        self.is_waiting() && now_ns >= self.waiting_since_ns + duration_ns
    }

    /// Whether its next turn has something to send, even if nothing is written.
    pub fn has_work(&self, now_ns: u64) -> bool {
        let is_queued = self.outbox.front().is_some() || !self.repeats.is_empty();
        is_queued && self.sessions.adopted().is_some() && !self.has_waited(now_ns, STALLED_NS)
    }

    /// Asks the cache for what queueing and sending a slot use.
    #[inline]
    pub fn warm(&self, slot: u32) {
        self.outbox.warm(slot);
        warm_at(&self.outgoing, slot as usize);
    }

    /// Gives the packers what is due. Call it at each turn of the first route's.
    pub fn take_turn(&mut self, now_ns: u64, context: &mut Context) {
        if now_ns >= self.greet_at_ns
            && (self.sessions.needs_keys(now_ns) || self.has_waited(now_ns, self.patience_ns))
        {
            self.greet(now_ns, context);
        }
        if self.sessions.adopted().is_none() {
            return;
        }
        let (quiet_ns, is_stalled) =
            (now_ns.saturating_sub(self.sent_ns), self.has_waited(now_ns, STALLED_NS));
        let is_warned = now_ns < context.lossy_until_ns.max(self.crowded_until_ns);
        if let Some(pause_ns) = self.pace.pause_ns(is_warned) {
            self.crowded_until_ns = now_ns + LOSSY_NS;
            if quiet_ns < pause_ns {
                return;
            }
        }
        let is_heartbeat = self.is_waiting() && quiet_ns >= HEARTBEAT_NS;
        let is_keepalive = self.courier.second.is_none() && quiet_ns >= KEEPALIVE_NS;
        let owes_receipt = self.owes_receipt && quiet_ns >= RECEIPT_NS
            || self.inbox.receipt.highest >= self.receipt_at;
        let rested = std::mem::replace(&mut self.rested, true);
        while self
            .outbox
            .front()
            .is_some_and(|it| context.fabric.is_empty(self.outgoing[it as usize]))
        {
            self.outbox.pop(None);
        }
        let has_cells = self.outbox.front().is_some();
        let is_busy = !is_stalled && (has_cells || rested && !self.repeats.is_empty());
        if is_heartbeat {
            self.repeats.clear();
            self.repeats.extend(self.outbox.unreceipted());
        }
        if is_busy || is_heartbeat || is_keepalive || owes_receipt {
            let asks = has_cells || is_keepalive;
            self.send_cells(now_ns, asks, is_stalled, context);
        }
    }

    pub fn prepare_handshake(&mut self, own: &Identity) {
        self.sessions.initiate(own);
    }

    fn greet(&mut self, now_ns: u64, context: &mut Context) {
        if self.greetings >= STALE_GREETINGS {
            self.sessions.forget_handshakes();
        }
        let cost = usize::from(!self.sessions.is_initiating());
        self.greetings = if cost == 0 { self.greetings + 1 } else { 0 };
        let Some(left) = context.initiations_left.checked_sub(cost) else { return };
        (context.initiations_left, self.greet_at_ns) = (left, now_ns + HEARTBEAT_NS);
        let kind = Kind::Initiation { generation: context.identity.station.tenure.generation };
        let message = self.sessions.initiate(&context.identity);
        for (packer, envelope) in self.courier.copies(now_ns, kind) {
            context.packers[packer].copy(envelope.bytes(), message);
        }
    }

    /// Sends at least one frame, and no more if stalled: queued cells first, then repeats.
    fn send_cells(&mut self, now_ns: u64, asks: bool, is_stalled: bool, context: &mut Context) {
        let (earlier, packer) = (self.repeats.len(), self.courier.first.packer);
        let may_repeat = self.courier.second.is_none() && context.packers[packer].plan.repeats;
        let repeats =
            may_repeat && (self.crowded_until_ns..context.lossy_until_ns).contains(&now_ns);
        loop {
            self.begin(now_ns, asks, context);
            while let Some(slot) = self.outbox.front() {
                let Some(carried) = self.pack(slot, context) else { break };
                self.outbox.pop(carried.then_some(self.number));
                self.repeats.extend((carried && repeats).then_some(slot));
            }
            let is_drained = self.outbox.front().is_none();
            if is_drained {
                self.repeats[..earlier].iter().all(|&slot| self.pack(slot, context).is_some());
            }
            self.seal(now_ns, context);
            if is_drained || is_stalled || context.packers[packer].is_full() {
                break;
            }
        }
        self.repeats.drain(..earlier);
        self.rested = false;
        self.gauge.sent(now_ns, self.number, !is_stalled && self.outbox.front().is_some());
    }

    /// The only place that takes a number.
    fn begin(&mut self, now_ns: u64, asks: bool, context: &mut Context) {
        self.number += 1;
        if asks {
            if !self.is_waiting() {
                self.waiting_since_ns = now_ns;
            }
            self.asked = self.number;
        }
        let Inbox { receipt, highest_ns, by_first_route, .. } = self.inbox;
        let held_ms = now_ns.saturating_sub(highest_ns) / MILLISECOND_NS;
        let header = Header {
            receipt,
            first_route_lag: receipt.highest - by_first_route,
            wants_receipt: self.is_waiting(),
            held_ms: held_ms.try_into().unwrap_or(u16::MAX),
        };
        let packer = &context.packers[self.courier.first.packer];
        // Even from a relay on this host, the frame goes on over the network.
        let whole = if self.courier.second.is_some() { MAX_DATAGRAM } else { packer.datagram };
        context.contents.begin(&header, packer.room().min(whole), whole);
        (self.sent_ns, self.owes_receipt) = (now_ns, false);
        self.receipt_at = receipt.highest.saturating_add(RECEIPT_EVERY);
    }

    /// Adds a cell to the frame and says if it had contents. Gives `None` if there is no room.
    #[inline]
    fn pack(&self, slot: u32, context: &mut Context) -> Option<bool> {
        let sample = context.fabric.read(self.outgoing[slot as usize]);
        if sample.is_empty() {
            Some(false)
        } else {
            context.contents.add(slot, sample).then_some(true)
        }
    }

    fn seal(&self, now_ns: u64, Context { contents, packers, .. }: &mut Context) {
        let Some(session) = self.sessions.current() else { return };
        let (kind, contents) =
            (Kind::Cells { session: session.id, number: self.number }, contents.bytes());
        for (packer, envelope) in self.courier.copies(now_ns, kind) {
            if let Some(into) = packers[packer].add(envelope.bytes(), contents.len() + TAG_BYTES) {
                session.seal(self.number, envelope.bytes(), contents, into);
            }
        }
    }

    /// Takes in a frame from this peer, and says whether it has given a packer an answer. `room` is
    /// for the frame's contents.
    pub fn receive(
        &mut self,
        now_ns: u64,
        frame: Frame,
        room: &mut [u8],
        context: &mut Context,
    ) -> Result<bool, Refusal> {
        let (boot, is_second) = (self.sessions.adopted(), frame.envelope.is_by_second_route);
        match frame.envelope.kind {
            Kind::Initiation { generation } => {
                let (own, left) = (&context.identity, &mut context.doubtful_left);
                let (kind, response) =
                    self.sessions.respond(own, generation, frame.message, left)?;
                let (packer, envelope) = self.courier.by(is_second, kind).ok_or(Refusal::Forged)?;
                context.packers[packer].copy(envelope.bytes(), response);
                context.counts.greetings += 1;
                Ok(true)
            }
            Kind::Response { initiation } => {
                self.sessions.complete(&context.identity, now_ns, initiation, frame.message)?;
                self.note_boot(now_ns, boot);
                // The peer waits to see the session used.
                self.begin(now_ns, true, context);
                self.seal(now_ns, context);
                (self.waiting_since_ns, self.patience_ns) = (now_ns, UNUSED_NS);
                context.counts.greetings += 1;
                Ok(true)
            }
            Kind::Cells { session, number } => {
                let contents = self.sessions.open(now_ns, (session, number), frame, room)?;
                self.note_boot(now_ns, boot);
                let (header, samples) = Contents::parse(contents).ok_or(Refusal::Forged)?;
                // Also for a frame that was seen before, whose sender may have been put back.
                self.owes_receipt |= header.wants_receipt;
                if !is_second {
                    self.courier.hear(
                        now_ns,
                        header.receipt.highest.saturating_sub(header.first_route_lag),
                    );
                }
                let is_after_gap = number.saturating_sub(self.inbox.receipt.highest) > 1;
                if !self.inbox.admit(now_ns, number, is_second) {
                    return Err(Refusal::Replayed);
                }
                if is_after_gap {
                    (self.receipt_at, context.lossy_until_ns) = (0, now_ns + LOSSY_NS);
                }
                self.hear(now_ns, &header, context);
                let fits = self.inbox.apply(number, samples, &mut context.fabric);
                context.counts.foreign += u64::from(!fits);
                Ok(false)
            }
        }
    }

    /// A new boot's numbers start again, and its ports may be blank.
    fn note_boot(&mut self, now_ns: u64, before: Option<Boot>) {
        if self.sessions.adopted() != before {
            self.inbox.clear();
            self.outbox.enqueue_all();
            (self.receipt_at, self.waiting_since_ns, self.patience_ns) = (0, now_ns, SILENCE_NS);
        }
    }

    fn hear(&mut self, now_ns: u64, header: &Header, context: &mut Context) {
        let Header { receipt, held_ms, .. } = *header;
        self.is_heard = true;
        context.is_rolled_back |= receipt.highest > self.number;
        if let Some(round_trip) = self.gauge.heard(now_ns, receipt, held_ms) {
            self.pace.note(now_ns, round_trip);
        }
        if receipt.shows_loss() {
            context.lossy_until_ns = now_ns + LOSSY_NS;
        }
        context.counts.cells_resent += self.outbox.settle(&receipt);
        if receipt.highest > self.receipted {
            (self.receipted, self.waiting_since_ns) = (receipt.highest, now_ns);
            self.patience_ns = SILENCE_NS;
            self.sessions.stop_initiating(now_ns);
        }
    }
}
