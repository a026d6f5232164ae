//! The frames between this medium and one peer, from end to end.
//!
//! Every frame carries a receipt. A link *waits* from sending cells until a receipt has passed them,
//! and the cells of a frame that a receipt reports missing are sent again. A link that waits is never
//! quiet for long, so that its last frame is not lost unnoticed. A link that has waited in vain sheds
//! its load to one frame a heartbeat, and one whose frames meet a queue slows its [`Pace`].
//! A link that has nothing to carry is silent.

use super::abridged::abridge;
use super::bulletin::{Exchange, Relation};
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
use super::strain::LinkMeter;
use super::{Counts, LinkFault, LinkReport, MILLISECOND_NS, Station, Strain};
use port::cache::warm_at;
use rustc_hash::FxHashMap;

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
/// A link has a fault if its cells are this much later than twice the strain of either end.
const FAULT_US: u32 = 20_000;
/// Or by this much, while it loses so many of its frames. No stall of a host loses any.
const LOSSY_FAULT: (u32, u8) = (3_000, 35);
/// Or if a receipt is, by this much. A single late one is common.
const OVERDUE_US: u32 = 50_000;

/// What all of a medium's links work with.
pub struct Context {
    pub identity: Identity,
    pub contents: Contents,
    pub abridged: Vec<u8>,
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
    /// Set when a question has come, or a link that somebody has asked about is heard.
    pub must_confer: bool,
}

pub struct Link {
    pub outbox: Outbox,
    pub courier: Courier,
    pub meter: LinkMeter,
    pub exchange: Exchange,
    pub relation: Relation,
    /// Whether the peer is on another host.
    pub is_remote: bool,
    /// Whether it is probed at every heartbeat.
    pub is_watched: bool,
    inbox: Inbox,
    sessions: Sessions,
    /// By slot.
    outgoing: Vec<End>,
    /// By slot, the last sample that it sent of each cell with entries.
    last_sent: FxHashMap<u32, Vec<u8>>,
    /// Whether the peer's latest receipt shows no loss, so that it probably has those.
    is_clean: bool,
    /// The number of the last frame of cells, and when that was made.
    number: u64,
    sent_ns: u64,
    /// The last frame that needs a receipt, and the highest that has one.
    asked: u64,
    receipted: u64,
    /// When that one was made, and when this one got its receipt.
    asked_ns: u64,
    receipted_ns: u64,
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
    pub fn new(peer: Station, cells: Shared, courier: Courier, meter: LinkMeter) -> Self {
        Self::with(peer, (cells.outgoing, Inbox::new(cells.incoming)), courier, meter)
    }

