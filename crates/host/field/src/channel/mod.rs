//! One of a [driver's](crate::Driver) two channels, on every instance of the controllers that this machine runs. The
//! driver documents the calls. All that a channel learns from outside must go through its [`SIDE`].

mod agenda;
mod lamps;
mod link;
mod relay;
mod signals;
mod taped;
mod ties;

use super::protocol::field::{LONGEST_SILENCE, Shape, Written};
use super::{SIDE, port, protocol};
use crate::catalogue::{Catalogue, Port, Signal};
use crate::clock::time_running;
use crate::driver::{Names, Readings};
use crate::opened::{Opened, Scope};
use crate::owners::Owner;
use crate::{Error, Input, Stream};
use lamps::{Followed, Listener};
use link::Link;
use relay::Relay;
use signals::{Entry, Signals};
use std::collections::BTreeSet;
use std::time::Duration;

/// The wait before a catalogue that could not be read is tried again.
const REREAD: Duration = Duration::from_millis(20);

pub struct Channel {
    host: Opened,
    /// A catalogue that has been put back over that one, and that the host is about to replace.
    stale: Option<Opened>,
    /// When it last could not read the file that has replaced those.
    unread: Option<Duration>,
    /// Channel B holds no locks.
    owner: Option<Owner>,
    /// One for each port that it serves.
    links: Vec<Link>,
    /// Those at which it has a seat.
    seated: Vec<usize>,
    /// With the last reading of each that this driver owns.
    inputs: Signals<u64>,
    /// Each scan from before this is shown by itself, since it may be another's to count.
    counts_from: Duration,
    /// The inputs that no scan has set since one was lost. A program that sends only changes does not send a lost
    /// change again.
    doubted: BTreeSet<usize>,
    /// When the last scan that left none in doubt was taken, and written.
    taken: Duration,
    watched: Written,
    /// When the last of all was written.
    written: Written,
    streams: Signals<Listener>,
    followed: Followed,
    /// Only in the linker.
    relay: Option<Relay>,
    notices: Vec<Error>,
}

impl Channel {
    pub fn new(scope: Scope) -> Result<Self, Error> {
        let (host, mut owner) = (open(scope)?, None);
        SIDE.attempt(|| host.scope.owner().map(|it| owner = Some(it)))?;
        let mut channel = Self {
            owner,
            host,
            stale: None,
            unread: None,
            links: Vec::new(),
            seated: Vec::new(),
            inputs: Signals::new("field input"),
            counts_from: Duration::ZERO,
            doubted: BTreeSet::new(),
            taken: Duration::ZERO,
            watched: Written::default(),
            written: Written::default(),
            streams: Signals::new("output stream"),
            followed: Followed::default(),
            relay: None,
            notices: Vec::new(),
        };
        channel.attach(None, None)?;
        Ok(channel)
    }

    pub fn scope(&self) -> Scope {
        self.host.scope.clone()
    }

    pub fn inputs(&self, pattern: &str) -> Result<Vec<Input>, Error> {
        Ok(self.inputs.matching(pattern)?.into_iter().map(Input).collect())
    }

    pub fn take_notices(&mut self) -> Vec<Error> {
        std::mem::take(&mut self.notices)
    }

    pub fn count_scan(&mut self, scan: &Readings, follows: bool) -> Result<bool, Error> {
        // Other cells go on only from what has been shown.
        if !follows {
            self.review()?;
        }
        let mut new = Vec::new();
        for &(Input(number), bits) in &scan.values {
            let entry = &self.inputs.entries[number];
            if entry.to_cells(bits).is_none() && !entry.places.is_empty() {
                return Err(Error::OutsideType(entry.signal.column.name.clone()));
            }
            new.extend(entry.state.is_none().then_some(number));
        }
        self.claim(new.iter().copied())?;
        if !new.is_empty() {
            self.counts_from = Duration::MAX;
        }
        for &(Input(number), bits) in &scan.values {
            for &(port, place) in self.inputs.entries[number].places.iter().filter(|_| follows) {
                self.links[port].scanner().pass_over(place);
            }
            self.read(number, bits);
            self.doubted.remove(&number);
        }
        Ok(scan.taken >= self.counts_from)
    }

    pub fn show_scan(&mut self, taken: Duration) {
        self.written = Written { at: SIDE.now(), running: SIDE.time(time_running) };
        self.doubted.retain(|&number| !self.inputs.entries[number].places.is_empty());
        let last = self.watched;
        if self.doubted.is_empty() {
            (self.taken, self.watched) = (taken, self.written);
        }
        self.show(last);
    }

    pub fn lose_scan(&mut self) -> bool {
        let entries = self.inputs.entries.iter().enumerate();
        self.doubted.extend(entries.filter(|(_, entry)| entry.state.is_some()).map(|it| it.0));
        !self.doubted.is_empty()
    }

