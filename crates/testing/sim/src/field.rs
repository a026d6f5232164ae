//! Drivers in the simulator. Each instance of a controller has a machine of its own, whose clock and
//! field cells outlast its boots.

use crate::Cluster;
use crate::boot::{Boot, Machine};
use crate::transcript::{Place, Transcript};
use allocation_counter::opt_out;
use node::clock::Schedule;
use planner::Conditions;
use port::{NodeId, Port};
use protocol::field::{
    Bell, Declared, FieldImage, Finding, Pulse, Role, Saved, Scanner, Watch, Written, feeder_lease,
    sample_findings, sample_links, sample_outputs, sample_role,
};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;
use std::time::Duration;

pub(crate) type Samples = Rc<RefCell<BTreeMap<usize, Rc<[u8]>>>>;

/// One side of a machine's field cells.
pub(crate) struct Side {
    incoming: Samples,
    outgoing: Samples,
    sampled: BTreeMap<usize, Rc<[u8]>>,
    recalled: Option<Rc<[u8]>>,
    /// Only on the controller's side.
    transcript: Option<(NodeId, Rc<Transcript>)>,
}

impl Side {
    fn new(incoming: &Samples, outgoing: &Samples) -> Self {
        let (incoming, outgoing) = (incoming.clone(), outgoing.clone());
        Self { incoming, outgoing, sampled: BTreeMap::new(), recalled: None, transcript: None }
    }
}

impl Port for Side {
    fn changed(&self, cell: usize) -> bool {
        self.incoming.borrow().get(&cell) != self.sampled.get(&cell)
    }

    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        let sample = self.incoming.borrow().get(&cell)?.clone();
        opt_out(|| drop(self.sampled.insert(cell, sample)));
        Some(&self.sampled[&cell])
    }

    /// Only the medium's cell has an annex.
    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        (None, port::annex::split(self.sample(cell).unwrap_or_default()).1)
    }

    fn recall(&mut self, cell: usize) -> Option<&[u8]> {
        let shown = self.outgoing.borrow().get(&cell).cloned();
        opt_out(|| self.recalled = shown);
        self.recalled.as_deref()
    }

    fn show(&mut self, cell: usize, payload: &[u8]) {
        opt_out(|| {
            let last = self.outgoing.borrow_mut().insert(cell, payload.into());
            if let Some((node, transcript)) = &self.transcript
                && last.as_deref() != Some(payload)
            {
                transcript.note(*node, Place::Field(cell), payload);
            }
        });
    }
}

pub(crate) struct FieldCells {
    pub image: FieldImage,
    pub clock: Schedule,
    scans: Samples,
    outputs: Samples,
    transcript: (NodeId, Rc<Transcript>),
}

impl FieldCells {
    pub fn controller_side(&self) -> Side {
        Side { transcript: Some(self.transcript.clone()), ..Side::new(&self.scans, &self.outputs) }
    }
}

/// A driver on the machine of one instance.
pub struct Driver {
    side: Side,
    image: FieldImage,
    clock: Schedule,
    scanner: Option<Scanner>,
    written: Written,
    /// For how long it has run with no scan since.
    blind: Duration,
    /// For how long its machine has stood still with its clock.
    pub frozen_ns: u64,
    /// The model's number for each stream of the controller.
    outputs: Vec<u32>,
}

impl Driver {
    /// What its machine's clock reads.
    pub fn clock(&self, now_ns: u64) -> Duration {
        self.clock.reading(now_ns - self.frozen_ns)
    }

    /// It has run for so long, and could not read. In any other time of over a tick between two scans, it was paused.
    pub fn run_blind(&mut self, time: Duration) {
        self.blind += time;
    }

    /// Writes a scan that is taken now. `reading` is asked about each of the controller's field inputs.
    pub fn scan(&mut self, now_ns: u64, reading: impl FnMut(u32) -> Option<u64>) {
        self.scan_late(self.clock(now_ns), now_ns, reading);
    }

    /// The same for one that was `taken` earlier, by its machine's clock.
    pub fn scan_late(
        &mut self,
        taken: Duration,
        now_ns: u64,
        mut reading: impl FnMut(u32) -> Option<u64>,
    ) {
        let (last, at) = (self.written, self.clock(now_ns));
        let Some(scanner) = &mut self.scanner else { return };
        for (place, input) in self.image.inputs.iter().enumerate() {
            reading(input.input).into_iter().for_each(|bits| scanner.read(place, bits));
        }

        let awake = at.saturating_sub(last.at).min(Duration::from_millis(20));
        self.written =
            Written { at, running: last.running + awake.max(std::mem::take(&mut self.blind)) };
        scanner.write(Some(&mut self.side), taken, [last, self.written]);
    }

    /// Gives the next scan a link's reading, for the input at this place among the controller's field inputs.
    pub fn relay(&mut self, place: usize, relayed: protocol::field::Relayed) {
        self.scanner.iter_mut().for_each(|it| it.relay(place, relayed));
    }

    /// Shows this pulse, and gives what the role cell shows, if it has changed.
    pub fn role(&mut self, pulse: &mut Pulse, now: Duration, max_age: Duration) -> Option<Role> {
        pulse.show(&mut self.side, now, max_age);
        sample_role(&mut self.side)
    }

    /// No other driver that still shows one may have its `seat`.
    pub fn pulse(&self, seat: usize) -> Pulse {
        Pulse::new(self.image.shape(), seat)
    }

