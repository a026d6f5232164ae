//! What hosts tell each other, which is only who they are and which plan runs.
//!
//! A host greets each neighbour at its start, and from then on only those that its media do not hear. The answer
//! says whether this is the sender's first disk, or that the sender has been replaced or retired. Both messages pass
//! on the latest change of plan. No host talks to all others.
//!
//! A host does not take the word of a host whose data is from an abandoned history, which it knows by
//! [`deploy::starts`]. That host gives up its plan once two hosts of a zone have said so.

use super::votes::{Vote, Votes};
use super::{Action, End, Host, Notice, Origin, Profile, Storage};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, string::String};
use core::time::Duration;
use deploy::DiskStanding;
use deploy::api::{Hello, View, Welcome};
use quorum::SEATS;

/// How often silent neighbours are looked for, and how long a neighbour must have been silent.
pub const ROUND: Duration = Duration::from_secs(2);
/// How often a host says what its recorders wait for.
const REMINDER: Duration = Duration::from_secs(5);
/// Between two questions to the recorders, while the host's data is a copy.
const PAUSE: Duration = Duration::from_secs(1);

pub enum Answer {
    /// With whether the host has stored the replacements that it names.
    Welcome(Box<Welcome>, bool),
    /// The neighbour takes this host for retired. Unlike a replacement, a retirement may be undone.
    Retired,
    Replaced,
    Silence,
}

/// A recorder that has served under this host's plan, on a disk that it knows not to be old.
#[derive(Clone, Copy)]
pub struct Serving {
    /// The seat of a peer that it has written off.
    pub written_off: Option<u8>,
}

/// Whether a host's plan is of the history that the railway goes on in. Clients follow only a confirmed plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlanStatus {
    /// Its neighbours may be about to say.
    Checking,
    Unconfirmed,
    Confirmed,
}

/// What a host's recorders wait for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    Begin,
    /// The disk is empty, and these hosts have yet to answer.
    EmptyDisk(BTreeSet<u32>),
    /// The data is a copy, and these hosts have yet to answer.
    Copy(BTreeSet<u32>),
    /// The data is a copy, and this host has another history.
    Dispute(u32),
    /// This disk is from a change that the host has not had.
    ForeignDisk(String),
    /// The host has missed the change that gave it recorders.
    MissedChange,
}

/// How far a host whose data is a copy has come while another host of its zone is dead.
///
/// The copy may be from before a change that the dead host helped to decide. But a recorder that is written off
/// decides nothing. So if the third recorder serves on its own disk, and has written the dead one off, the copy's
/// recorder may start. The log lets it serve only if its disk has the same write-off.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rejoining {
    Waiting,
    /// Each of its recorders may start. Its word still counts for no other copy.
    Starting,
    /// All its recorders serve, so its plan is the present one.
    Serving,
}

pub(super) struct Membership {
    origin: Origin,
    has_begun: bool,
    /// The neighbours that it is greeting, each with whether to greet it again at once.
    greeting: BTreeMap<u32, bool>,
    /// Those that have yet to answer in full.
    unheard: BTreeSet<u32>,
    /// The host may be back from before a change, so its recorders wait up to a round for a word from these.
    awaited: BTreeSet<u32>,
    votes: Votes,
    /// Whether any neighbour has shown that this is not the host's first disk.
    is_denied: bool,
    /// Whether a host of its own zones knows it by another disk.
    has_had_another_disk: bool,
    was_dismissed: bool,
    rejoining: Rejoining,
    status: PlanStatus,
    wait: Option<Wait>,
    round_at: Duration,
    remind_at: Duration,
    /// None while it is asking the recorders, and once it need not.
    ask_at: Option<Duration>,
}

impl Membership {
    pub fn new(profile: &Profile, origin: Origin, now: Duration) -> Self {
        Self {
            origin,
            has_begun: false,
            greeting: BTreeMap::new(),
            unheard: profile.neighbours.clone(),
            awaited: match origin == Origin::Boot && !without!(AskFirst) {
                true => profile.neighbours.clone(),
                false => BTreeSet::new(),
            },
            votes: Votes::default(),
            is_denied: false,
            has_had_another_disk: false,
            was_dismissed: false,
            rejoining: Rejoining::Waiting,
            status: PlanStatus::Checking,
            wait: None,
            round_at: now + ROUND,
            remind_at: now + REMINDER,
            ask_at: Some(now + PAUSE),
        }
    }

    pub fn awaits_answers(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn deadline(&self) -> Duration {
        let others = [self.ask_at, self.wait.as_ref().map(|_| self.remind_at)];
        let next = others.into_iter().flatten().fold(self.round_at, Duration::min);
        if self.has_begun { next } else { Duration::ZERO }
    }
}

impl Host {
    pub fn plan_status(&self) -> PlanStatus {
        self.membership.status
    }

