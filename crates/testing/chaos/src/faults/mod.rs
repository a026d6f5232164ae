//! A campaign of faults: each kind alone, then long outages, then storms of many at once.
//!
//! The seed fixes the faults, their victims and their spacing. Where they land in the protocol is
//! up to the machine.

mod changes;
mod disks;
mod hardware;
mod host;
mod lost_writes;
mod outage;
mod restores;
mod strikes;
mod takeovers;

use crate::Result;
use crate::clients::Clients;
use crate::kinds::{ALONE, Fault};
use crate::options::{Launch, Options};
use crate::program::{self, Shadow};
use crate::record::Event;
use crate::shape::Shape;
use crate::subject::Subject;
use deploy::api::Action;
use rand::prelude::*;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Child;
use std::thread;
use std::time::{Duration, Instant};

/// The faults in one storm, the longest time between two, and the longest that one lasts.
const STORM: u32 = 30;
const STORM_GAP: Duration = Duration::from_millis(60);
const STORM_FAULT: Duration = Duration::from_millis(400);
/// After a fault or a storm, every stream must save what its bound allows in this time.
const STRETCH: Duration = Duration::from_millis(300);
const SETTLING: Duration = Duration::from_millis(1_500);

pub struct Campaign {
    pub kinds: Vec<Fault>,
    /// Whether the user chose them.
    pub is_chosen: bool,
    /// How often each kind is timed alone.
    pub rounds: u32,
    /// How long each of the outages lasts; zero for none.
    pub outage: Duration,
    /// How many faults come in storms.
    pub faults: u32,
}

impl Campaign {
    pub fn is_empty(&self) -> bool {
        self.rounds == 0 && self.outage.is_zero() && self.faults == 0
    }

    /// The kinds that storms draw from.
    fn mix(&self) -> Vec<Fault> {
        self.kinds.iter().copied().filter(|it| self.is_chosen || !it.is_by_request()).collect()
    }
}

pub struct Injector<'a> {
    pub subject: Subject,
    clients: &'a Clients<'a>,
    arguments: &'a [OsString],
    plan_arguments: &'a [OsString],
    links: BTreeSet<(u32, u32)>,
    neighbours: Vec<BTreeSet<u32>>,
    /// Where old copies of disks are kept.
    attic: PathBuf,
    rng: StdRng,
    /// Orders that end a pause or a cut, and when each is due.
    remedies: Vec<(Instant, Action, Vec<String>)>,
    /// For each zone, the recorder whose disk was swapped, until it is seen to serve.
    merging: Vec<Option<String>>,
    /// Copies of all disks, each from one moment of this history or of an abandoned one.
    states: Vec<PathBuf>,
    /// How long the first change of plan took.
    change_takes: Option<Duration>,
}

impl<'a> Injector<'a> {
    pub fn new(
        subject: Subject,
        clients: &'a Clients<'a>,
        launch: &'a Launch,
        shape: &Shape,
        options: &Options,
    ) -> Self {
        let manifest = &clients.manifest;
        let controllers = manifest.nodes.iter().filter(|it| it.role == deploy::Role::Controller);
        Self {
            subject,
            clients,
            arguments: &launch.arguments,
            plan_arguments: &launch.plan_arguments,
            states: Vec::new(),
            change_takes: None,
            links: shape.links(),
            neighbours: shape.neighbours(controllers.count()),
            attic: options.out.join("old-disks"),
            rng: StdRng::seed_from_u64(options.seed),
            remedies: Vec::new(),
            merging: vec![None; manifest.zones.len()],
        }
    }

    /// False if the cluster got stuck, which ends the campaign.
    pub fn conduct(&mut self, campaign: &Campaign, shadows: &[Shadow]) -> Result<bool> {
        let record = self.clients.record;
        for &fault in campaign.kinds.iter().filter(|_| campaign.rounds > 0) {
            eprintln!("alone: {fault}");
            for _ in 0..campaign.rounds {
                let from = record.now();
                self.strike(fault, ALONE)?;
                if !self.heal()? {
                    return Ok(false);
                }
                self.clients.settle(STRETCH, SETTLING);
                record.note(&Event::Phase { from, to: record.now(), fault: Some(fault) })?;
            }
        }
        let time = campaign.outage;
        if !(time.is_zero()
            || self.outage(time)? && self.starve(time)? && self.orphan(time, shadows)?)
        {
            return Ok(false);
        }
        let mix = campaign.mix();
        for done in 1..=campaign.faults {
            let &fault =
                mix.choose_weighted(&mut self.rng, |it| it.weight()).expect("a mix has a kind");
            let [lasts, gap] = [STORM_FAULT, STORM_GAP].map(|most| most.mul_f64(self.rng.random()));
            self.strike(fault, lasts)?;
            self.wait(gap)?;
            if done % (10 * STORM) == 0 {
                eprintln!("storms: {done} of {} faults", campaign.faults);
            }
            if (done % STORM == 0 || done == campaign.faults) && !self.heal()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Lets time pass, and ends the faults that are due.
    fn wait(&mut self, time: Duration) -> Result<()> {
        let end = Instant::now() + time;
        self.remedies.sort_by_key(|&(due, ..)| std::cmp::Reverse(due));
        while let Some((due, action, nodes)) = self.remedies.pop_if(|(due, ..)| *due <= end) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.subject.order(action, &nodes)?;
        }
        thread::sleep(end.saturating_duration_since(Instant::now()));
        Ok(())
    }

    /// Lets time pass until a command has ended, and gives its failure, if any.
    fn await_command(&mut self, name: &str, mut command: Child) -> Result<Result<()>> {
        let ended = program::in_background(name, &mut command);
        crate::wait::await_some(&format!("`{name}` ends"), || {
            self.wait(Duration::ZERO)?;
            Ok(command.try_wait()?)
        })
        .map(ended)
        .inspect_err(|_| drop(command.kill()))
    }

    fn await_remedies(&mut self) -> Result<()> {
        let last = self.remedies.iter().map(|&(due, ..)| due).max();
        last.map_or(Ok(()), |last| self.wait(last.saturating_duration_since(Instant::now())))
    }

    /// Lets every fault end, and waits for the recorders and the streams.
    fn heal(&mut self) -> Result<bool> {
        self.await_remedies()?;
        let moved = self.clients.recover(STRETCH)?;
        if moved {
            self.await_recorders()?;
        }
        Ok(moved)
    }
}