    /// What its instance has found of the inputs, by their places, if that has changed.
    pub fn findings(&mut self) -> Vec<(usize, Finding)> {
        let mut found = Vec::new();
        sample_findings(self.image.shape(), &mut self.side, |input, it, _| found.push((input, it)));
        found
    }

    /// Visits what the output cells show, if they have changed. `now` is by its machine's clock.
    pub fn sample(&mut self, now: Duration, mut visit: impl FnMut(u32, Saved)) {
        let visit = |stream: usize, saved| visit(self.outputs[stream], saved);
        sample_outputs(self.image.shape(), &mut self.side, now, visit);
    }

    /// The same for a linker.
    pub fn sample_links(&mut self, now: Duration, mut visit: impl FnMut(u32, Saved)) {
        let visit = |stream: usize, saved| visit(self.outputs[stream], saved);
        sample_links((self.image.shape(), &self.image.linked), &mut self.side, now, visit);
    }
}

impl Cluster {
    /// Declares the field. Call it before any time has passed.
    pub fn declare(&mut self, declared: impl Fn(u32) -> Declared) {
        self.declare_links(declared, &[]);
    }

    /// The same, if links carry the streams in these places of each controller.
    pub fn declare_links(&mut self, declared: impl Fn(u32) -> Declared, linked: &[usize]) {
        self.declare_with(declared, |_, image| image.linked = linked.into());
    }

    /// The same, if `amend` adds to each instance's image.
    pub fn declare_with(
        &mut self,
        declared: impl Fn(u32) -> Declared,
        amend: impl Fn(NodeId, &mut FieldImage),
    ) {
        assert_eq!(self.now_ns(), 0);
        for node in self.nodes() {
            let (NodeId::Controller(_) | NodeId::Standby(_)) = node else { continue };
            let mut image = self.field_image(node, &declared);
            amend(node, &mut image);
            let Some(Boot { schedule, machine: Machine::Controller(controller), field, .. }) =
                &mut self.boots[self.newest[&node]]
            else {
                continue;
            };
            controller.connect(image.clone());
            let (scans, outputs) = Default::default();
            let transcript = (node, self.medium.borrow().transcript.clone());
            let cells = FieldCells { image, clock: schedule.clone(), scans, outputs, transcript };
            let proof = (cells.outputs.clone(), cells.image.shape().proof_cell());
            self.medium.borrow_mut().gates.entry(node).or_default().lamps = Some(proof);
            *field = Some(cells.controller_side());
            self.field_cells.insert(node, cells);
        }
    }

    /// For an instance's next start, as at a resume with other declarations.
    pub fn declare_anew(&mut self, instance: NodeId, declared: impl Fn(u32) -> Declared) {
        let image = self.field_image(instance, declared);
        self.field_cells.get_mut(&instance).expect("its field is declared").image = image;
    }

    /// Likewise for the rest of its image.
    pub fn amend_field(&mut self, instance: NodeId, amend: impl FnOnce(&mut FieldImage)) {
        amend(&mut self.field_cells.get_mut(&instance).expect("its field is declared").image);
    }

    /// What the clock of a node's machine reads. Without a boot or a driver, nothing looks at that.
    pub(crate) fn machine_clock(&self, node: NodeId, now_ns: u64) -> Duration {
        match (&self.boots[self.newest[&node]], self.field_cells.get(&node)) {
            (Some(boot), _) => boot.clock(now_ns),
            (None, cells) => cells.map_or(Duration::ZERO, |it| it.clock.reading(now_ns)),
        }
    }

    pub(crate) fn field_image(
        &self,
        node: NodeId,
        declared: impl Fn(u32) -> Declared,
    ) -> FieldImage {
        let Conditions { medium_ms, network_ms, jitter_ms, drift_ppm, .. } = self.conditions;
        let lease = feeder_lease(medium_ms + network_ms, jitter_ms, drift_ppm);
        let is_manual = matches!(self.track.inputs, crate::Inputs::Sets(_));
        FieldImage { is_manual, ..FieldImage::new(&self.image(node).program, lease, declared) }
    }

    /// Ends an instance, and empties its machine's field cells. Its drivers must not write again.
    pub fn cut_power(&mut self, instance: NodeId) {
        self.kill(instance);
        let FieldCells { scans, outputs, .. } = &self.field_cells[&instance];
        [scans, outputs].into_iter().for_each(|cells| cells.borrow_mut().clear());
    }

    /// A new driver. No other that still writes may have its `seat`.
    pub fn driver(&self, instance: NodeId, seat: usize) -> Driver {
        self.driver_after(0, instance, seat)
    }

    /// The same, once its host has had so many `replacements`.
    pub fn driver_after(&self, replacements: u32, instance: NodeId, seat: usize) -> Driver {
        let FieldCells { image, clock, scans, outputs, .. } = &self.field_cells[&instance];
        let mut side = Side::new(outputs, scans);
        Bell::default().ring(&mut side);
        let safe = image.inputs.iter().map(|input| input.declared.safe);
        let is_paired = self.field_cells.keys().any(|it| matches!(it, NodeId::Standby(_)));
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let site = hasher.hash_one((instance, replacements));
        let boot = Watch::draw_boot(site, hasher.hash_one((instance, seat, self.now_ns())));
        let scanner = (seat < image.shape().seats())
            .then(|| Scanner::new(image.shape(), (seat, boot), (is_paired, Duration::ZERO), safe));
        Driver {
            scanner,
            written: Written::default(),
            blind: Duration::ZERO,
            frozen_ns: 0,
            side,
            image: image.clone(),
            clock: clock.clone(),
            outputs: self.image(instance).program.streams.iter().map(|it| it.output).collect(),
        }
    }
}
