//! Which of a log's two instances a recorder listens to.
//!
//! The *leader* is the instance whose epoch the recorder has promised. The other is a writer whose
//! request for promises goes unanswered.
//!
//! | The [`Detector`] finds the leader | The recorder |
//! |---|---|
//! | overdue | *suspects* it, and tells its peers. It *alerts* the other instance, with a nonce. |
//! | gone | promises the other's epoch, if that has echoed the nonce and a peer suspects too. |
//!
//! So one recorder that is cut off deposes nobody, and an instance that is dead, deaf or as late as the
//! leader is not elected.
//!
//! One promise decides. The other recorders follow it as soon as they hear of it, from that peer or
//! from either instance. An instance that outbids the other has seen its promise and says so, which
//! is why the two cannot outbid each other, whichever recorders are cut off.
//!
//! A leader counts as silent while the other instance's [`Note`] is better than its own. One
//! that lacks fewer inputs gets as long as for a start. That outlasts a host's stall, after which a
//! successor would have latched safe values, as if trains had come.
//!
//! A recorder that still hears the leader tells its peers of a suspicion only once it has the echo itself. So a leader that
//! runs gives way only to an instance that reaches two recorders, and so can start.
//!
//! A leader whose commits are late counts as silent for that long. Late recorders would make any leader late, so unless
//! another host's leaders are on time, the other instance must first win a *race*: it has echoed, and a whole interval later the leader is still late.
//!
//! All of this only chooses which samples go unread, and the log is safe under any such loss. A
//! wrong suspicion costs a gap, and never a value.

use super::detector::{Detector, Expecting, Verdict};
use super::hosts::Hosts;
use crate::beat::Beat;
use crate::epoch::{Epoch, Instance, Starts};
use crate::frames::{Control, Holding, Run, decode};
use crate::note::Note;
use crate::wiring::Link;
use core::time::Duration;
use port::Port;

/// A leader that resigns runs on for this long after the other instance's echo. That one's neighbours then have their rows ready, with ages.
const PREPARATION: Duration = Duration::from_millis(40);
/// It is then *relieved*, and ends its log. That lets the log settle, so the successor starts with no commit of its own.
/// The election waits for at most so long.
const SETTLING: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Election {
    detector: Detector,
    /// Whose the promised epoch is.
    leader: Instance,
    promised: Epoch,
    /// Whether that is an era's own epoch, which passes for the home's although no writer has it.
    is_vacant: bool,
    /// The other instance's cells, and the epoch that it asks for. None until they are sampled.
    other: Link,
    asked: Option<Epoch>,
    /// What the other instance was last shown.
    told: Option<(Epoch, Starts, Option<u8>, Note)>,
    /// By instance.
    notes: [Note; 2],
    /// For how long the other instance's note has been the better.
    outdone: Duration,
    /// The leader's last beat in this epoch, and the count to echo.
    beat: Beat,
    count: u8,
    /// How far a starting leader has read.
    read_from: Option<u64>,
    alert: Alert,
    suspects: bool,
    /// Whether the leader is suspected for its silence, and not only for its note or its resignation.
    is_silent: bool,
    /// Whether any alert has been answered since the suspicion began.
    has_had_echo: bool,
    /// Whether it is suspected only for its late commits, and the other instance has yet to prove quicker.
    is_racing: bool,
    /// Whether a leader that has resigned is to end its log.
    pub relieves: bool,
    /// Whether either instance has said that it replays slowly. A takeover then costs more than most stalls.
    is_large: bool,
    /// The highest epoch that is known to have won.
    winner: Epoch,
    /// The epoch of a leader that was deposed for its silence, and has not been heard since.
    deposed: Option<Epoch>,
}

/// Asks the other instance for a sign of life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Alert {
    is_raised: bool,
    /// The latest nonce, and what the other instance's control cell echoes.
    nonce: u8,
    echo: u8,
    /// For how long the two have been alike.
    answered: Duration,
}