    /// Whether it has heard of no later plan.
    fn is_current(&self) -> bool {
        self.change.decided.is_none()
    }

    fn view(&self, neighbour: u32, storage: &mut dyn Storage) -> View {
        let (profile, record) = (&self.profile, &self.disk.record);
        View {
            name: profile.name.clone(),
            succession: self.succession().cloned(),
            plans: profile.earlier_plans.iter().copied().chain([profile.plan]).collect(),
            zones: profile.seats.keys().copied().collect(),
            is_put_back: record.is_put_back,
            lost_seats: storage.lost_seats(),
            starts: record.starts.clone(),
            met: record.met.get(&neighbour).cloned().unwrap_or_default(),
        }
    }

    /// Its disk's number, if neighbours are to keep that.
    fn disk_to_witness(&self) -> Option<u64> {
        (!self.profile.recorders.is_empty()).then_some(self.disk.record.number)
    }

    fn hello(&self, neighbour: u32, storage: &mut dyn Storage) -> Hello {
        let view = self.view(neighbour, storage);
        Hello { moves: BTreeMap::new(), disk: self.disk_to_witness(), view }
    }

    fn greet(&mut self, neighbour: u32, storage: &mut dyn Storage) {
        self.membership.greeting.insert(neighbour, false);
        self.actions.push(Action::Greet(neighbour, self.hello(neighbour, storage).into()));
    }

    /// For news that a greeting which is under way lacks.
    pub(super) fn greet_all(&mut self, storage: &mut dyn Storage) {
        self.membership.greeting.values_mut().for_each(|again| *again = true);
        self.greet_again(&self.profile.neighbours.clone(), storage);
    }

    /// Greets these neighbours, and those that have yet to answer, unless it is greeting them.
    pub(super) fn greet_again(&mut self, chosen: &BTreeSet<u32>, storage: &mut dyn Storage) {
        for neighbour in self.profile.neighbours.clone() {
            // Those that were copies when they answered may since have been vouched for.
            let is_due = chosen.contains(&neighbour)
                || self.membership.unheard.contains(&neighbour)
                || self.disk.awaits_peers();
            if is_due && !self.membership.greeting.contains_key(&neighbour) {
                self.greet(neighbour, storage);
            }
        }
    }

    /// Hears of any change from a neighbour that is of this host's history. Returns whether the two are in dispute.
    fn weigh(&mut self, neighbour: u32, other: &View, storage: &mut dyn Storage) -> bool {
        let record = &self.disk.record;
        let noted = record.met.get(&neighbour).filter(|it| it.last().is_some());
        let has_forked = other.plans.len() > self.profile.turn() + 1
            && !other.plans.contains(&self.profile.plan)
            && !without!(NoForks);
        let is_stranger = has_forked || noted.is_some_and(|it| other.starts.are_behind(it));
        // With no note of it, its own neighbours are to judge a copy first.
        let is_unjudged = noted.is_none() && other.is_put_back && !record.is_put_back;
        if !is_stranger && !is_unjudged || without!(DistrustStrangers) {
            self.hear_from(other);
        }
        let is_behind = self.disk.record.starts.are_behind(&other.met);
        if self.succession() != other.succession.as_ref() {
            return is_stranger || is_behind;
        }
        if is_behind && !self.is_current() {
            // It takes its starts back only under the later plan, so that it finds this again after a restart.
            self.change.may_have_run_it = !without!(RestoredDoNotFound);
        } else if self.disk.meet(neighbour, (&other.starts, &other.met), storage) {
            self.greet_all(storage);
        }
        false
    }

    fn hear_from(&mut self, other: &View) {
        if other.succession.as_ref().is_some_and(|succession| self.hear(succession)) {
            self.actions.push(Action::Tell(Notice::LaterPlan(other.name.clone())));
        }
    }

    pub(super) fn welcome(&mut self, sender: u32, hello: &Hello, storage: &mut dyn Storage) {
        self.weigh(sender, &hello.view, storage);
        let witnessed = hello.disk.map(|number| self.disk.witness(sender, number, storage));
        let welcome = witnessed.unwrap_or(Ok(true)).map(|first_disk| {
            let (disk, view) = (self.disk_to_witness(), self.view(sender, storage));
            Welcome { disk, first_disk, view, moves: BTreeMap::new(), begun: BTreeSet::new() }
        });
        self.actions.push(Action::Welcome(welcome.map(Box::new)));
    }