    fn read(&mut self, number: usize, bits: u64) {
        let entry = &mut self.inputs.entries[number];
        entry.state = Some(bits);
        let Signal { column, safe, .. } = &entry.signal;
        // A model takes the two zeros of a real for equal, so either is a train.
        let is_zero = |it: &u64| column.kind == trace::Kind::Real && (it | bits) << 1 == 0;
        let bits = safe.filter(is_zero).unwrap_or(bits);
        // A change of model may have narrowed the type since.
        let Some(bits) = entry.to_cells(bits) else { return };
        for &(port, place) in &entry.places {
            self.links[port].scanner().read(place, bits);
        }
    }

    fn show(&mut self, last: Written) {
        self.seated
            .iter()
            .for_each(|&port| self.links[port].show(self.taken, [last, self.written]));
        if self.taken < self.counts_from {
            let each = self.seated.iter().map(|&port| self.links[port].scanner().counts_from());
            self.counts_from = each.max().unwrap_or_default();
        }
    }

    /// None for one that a change has dropped.
    fn lock_number(&self, number: usize) -> Option<u32> {
        let Entry { position, places, .. } = &self.inputs.entries[number];
        (!places.is_empty()).then(|| self.host.catalogue().numbers[*position])
    }

    /// Makes all of these inputs this driver's, or none.
    fn claim(&mut self, inputs: impl Iterator<Item = usize>) -> Result<(), Error> {
        let mut inputs = Vec::from_iter(inputs.filter_map(|it| Some((self.lock_number(it)?, it))));
        inputs.sort_unstable();
        let (mut locks, seated) = (Vec::new(), self.seated.len());
        let outcome = inputs.into_iter().try_for_each(|(lock, number)| {
            locks.push(lock);
            if !lock_with(&mut self.owner, |it| it.take(lock))? {
                return Err(Error::Owned(self.inputs.name(number).into()));
            }
            for &(port, _) in &self.inputs.entries[number].places {
                if self.links[port].take_seat(&self.host, port)? {
                    self.seated.push(port);
                }
            }
            Ok(())
        });
        if outcome.is_err() {
            self.seated.drain(seated..).try_for_each(|it| self.links[it].leave_seat(&self.host))?;
            locks
                .into_iter()
                .try_for_each(|lock| lock_with(&mut self.owner, |it| it.release(lock)))?;
        }
        outcome
    }

    /// Joins a new start of the host, and rings each bell that was busy.
    pub fn review(&mut self) -> Result<(), Error> {
        if SIDE.flag(|| self.stale.as_ref().unwrap_or(&self.host).is_replaced())
            && let Some(next) = self.read_next()?
        {
            if SIDE.flag(|| next.catalogue().is_defunct() && !self.host.catalogue().is_defunct()) {
                self.stale = Some(next);
            } else {
                // The host waits for the locks on the last catalogue, which go once this has joined.
mark!("d.read"); // TRACE
                let mut last = std::mem::replace(&mut self.host, next);
                let kept = self.host.go_on_from(&mut last);
                self.stale = None;
                self.attach(kept, Some(&last))?;
            }
        }
        let Followed { agenda, has_rung, .. } = &mut self.followed;
        let ports = agenda.ports();
        if !*has_rung {
            ports.iter().try_for_each(|&port| self.links[port].listen(&self.host, port))?;
            *has_rung = ports.iter().all(|&port| self.links[port].has_rung());
        }
        Ok(())
    }

    /// The new catalogue, unless it is damaged, half written or not this directory's. The host mends that.
    fn read_next(&mut self) -> Result<Option<Opened>, Error> {
        if self.unread.is_some_and(|at| SIDE.now() < at + REREAD) {
            return Ok(None);
        }
        let is_final = |it: &Error| matches!(it, Error::Version | Error::OtherClock);
        match open(self.host.scope.clone()) {
            Ok(next) => {
                self.unread = None;
                Ok(Some(next))
            }
            Err(cause) if SIDE.flag(|| is_final(&cause) && self.host.catalogue().is_defunct()) => {
                Err(cause)
            }
            Err(cause) => {
                self.notices.extend(self.unread.replace(SIDE.now()).is_none().then_some(cause));
                Ok(None)
            }
        }
    }

