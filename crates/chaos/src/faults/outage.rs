//! Holding one controller down, and recording where every stream gets to.

use super::Injector;
use crate::Result;
use crate::record::{Event, Outage, Sample};
use crate::session::await_some;
use deploy::api::Action;
use rand::prelude::*;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, slice, thread};

impl Injector<'_> {
    /// False if the cluster got stuck.
    pub(super) fn outage(&mut self, time: Duration) -> Result<bool> {
        let manifest = &self.clients.manifest;
        let sensed = manifest.inputs.choose(&mut self.rng).map(|input| input.controller);
        let controller = sensed.unwrap_or(0);
        let name = &manifest.nodes[controller as usize].name;
        eprintln!("holding {name} down for {} s", time.as_secs_f64());
        self.clients.focus.store(controller, SeqCst);
        self.subject.order(Action::Hold, slice::from_ref(name))?;
        let [midway, end] = [(); 2].map(|()| {
            thread::sleep(time / 2);
            self.sample(name)
        });
        let mut committed = Vec::new();
        for (number, input) in manifest.inputs.iter().enumerate() {
            if input.controller == controller {
                let trace =
                    self.clients.program.text("export", &["--inputs", &input.column.name])?;
                committed.push((number, trace.lines().skip(1).count() as u64));
            }
        }
        let outage = Outage { controller, midway: midway?, end: end?, committed };
        self.clients.record.note(&Event::Outage(outage))?;
        self.subject.order(Action::Restart, slice::from_ref(name))?;
        self.heal()
    }

    fn sample(&self, held: &String) -> Result<Sample> {
        await_some("the recorders vouch for every stream", || {
            let (at, status) = (self.clients.record.now(), self.clients.program.status()?);
            let pages = status.nodes.iter().filter_map(|node| private_pages(node.pid?));
            let memory_bytes = pages.sum::<u64>() * rustix::param::page_size() as u64;
            let (saved, is_blamed) = (status.saved(), status.blames(held));
            Ok(saved.iter().all(Option::is_some).then_some(Sample {
                at,
                saved,
                is_blamed,
                memory_bytes,
            }))
        })
    }
}

fn private_pages(pid: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut pages = text.split(' ').skip(1).map(|field| field.parse::<u64>().ok());
    let (resident, shared) = (pages.next()??, pages.next()??);
    resident.checked_sub(shared)
}