    pub(super) fn take_answer(
        &mut self,
        neighbour: u32,
        answer: Answer,
        storage: &mut dyn Storage,
    ) -> Result<(), End> {
        // Unless it answers in full, it may have missed some news.
        self.membership.unheard.insert(neighbour);
        self.membership.awaited.remove(&neighbour);
        let vote = match answer {
            Answer::Welcome(welcome, has_stored_moves) => {
                let Welcome { disk, first_disk, view, begun, .. } = *welcome;
                let is_disputed = self.weigh(neighbour, &view, storage);
                // A full disk must not end the host, and the next greeting tries again.
                let is_witnessed =
                    disk.is_none_or(|it| self.disk.witness(neighbour, it, storage).is_ok());
                let (own, seats) = (&mut self.membership, &self.profile.seats);
                own.has_had_another_disk |=
                    !first_disk && seats.values().any(|it| it.contains(&neighbour));
                // A first disk that has not begun, in a zone that has, is from before `begin`.
                own.is_denied |= !first_disk || begun.iter().any(|zone| seats.contains_key(zone));
                if has_stored_moves && is_witnessed && !is_disputed {
                    own.unheard.remove(&neighbour);
                }
                Some(if is_disputed { Vote::Disputes(view) } else { Vote::Agrees(view) })
            }
            Answer::Retired => Some(Vote::Dismisses),
            Answer::Replaced => return Err(self.disk.retire(storage)),
            Answer::Silence => None,
        };
        self.membership.votes.note(neighbour, vote);
        if self.membership.votes.dismissals() >= self.profile.neighbours.len().min(2) {
            return Err(self.disk.retire(storage));
        }
        if self.membership.greeting.remove(&neighbour) == Some(true) {
            self.greet(neighbour, storage);
        }
        self.review(storage)
    }

    pub(super) fn take_invitation(
        &mut self,
        number: Option<u64>,
        storage: &mut dyn Storage,
    ) -> Result<(), End> {
        self.disk.is_invited |= number == Some(self.disk.record.number);
        self.greet_again(&BTreeSet::new(), storage);
        self.review(storage)
    }

    pub(super) fn take_recorders(
        &mut self,
        zones: &BTreeMap<u32, [Option<Serving>; SEATS]>,
        storage: &mut dyn Storage,
    ) -> Result<(), End> {
        let Self { profile, membership: own, .. } = self;
        let has_come = |zone: &[Option<Serving>; SEATS], seat: usize| {
            let [one, other] = [1, 2].map(|step| (seat + step) % SEATS);
            match (zone[one], zone[other]) {
                _ if own.rejoining != Rejoining::Waiting => zone[seat].is_some(),
                // In another of its host's zones, all may be well. One of any two knows of a change.
                (Some(_), Some(_)) => true,
                (Some(peer), None) => peer.written_off == Some(other as u8),
                (None, Some(peer)) => peer.written_off == Some(one as u8),
                (None, None) => false,
            }
        };
        let have_come = profile.seats.iter().all(|(zone, hosts)| {
            (0..SEATS).all(|seat| hosts[seat] != profile.number || has_come(&zones[zone], seat))
        });
        own.rejoining = match own.rejoining {
            stage if !have_come => stage,
            Rejoining::Waiting => Rejoining::Starting,
            _ => Rejoining::Serving,
        };
        own.ask_at = Some(self.now + PAUSE);
        self.review(storage)
    }

    /// Does what is due.
    pub(super) fn keep_in_touch(&mut self, storage: &mut dyn Storage) -> Result<(), End> {
        let now = self.now;
        if !core::mem::replace(&mut self.membership.has_begun, true) {
            // Otherwise the new plan's start needs the processors more, and the first round greets them.
            if self.membership.origin != Origin::Announced {
                self.greet_again(&BTreeSet::new(), storage);
            }
            self.review(storage)?;
        }
        if self.membership.round_at <= now {
            self.membership.round_at = now + ROUND;
            self.membership.awaited.clear();
            self.disk.save(storage);
            self.take_leave(storage);
            // One host's word may be from a change that was undone, so the next start asks again.
            let is_dismissed = self.membership.votes.dismissals() > 0;
            if core::mem::replace(&mut self.membership.was_dismissed, is_dismissed) && is_dismissed
            {
                return Err(End::Replaced);
            }
            self.actions
                .extend((!self.profile.neighbours.is_empty()).then_some(Action::CheckLinks));
            self.review(storage)?;
        }
        let is_in_doubt = self.is_put_back() && self.is_current() && !self.profile.seats.is_empty();
        let own = &mut self.membership;
        if own.ask_at.take_if(|it| *it <= now).is_some() && is_in_doubt {
            self.actions.push(Action::AskRecorders);
        }
        if let Some(wait) = own.wait.clone().filter(|_| own.remind_at <= now) {
            own.remind_at = now + REMINDER;
            self.actions.push(Action::Tell(Notice::Waiting(wait)));
        }
        Ok(())
    }

