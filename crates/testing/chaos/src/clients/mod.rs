//! The load: one `watch` of every stream, many `set`s, and `status` and `export` in turn.

mod auditor;
mod driver;
mod gateways;
mod setter;
mod trains;
mod watcher;

pub use setter::draw;

use crate::options::Options;
use crate::program::Program;
use crate::record::{Event, Record, Time};
use crate::wait::await_some;
use crate::{Driven, Error, Result, vitals};
use deploy::{Cluster, InputMode, Manifest};
use net::lock;
use std::process::Child;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

const POLL: Duration = Duration::from_millis(10);
/// The time between two readings of a calm cluster's health.
const VITALS: Duration = Duration::from_secs(2);
/// Start-up is over once every stream has saved what its bound allows in this time.
const WARM_UP: Duration = Duration::from_secs(2);
/// Stands for the next tick of a stream that has stopped for good.
const STOPPED: u64 = u64::MAX;

pub struct Clients<'a> {
    pub program: &'a Program,
    pub record: &'a Arc<Record>,
    pub manifest: Manifest,
    pub driven: Driven,
    /// The process of each driver, until it is reaped.
    drivers: Mutex<Vec<Option<u32>>>,
    committed: Mutex<trains::Committed>,
    /// Is read by each command that would open the disks of a stopped run.
    disks: RwLock<()>,
    /// The controller that the latest fault hit. Some `set`s go there.
    pub focus: AtomicU32,
    /// The present start of the run; none between two.
    cluster: Mutex<Option<Arc<Cluster>>>,
    /// For each stream, the first tick that no `watch` has shown.
    next: Vec<AtomicU64>,
    /// When some stream last came back from a stall.
    last_stall: AtomicU64,
    watch: Mutex<Option<Child>>,
    is_watching: AtomicBool,
    /// Whether the present start may end at any moment, unannounced.
    may_end: AtomicBool,
    /// How many clients other than the watcher are still at work.
    busy: AtomicUsize,
    is_ending: AtomicBool,
}

impl<'a> Clients<'a> {
    pub fn new(
        program: &'a Program,
        record: &'a Arc<Record>,
        cluster: Arc<Cluster>,
        from: u64,
    ) -> Self {
        let manifest = cluster.manifest.clone();
        Self {
            program,
            record,
            next: manifest.streams.iter().map(|_| from.into()).collect(),
            manifest,
            driven: Driven::default(),
            drivers: Mutex::default(),
            committed: Mutex::default(),
            disks: RwLock::default(),
            focus: 0.into(),
            cluster: Some(cluster).into(),
            last_stall: 0.into(),
            watch: None.into(),
            is_watching: true.into(),
            may_end: false.into(),
            busy: 0.into(),
            is_ending: false.into(),
        }
    }

    /// Runs the clients for as long as `act` takes.
    pub fn during(&self, options: &Options, act: impl FnOnce() -> Result<()>) -> Result<()> {
        let takes_sets = self.cluster().is_some_and(|it| it.settings.inputs == InputMode::Manual);
        let has_inputs = self.manifest.inputs.len() > self.driven.inputs.len();
        let setters = if takes_sets && has_inputs { options.setters } else { 0 };
        let held: Vec<_> =
            self.manifest.inputs.iter().map(|it| it.column.kind.zero().into()).collect();
        self.busy.store(setters as usize + 1 + usize::from(self.driven.has_trains), SeqCst);
        thread::scope(|scope| {
            let work = |number| {
                let (seed, held) = (options.seed ^ u64::from(number + 1) << 32, &held);
                scope.spawn(move || {
                    let outcome = match number {
                        0 => auditor::run(self, seed),
                        _ => setter::run(self, held, seed, number % 4 == 0),
                    };
                    self.busy.fetch_sub(1, SeqCst);
                    outcome
                })
            };
            let mut threads: Vec<_> = (0..=setters).map(work).collect();
            threads.push(scope.spawn(|| {
                let outcome = watcher::run(self);
                self.is_watching.store(false, SeqCst);
                outcome
            }));
            if self.driven.has_trains {
                threads.push(scope.spawn(|| gateways::run(self, options.seed)));
                threads.push(scope.spawn(|| {
                    let outcome = trains::count(self);
                    self.busy.fetch_sub(1, SeqCst);
                    outcome
                }));
            } else if !self.driven.is_empty() {
                threads.push(scope.spawn(|| driver::run(self, options.seed)));
            }
            let outcome = act();
            self.is_ending.store(true, SeqCst);
            let _ = lock(&self.watch).as_mut().map(Child::kill);
            let joined: Result<Vec<()>> =
                threads.into_iter().map(|it| it.join().expect("no client panics")).collect();
            joined.and(outcome)
        })
    }

    /// Tells the clients that the run is about to end, or has started again.
    pub fn announce(&self, cluster: Option<Arc<Cluster>>) {
        *lock(&self.cluster) = cluster;
        self.may_end.store(false, SeqCst);
    }

    /// Excuses a `watch` that ends before the next announcement. All clients go on, and all their answers are judged.
    pub fn foretell_end(&self) {
        self.may_end.store(true, SeqCst);
    }

    /// Announces the end, and waits until no client is at work on the run's directory.
    pub fn suspend(&self) {
        self.announce(None);
        while self.disks.try_write().is_err() {
            let _ = lock(&self.watch).as_mut().map(Child::kill);
            thread::sleep(POLL);
        }
    }

