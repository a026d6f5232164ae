//! Saved values for many clients, for which each signal is read from the recorders once.
//!
//! ```text
//! recorders --readers--> a Slot for each wanted signal --> Subscription --> HTTP, OPC UA
//!          \--catch_up, for ticks that the slot lacks------/
//! ```
//!
//! Nothing here waits for a client. A slot holds the last few seconds, and a subscription that falls behind
//! those fails with [`Error::Slow`]. Its [`Cursor`] resumes it, in this process or another.

mod beginning;
mod catch_up;
mod cursor;
mod line;
mod news;
mod readers;
mod slot;
mod subscription;

pub use crate::watch::Sample;
pub use cursor::Cursor;
pub use news::News;
pub use subscription::Subscription;

use crate::signal::{self, Choice, Key, Signal};
use crate::{Error, watch};
use deploy::{Cluster, Imprint};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const MOST_TICKS: usize = 1_500;

/// It follows the run in one directory through its changes and starts. It asks nothing while nobody subscribes.
#[derive(Clone)]
pub struct Feed(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    opening: Arc<tokio::sync::Mutex<()>>,
    model: tokio::sync::watch::Sender<Option<Arc<Model>>>,
    demand: readers::Demand,
    seats: Arc<tokio::sync::Semaphore>,
}

/// One plan, at one start.
pub struct Model {
    pub cluster: Cluster,
    imprint: Imprint,
    numbers: HashMap<String, u32>,
}

impl Model {
    /// The outputs, and then the inputs.
    pub fn signals(&self) -> impl Iterator<Item = Signal> {
        signal::present(&self.cluster.manifest).map(Signal::new)
    }

    /// The signal of this name as this model has it, and its zone.
    fn find(&self, (side, name): Key) -> Option<(Signal, u32)> {
        let (manifest, &number) = (&self.cluster.manifest, self.numbers.get(name)?);
        let found = watch::Legend { manifest, former: &[] }.signal(number);
        (found.side == side).then_some((found, signal::place(manifest, number)?.1))
    }

    fn plan(&self) -> u64 {
        self.cluster.manifest.run
    }

    /// Whether it has that plan, or has taken over from it.
    fn follows(&self, plan: u64) -> bool {
        plan == self.plan() || self.cluster.past.plans().contains(&plan)
    }
}

#[derive(Clone, Debug)]
pub struct Request {
    /// As [`watch::Options::streams`] and [`watch::Options::inputs`].
    pub names: Vec<String>,
    pub inputs: bool,
    /// None for each signal's last saved tick.
    pub from: Option<u64>,
    /// The tick after the last one wanted.
    pub to: Option<u64>,
    /// Of a subscription to the same names. It outranks `from`.
    pub after: Option<Cursor>,
    /// Leaves out a value that equals the one before, unless only one of them is a substitute.
    pub changes: bool,
    pub stall_after: Duration,
    /// With this, [`News::Aged`] comes before each signal's first value, and wherever the age crosses it.
    pub max_age: Option<Duration>,
}

impl Default for Request {
    fn default() -> Self {
        let (names, inputs, from, to, after, changes, max_age) = Default::default();
        let stall_after = watch::Options::default().stall_after;
        Self { names, inputs, from, to, after, changes, stall_after, max_age }
    }
}

impl Request {
    fn choice(&self) -> Choice<'_> {
        Choice { patterns: &self.names, inputs: self.inputs }
    }
}

impl Feed {
    pub fn new(dir: &Path) -> Self {
        Self::keeping(dir, MOST_TICKS)
    }

    /// One that keeps at most so many ticks of each signal for slow subscriptions.
    pub fn keeping(dir: &Path, ticks: usize) -> Self {
        Self(Arc::new(Shared {
            dir: dir.into(),
            opening: Arc::default(),
            model: Default::default(),
            demand: readers::Demand::new(ticks),
            seats: Arc::new(tokio::sync::Semaphore::new(catch_up::SEATS)),
        }))
    }

    /// What the directory holds now.
    pub async fn model(&self) -> Result<Arc<Model>, deploy::Error> {
        if let Some(model) = self.known_model() {
            return Ok(model);
        }
        let (turn, feed) = (self.0.opening.clone().lock_owned().await, self.clone());
        let open = tokio::task::spawn_blocking(move || (feed.open(), drop(turn)).0);
        open.await.expect("opening does not panic")
    }

    /// The same, outside a runtime.
    pub fn model_blocking(&self) -> Result<Arc<Model>, deploy::Error> {
        let _turn = self.0.opening.blocking_lock();
        self.open()
    }

    fn known_model(&self) -> Option<Arc<Model>> {
        let model = self.0.model.borrow().clone();
        model.filter(|it| it.imprint == Imprint::of(&self.0.dir))
    }

    fn open(&self) -> Result<Arc<Model>, deploy::Error> {
        if let Some(model) = self.known_model() {
            return Ok(model);
        }
        let (imprint, cluster) = (Imprint::of(&self.0.dir), Cluster::open(&self.0.dir)?);
        let numbers = signal::present(&cluster.manifest).map(|it| it.1.name.clone()).zip(0..);
        let model = Arc::new(Model { numbers: numbers.collect(), imprint, cluster });
        if self.0.model.borrow().as_ref().is_some_and(|old| !model.follows(old.plan())) {
            self.0.demand.forget_all();
        }
        self.0.model.send_replace(Some(model.clone()));
        Ok(model)
    }

    /// Without a first tick or a cursor, it fails if no recorder can say where to begin. Signals whose
    /// recorders are out stall at tick 0, and begin at their latest once those answer.
    pub async fn subscribe(&self, request: Request) -> Result<Subscription, Error> {
        beginning::subscribe(self, request).await
    }
}
