//! The feeder process, which stands in for the track: it writes sensor cells from a file, from
//! random changes or from `set`. It keeps nothing, so it may crash like any other node.

pub mod api;
mod proofreader;
mod random;
mod sets;
pub mod spool;

use crate::Error;
use crate::clock::{Clock, Timer, since_boot};
use crate::fault::Fault;
use cells::NodeSide;
use port::Sealed;
use proofreader::Proofreader;
use protocol::{Feeder, FeederImage, Supply};
use random::Sensors;
use serde::{Deserialize, Serialize};
use spool::Spool;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use trace::{Column, TICK_MS};

/// In triggers.
const WIRING_CHECK_EVERY: u8 = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub image: FeederImage,
    pub run: u64,
    pub port: PathBuf,
    pub clock: Clock,
    /// At least the image's inputs, by their position among the model's.
    pub columns: BTreeMap<u32, Column>,
    pub source: Source,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    /// A file made by [`spool::Writer`].
    Spool(PathBuf),
    /// Sensors that change now and then, differently after every start.
    Random,
    /// Requests, as in [`api`].
    Set { network: Box<net::Network>, listen: SocketAddr },
}

/// Feeds until the process is ended.
pub fn run(config: Config) -> Result<(), Error> {
    let Config { image, run, port, clock, columns, source } = config;
    let column = |input| Ok((input, columns.get(&input).ok_or(Error::NoColumn(input))?.clone()));
    let columns = image.inputs().map(column).collect::<Result<BTreeMap<_, _>, Error>>()?;
    let port = Sealed::new(NodeSide::open(&port, &image.layout)?, &image.layout, run);
    let mut feeder = Feeder::new(&image);
    let mut timer = Timer::new(clock);
    let mut turns = (0..WIRING_CHECK_EVERY).cycle();
    let mut check = |feeder: &Feeder| {
        Fault::Tables.unless(turns.next() != Some(0) || feeder.is_wired_as(&image))
    };
    match source {
        Source::Spool(path) => {
            let (mut spool, mut copy) = (Spool::open(&path)?, Spool::open(&path)?);
            let ticks = copy.ticks();
            let is_true =
                |input, tick: Option<u64>, bits| tick.is_some_and(|it| copy.has(input, it, bits));
            let mut checked = Proofreader { port, image: image.clone(), is_true };
            let mut failure = None;
            loop {
                let mut value = |input, tick| {
                    spool.value(input, tick).map_err(|error| failure = Some(error)).ok()?
                };
                feeder.trigger(&mut checked, Supply::Rows(&mut value), since_boot());
                if let Some(error) = failure {
                    return Err(error.into());
                }
                checked.port.check_next();
                check(&feeder).and(Fault::Tables.unless(spool.ticks() == ticks))?;
                timer.wait();
            }
        }
        Source::Random => {
            let mut sensors = Sensors::new(columns.clone(), clock.period, rand::rng());
            let is_true = |input, _, bits| random::may_draw(&columns[&input].kind, bits);
            let mut checked = Proofreader { port, image: image.clone(), is_true };
            loop {
                let mut level = |input| sensors.read(input);
                feeder.trigger(&mut checked, Supply::Levels(&mut level), since_boot());
                sensors.advance();
                checked.port.check_next();
                check(&feeder)?;
                timer.wait();
            }
        }
        Source::Set { network, listen } => {
            let service = sets::SetService::new(feeder, port, columns, net::Client::new(&network)?);
            let server = net::Server::bind(&network, listen)?;
            let has_its_keys = server.key_check();
            server.spawn(service.routes()).map_err(Error::Thread)?;
            // With no caller waiting, one trigger a tick keeps the lease.
            let idle = Duration::from_secs_f64(TICK_MS / 1e3).saturating_sub(clock.period);
            let mut turns = (0..WIRING_CHECK_EVERY).cycle();
            loop {
                check(&service.machine().0)?;
                Fault::Tables.unless(
                    turns.next() != Some(0) || has_its_keys() && service.has_its_columns(),
                )?;
                timer.wait_at_least(if service.trigger() { Duration::ZERO } else { idle });
            }
        }
    }
}
