//! The controller process: a timer and two ports. It has no socket, thread, lock or file beyond those,
//! and its loop allocates nothing and makes one system call, to sleep.

use crate::Error;
use crate::clock::{Clock, Timer, clock_identity, since_boot};
use crate::hold::{self, Hold};
use cells::{NodeSide, Observer};
use port::Sealed;
use protocol::field::FieldImage;
use protocol::health::Health;
use protocol::{Claim, Controller, ControllerImage, Witnessed};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Has a controller that leads ask for its other instance to be elected.
///
/// A process that has no handler yet ignores this signal, where most others would end it.
pub const RESIGN: Signal = Signal::URG;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub image: ControllerImage,
    pub run: u64,
    pub port: PathBuf,
    pub field: FieldImage,
    /// The port that it shares with drivers.
    pub field_port: PathBuf,
    pub clock: Clock,
    /// No stage fires this tick or a later one.
    pub tick_limit: Option<u64>,
    /// How much of its log was known to be committed when its host started.
    pub committed: Claim,
}

/// Fires at every trigger until the process is ended.
pub fn run(config: Config) -> Result<(), Error> {
    let Config { image, run, port, field, field_port, clock, tick_limit, committed } = config;
    let mut hold = Hold::beside(&port);
    // The port outlives a boot, and still holds the last one's word.
    let mut own = Observer::open(&port, &image.layout)?.sealed(&image.layout, run);
    let last = Health::sample(&mut own, image.health.clone());
    drop(own);
    let mut port = Sealed::new(NodeSide::open(&port, &image.layout)?, &image.layout, run);
    let mut controller =
        Controller::new(&image, rand::random(), tick_limit, Witnessed::new(committed, last));
    drop(image);
    let layout = field.shape().layout();
    let mut field_port = Sealed::new(NodeSide::open(&field_port, &layout)?, &layout, run);
    controller.connect(field, clock_identity().unwrap_or_else(rand::random));
    let resigns = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(RESIGN.as_raw(), resigns.clone()).expect("it may be handled");
    let must_look = Arc::new(AtomicBool::new(true));
    signal_hook::flag::register(hold::LOOK.as_raw(), must_look.clone()).expect("it may be handled");
    let mut timer = Timer::new(clock);
    loop {
        timer.wait_at(port.cells());
        port.cells().warm();
        port.warm();
        controller.warm();
        if resigns.swap(false, Ordering::Relaxed) {
            controller.resign();
        }
        let is_signalled = must_look.swap(false, Ordering::Relaxed);
        if is_signalled || hold.is_on() {
            controller.hold(hold.tick(is_signalled));
        }
        port.cells().begin_batch();
        controller.trigger(&mut port, Some(&mut field_port), timer.count(), since_boot);
        port.cells().end_batch();
        port.check_next();
        field_port.check_next();
    }
}