    /// If a change has left this host out, tells the next plan's keepers of that change, since they may hear of it
    /// from nobody else.
    fn take_leave(&mut self, storage: &mut dyn Storage) {
        let succession = self.succession().filter(|it| it.retired.contains(&self.profile.number));
        for (number, keeper) in succession.map(|it| it.keepers.clone()).unwrap_or_default() {
            let hello = Hello { disk: None, ..self.hello(number, storage) };
            self.actions.push(Action::TakeLeave(number, keeper, hello.into()));
        }
    }

    pub(super) fn inform(&mut self, number: u32, host: net::Host, storage: &mut dyn Storage) {
        let hello = Hello { disk: None, ..self.hello(number, storage) };
        self.actions.push(Action::Inform(number, host, hello.into()));
    }

    /// Draws the conclusions from all that it has heard.
    fn review(&mut self, storage: &mut dyn Storage) -> Result<(), End> {
        let is_first =
            self.membership.unheard.is_empty() && (self.disk.is_invited || without!(Invitation));
        if self.disk.record.standing == DiskStanding::Unknown
            && (self.membership.is_denied || is_first)
        {
            self.disk.settle(!self.membership.is_denied, storage)?;
        }
        if let Some(other) = self.membership.votes.overruling().cloned() {
            if !other.plans.contains(&self.profile.plan) && !without!(Overrule) {
                return Err(End::Overruled);
            }
            self.hear_from(&other);
        }
        let is_current = self.is_current();
        let Self { profile, disk, membership: own, .. } = self;
        // Two of a zone's recorders decide each change, so one of any two knows of it.
        let is_vouched_for = own.votes.vouch(&profile.succession, &profile.seats);
        let has_asked_enough =
            own.unheard.is_empty() || is_vouched_for || own.rejoining == Rejoining::Serving;
        if is_current && (has_asked_enough || own.origin == Origin::Announced) {
            disk.confirm(storage);
        }
        let (is_copy, disputer) =
            (disk.record.is_put_back, own.votes.disputing().next().map(|it| it.0));
        own.status = match () {
            () if is_copy => PlanStatus::Unconfirmed,
            () if is_vouched_for => PlanStatus::Confirmed,
            () if disputer.is_some() => PlanStatus::Unconfirmed,
            () if own.awaited.is_empty() => PlanStatus::Confirmed,
            () => PlanStatus::Checking,
        };
        if is_vouched_for {
            disk.found_stores(!own.has_had_another_disk, storage);
        }
        self.set_abandoned_disks_aside(storage);

        let Self { profile, disk, membership: own, .. } = self;
        let is_waiting = is_copy && own.rejoining == Rejoining::Waiting
            || disk.record.standing == DiskStanding::Unknown;
        if is_current && !is_waiting && !disk.awaits_stores && own.awaited.is_empty() {
            let sound = profile.recorders.keys().filter(|it| !disk.abandoned.contains(it));
            self.actions.push(Action::StartRecorders(sound.cloned().collect()));
        }
        let foreign = disk.abandoned.iter().find(|&it| profile.recorders.contains_key(it));
        own.wait = match disputer {
            _ if !is_waiting || !is_current || profile.seats.is_empty() => foreign
                .cloned()
                .map(Wait::ForeignDisk)
                .or(disk.awaits_stores.then_some(Wait::MissedChange)),
            Some(host) if is_copy => Some(Wait::Dispute(host)),
            _ if own.unheard.is_empty() => Some(Wait::Begin),
            _ if is_copy => Some(Wait::Copy(own.unheard.clone())),
            _ => Some(Wait::EmptyDisk(own.unheard.clone())),
        };
        self.actions.push(Action::Explain(own.wait.clone()));
        Ok(())
    }

    /// Sets aside each disk from a change that was undone, once its zone's other disks confirm that.
    fn set_abandoned_disks_aside(&mut self, storage: &mut dyn Storage) {
        if self.disk.abandoned.is_empty() {
            return;
        }
        let (profile, own) = (&self.profile, storage.lost_seats());
        let vouching = || self.membership.votes.vouching(&profile.succession);
        let has_two = |zone: &u32| {
            let others = vouching().map(|it| (it.0, &it.1.lost_seats));
            let sound = others.chain([(profile.number, &own)]).map(|(host, lost)| {
                let all = profile.seats[zone].iter().filter(|&&it| it == host).count();
                all.saturating_sub(lost.iter().filter(|&it| it == zone).count())
            });
            sound.sum::<usize>() > 1
        };
        let is_confirmed = |disk: &str| match profile.recorders.get(disk) {
            Some(zone) => has_two(zone),
            None if profile.seats.is_empty() => vouching().any(|it| it.1.lost_seats.is_empty()),
            None => profile.seats.keys().all(has_two),
        };
        self.disk.set_aside(profile, is_confirmed, storage);
    }
}
