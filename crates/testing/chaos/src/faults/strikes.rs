//! Carrying out one fault.

use super::Injector;
use crate::Result;
use crate::kinds::{Blow, Fault};
use crate::record::Event;
use crate::subject::Subject;
use deploy::{Role, api::Action};
use rand::prelude::*;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

/// The most neighbours that die with a controller.
const NEIGHBOURS: usize = 8;
/// A kill during recovery comes up to this long after the one before.
const RECOVERING: Duration = Duration::from_millis(120);

/// Long enough for the clients to call `status`.
const ASKED: Duration = Duration::from_millis(700);

impl Injector<'_> {
    /// A pause or a cut ends after `lasts`, in a later [`Injector::wait`].
    pub(super) fn strike(&mut self, fault: Fault, lasts: Duration) -> Result<()> {
        let at = self.clients.record.now();
        let victims = self.victims(fault);
        let all = &self.clients.manifest.nodes;
        let mut nodes = self.names(&victims);
        let Some(&first) = victims.first() else { return Ok(()) };
        if all[first].role == Role::Controller {
            self.clients.focus.store(first as u32, SeqCst);
        }
        // These choose their own victims, or hit no node.
        if (Fault::Restore..=Fault::PauseDriver).contains(&fault)
            || [Fault::FlipChecker, Fault::FlipSupervisor].contains(&fault)
        {
            nodes.clear();
        }
        self.clients.record.note(&Event::Fault { at, fault, nodes: nodes.clone() })?;
        match fault {
            Fault::EmptyDisk | Fault::OldDisk => self.swap_disk(first, fault == Fault::OldDisk),
            Fault::FullDisk => self.fill_disk(&nodes[0], lasts),
            Fault::DeleteLive | Fault::OverwriteLive => {
                self.tamper(first, fault == Fault::OverwriteLive)
            }
            Fault::OldZone => self.roll_back_zone(&victims),
            Fault::MixedDisk | Fault::DamagedDisk => self.spoil(first, fault == Fault::MixedDisk),
            Fault::PauseSupervisor => self.pause_supervisor(&nodes[0], lasts),
            Fault::DeletePorts => self.delete_ports(&nodes[0]),
            Fault::FlipChecker => self.flip_checker(),
            Fault::FlipSupervisor => self.flip_supervisor(),
            Fault::FlipFiles => self.flip_files(&nodes[0]),
            Fault::KillRun => self.kill_run(),
            Fault::PowerCut => self.cut_power(lasts),
            Fault::FailedFsync => self.fail_fsyncs(&nodes),
            Fault::Restore => self.restore(lasts),
            Fault::Rewind => self.rewind(),
            Fault::Change => self.change(lasts),
            Fault::KillDriver => self.hit_driver(None),
            Fault::PauseDriver => self.hit_driver(Some(2 * lasts)),
            _ if fault.damages().is_some() => self.damage(fault, &nodes[0]),
            _ if fault.is_takeover() => self.depose(fault, &victims, lasts),
            Fault::LoneRecorder => {
                let (lone, others) = nodes.split_at(1);
                self.subject.order(Action::Cut { outgoing: true, incoming: true }, lone)?;
                self.wait(ASKED)?;
                self.remedies.push((Instant::now() + ASKED, Action::Heal, lone.into()));
                self.deal(Blow::Pause, others.into(), ASKED)
            }
            Fault::KillInRecovery => nodes.chunks(1).try_for_each(|node| {
                self.subject.order(Action::Kill, node)?;
                let pause = RECOVERING.mul_f64(self.rng.random());
                self.wait(pause)
            }),
            _ => self.deal(fault.single().map_or(Blow::Kill, |(_, blow)| blow), nodes, lasts),
        }
    }

    pub(super) fn deal(&mut self, blow: Blow, nodes: Vec<String>, lasts: Duration) -> Result<()> {
        let action = blow.action(&mut self.rng);
        self.subject.order(action, &nodes)?;
        self.remedies.extend(blow.remedy().map(|remedy| (Instant::now() + lasts, remedy, nodes)));
        Ok(())
    }

    pub(super) fn kill_run(&mut self) -> Result<()> {
        self.clients.announce(None);
        self.subject.kill()?;
        self.resume_run(&[])
    }

    /// No client touches its directory until it is resumed.
    pub(super) fn stop_run(&mut self) -> Result<()> {
        self.clients.suspend();
        self.subject.stop(self.clients.program)
    }

    pub(super) fn resume_run(&mut self, excused: &[String]) -> Result<()> {
        self.remedies.clear();
        self.subject =
            Subject::start(self.clients.program, self.arguments, self.clients.record, excused)?;
        self.clients.announce(Some(self.subject.cluster.clone()));
        Ok(())
    }

    pub(super) fn names(&self, nodes: &[usize]) -> Vec<String> {
        nodes.iter().map(|&node| self.clients.manifest.nodes[node].name.clone()).collect()
    }

    /// Positions among the manifest's nodes.
    fn victims(&mut self, fault: Fault) -> Vec<usize> {
        let (nodes, neighbours, rng) =
            (&self.clients.manifest.nodes, &self.neighbours, &mut self.rng);
        let of = |role| (0..nodes.len()).filter(move |&node| nodes[node].role == role);
        if let Some((role, _)) = fault.single() {
            return of(role).choose(rng).into_iter().collect();
        }
        if let Some(is_victim) = fault.damages() {
            return (0..nodes.len())
                .filter(|&it| is_victim(nodes[it].role))
                .choose(rng)
                .into_iter()
                .collect();
        }
        let controller = rng.random_range(0..neighbours.len());
        let near = neighbours[controller].iter().map(|&neighbour| neighbour as usize);
        let zone = of(Role::Recorder).filter(|&node| nodes[node].zone == nodes[controller].zone);
        let segment = (0..nodes.len()).filter(|&it| nodes[it].segment == nodes[controller].segment);
        match fault {
            Fault::KillBusiest => {
                of(Role::Controller).max_by_key(|&it| neighbours[it].len()).into_iter().collect()
            }
            Fault::KillNeighbours => {
                [vec![controller], near.choose_multiple(rng, NEIGHBOURS)].concat()
            }
            Fault::KillHundred => of(Role::Controller).choose_multiple(rng, 100),
            Fault::KillInRecovery => {
                let helpers = near.choose(rng).into_iter().chain(zone.choose(rng));
                let second = helpers.chain([controller]).choose(rng).expect("there is one");
                vec![controller, second, controller]
            }
            Fault::KillZone | Fault::LoneRecorder | Fault::OldZone => {
                let mut seats: Vec<_> = zone.collect();
                seats.shuffle(rng);
                seats
            }
            Fault::PauseSupervisor | Fault::DeletePorts | Fault::FlipFiles => vec![controller],
            Fault::FailedFsync => {
                let count = rng.random_range(1..=3);
                zone.choose_multiple(rng, count)
            }
            Fault::KillAll | Fault::KillRun | Fault::PowerCut => (0..nodes.len()).collect(),
            Fault::KillSegment | Fault::PauseSegment | Fault::LoseSegment => segment.collect(),
            Fault::Switch if rng.random() => {
                segment.filter(|&it| nodes[it].role == Role::Controller).collect()
            }
            _ if fault.is_takeover() => vec![controller],
            _ => zone.choose(rng).into_iter().collect(),
        }
    }
}