    /// Keeps this start from being suspended, unless it is over.
    fn visit(&self, start: &Arc<Cluster>) -> Option<RwLockReadGuard<'_, ()>> {
        Some(self.disks.read().expect("no client panics")).filter(|_| self.goes_on(start))
    }

    /// The drivers are numbered round and round. Does nothing between two lives of that one.
    pub fn with_driver(
        &self,
        number: usize,
        act: impl FnOnce(u32) -> io::Result<()>,
    ) -> io::Result<()> {
        let drivers = lock(&self.drivers);
        drivers.iter().cycle().nth(number).copied().flatten().map_or(Ok(()), act)
    }

    /// Waits out the start-up, and then leaves the cluster alone. False if it never started.
    pub fn calm(&self, options: &Options, is_local: bool) -> Result<bool> {
        if !self.recover(WARM_UP)? {
            return Ok(false);
        }
        let (from, to) = match options.is_calm {
            true => self.follow_vitals(options.calm, is_local)?,
            false => self.leave_alone(options.calm),
        };
        self.record.note(&Event::Phase { from, to, fault: None })?;
        Ok(true)
    }

    /// Lets time pass, with a reading of the cluster's health at its start, its end and between.
    fn follow_vitals(&self, time: Duration, is_local: bool) -> Result<(Time, Time)> {
        eprintln!("recording a calm of {} s", time.as_secs_f64());
        let (from, end) = (self.record.now(), Instant::now() + time);
        loop {
            let left = end.saturating_duration_since(Instant::now());
            self.record.note(&Event::Vitals(vitals::read(self.program, self.record, is_local)?))?;
            if left.is_zero() {
                return Ok((from, self.record.now()));
            }
            thread::sleep(left.min(VITALS));
        }
    }

    /// Lets time pass, and says from when to when.
    pub fn leave_alone(&self, time: Duration) -> (Time, Time) {
        eprintln!("recording for {} s", time.as_secs_f64());
        let from = self.record.now();
        thread::sleep(time);
        (from, self.record.now())
    }

    /// Waits until every stream has saved what its bound allows in `time`. False if one never does.
    pub fn recover(&self, time: Duration) -> Result<bool> {
        self.recover_without(time, None)
    }

    pub fn recover_without(&self, time: Duration, without: Option<String>) -> Result<bool> {
        let ticks = (self.manifest.bound_hz * time.as_secs_f64()).ceil() as u64;
        let from = self.record.now();
        // The watcher may be in the midst of lines that came before `from`.
        thread::sleep(POLL);
        let goals: Vec<_> = self.next().map(|next| next.saturating_add(ticks + 1)).collect();
        let has_moved = || self.next().zip(&goals).all(|(next, &goal)| next >= goal);
        let moved = await_some("the streams move", || Ok(has_moved().then_some(()))).is_ok();
        self.record.note(&Event::Recovery { from, to: self.record.now(), ticks, without })?;
        if !moved {
            self.program.describe_stall(self.record);
        }
        Ok(moved)
    }

    /// Waits, up to `limit`, until no stall has been seen for `quiet`. Stalls travel along a model.
    pub fn settle(&self, quiet: Duration, limit: Duration) {
        let began = Instant::now();
        let since_stall = || self.record.now().saturating_sub(self.last_stall.load(SeqCst));
        while since_stall() < quiet.as_micros() as Time && began.elapsed() < limit {
            thread::sleep(POLL);
        }
    }

    /// Ends all but the `watch`, which is free to end with its run.
    pub fn wind_down(&self) {
        self.is_ending.store(true, SeqCst);
        while self.busy.load(SeqCst) > 0 {
            thread::sleep(POLL);
        }
    }

    pub fn await_watch(&self) -> Result<()> {
        await_some("`watch` ends with its run", || {
            Ok((!self.is_watching.load(SeqCst)).then_some(()))
        })
    }

    fn cluster(&self) -> Option<Arc<Cluster>> {
        lock(&self.cluster).clone()
    }

    /// The present start, once there is one; none when the clients are to end.
    fn await_cluster(&self) -> Option<Arc<Cluster>> {
        while !self.is_ending.load(SeqCst) {
            match self.cluster() {
                Some(cluster) => return Some(cluster),
                None => thread::sleep(POLL),
            }
        }
        None
    }

    fn goes_on(&self, start: &Arc<Cluster>) -> bool {
        !self.is_ending.load(SeqCst) && self.cluster().is_some_and(|it| Arc::ptr_eq(&it, start))
    }

    pub fn is_running(&self, stream: usize) -> bool {
        self.next[stream].load(SeqCst) != STOPPED
    }

    /// For each stream, the first tick that no `watch` has shown.
    pub fn next(&self) -> impl Iterator<Item = u64> {
        self.next.iter().map(|next| next.load(SeqCst))
    }

    /// The first tick that some stream has not shown; none once all have stopped.
    fn slowest(&self) -> Option<u64> {
        self.next().filter(|&next| next != STOPPED).min()
    }

    /// Notes a command's refusal, and passes on any other error.
    pub fn excuse(&self, error: Error) -> Result<()> {
        let Error::Command { .. } = error else { return Err(error) };
        self.record.note(&Event::Unanswered { at: self.record.now(), message: error.to_string() })
    }
}