impl Alert {
    fn raise(&mut self) {
        // The echo may be that of an earlier boot's nonce.
        let nonce = self.nonce.wrapping_add(1);
        self.nonce = nonce.wrapping_add((nonce == self.echo).into());
        (self.is_raised, self.answered) = (true, Duration::ZERO);
    }

    fn is_answered(&self) -> bool {
        self.is_raised && self.echo == self.nonce
    }

    fn has_stood(&self, time: Duration) -> bool {
        self.is_raised && self.answered >= time
    }
}

impl Election {
    /// For a log whose cells in use are its home's.
    pub fn new(standby: Link, detector: Detector) -> Self {
        Self {
            detector,
            leader: Instance::Home,
            promised: Epoch::default(),
            is_vacant: false,
            other: standby,
            asked: None,
            told: None,
            notes: Default::default(),
            outdone: Duration::ZERO,
            beat: Beat::None,
            count: 0,
            read_from: None,
            alert: Alert::default(),
            suspects: false,
            is_silent: false,
            has_had_echo: false,
            is_racing: false,
            relieves: false,
            is_large: false,
            winner: Epoch::default(),
            deposed: None,
        }
    }

    /// The cells of the instance that does not lead.
    pub fn other(&self) -> &Link {
        &self.other
    }

    /// What its peers are told.
    pub fn suspects(&self) -> bool {
        self.suspects && !self.is_racing && (self.is_silent || self.has_had_echo)
    }

    /// Makes `link` that of the instance whose epoch is promised. Returns whether it is a new epoch.
    #[inline]
    pub fn follow(&mut self, promised: Epoch, era: Epoch, link: &mut Link, hosts: &Hosts) -> bool {
        if promised == self.promised {
            return false;
        }
        let was_vacant = core::mem::replace(&mut self.is_vacant, promised == era);
        let is_for_era = was_vacant || self.is_vacant;
        if promised.instance() != self.leader {
            core::mem::swap(link, &mut self.other);
            (self.leader, self.asked) = (promised.instance(), None);
            let is_for_era = is_for_era && !without!(EraDeposesNobody);
            let was_silent = !self.beat.resigns() && !is_for_era;
            self.detector.change_leader(was_silent);
            self.deposed = (was_silent && self.outdone.is_zero()).then_some(self.promised);
        } else if promised.nonce != self.promised.nonce && !is_for_era {
            self.detector.reboot();
        }
        (self.promised, self.winner, self.outdone) = (promised, promised, Duration::ZERO);
        (self.beat, self.read_from) = (Beat::None, None);
        (self.suspects, self.relieves, self.alert.is_raised) = (false, false, false);
        self.detector.begin_epoch(hosts);
        true
    }

    /// Reads what has arrived from both instances. The leader's cells are `link`. Returns whether there is anything
    /// new to show or to sample.
    #[inline]
    pub fn listen(&mut self, port: &mut impl Port, link: &Link, hosts: &mut Hosts) -> bool {
        let before = self.others_note();
        if self.asked.is_none() || port.changed(self.other.control) {
            let control = port.sample(self.other.control).and_then(decode::<Control>);
            self.asked = control.map(|it| it.epoch).or(self.asked).or(Some(Epoch::default()));
            if let Some(Control { epoch, note, alert, latest, .. }) = control {
                self.winner = self.winner.max(latest);
                (self.notes[self.leader.other() as usize], self.alert.echo) = (note, alert);
                if self.deposed.take_if(|old| old.nonce == epoch.nonce && *old < epoch).is_some() {
                    self.detector.hear_deposed(hosts);
                }
            }
        }
        let has_arrived = port.changed(link.entries.start);
        let is_wanted = has_arrived || self.beat == Beat::None;
        let run = is_wanted.then(|| port.sample(link.entries.start).and_then(decode::<Run>));
        let has_beaten = run.flatten().is_some_and(|run| self.hear_run(&run, hosts));
        has_arrived || has_beaten || before != self.others_note()
    }

