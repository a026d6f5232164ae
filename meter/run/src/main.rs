#![allow(warnings)]
//! run PROGRAMS SECONDS [CONTROLLER]: a calm cluster with standbys, drivers and gates. `measured` wraps leaders' triggers.
use machine::program::{Program, Source};
use port::{Cells, Layout, NodeId, Port, Sealed, annex};
use protocol::age::{Arrival, Dial};
use protocol::field::*;
use protocol::gate::{ANNOUNCEMENT_BYTES, Awaited, Gate};
use protocol::wiring::{Standby, wire_with_standbys};
use protocol::{Controller, Witnessed};
use quorum::{MemoryStore, Recorder, Tuning};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
struct Wire { bytes: Vec<u8>, size: usize, changed: bool, from: Option<NodeId>, to: Option<NodeId>, awaited: Option<Awaited> }
static mut WIRES: Vec<Wire> = Vec::new();
static mut SENT: Vec<(u32, u16, [u8; 1200])> = Vec::new();
#[allow(static_mut_refs)]
fn wires() -> &'static mut Vec<Wire> { unsafe { &mut WIRES } }
#[allow(static_mut_refs)]
fn sent() -> &'static mut Vec<(u32, u16, [u8; 1200])> { unsafe { &mut SENT } }
struct Mine { inc: Vec<u32>, out: Vec<u32>, changed: usize }
static mut CHANGED: [[bool; 32768]; 4096] = [[false; 32768]; 4096];
impl Cells for Mine {
    #[inline(always)]
    fn changed(&self, c: usize) -> bool { unsafe { CHANGED[self.changed & 4095][c & 32767] } }
    #[inline(never)]
    fn read(&mut self, c: usize, into: &mut [u8]) -> usize { unsafe { CHANGED[self.changed][c] = false; } let w = &wires()[self.inc[c] as usize]; into[..w.bytes.len()].copy_from_slice(&w.bytes); w.bytes.len() }
    #[inline(never)]
    fn write(&mut self, c: usize, b: &[u8]) { let s = sent(); s.reserve(1); unsafe { s.set_len(s.len() + 1) }; let l = s.last_mut().unwrap(); l.0 = self.out[c]; l.1 = b.len() as u16; l.2[..b.len()].copy_from_slice(b); }
}
struct Main(Sealed<Mine>);
impl Port for Main {
    #[inline(always)] fn changed(&self, c: usize) -> bool { self.0.changed(c) }
    #[inline(always)] fn sample(&mut self, c: usize) -> Option<&[u8]> { self.sample_with_annex(c).0 }
    #[inline(never)] fn sample_with_annex(&mut self, c: usize) -> (Option<&[u8]>, &[u8]) { self.0.sample_with_annex(c) }
    #[inline(always)] fn show(&mut self, c: usize, p: &[u8]) { self.show_with_annex(c, p, &[]) }
    #[inline(never)] fn show_with_annex(&mut self, c: usize, p: &[u8], a: &[u8]) { self.0.show_with_annex(c, p, a) }
    fn enter_era(&mut self, e: [u8; 8]) { self.0.enter_era(e) }
}
#[derive(Default, Clone)]
struct Cell(Vec<u8>);
struct Half { cells: Vec<Cell>, changed: Vec<bool> }
struct Side(*mut Half, *mut Half);
impl Port for Side {
    #[inline(always)] fn changed(&self, c: usize) -> bool { unsafe { *(&(*self.0).changed).get_unchecked(c) } }
    #[inline(never)] fn sample(&mut self, c: usize) -> Option<&[u8]> { let h = unsafe { &mut *self.0 }; h.changed[c] = false; Some(&h.cells[c].0[..]).filter(|it| !it.is_empty()) }
    #[inline(never)] fn show(&mut self, c: usize, p: &[u8]) { let h = unsafe { &mut *self.1 }; if h.cells[c].0 != p { h.cells[c].0.clear(); h.cells[c].0.extend_from_slice(p); h.changed[c] = true; } }
}
struct Inst { c: Box<Controller>, port: Main, side: Side, driver: Side, scanner: Option<Scanner>, pulse: Pulse, written: Written, inputs: usize, gate: Gate, links: Vec<u32>, count: u64, phase: u64 }
enum Node { C(Box<Inst>), R(Box<(Recorder, MemoryStore, Sealed<Mine>, Dial)>) }

#[inline(never)]
#[unsafe(no_mangle)]
fn measured(i: &mut Inst, now: Duration) { trigger(i, now); std::hint::black_box(1); }
#[inline(never)]
fn trigger(i: &mut Inst, now: Duration) { i.c.warm(); i.c.trigger(&mut i.port, Some(&mut i.side), i.count, || now); }

