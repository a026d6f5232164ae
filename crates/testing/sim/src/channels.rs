//! Controllers with two channels, on machines that compute wrongly.
//!
//! On a sound machine the two channels do just what one does, so other scenarios run one, at half the cost.

use crate::Cluster;
use crate::boot::Machine;
use crate::medium::SimCells;
use comparator::{Boot, Comparator, Fault, Host, Job, Loaded};
use defects::{Defect, Flip};
use node::clock::Schedule;
use port::{Cells, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// What is wrong with an instance's machine, and what the instance has found.
#[derive(Clone, Debug, Default)]
pub struct Hardware {
    pub defect: Option<Defect>,
    /// Until it has happened.
    pub flip: Option<Flip>,
    pub is_marked_faulty: bool,
    /// Each has ended a boot.
    pub found: Vec<Fault>,
}

impl Hardware {
    pub(crate) fn compute<T>(&mut self, work: impl FnOnce() -> T) -> T {
        defects::with(self.defect, || defects::with_flip(&mut self.flip, work))
    }
}

#[derive(Clone)]
pub struct Channels {
    pub comparator: Comparator,
    /// What the outgoing cells of each port hold.
    shown: [BTreeMap<usize, Vec<u8>>; 2],
}

/// A port whose outgoing cells can be read back. The field port has no medium, and no driver either.
struct Memory<'a> {
    carried: Option<&'a mut SimCells>,
    shown: &'a mut BTreeMap<usize, Vec<u8>>,
}

impl Cells for Memory<'_> {
    fn changed(&self, cell: usize) -> bool {
        self.carried.as_ref().is_some_and(|it| it.changed(cell))
    }

    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        self.carried.as_mut().map_or(0, |it| it.read(cell, into))
    }

    fn write(&mut self, cell: usize, bytes: &[u8]) {
        allocation_counter::opt_out(|| drop(self.shown.insert(cell, bytes.into())));
        self.carried.iter_mut().for_each(|it| it.write(cell, bytes));
    }

    fn read_back(&self, cell: usize, into: &mut [u8]) -> usize {
        let bytes = self.shown.get(&cell).map_or(&[][..], Vec::as_slice);
        into[..bytes.len()].copy_from_slice(bytes);
        bytes.len()
    }
}

struct Moment(Duration, u64);

impl Host for Moment {
    fn now(&self) -> Duration {
        self.0
    }

    fn timer_ns(&self) -> u64 {
        self.1
    }

    fn is_shared_code_intact(&mut self) -> bool {
        true
    }
}

impl Channels {
    fn new(job: &Job, nonce: u64, schedule: &Schedule) -> Self {
        let job = postcard::to_stdvec(job).expect("a job serializes");
        let blank = Memory { carried: None, shown: &mut BTreeMap::new() };
        let boot = Boot { nonce, timetable: schedule.timetable() };
        let loaded = Loaded::new([&job; 2], boot, [&blank; 2]);
        let comparator = loaded.and_then(|it| it.begin([&[0]; 2])).expect("a job decodes");
        Self { comparator, shown: Default::default() }
    }

    pub(crate) fn trigger(
        &mut self,
        cells: &mut SimCells,
        hardware: &mut Hardware,
        (count, now, timer_ns): (u64, Duration, u64),
    ) -> Result<(), Fault> {
        let [shown, field] = &mut self.shown;
        let ports = [
            &mut Memory { carried: Some(cells), shown },
            &mut Memory { carried: None, shown: field },
        ];
        self.comparator.mark_faulty(hardware.is_marked_faulty);
        hardware.compute(|| self.comparator.trigger(ports, count, &mut Moment(now, timer_ns)))
    }
}

impl Cluster {
    /// Replaces an instance's boot, if it has one, by a boot with two channels and no drivers.
    pub fn start_with_two_channels(&mut self, instance: NodeId) {
        self.kill(instance);
        self.start(instance);
        let image = self.image(instance).clone();
        let job = Job {
            committed: self.noted[image.controller as usize],
            image,
            field: self.field_image(instance, |_| Default::default()),
            run: self.seal_of(instance),
            tick_limit: self.tick_limit,
        };
        let nonce = rand::Rng::random(&mut self.random);
        let boot = self.boots[self.newest[&instance]].as_mut().expect("it has just started");
        boot.machine = Machine::Channels(Box::new(Channels::new(&job, nonce, &boot.schedule)));
    }

    /// It strikes an instance with one channel too, and lasts through restarts.
    pub fn hardware(&mut self, instance: NodeId) -> &mut Hardware {
        self.hardware.entry(instance).or_default()
    }
}