    /// Returns whether a sample of the leader's first entry cell has a new beat. Whoever samples that must pass it on,
    /// since the cell then no longer counts as changed.
    #[inline]
    pub fn hear_run(&mut self, &Run { epoch, beat, .. }: &Run, hosts: &mut Hosts) -> bool {
        if epoch != self.promised {
            return false;
        }
        self.is_large |= matches!(beat, Beat::Replaying(_));
        match (core::mem::replace(&mut self.beat, beat), beat) {
            (last, _) if last == beat => return false,
            (Beat::Count(_), Beat::Count(_)) => self.detector.hear_beat(hosts),
            (_, Beat::Late(..)) => self.detector.hear_late(hosts),
            _ => self.detector.hear_other(hosts),
        }
        if let Beat::Count(count)
        | Beat::Late(count, _)
        | Beat::Resign(count)
        | Beat::Last(count)
        | Beat::Replaying(count) = beat
        {
            self.count = count;
        }
        true
    }

    /// Takes the leader's control. Returns false if that knows of a later promise to the other instance.
    #[inline]
    pub fn hear_control(&mut self, control: &Control) -> bool {
        self.notes[self.leader as usize] = control.note;
        self.winner = self.winner.max(control.latest);
        self.winner.instance() == self.leader
    }

    #[inline]
    pub fn others_note(&self) -> Note {
        self.notes[self.leader.other() as usize]
    }

    pub fn hear_read(&mut self, from: Option<u64>, hosts: &mut Hosts) {
        if core::mem::replace(&mut self.read_from, from) != from {
            self.detector.hear_other(hosts);
        }
    }

    /// For the leader's status.
    #[inline]
    pub fn echo(&self) -> u8 {
        self.count
    }

    /// The other instance's status cell, its alert and the leader's note, if there is news for it.
    #[inline]
    pub fn tell(&mut self, promised: Epoch, starts: Starts) -> Option<(usize, Option<u8>, Note)> {
        let (alert, note) = (self.alert(), self.notes[self.leader as usize]);
        let news = Some((promised, starts, alert, note));
        let is_news = core::mem::replace(&mut self.told, news) != news;
        is_news.then_some((self.other.status, alert, note))
    }

    fn alert(&self) -> Option<u8> {
        self.alert.is_raised.then_some(self.alert.nonce)
    }

    /// Counts the time since the last step, and the peers' last words. Returns whether there is anything new to show.
    #[inline]
    pub fn count(&mut self, peers: [Holding; 2], is_settled: bool, hosts: &Hosts) -> bool {
        let shown = |it: &Self| (it.alert(), it.suspects(), it.relieves);
        let before = shown(self);
        let is_supported = peers.iter().any(|it| it.suspects);
        let verdict = self.judge(hosts, is_supported, is_settled);
        self.suspect(verdict >= Verdict::Overdue, is_supported, hosts);
        self.relieves = self.beat.resigns() && is_supported && self.alert.has_stood(PREPARATION);
        // A promise is never below the epoch of the log, so this word cannot be an old one.
        let has_elected = |it: &Holding| it.rank.epoch == self.promised && it.leader != self.leader;
        if verdict == Verdict::Gone && is_supported && self.alert.is_answered()
            || peers.iter().any(has_elected)
        {
            self.winner = self.winner.max(self.asked.unwrap_or_default());
        }
        before != shown(self)
    }