fn main() {
    let a: Vec<String> = std::env::args().collect();
    let programs: Vec<Program> = postcard::from_bytes(&std::fs::read(&a[1]).unwrap()).unwrap();
    let seconds: f64 = a[2].parse().unwrap();
    let size = |p: &Program| p.buffers.iter().map(|b| 10 + 10 * b.exports.len() + if let Source::Stage(s) = &b.source { s.code.len() } else { 0 }).sum::<usize>();
    let only: Option<u32> = a.get(3).map(|it| it.parse().unwrap_or_else(|_| (0..programs.len()).max_by_key(|&i| size(&programs[i])).unwrap() as u32));
    for (i, p) in programs.iter().enumerate().filter(|it| std::env::var("SHOW").is_ok() || Some(it.0 as u32) == only) {
        let n = |f: fn(&Source) -> bool| p.buffers.iter().filter(|b| f(&b.source)).count();
        let sum = |f: fn(&machine::program::Stage) -> usize| p.buffers.iter().map(|b| if let Source::Stage(s) = &b.source { f(s) } else { 0 }).sum::<usize>();
        println!("c{i}: {} sensors, {} stages ({} reads, {} loads, {} ops, {} regs, {} row), {} mirrors, {} exports, {} streams", n(|s| matches!(s, Source::Sensor { .. })), n(|s| matches!(s, Source::Stage(_))), sum(|s| s.reads.len()), sum(|s| s.reads.iter().map(|r| r.loads.len()).sum()), sum(|s| s.code.len()), sum(|s| s.registers.len()), sum(|s| s.row.len()), n(|s| matches!(s, Source::Mirror(_))), p.buffers.iter().map(|b| b.exports.len()).sum::<usize>(), p.streams.len());
    }
    let n = programs.len();
    let zeros = vec![0; n];
    let standbys = (0..n as u32).map(|i| (i, Standby { feeder: 1, route_wait: Duration::ZERO })).collect();
    let wiring = wire_with_standbys(programs, &Vec::from_iter((0..n as u32).map(|i| i / 100)), &zeros, &standbys);
    let mut r = 0x9e3779b97f4a7c15u64;
    let mut rand = move || { r ^= r << 13; r ^= r >> 7; r ^= r << 17; r };
    let mut places: BTreeMap<u32, (usize, usize)> = BTreeMap::new();
    let (mut nodes, mut index) = (Vec::new(), BTreeMap::new());
    let mut port = |node: NodeId, l: &Layout, at: usize| {
        for c in l.incoming.iter().chain(&l.outgoing) { if wires().len() <= c.id as usize { wires().resize_with(c.id as usize + 1, Default::default); } }
        for (k, c) in l.incoming.iter().enumerate() { let w = &mut wires()[c.id as usize]; (w.size, w.to, w.from) = (c.bytes.into(), Some(node), c.peer); places.insert(c.id, (at, k)); }
        index.insert(node, at);
        Sealed::new(Mine { inc: l.incoming.iter().map(|c| c.id).collect(), out: l.outgoing.iter().map(|c| c.id).collect(), changed: at }, l, 1)
    };
    for image in wiring.controllers.iter().chain(&wiring.standbys) {
        let field = FieldImage::new(&image.program, LEASE, |_| Declared { is_field: true, safe: Some(1), ..Default::default() });
        let mut c = Box::new(Controller::new(image, rand(), None, Witnessed::new(Default::default(), None)));
        c.connect(field.clone());
        let l = field.shape().layout();
        let cells = l.incoming.len().max(l.outgoing.len()) + 8;
        let [x, y] = [(); 2].map(|()| Box::into_raw(Box::new(Half { cells: vec![Cell::default(); cells], changed: vec![false; cells] })));
        let mut driver = Side(y, x);
        Bell::default().ring(&mut driver);
        let scanner = (field.shape().seats() > 0).then(|| Scanner::new(field.shape(), (0, Watch::draw_boot(rand(), rand())), (true, Duration::ZERO), field.inputs.iter().map(|_| Some(1))));
        let mut pulse = Pulse::new(field.shape(), 0);
        (0..field.streams).for_each(|s| pulse.add(s, true, None));
        let links = image.layout.outgoing.iter().filter(|c| c.peer.and_then(NodeId::controller).is_some()).map(|c| c.id).collect();
        let port = Main(port(image.node(), &image.layout, nodes.len()));
        nodes.push(Node::C(Box::new(Inst { c, port, side: Side(x, y), driver, scanner, pulse, written: Written::default(), inputs: field.inputs.len(), gate: Gate::default(), links, count: 0, phase: rand() % 20_000 })));
    }
    for image in &wiring.recorders {
        let ms = Duration::from_millis;
        let (mut store, nonce) = (MemoryStore::whole(), rand());
        let rec = Recorder::new(&image.wiring, Tuning::for_clocks(ms(20), ms(3), ms(2)), nonce, &mut store).unwrap().auditing(image.clone().audit(), 0);
        let p = port(NodeId::Recorder { zone: image.zone, seat: image.wiring.seat }, &image.layout, nodes.len());
        nodes.push(Node::R(Box::new((rec, store, p, Dial::new(nonce)))));
    }
    // Microseconds. A node's number, or the medium.
    let mut events = std::collections::BinaryHeap::new();
    let medium = nodes.len();
    (0..=medium).for_each(|i| events.push(std::cmp::Reverse((1_000_000 + rand() % 4000, i))));
    let (start, mut triggers, mut ticks0, mut cycles) = (std::env::var("START").map_or(4_000_000, |it| it.parse().unwrap()), 0u64, None, Vec::new());
    let (mut link_bytes, mut link_cells, mut digest) = (0usize, 0usize, 0u64);
    let flush = std::env::var("FLUSH").map_or(0, |it| it.parse().unwrap());
    let junk = vec![1u8; flush];
    type Rec = Vec<(u64, u64, Vec<(u32, Vec<u8>)>, Vec<(u32, Vec<u8>)>)>;
    let (mut rec, rec_file): (Rec, _) = (Vec::new(), format!("{}.rec", a[1]));
    if let (Some(o), Ok(bytes)) = (only, std::fs::read(&rec_file)) {
        let Node::C(i) = &mut nodes[o as usize] else { panic!() };
        for (t, count, main, field) in postcard::from_bytes::<Rec>(&bytes).unwrap() {
            if t > start + (seconds * 1e6) as u64 { break; }
            let now = Duration::from_micros(t);
            if t >= start { std::hint::black_box(std::hint::black_box(&junk).iter().step_by(64).fold(0u8, |a, b| a ^ b)); }
            for (k, b) in main { wires()[i.port.0.cells().inc[k as usize] as usize].bytes = b; unsafe { CHANGED[o as usize][k as usize] = true; } }
            for (k, b) in field { let h = unsafe { &mut *i.side.0 }; h.cells[k as usize].0 = b; h.changed[k as usize] = true; }
            i.count = count;
            if t < start { trigger(i, now); } else {
                let t0 = std::time::Instant::now();
                request(4); measured(i, now); request(5);
                cycles.push(t0.elapsed().as_nanos() as u64);
                eprintln!("T {:?} {:?}", t0, std::time::Instant::now());
            }
            for (_, l, b) in sent().drain(..) { digest = b[..l as usize].iter().fold(digest, |d, &b| d.rotate_left(7).wrapping_mul(31) ^ b as u64); }
        }
        cycles.sort();
        println!("triggers {} tick {:?} mean_ns {} median_ns {} digest {digest:x}", cycles.len(), i.c.tick(), cycles.iter().sum::<u64>() / cycles.len() as u64, cycles[cycles.len() / 2]);
        std::process::exit(0);
    }
    let ticks = |nodes: &[Node]| nodes.iter().filter_map(|it| if let Node::C(i) = it { i.c.tick() } else { None }).sum::<u64>();
    while let Some(std::cmp::Reverse((t, at))) = events.pop() {
        if t > start + (seconds * 1e6) as u64 { break; }
        if t >= start && ticks0.is_none() { ticks0 = Some(ticks(&nodes)); }
        let now = Duration::from_micros(t);
        let mut next = t + 2003;
        match nodes.get_mut(at) {
            Some(Node::C(i)) => {
                let taken = now - Duration::from_millis(3);
                if let Some(s) = &mut i.scanner {
                    (0..i.inputs).for_each(|k| s.read(k, u64::from((i.count / 8 + 7 * k as u64 + i.c.number() as u64 * 3) % 13 == 0)));
                    let last = i.written;
                    i.written = Written { at: taken, running: last.running + taken.saturating_sub(last.at).min(Duration::from_millis(30)) };
                    s.write(Some(&mut i.driver), taken, [last, i.written]);
                }
                i.pulse.show(&mut i.driver, taken, Duration::from_millis(500));
                if only == Some(at as u32) {
                    let main = i.port.0.cells().inc.iter().enumerate().filter(|it| unsafe { CHANGED[at][it.0] }).map(|(k, &id)| (k as u32, wires()[id as usize].bytes.clone())).collect();
                    let h = unsafe { &*i.side.0 };
                    rec.push((t, i.count, main, (0..h.cells.len()).filter(|&k| h.changed[k]).map(|k| (k as u32, h.cells[k].0.clone())).collect()));
                }
                if t >= start && i.c.tick().is_some() && only.is_none_or(|it| it == i.c.number()) {
                    std::hint::black_box(std::hint::black_box(&junk).iter().step_by(64).fold(0u8, |a, b| a ^ b));
                    let t0 = std::time::Instant::now();
                    if only.is_some() { request(4); } measured(i, now); if only.is_some() { request(5); }
                    cycles.push(t0.elapsed().as_nanos() as u64);
                    triggers += 1; if only.is_some() { eprintln!("T {:?} {:?}", t0, std::time::Instant::now()); }
                } else { trigger(i, now); }
                i.count += 1;
                next = 1_005_000 + i.phase + i.count * 20_000 + rand() % 6000;
            }
            Some(Node::R(b)) => {
                let (rec, store, port, dial) = &mut **b;
                rec.set_awaited(true);
                let clock = dial.at(now);
                for request in rec.step_with_clock(port, store, now, |_| Some(clock)).unwrap() {
                    let to = index[&NodeId::Recorder { zone: request.to().zone, seat: request.to().seat }];
                    let Node::R(o) = &mut nodes[to] else { panic!() };
                    let (rec, store, ..) = &mut **o;
                    if let Some(reply) = rec.answer(store, &request).unwrap() { let Node::R(o) = &mut nodes[at] else { panic!() }; o.0.receive(reply); }
                }
                next = t + 4001;
            }
            None => for (id, len, bytes) in sent().drain(..) {
                let sample = &bytes[..len as usize];
                let Some(&(reader, k)) = places.get(&id) else { continue };
                let w = &mut wires()[id as usize];
                let (from, to) = (w.from.unwrap(), w.to.unwrap());
                w.bytes.clear(); w.bytes.extend_from_slice(sample);
                unsafe { CHANGED[reader][k] = true; }
                let awaited = Awaited::by(sample).filter(|_| from.controller().is_some());
                let from_recorder = matches!(from, NodeId::Recorder { .. }) && to.controller().is_some();
                if awaited.is_none() && !from_recorder { continue; }
                if awaited.is_some() && t >= start { link_bytes += sample.len(); link_cells += 1; digest = sample.iter().fold(digest, |d, &b| d.rotate_left(7).wrapping_mul(31) ^ b as u64); }
                w.awaited = awaited.flatten();
                let arrival = Arrival::now(|| now);
                let gate = if let Node::C(i) = &nodes[index[&from]] { i.gate } else { Gate::default() };
                let released = gate.releases(&mut w.awaited);
                w.bytes.resize(w.size, 0);
                let l = gate.annotate((&mut w.bytes, sample.len()), arrival, released);
                w.bytes.truncate(l);
                if let (true, Node::C(i)) = (from_recorder, &mut nodes[reader]) && i.gate.hear_recorder(sample, arrival) {
                    for &id in &i.links {
                        let w = &mut wires()[id as usize];
                        if i.gate.releases(&mut w.awaited) {
                            let l = w.bytes.len();
                            w.bytes.resize(w.size, 0);
                            let l = i.gate.release(&mut w.bytes, l).unwrap_or(l);
                            w.bytes.truncate(l);
                            let (reader, k) = places[&id];
                            unsafe { CHANGED[reader][k] = true; }
                        }
                    }
                }
            },
        }
        events.push(std::cmp::Reverse((next, at)));
    }
    if only.is_some() { std::fs::write(rec_file, postcard::to_stdvec(&rec).unwrap()).unwrap(); }
    cycles.sort();
    println!("triggers {triggers} hz {:.2} mean_ns {} median_ns {} link bytes a tick {:.1} in {:.2} cells, digest {digest:x}", (ticks(&nodes) - ticks0.unwrap()) as f64 / n as f64 / seconds, cycles.iter().sum::<u64>() / triggers, cycles[cycles.len() / 2], link_bytes as f64 / n as f64 / seconds / 50.0, link_cells as f64 / n as f64 / seconds / 50.0);
    let _ = (ANNOUNCEMENT_BYTES, annex::room(0));
}
fn request(n: u64) { let a = [((b'C' as u64) << 24 | (b'T' as u64) << 16) + n, 0, 0, 0, 0, 0]; unsafe { std::arch::asm!("rol rdi,3; rol rdi,13; rol rdi,61; rol rdi,51; xchg rbx,rbx", in("rax") a.as_ptr(), inout("rdx") 0u64 => _) } }