    fn with(
        peer: Station,
        (outgoing, inbox): (Vec<End>, Inbox),
        courier: Courier,
        meter: LinkMeter,
    ) -> Self {
        Self {
            outbox: Outbox::new(outgoing.len()),
            courier,
            meter,
            exchange: Exchange::default(),
            relation: Relation::Other,
            is_remote: false,
            is_watched: false,
            inbox,
            sessions: Sessions::new(peer),
            outgoing,
            last_sent: FxHashMap::default(),
            is_clean: false,
            number: 0,
            sent_ns: 0,
            asked: 0,
            receipted: 0,
            asked_ns: 0,
            receipted_ns: 0,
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
        let (cells, meter) = ((self.outgoing, self.inbox), self.meter.renewed());
        let link = Self::with(self.sessions.peer, cells, self.courier.renewed(), meter);
        Self { relation: self.relation, is_remote: self.is_remote, ..link }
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

    pub fn report(&self, now_ns: u64, own: Strain) -> LinkReport {
        LinkReport {
            peer: self.sessions.peer,
            is_heard: self.is_heard,
            is_next_hop: self.courier.second.is_none(),
            waiting_since_ns: self.is_waiting().then_some(self.waiting_since_ns),
            quality: self.gauge.quality(),
            fault: self.fault(now_ns, own),
            strain: self.exchange.strain(now_ns),
            questions: self.exchange.questions(now_ns).iter().map(|it| it.0).collect(),
            answers: self.exchange.answers(now_ns).to_vec(),
        }
    }

    pub fn overdue_us(&self, now_ns: u64) -> u32 {
        match (self.is_heard, self.is_waiting()) {
            (false, _) => u32::MAX,
            (true, true) => self.meter.overdue_us(now_ns.saturating_sub(self.waiting_since_ns)),
            (true, false) => 0,
        }
    }

    /// None unless its cells are later than the strain of its ends explains.
    pub fn fault(&self, now_ns: u64, own: Strain) -> Option<LinkFault> {
        let ends = own.max(self.exchange.strain(now_ns).unwrap_or_default());
        let (recent_us, overdue_us) = (self.meter.recent_us(), self.overdue_us(now_ns));
        let is_lossy = self.gauge.quality().lost_percent >= LOSSY_FAULT.1;
        let fault_us = if is_lossy { LOSSY_FAULT.0 } else { FAULT_US };
        let is_late = recent_us >= fault_us + 2 * ends.recent_us
            || overdue_us >= OVERDUE_US + 2 * ends.recent_us;
        is_late.then_some(LinkFault {
            late_ms: recent_us.max(overdue_us) / 1_000,
            overdue_ms: overdue_us / 1_000,
        })
    }

    /// By how many milliseconds its cells are late, if the peer has given a receipt since it was asked about.
    pub fn answer(&self, now_ns: u64, asked_ns: u64) -> Option<u8> {
        let late_ms = self.meter.recent_us().max(self.overdue_us(now_ns)) / 1_000;
        late_ms.try_into().ok().filter(|_| self.receipted_ns > asked_ns)
    }

    pub fn is_stalled(&self, now_ns: u64) -> bool {
        !self.is_heard || self.has_waited(now_ns, STALLED_NS)
    }

    pub fn inspect(&self, now_ns: u64) -> Finding {
        let is_possible = self.sent_ns.max(self.waiting_since_ns).max(self.asked_ns) <= now_ns
            && self.greet_at_ns <= now_ns + HEARTBEAT_NS
            && self.patience_ns <= SILENCE_NS
            && self.asked.max(self.receipted) <= self.number
            && self.outbox.is_consistent(now_ns)
            && self.sessions.is_consistent(now_ns);
        let place = (self.courier.renewed(), self.relation, self.is_remote);
        finding(is_possible, (&self.outgoing, self.inbox.inspect()?, place))
    }

    fn is_waiting(&self) -> bool {
        self.receipted < self.asked
    }

    fn has_waited(&self, now_ns: u64, duration_ns: u64) -> bool {
        self.is_waiting() && now_ns >= self.waiting_since_ns + duration_ns
    }

    /// No turn before this time has anything to send, unless a cell is queued, a frame arrives or the medium confers.
    pub fn next_turn_ns(&self) -> u64 {
        if self.sessions.adopted().is_none() {
            return self.greet_at_ns;
        }
        if !self.repeats.is_empty() || self.inbox.receipt.highest >= self.receipt_at {
            return 0;
        }
        let waits = self.is_waiting();
        let times = [
            self.outbox.due_ns(),
            self.owes_receipt.then_some(self.sent_ns + RECEIPT_NS),
            waits.then_some(self.sent_ns + HEARTBEAT_NS),
            waits.then_some(self.greet_at_ns.max(self.waiting_since_ns + self.patience_ns)),
            (!waits && self.is_probed()).then_some(self.asked_ns + HEARTBEAT_NS),
        ];
        times.into_iter().flatten().fold(u64::MAX, u64::min)
    }

    fn is_probed(&self) -> bool {
        self.is_watched || self.exchange.is_asking()
    }

    /// Asks the cache for what queueing and sending a slot use.
    #[inline]
    pub fn warm(&self, slot: u32) {
        self.outbox.warm(slot);
        warm_at(&self.outgoing, slot as usize);
    }

    /// Gives the packers what is due. Call it at each turn of the first route's, from [`Self::next_turn_ns`] on.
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
        let is_kept_alive = self.courier.second.is_none() || self.relation == Relation::Partner;
        if is_kept_alive && quiet_ns >= KEEPALIVE_NS
            || self.is_probed() && !self.is_waiting() && now_ns >= self.asked_ns + HEARTBEAT_NS
        {
            self.outbox.probe(now_ns);
        }
        let owes_receipt = self.owes_receipt && quiet_ns >= RECEIPT_NS
            || self.inbox.receipt.highest >= self.receipt_at;
        let rested = std::mem::replace(&mut self.rested, true);
        while let Some(&cell) = self.outbox.front().and_then(|it| self.outgoing.get(it as usize))
            && context.fabric.is_empty(cell)
        {
            self.outbox.pop(None);
        }
        let has_cells = self.outbox.front().is_some();
        let is_due = self.outbox.is_due(now_ns);
        let is_busy = !is_stalled && (is_due || rested && !self.repeats.is_empty());
        if is_heartbeat {
            self.repeats.clear();
            self.repeats.extend(self.outbox.unreceipted());
        }
        if is_busy || is_heartbeat || owes_receipt {
            self.send_cells(now_ns, has_cells, is_stalled, context);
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
        let is_loss_since = context.lossy_until_ns >= self.crowded_until_ns + LOSSY_NS;
        let repeats = may_repeat && is_loss_since && now_ns < context.lossy_until_ns;
        let abridges = self.is_clean && !is_stalled;
        loop {
            self.begin(now_ns, asks, context);
            while let Some(slot) = self.outbox.front() {
                let Some(carried) = self.pack(slot, abridges, context) else { break };
                self.outbox.pop(carried.then_some(self.number));
                let is_lone = self.outgoing.get(slot as usize).is_some_and(|it| !it.is_of_log());
                self.repeats.extend((carried && repeats && is_lone).then_some(slot));
            }
            let is_drained = self.outbox.front().is_none();
            if is_drained {
                (0..earlier).all(|at| self.pack(self.repeats[at], false, context).is_some());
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
            (self.asked, self.asked_ns) = (self.number, now_ns);
        }
        let Inbox { receipt, highest_ns, by_first_route, .. } = self.inbox;
        let held_ms = now_ns.saturating_sub(highest_ns) / MILLISECOND_NS;
        let header = Header {
            receipt,
            first_route_lag: receipt.highest - by_first_route,
            wants_receipt: self.is_waiting(),
            held_ms: held_ms.try_into().unwrap_or(u16::MAX),
            bulletin: self.exchange.next(now_ns),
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
    fn pack(&mut self, slot: u32, abridges: bool, context: &mut Context) -> Option<bool> {
        let Some(&cell) = self.outgoing.get(slot as usize) else { return Some(true) };
        let sample = context.fabric.read(cell);
        if sample.is_empty() {
            return Some(false);
        }
        if !(cell.has_entries() && self.is_remote) {
            return context.contents.add(slot, sample, false).then_some(true);
        }
        let last = self.last_sent.entry(slot).or_default();
        let is_abridged = abridges && abridge(last, sample, &mut context.abridged);
        let bytes = if is_abridged { &context.abridged } else { sample };
        context.contents.add(slot, bytes, is_abridged).then(|| {
            sample.clone_into(last);
            true
        })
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
mark!("m.response"); // TRACE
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
                self.hear(now_ns, header, context);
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
            self.last_sent.clear();
            self.outbox.enqueue_all(now_ns);
            (self.receipt_at, self.waiting_since_ns, self.patience_ns) = (0, now_ns, SILENCE_NS);
        }
    }

    fn hear(&mut self, now_ns: u64, header: Header, context: &mut Context) {
        let Header { receipt, held_ms, bulletin, .. } = header;
        context.must_confer |= bulletin.is_some_and(|it| self.exchange.hear(now_ns, it));
        self.is_heard = true;
        context.is_rolled_back |= receipt.highest > self.number;
        if let Some(round_trip) = self.gauge.heard(now_ns, receipt, held_ms) {
            self.pace.note(now_ns, round_trip);
            self.meter.note_round_trip(round_trip.length_ns);
        }
        if receipt.highest >= self.receipted {
            self.is_clean = !receipt.shows_loss();
        }
        if receipt.shows_loss() {
            context.lossy_until_ns = now_ns + LOSSY_NS;
        }
        if receipt.highest > self.receipted {
            let last_ns = self.gauge.sent_ns(receipt.highest).unwrap_or(now_ns);
            let back_ns = now_ns.saturating_sub(u64::from(held_ms) * MILLISECOND_NS);
            let arrived = |written_ns| self.meter.note_cell(written_ns, (last_ns, back_ns));
            context.counts.cells_resent += self.outbox.settle(&receipt, arrived);
            context.must_confer |= self.is_watched && now_ns >= self.receipted_ns + HEARTBEAT_NS;
            self.receipted_ns = now_ns;
            (self.receipted, self.waiting_since_ns) = (receipt.highest, now_ns);
            self.patience_ns = SILENCE_NS;
            self.sessions.stop_initiating(now_ns);
        }
    }
}
