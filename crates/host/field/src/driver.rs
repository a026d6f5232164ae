//! One driver, and the inputs that it owns, on every instance of their controllers that this machine
//! runs. Its streams are in [`crate::lamps`].

use crate::catalogue::{Catalogue, Signal};
use crate::clock::time_running;
use crate::lamps::{Followed, Listener};
use crate::link::Link;
use crate::opened::{Opened, Scope};
use crate::owners::Owner;
use crate::signals::{Entry, Signals};
use crate::{Error, Instance, since_boot};
use protocol::field::{Watch, Written};
use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

/// A field input, for the driver that gave it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Input(usize);

/// Readings that belong together. Those of one controller are latched at one tick.
#[derive(Clone, Debug)]
pub struct Scan {
    pub(crate) taken: Duration,
    pub(crate) readings: Vec<(Input, u64)>,
}

impl Scan {
    /// Call it before reading the sensors: the lease and all ages count from here.
    pub fn begin() -> Self {
        Self { taken: since_boot(), readings: Vec::new() }
    }

    pub fn set(&mut self, input: Input, bits: u64) {
        self.readings.push((input, bits));
    }
}

/// The wait before a catalogue that could not be read is tried again.
const REREAD: Duration = Duration::from_millis(20);

pub struct Driver {
    pub(crate) host: Opened,
    /// A catalogue that has been put back over that one, and that the host is about to replace.
    stale: Option<Opened>,
    /// When it last could not read the file that has replaced those.
    unread: Option<Duration>,
    owner: Owner,
    /// One for each port that it serves.
    pub(crate) links: Vec<Link>,
    /// Those at which it has a seat.
    seated: Vec<usize>,
    /// With the last reading of each that this driver owns.
    inputs: Signals<u64>,
    /// The watches of inputs that were taken back with a staged plan, in case that plan is staged again.
    shelved: HashMap<usize, (u64, Watch)>,
    /// When the last scan was taken.
    taken: Duration,
    pub(crate) written: Written,
    pub(crate) streams: Signals<Listener>,
    pub(crate) followed: Followed,
    notices: Vec<Error>,
}

