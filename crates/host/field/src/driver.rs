//! One driver, and the inputs that it owns. Its streams are in [`crate::lamps`].
//!
//! It has two channels, each with its own copy of everything that decides a value. Every call goes to both, and only
//! what they agree on reaches a cell or the caller.

use crate::catalogue::Signal;
use crate::opened::Scope;
use crate::{Error, Instance, Stream, channel_a, channel_b, since_boot, tape};
use cells::code::{Rotation, memory_routines};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// A field input, for the driver that gave it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Input(pub(crate) usize);

/// Readings that belong together. Those of one controller are latched at one tick.
#[derive(Clone, Debug)]
pub struct Scan([Readings; 2]);

/// One channel's copy of a scan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Readings {
    pub taken: Duration,
    pub values: Vec<(Input, u64)>,
}

impl Scan {
    /// Call it before reading the sensors: the lease and all ages count from here.
    pub fn begin() -> Self {
        Self([since_boot(); 2].map(|taken| Readings { taken, values: Vec::new() }))
    }

    pub fn set(&mut self, input: Input, bits: u64) {
        self.0.iter_mut().for_each(|readings| readings.values.push((input, bits)));
    }
}

/// One channel's copy of the signals' names and types.
pub(crate) trait Names {
    fn input(&self, name: &str) -> Result<Input, Error>;
    fn is_dropped(&self, input: Input) -> bool;
    fn input_signal(&self, input: Input) -> &Signal;
    fn stream_signal(&self, stream: Stream) -> &Signal;
}

/// Once its channels [have differed](Error::ChannelsDiffer), it takes no scan and gives no live value.
pub struct Driver {
    pub(crate) a: channel_a::Channel,
    pub(crate) b: channel_b::Channel,
    library: &'static Rotation,
    is_faulty: AtomicBool,
}

/// Makes one call on each channel of a driver, and gives both results.
macro_rules! each {
    ($driver:ident.$($call:tt)+) => {{
        let results = [$driver.a.$($call)+, $driver.b.$($call)+];
        $driver.note_agreement($crate::tape::finish());
        results
    }};
}

/// The same for a call that can fail. It gives the result on which they agree.
macro_rules! both {
    ($driver:ident.$($call:tt)+) => {
        $driver.soundness().and_then(|()| {
            let results = $crate::driver::each!($driver.$($call)+);
            $driver.agreed(results)
        })
    };
}

pub(crate) use {both, each};

