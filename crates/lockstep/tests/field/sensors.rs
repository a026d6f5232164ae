//! A driver that knows whether it has kept scanning. A busy machine may starve any driver, and then a
//! substitute is right.

use crate::support::{Sandbox, eventually};
use field::{Driver, Input, LEASE, Scan};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// An input fails a lease after its reading's has ended, less a trigger and its jitter.
const LAPSE: Duration = LEASE.saturating_mul(2).saturating_sub(Duration::from_millis(30));

enum Order {
    Train,
    /// The same in the next scan, whether or not the driver has its inputs.
    PassingTrain,
    /// For at least this long.
    Silence(Duration),
}

/// It reads 0 for its inputs, so the track is clear.
pub struct Sensors {
    /// Each one's sender is dropped after its scan.
    orders: Sender<(Order, Sender<()>)>,
    thread: JoinHandle<Duration>,
}

fn open(site: &Sandbox, dir: &str) -> Driver {
    eventually("the run starts", || Driver::open(&site.path(dir)).ok())
}

impl Sensors {
    pub fn start(site: &Sandbox, inputs: &str) -> Self {
        let driver = open(site, "run");
        let inputs = driver.inputs(inputs).unwrap();
        Self::scan(driver, move |_| inputs.clone())
    }

    /// It takes the inputs up as soon as its machine has them.
    pub fn start_in(site: &Sandbox, dir: &str, pattern: &str) -> Self {
        let pattern = pattern.to_owned();
        Self::scan(open(site, dir), move |driver| driver.inputs(&pattern).unwrap_or_default())
    }

    /// The same, but it names them in only one scan.
    pub fn name_once_in(site: &Sandbox, dir: &str) -> Self {
        let mut has_named = false;
        Self::scan(open(site, dir), move |driver| {
            let inputs = driver.inputs("*").ok().filter(|_| !has_named).unwrap_or_default();
            has_named |= !inputs.is_empty();
            inputs
        })
    }

    fn scan(
        mut driver: Driver,
        mut inputs: impl FnMut(&Driver) -> Vec<Input> + Send + 'static,
    ) -> Self {
        let (orders, ordered) = channel();
        let thread = thread::spawn(move || {
            let (mut last_began, mut longest, mut waiting) = (Instant::now(), Duration::ZERO, None);
            let mut has_inputs = false;
            loop {
                let order = ordered.recv_timeout(Duration::from_millis(10));
                let order = order.or_else(|error| waiting.take().ok_or(error));
                if let Ok((Order::Silence(length), _)) = &order {
                    thread::sleep(*length);
                }
                let is_ordered = matches!(order, Ok((Order::Train, _)));
                // A first scan shows no change.
                let is_passing = matches!(order, Ok((Order::PassingTrain, _)));
                let train = is_passing || is_ordered && has_inputs;
                let (began, mut scan) = (Instant::now(), Scan::begin());
                let inputs = inputs(&driver);
                inputs.iter().for_each(|&input| scan.set(input, train.into()));
                driver.write(&scan).unwrap();
                longest = longest.max(std::mem::replace(&mut last_began, began).elapsed());
                if matches!(order, Err(RecvTimeoutError::Disconnected)) {
                    return longest;
                } else if is_ordered && (!train || inputs.is_empty()) {
                    waiting = order.ok();
                }
                has_inputs = !inputs.is_empty();
            }
        });
        Self { orders, thread }
    }

    fn order(&self, order: Order) {
        let (ended, end) = channel();
        self.orders.send((order, ended)).unwrap();
        end.recv().unwrap_err();
    }

    /// For the next scan in which the driver has its inputs, which it waits for.
    pub fn see_train(&self) {
        self.order(Order::Train);
    }

    pub fn offer_train(&self) {
        self.order(Order::PassingTrain);
    }

    /// Returns once it has scanned again.
    pub fn fall_silent(&self, length: Duration) {
        self.order(Order::Silence(length));
    }

    /// Ends the driver, and gives the greatest age that a reading reached before the next.
    pub fn end(self) -> Duration {
        drop(self.orders);
        self.thread.join().unwrap()
    }

    /// Ends the driver. `tracks` is an export that was made while it ran.
    #[track_caller]
    pub fn assert_invented_no_train(self, tracks: &str) {
        let longest = self.end();
        assert!(
            !tracks.contains("true") || longest > LAPSE,
            "no reading got older than {longest:?}"
        );
    }
}