    /// Takes the last scan and the watches from the `last` catalogue's ports to this one's. After an
    /// error the driver supplies nothing. If the host has not started again, so many ports are `kept`.
    fn attach(&mut self, kept: Option<usize>, last: Option<&Opened>) -> Result<(), Error> {
        let Catalogue { run, follows, staged, .. } = *self.host.catalogue();
        self.followed.agenda.stir();
        self.followed.has_rung = false;
        let is_same_run = last.is_some_and(|it| it.catalogue().run == run);
        // A plan that it has slept through may have begun an input's count anew. If its host has missed that plan
        // too, `change` has allowed for that.
        let is_awake = SIDE.now() <= self.written.at + LONGEST_SILENCE;
        let is_next = last.is_some_and(|it| Some(it.catalogue().run) == follows);
        let counts_on = is_same_run || is_next || is_awake && follows.is_some();
        let last_staged = last.and_then(|it| it.catalogue().staged);
        let mut owned = Vec::new();
        for (number, Entry { state, places, signal, .. }) in self.inputs.entries.iter().enumerate()
        {
            let Some((reading, last)) = state.zip(last) else { continue };
            let mut watches = [None; 2];
            for &(port, place) in places.iter().filter(|_| counts_on) {
                // A count for a staged plan is of no use to another.
                if !last.is_ahead(port) || last_staged == staged.or(Some(run)) {
                    watches[last.port(port).instance as usize] =
                        self.links[port].scanner().watch(place);
                }
            }
            owned.push((number, reading, signal.safe, watches));
        }
        let entries = self.inputs.entries.iter();
        let was_dropped = Vec::from_iter(entries.map(|entry| entry.places.is_empty()));
        let Catalogue { inputs, streams, .. } = self.host.catalogue();
        let (first_new, ports) = (kept.unwrap_or(0), self.host.ports().count());
        self.seated.retain(|&port| port < first_new);
        for mut link in self.links.split_off(first_new).into_iter().filter(|_| kept.is_some()) {
            link.leave_seat(&self.host)?;
        }
        self.links.resize_with(ports, Link::default);
        let is_linker = self.host.scope.is_linker;
        let is_served =
            |input: &str| self.host.catalogue().link_source(input).is_some() == is_linker;
        self.notices.extend(self.inputs.update(
            inputs,
            self.host.ports().map(|it| &it.inputs),
            is_served,
        ));
        self.notices.extend(self.streams.update(
            streams,
            self.host.ports().map(|it| &it.streams),
            |_| true,
        ));
        self.inputs.entries.iter_mut().for_each(|entry| entry.state = None);
        if is_linker {
            return self.attach_relay();
        }
        // An input that comes back has not been watched meanwhile.
        owned.retain(|&(number, ..)| !was_dropped[number] || self.is_dropped(Input(number)));
        if kept.is_none() {
            self.followed.agenda = Default::default();
            self.restart_lamps(is_same_run)?;
        }
        let numbers = owned.iter().filter_map(|&(number, ..)| self.lock_number(number));
        let kept = numbers.collect();
        lock_with(&mut self.owner, |it| it.review(&kept))?;
        self.claim(owned.iter().map(|&(number, ..)| number))?;
        for (number, reading, safe, watches) in owned {
            self.read(number, reading);
            let Entry { places, signal, .. } = &self.inputs.entries[number];
            // A count is of one safe value. An instance that is new here goes on from the other's.
            for &(port, place) in places.iter().filter(|_| signal.safe == safe) {
                let own = watches[self.host.port(port).instance as usize];
                let watch = own.or(watches[0]).or(watches[1]);
                watch.inspect(|&watch| self.links[port].scanner().resume(place, watch));
            }
        }
        self.counts_from = Duration::MAX;
        self.show(self.written);
        Ok(())
    }
}

impl Names for Channel {
    fn input(&self, name: &str) -> Result<Input, Error> {
        self.inputs.find(name).map(Input).map_err(|unknown| {
            let is_fed = self.host.catalogue().fed.iter().any(|it| it == name);
            match self.host.catalogue().link_source(name) {
                Some(_) => Error::Linked(name.into()),
                None if is_fed => Error::NotField(name.into()),
                None => unknown,
            }
        })
    }

    fn input_signal(&self, Input(number): Input) -> &Signal {
        &self.inputs.entries[number].signal
    }

    fn is_dropped(&self, Input(number): Input) -> bool {
        self.inputs.entries[number].places.is_empty()
    }

    fn stream_signal(&self, Stream(number): Stream) -> &Signal {
        &self.streams.entries[number].signal
    }
}

fn open(scope: Scope) -> Result<Opened, Error> {
    let found = SIDE.attempt(|| scope.find())?;
    Ok(Opened::new(scope, found, SIDE))
}

fn lock_with<T: Clone + 'static>(
    owner: &mut Option<Owner>,
    act: impl FnOnce(&mut Owner) -> Result<T, Error>,
) -> Result<T, Error> {
    SIDE.attempt(|| act(owner.as_mut().ok_or(Error::ChannelsDiffer)?))
}

fn shape(port: &Port) -> Shape {
    let shape = port.shape();
    Shape { inputs: shape.inputs, streams: shape.streams, links: shape.links }
}
