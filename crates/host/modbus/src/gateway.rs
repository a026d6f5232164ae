//! Serves the devices that the plan gives this host, and follows each change of them.

use crate::Error;
use crate::cycle::Cycle;
use crate::device::Device;
use crate::image::Cells;
use field::{Driver, Instance, since_boot};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinSet;

/// Beside the catalogue. A gateway locks a byte of it for each device and instance that it serves.
const LOCKS: &str = "field-gateways.lock";
const REVIEW: Duration = Duration::from_millis(5);

pub struct Options {
    /// The devices to serve, by their [names](crate::device_name). If there is none, it serves all.
    pub only: BTreeSet<String>,
    /// Where this host reaches a device, if not at its name.
    pub addresses: BTreeMap<String, String>,
    /// It hears of each device's troubles as they begin and end.
    pub tell: fn(String),
}

pub struct Gateway {
    /// It has no signals, and only follows the catalogue.
    driver: Driver,
    options: Options,
    /// The devices that it serves, as the catalogue had them. A task gives that text back when it ends.
    served: HashSet<String>,
    tasks: JoinSet<(String, Result<Duration, Error>)>,
    /// The start of the controllers whose devices it has all taken on.
    complete: Option<u64>,
    /// What it has said that it waits for.
    awaited: HashSet<String>,
}

impl Gateway {
    pub fn new(driver: &Driver, options: Options) -> Result<Self, Error> {
        let (served, tasks, complete, awaited) = Default::default();
        Ok(Self { driver: driver.another([])?, options, served, tasks, complete, awaited })
    }

    /// How many the plan gives this host just now.
    pub fn devices(&self) -> usize {
        self.driver.catalogues()[0].modbus.len()
    }

    /// Serves until `stop` is set or a driver fails, and leaves the lamps safe.
    pub async fn run(mut self, stop: Arc<AtomicBool>) -> Result<(), Error> {
        // A device that a change has altered is given up with its lamps lit.
        let (mut outcome, mut lit_until) = (Ok(()), Duration::ZERO);
        while !stop.load(Relaxed) || !self.tasks.is_empty() || since_boot() < lit_until {
            let reviewed = if stop.load(Relaxed) { Ok(()) } else { self.review(&stop) };
            let next = async {
                let Some(ended) = self.tasks.join_next().await else {
                    return std::future::pending().await;
                };
                ended.expect("a panic ends the process")
            };
            let ended = tokio::time::timeout(REVIEW, next).await.map_or(Ok(()), |(text, ended)| {
                self.served.remove(&text);
                self.complete = None;
                ended.map(|until| lit_until = lit_until.max(until))
            });
            outcome = outcome.and(reviewed).and(ended);
            stop.fetch_or(outcome.is_err(), Relaxed);
        }
        outcome
    }

    /// Takes new devices on, once the outdated ones have ended, since those may own their inputs.
    fn review(&mut self, stop: &Arc<AtomicBool>) -> Result<(), Error> {
        self.driver.sample()?;
        self.driver.take_notices().iter().for_each(|it| (self.options.tell)(it.to_string()));
        let [first, second] = self.driver.catalogues().map(|it| &it.modbus);
        let starts = Some(self.driver.starts());
        if self.complete == starts || self.served.iter().any(|it| !first.contains(it)) {
            return Ok(());
        }
        let Options { only, addresses, .. } = &self.options;
        let mut missing = BTreeSet::from_iter(only.iter().chain(addresses.keys()));
        let mut awaited = HashSet::new();
        let mut is_complete = true;
        for (text, copy) in first.iter().zip(second) {
            #[derive(Deserialize)]
            struct Named {
                server: String,
            }
            let Named { server } =
                serde_json::from_str(text).map_err(|_| Error::ChannelsDiffer("the map".into()))?;
            missing.remove(&server);
            let is_chosen = only.is_empty() || only.contains(&server);
            if !is_chosen || self.served.contains(text) {
                continue;
            }
            let Some(lock) = self.lock(&server)? else {
                awaited.insert(format!(
                    "{server}: waiting, since another gateway of this host serves it"
                ));
                is_complete = false;
                continue;
            };
            let (cells, plan) = Cells::new([text, copy], &self.driver, self.options.tell)?;
            let address = addresses.get(&server).unwrap_or(&server).clone();
            let device = Device::new(Cycle::new(plan, rand::random()), cells, address)?;
            let (text, stop) = (text.clone(), stop.clone());
            self.served.insert(text.clone());
            self.tasks.spawn(async move {
                let _lock = lock;
                (text, device.serve(stop).await)
            });
        }
        let none = first.is_empty().then(|| "no device".into());
        awaited
            .extend(missing.into_iter().map(|it| format!("no device {it}")).chain(none).map(|it| {
            format!(
                "waiting, since the plan gives this host {it}: give a map to `change` with --modbus"
            )
        }));
        awaited.difference(&self.awaited).cloned().for_each(self.options.tell);
        (self.awaited, self.complete) = (awaited, starts.filter(|_| is_complete));
        Ok(())
    }

    /// None while another gateway serves the device. Two would keep its line busy for longer than its map allows.
    fn lock(&self, server: &str) -> Result<Option<File>, Error> {
        let (dir, instance) = self.driver.opened_on();
        let (path, hash) =
            (dir.join(LOCKS), BuildHasherDefault::<DefaultHasher>::default().hash_one(server));
        let sides = [Instance::Home, Instance::Standby].into_iter();
        let mut bytes = sides
            .filter(|&it| instance.is_none_or(|own| own == it))
            .map(|it| (hash as u32) << 1 | it as u32);
        let file = File::options().append(true).create(true).mode(0o600).open(&path);
        let locked = file.and_then(|file| {
            let has_all = bytes.try_fold(true, |all, byte| {
                cells::lock::try_lock(&file, byte).map(|it| all && it)
            })?;
            Ok(has_all.then_some(file))
        });
        Ok(locked.map_err(|cause| field::Error::File { path, cause })?)
    }
}