impl Driver {
    /// `dir` is a run's directory or a host's data directory. Its controllers must have been
    /// started once, but need not run now: the driver joins each later start by itself.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        Self::open_instance(dir, None)
    }

    /// The same, and with an `instance` it serves only those of the controllers. Two drivers of a
    /// run on one machine then act as those of two hosts would.
    pub fn open_instance(dir: &Path, instance: Option<Instance>) -> Result<Self, Error> {
        Self::new([(); 2].map(|()| Scope::new(dir, instance)))
    }

    /// A new driver of the same instances, which need know only the signals with these names. It is
    /// cheap, so each device can have one.
    pub fn another(&self, names: impl IntoIterator<Item = String>) -> Result<Self, Error> {
        let (names, mut scopes) = (Vec::from_iter(names), [self.a.scope(), self.b.scope()]);
        scopes.iter_mut().for_each(|scope| scope.names = Some(names.clone().into()));
        Self::new(scopes)
    }

    /// What it was [opened](Self::open_instance) with.
    pub fn opened_on(&self) -> (PathBuf, Option<Instance>) {
        let Scope { dir, instance, .. } = self.a.scope();
        (dir, instance)
    }

    /// That of the plan that it has joined, as each channel has it.
    pub fn catalogues(&self) -> [&crate::catalogue::Catalogue; 2] {
        [self.a.catalogue(), self.b.catalogue()]
    }

    pub(crate) fn new([a, b]: [Scope; 2]) -> Result<Self, Error> {
        let (a, b) = (channel_a::Channel::new(a), channel_b::Channel::new(b));
        let is_faulty = AtomicBool::new(!tape::finish());
        Ok(Self { a: a?, b: b?, library: library()?, is_faulty })
    }

    /// The field input with exactly this name. The first scan that sets it makes it this driver's.
    pub fn input(&self, name: &str) -> Result<Input, Error> {
        both!(self.input(name))
    }

    /// The field inputs that a name, a record or array, or a prefix and `*` stands for.
    pub fn inputs(&self, pattern: &str) -> Result<Vec<Input>, Error> {
        both!(self.inputs(pattern))
    }

    /// Its name, type and safe value. A change of model may alter the range, or add constructors at
    /// the end, but bits keep their meaning for as long as the driver lives.
    ///
    /// # Panics
    /// If the channels differ about it, since then no bits have a sure meaning.
    pub fn input_signal(&self, input: Input) -> &Signal {
        self.same(self.names().map(|it| it.input_signal(input)))
    }

    /// As [`Self::input_signal`].
    pub fn stream_signal(&self, stream: Stream) -> &Signal {
        self.same(self.names().map(|it| it.stream_signal(stream)))
    }

    /// Whether a change of model has dropped it, so that its readings are ignored, whatever they are.
    pub fn is_dropped(&self, input: Input) -> bool {
        self.a.is_dropped(input) && self.b.is_dropped(input)
    }

    /// The signals in use that changes of model have dropped since the last call. The driver goes
    /// on: such an input's readings are ignored, and such a stream is not live. So it does
    /// after a catalogue that it cannot read.
    pub fn take_notices(&mut self) -> Vec<Error> {
        let [notices, _] = each!(self.take_notices());
        notices
    }

    /// Gives the controllers a scan, and renews the lease of every input that this driver has set.
    /// An input that is left out keeps its reading. After an error, the scan counts as [lost](Self::lose_scan).
    pub fn write(&mut self, Scan([a, b]): &Scan) -> Result<(), Error> {
        let outcome =
            self.count_scan([a, b], false).and_then(|_| self.show_scan([a.taken, b.taken]));
        outcome.inspect_err(|_| _ = self.lose_scan())
    }

    /// Takes a scan, which `follows` if the last has not been shown. No other call may come before [`Self::show_scan`].
    /// Returns whether another scan may.
    pub(crate) fn count_scan(
        &mut self,
        [a, b]: [&Readings; 2],
        follows: bool,
    ) -> Result<bool, Error> {
        self.soundness()?;
        let results = [self.a.count_scan(a, follows), self.b.count_scan(b, follows)];
        self.note_agreement(tape::finish());
        self.agreed(results)
    }

    /// Shows the controllers the last scan, which each channel knows to have been taken at its time or later.
    pub(crate) fn show_scan(&mut self, [a, b]: [Duration; 2]) -> Result<(), Error> {
        self.check_library()?;
        self.a.show_scan(a);
        self.b.show_scan(b);
        self.note_agreement(tape::finish());
        self.soundness()
    }

    /// For a scan that could not be read, and so may have changed any reading. The driver counts as silent from its
    /// last good scan until later scans have set each of its inputs again. Returns whether it has any.
    pub fn lose_scan(&mut self) -> bool {
        each!(self.lose_scan()).contains(&true)
    }

    pub(crate) fn names(&self) -> [&dyn Names; 2] {
        [&self.a, &self.b]
    }

    pub(crate) fn note_agreement(&self, agree: bool) {
        if !agree {
            self.is_faulty.store(true, Relaxed);
        }
    }

    /// Has the host count a fault against its machine, as this driver does by itself when it is dropped after its
    /// channels have differed. It may wait for the disk, so leave the lamps safe first.
    pub fn report_fault(&self) {
        let [a, b] = [self.a.scope().dir, self.b.scope().dir];
        if a == b {
            crate::faults::report(&a);
        }
    }

    /// Both channels copy and compare with the C library's routines. Call it once they have worked out what is to leave.
    pub(crate) fn check_library(&self) -> Result<(), Error> {
        self.note_agreement(self.library.is_intact());
        self.soundness()
    }

    pub(crate) fn soundness(&self) -> Result<(), Error> {
        if self.is_faulty.load(Relaxed) { Err(Error::ChannelsDiffer) } else { Ok(()) }
    }

    pub(crate) fn agreed<T: PartialEq>(&self, [a, b]: [Result<T, Error>; 2]) -> Result<T, Error> {
        self.note_agreement(a.as_ref().ok() == b.as_ref().ok());
        self.soundness().and(a)
    }

    fn same<'a>(&self, [a, b]: [&'a Signal; 2]) -> &'a Signal {
        if a != b {
            self.report_fault();
            panic!("{}", Error::ChannelsDiffer);
        }
        a
    }
}

/// As it was when this process opened its first driver.
fn library() -> Result<&'static Rotation, Error> {
    static LIBRARY: OnceLock<Rotation> = OnceLock::new();
    if let Some(known) = LIBRARY.get() {
        return Ok(known);
    }
    let routines =
        memory_routines().map_err(|cause| Error::File { path: "/proc/self/maps".into(), cause })?;
    Ok(LIBRARY.get_or_init(|| Rotation::new(routines, 1)))
}

impl Drop for Driver {
    fn drop(&mut self) {
        if self.soundness().is_err() {
            self.report_fault();
        }
    }
}