    #[inline]
    fn judge(&mut self, hosts: &Hosts, is_supported: bool, is_settled: bool) -> Verdict {
        let (own, others) = (self.notes[self.leader as usize], self.others_note());
        // A host that stalls may be unable to take back a note that the stall has caused.
        self.outdone = match others.outdoes(&own) {
            true if self.detector.is_beating(hosts) => self.outdone + hosts.step(),
            true => self.outdone,
            false => Duration::ZERO,
        };
        (self.is_silent, self.is_racing) = (!self.beat.resigns(), false);
        let usual = match (own.is_strained, others.is_strained) {
            (_, true) if hosts.is_strained => Expecting::Crowd,
            _ if self.is_large => Expecting::Indispensable,
            (true, true) => Expecting::Indispensable,
            (false, false) => Expecting::Beat,
            _ => Expecting::Rest,
        };
        let expecting = match self.beat {
            // The entries that come with a beat are taken later in its step.
            Beat::Last(_) if is_settled && !self.detector.has_just_heard(hosts) => {
                return Verdict::Gone;
            }
            Beat::Resign(_) | Beat::Last(_) => {
                let is_over =
                    self.alert.has_stood(PREPARATION + SETTLING.saturating_sub(hosts.step()));
                return if is_over { Verdict::Gone } else { Verdict::Overdue };
            }
            Beat::Replaying(_) if !self.detector.is_crash_looping() => Expecting::Replay,
            _ if others.lacks > own.lacks => Expecting::Start,
            _ if self.detector.is_crash_looping() => return Verdict::Gone,
            Beat::None | Beat::Replaying(_) => Expecting::Start,
            Beat::Late(..) if matches!(usual, Expecting::Beat | Expecting::Rest) => {
                Expecting::Answer
            }
            Beat::Count(_) | Beat::Late(..) => usual,
        };
        // A leader that lacks a driver has already waited for its lease, so its own strain adds no time.
        let doubt = match usual {
            Expecting::Crowd => usual,
            _ if others.is_strained => Expecting::Rest,
            _ => Expecting::Beat,
        };
        let by_notes = self.detector.judge(hosts, self.outdone, doubt);
        let by_silence = self.detector.verdict(hosts, expecting, is_supported);
        self.is_silent = by_silence >= Verdict::Overdue;
        let verdict = by_silence.max(by_notes);
        let Beat::Late(_, beats) = self.beat else { return verdict };
        let by_commits = self.detector.judge_commits(hosts, beats, expecting);
        let has_lost =
            self.alert.has_stood(self.detector.interval()) || self.detector.is_late_alone(hosts);
        self.is_racing = verdict == Verdict::Alive && !has_lost;
        verdict.max(if has_lost { by_commits } else { by_commits.min(Verdict::Overdue) })
    }

    /// An echo grows old. A recorder that is alone in its suspicion then asks for no other.
    #[inline]
    fn suspect(&mut self, suspects: bool, is_supported: bool, hosts: &Hosts) {
        let suspected = core::mem::replace(&mut self.suspects, suspects);
        self.has_had_echo = suspected && (self.has_had_echo || self.alert.is_answered());
        if self.alert.is_answered() {
            self.alert.answered += hosts.step();
        }
        let is_old =
            || self.detector.judge(hosts, self.alert.answered, Expecting::Start) > Verdict::Alive;
        self.alert.is_raised &= suspects && !is_old();
        if suspects && !self.alert.is_raised && (!suspected || is_supported) {
            self.alert.raise();
        }
    }

    /// Until then, [`count`](Self::count) has nothing to do unless a cell or a peer brings news.
    #[inline]
    pub fn calm_until(&self, promised: Epoch) -> Duration {
        let is_calm = [self.promised, self.winner] == [promised; 2]
            && matches!(self.beat, Beat::Count(_))
            && self.asked.is_some()
            && !self.suspects
            && self.outdone.is_zero()
            && !self.others_note().outdoes(&self.notes[self.leader as usize]);
        self.detector.alive_until().filter(|_| is_calm).unwrap_or_default()
    }

    /// An epoch to promise.
    #[inline]
    pub fn winner(&self) -> Option<Epoch> {
        (self.winner > self.promised).then_some(self.winner)
    }
}