impl Driver {
    /// `dir` is a run's directory or a host's data directory. Its controllers must have been
    /// started once, but need not run now: the driver joins each later start by itself.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        Self::open_instance(dir, None)
    }

    /// The same, and with an `instance` it serves only those of the controllers. Two drivers of a
    /// run on one machine then act as those of two hosts would.
    pub fn open_instance(dir: &Path, instance: Option<Instance>) -> Result<Self, Error> {
        Self::new(Scope::new(dir, instance))
    }

    /// A new driver of the same instances, which need know only the signals with these names. It is
    /// cheap, so each device can have one.
    pub fn another(&self, names: impl IntoIterator<Item = String>) -> Result<Self, Error> {
        let mut scope = self.host.scope.clone();
        scope.names = Some(names.into_iter().collect());
        Self::new(scope)
    }

    fn new(scope: Scope) -> Result<Self, Error> {
        let host = Opened::read(scope)?;
        let mut driver = Self {
            owner: host.scope.owner()?,
            host,
            stale: None,
            unread: None,
            links: Vec::new(),
            seated: Vec::new(),
            inputs: Signals::new("field input"),
            shelved: HashMap::new(),
            taken: Duration::ZERO,
            written: Written::default(),
            streams: Signals::new("output stream"),
            followed: Followed::default(),
            notices: Vec::new(),
        };
        driver.attach(None, None)?;
        Ok(driver)
    }

    /// The field input with exactly this name. The first scan that sets it makes it this driver's.
    pub fn input(&self, name: &str) -> Result<Input, Error> {
        self.inputs.find(name).map(Input).map_err(|unknown| {
            let is_fed = self.host.catalogue().fed.iter().any(|it| it == name);
            if is_fed { Error::NotField(name.into()) } else { unknown }
        })
    }

    /// The field inputs that a name, a record or array, or a prefix and `*` stands for.
    pub fn inputs(&self, pattern: &str) -> Result<Vec<Input>, Error> {
        Ok(self.inputs.matching(pattern)?.into_iter().map(Input).collect())
    }

    /// Its name, type and safe value. A change of model may alter the range, or add constructors at
    /// the end, but bits keep their meaning for as long as the driver lives.
    pub fn input_signal(&self, Input(number): Input) -> &Signal {
        &self.inputs.entries[number].signal
    }

    /// The controller that latches it, unless a change has dropped it.
    pub fn controller(&self, Input(number): Input) -> Option<&str> {
        let &(port, _) = self.inputs.entries[number].places.first()?;
        Some(&self.host.port(port).controller)
    }

    /// Whether a change of model has dropped it, so that its readings are ignored, whatever they are.
    pub fn is_dropped(&self, Input(number): Input) -> bool {
        self.inputs.entries[number].places.is_empty()
    }

    /// The signals in use that changes of model have dropped since the last call. The driver goes
    /// on: such an input's readings are ignored, and such a stream is not live. So it does
    /// after a catalogue that it cannot read.
    pub fn take_notices(&mut self) -> Vec<Error> {
        std::mem::take(&mut self.notices)
    }

    /// Gives the controllers a scan, and renews the lease of every input that this driver has set.
    /// One that is left out keeps its reading. After an error, nothing has changed.
    pub fn write(&mut self, scan: &Scan) -> Result<(), Error> {
        self.write_since(scan, scan.taken, self.written)
    }

    /// The same, if some reading that is kept was last known to hold at `oldest`, and the scans
    /// since the `last` have kept up no watch.
    pub(crate) fn write_since(
        &mut self,
        scan: &Scan,
        oldest: Duration,
        last: Written,
    ) -> Result<(), Error> {
        self.review()?;
        let mut new = Vec::new();
        for &(Input(number), bits) in &scan.readings {
            let entry = &self.inputs.entries[number];
            if entry.to_cells(bits).is_none() && !entry.places.is_empty() {
                return Err(Error::OutsideType(entry.signal.column.name.clone()));
            }
            new.extend(entry.state.is_none().then_some(number));
        }
        self.claim(new.iter().copied())?;
        new.into_iter().for_each(|number| self.unshelve(number));
        scan.readings.iter().for_each(|&(Input(number), bits)| self.read(number, bits));
        let next = Written { at: since_boot(), running: time_running() };
        (self.taken, self.written) = (oldest, next);
        self.show(last);
        Ok(())
    }

    /// The inputs that it has given a reading.
    pub(crate) fn supplied(&self) -> impl Iterator<Item = Input> {
        let entries = self.inputs.entries.iter().enumerate();
        entries.filter(|(_, entry)| entry.state.is_some()).map(|(number, _)| Input(number))
    }

    fn read(&mut self, number: usize, bits: u64) {
        let entry = &mut self.inputs.entries[number];
        entry.state = Some(bits);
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
    }

    /// The input has not been read meanwhile, which is a lapse.
    fn unshelve(&mut self, number: usize) {
        let Catalogue { run, staged, .. } = *self.host.catalogue();
        let found = self.shelved.remove(&number).filter(|it| it.0 == staged.unwrap_or(run));
        let Some((_, watch)) = found else { return };
        for &(port, place) in &self.inputs.entries[number].places {
            self.links[port].scanner().resume(place, Watch { lapses: watch.lapses + 1, ..watch });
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
            if !self.owner.take(lock)? {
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
            locks.into_iter().try_for_each(|it| self.owner.release(it))?;
        }
        outcome
    }

    /// Joins a new start of the host, and rings each bell that was busy.
    pub(crate) fn review(&mut self) -> Result<(), Error> {
        if self.stale.as_ref().unwrap_or(&self.host).is_replaced()
            && let Some(next) = self.read_next()?
        {
            if next.catalogue().is_defunct() && !self.host.catalogue().is_defunct() {
                self.stale = Some(next);
            } else {
                // The host waits for the locks on the last catalogue, which go once this has joined.
                let mut last = std::mem::replace(&mut self.host, next);
                let kept = self.host.go_on_from(&mut last);
                self.stale = None;
                self.attach(kept, Some(&last))?;
            }
        }
        self.followed.ports.iter().try_for_each(|&port| self.links[port].listen(&self.host, port))
    }

    /// The new catalogue, unless it is damaged, half written or not this directory's. The host mends that.
    fn read_next(&mut self) -> Result<Option<Opened>, Error> {
        if self.unread.is_some_and(|at| since_boot() < at + REREAD) {
            return Ok(None);
        }
        match Opened::read(self.host.scope.clone()) {
            Ok(next) => {
                self.unread = None;
                Ok(Some(next))
            }
            Err(cause @ (Error::Version | Error::OtherClock))
                if self.host.catalogue().is_defunct() =>
            {
                Err(cause)
            }
            Err(cause) => {
                self.notices.extend(self.unread.replace(since_boot()).is_none().then_some(cause));
                Ok(None)
            }
        }
    }

    /// Takes the last scan and the watches from the `last` catalogue's ports to this one's. After an
    /// error the driver supplies nothing. If the host has not started again, so many ports are `kept`.
    fn attach(&mut self, kept: Option<usize>, last: Option<&Opened>) -> Result<(), Error> {
        let Catalogue { run, is_first_plan, staged, .. } = *self.host.catalogue();
        let is_same_run = last.is_some_and(|it| it.catalogue().run == run);
        let last_staged = last.and_then(|it| it.catalogue().staged);
        let mut owned = Vec::new();
        for (number, Entry { state, places, signal, .. }) in self.inputs.entries.iter().enumerate()
        {
            let Some((reading, last)) = state.zip(last) else { continue };
            let mut watches = [None; 2];
            for &(port, place) in places.iter().filter(|_| is_same_run || !is_first_plan) {
                let watch = self.links[port].scanner().watch(place);
                match last_staged.filter(|&it| last.is_ahead(port) && it != staged.unwrap_or(run)) {
                    Some(plan) => self.shelved.extend(watch.map(|it| (number, (plan, it)))),
                    None => watches[last.port(port).instance as usize] = watch,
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
        self.notices.extend(self.inputs.update(inputs, self.host.ports().map(|it| &it.inputs)));
        self.notices.extend(self.streams.update(streams, self.host.ports().map(|it| &it.streams)));
        self.inputs.entries.iter_mut().for_each(|entry| entry.state = None);
        // An input that comes back has not been watched meanwhile.
        owned.retain(|&(number, ..)| !was_dropped[number] || self.is_dropped(Input(number)));
        if kept.is_none() {
            self.followed.ports.clear();
            self.restart_lamps(is_same_run)?;
        }
        let numbers = owned.iter().filter_map(|&(number, ..)| self.lock_number(number));
        self.owner.review(&numbers.collect())?;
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
        self.show(self.written);
        Ok(())
    }
}
