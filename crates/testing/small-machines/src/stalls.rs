//! How late a machine is at each moment, as recorded on a real one or drawn from a seed (journal/replayed-stalls.md).

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::MILLISECOND;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;

/// Stalls repeat after this time.
const LENGTH_MS: usize = 60_000;
/// A machine probes each of its two peers this often.
const PROBE_EVERY_MS: f64 = 20.0;

/// What has to wait.
#[derive(Clone, Copy)]
pub enum Queue {
    Process,
    Incoming,
    Outgoing,
    Disk,
    /// No wait: the percent of its time that has lately been stolen.
    Stolen,
}

/// One machine's waits in each queue, for each millisecond.
#[derive(Clone)]
pub struct Stalls(Vec<[f32; 5]>);

/// A bare datagram, with the machines numbered as their folders are.
struct Probe {
    from: usize,
    to: usize,
    sent_ms: f64,
    /// It includes the wire and the difference between the two clocks.
    took_ms: f64,
}

impl Stalls {
    pub fn none() -> Self {
        Self(vec![[0.0; 5]; LENGTH_MS])
    }

    /// Reads `h0/FILE`, `h1/FILE` and so on, as long as there are such folders. docs/internals/testing.md has the format.
    pub fn read(folder: &Path, file: &str) -> Result<Vec<Self>> {
        let folders = (0..).map(|it| folder.join(format!("h{it}"))).take_while(|it| it.is_dir());
        let (mut machines, mut probes) = (Vec::new(), Vec::new());
        for (number, path) in folders.map(|it| it.join(file)).enumerate() {
            let read = Self::read_one(&path, number, &mut probes);
            machines.push(read.with_context(|| format!("cannot read {}", path.display()))?);
        }
        ensure!(!machines.is_empty(), "{} has no folder h0", folder.display());
        ensure!(probes.iter().all(|it| it.from < machines.len()), "a probe's sender has no folder");
        share_out(&mut probes, &mut machines);
        Ok(machines)
    }

    fn read_one(path: &Path, to: usize, probes: &mut Vec<Probe>) -> Result<Self> {
        let mut stalls = Self::none();
        let text = BufReader::new(flate2::read::GzDecoder::new(std::fs::File::open(path)?));
        for line in text.lines() {
            let line = line?;
            let (kind, numbers) = line.split_once(' ').unwrap_or_default();
            let numbers: Result<Vec<f64>, _> = numbers.split(' ').map(str::parse).collect();
            match (kind, numbers.as_deref()) {
                ("t", Ok(&[at, ms])) => stalls.stand_still(Queue::Process, at, ms),
                ("f", Ok(&[at, ms])) => stalls.stand_still(Queue::Disk, at, ms),
                ("n", Ok(&[sent_ms, from, took_ms])) => {
                    probes.push(Probe { from: from as usize, to, sent_ms, took_ms });
                }
                ("c", Ok(_)) => {}
                ("s", Ok(&[at, percent])) => {
                    stalls.join(Queue::Stolen, &[(at, percent), (at + 1_000.0, percent)]);
                }
                ("i" | "o", Ok(&[at, ms])) => {
                    let queue = if kind == "i" { Queue::Incoming } else { Queue::Outgoing };
                    stalls.join(queue, &[(at - ms, 0.0), (at, ms), (at + 1.5 * ms, 0.0)]);
                }
                _ => bail!("`{line}` is no line of a trace"),
            }
        }
        Ok(stalls)
    }

    /// A machine whose queues build up and drain as those of a rented one did under load. One in six of those was late.
    pub fn drawn(is_late: bool, seed: u64) -> Self {
        let (mut stalls, mut random) = (Self::none(), SmallRng::seed_from_u64(seed));
        let (gap_ms, least_ms) = if is_late { (600.0, 20.0) } else { (1_500.0, 8.0) };
        for (queue, gap_ms) in [(Queue::Incoming, gap_ms), (Queue::Outgoing, 2.0 * gap_ms)] {
            let mut at_ms = 0.0;
            while at_ms < LENGTH_MS as f64 {
                let [gap, height]: [f64; 2] = [(); 2].map(|()| 1.0 - random.random::<f64>());
                let peak_ms = (least_ms * height.powf(-0.45)).min(270.0);
                let start_ms = at_ms - gap_ms * gap.ln();
                at_ms = start_ms + 3.0 * peak_ms;
                let corners = [(start_ms, 0.0), (start_ms + peak_ms, peak_ms), (at_ms, 0.0)];
                stalls.join(queue, &corners);
            }
        }
        stalls
    }

    /// The same, from another moment on.
    pub(crate) fn shifted(mut self, random: &mut impl Rng) -> Self {
        self.0.rotate_left(random.random_range(..LENGTH_MS));
        self
    }

    /// When something that joins `queue` at `at_ns` leaves it.
    pub fn leaves_ns(&self, queue: Queue, at_ns: u64) -> u64 {
        let waits = self.0[(at_ns / MILLISECOND) as usize % LENGTH_MS];
        at_ns + (f64::from(waits[queue as usize]) * 1e6) as u64
    }

    /// Nothing leaves `queue` in that time.
    pub(crate) fn hold_up(&mut self, queue: Queue, from_ns: u64, length_ns: u64) {
        let (first, ms) = ((from_ns / MILLISECOND) as usize, (length_ns / MILLISECOND) as usize);
        (0..ms).for_each(|it| self.0[(first + it) % LENGTH_MS][queue as usize] = (ms - it) as f32);
    }

    fn stand_still(&mut self, queue: Queue, at_ms: f64, ms: f64) {
        self.join(queue, &[(at_ms, ms), (at_ms + ms, 0.0)]);
    }

    /// Draws straight lines between waits, which are in the order of their times.
    fn join(&mut self, queue: Queue, waits: &[(f64, f64)]) {
        for &[(from_ms, first), (to_ms, last)] in waits.array_windows() {
            for ms in from_ms.ceil() as usize..LENGTH_MS.min(to_ms.ceil() as usize) {
                let share = (ms as f64 - from_ms) / (to_ms - from_ms);
                self.0[ms][queue as usize] = (first + share * (last - first)) as f32;
            }
        }
    }
}

/// A link's quickest probe met no queue. Of any delay beyond that, the part that the sender's other probe of that moment had too
/// arose at the sender, and the rest at the receiver.
fn share_out(probes: &mut [Probe], machines: &mut [Stalls]) {
    let mut least_ms = BTreeMap::new();
    for probe in &*probes {
        let least = least_ms.entry((probe.from, probe.to)).or_insert(f64::INFINITY);
        *least = probe.took_ms.min(*least);
    }
    let delay_ms = |probe: &Probe| probe.took_ms - least_ms[&(probe.from, probe.to)];
    probes.sort_by(|a, b| a.from.cmp(&b.from).then(a.sent_ms.total_cmp(&b.sent_ms)));
    let mut incoming = vec![Vec::new(); machines.len()];
    for sent in probes.chunk_by(|a, b| a.from == b.from) {
        let mut outgoing = Vec::new();
        for (place, probe) in sent.iter().enumerate() {
            let next = sent.get(place + 1).filter(|it| it.sent_ms < probe.sent_ms + PROBE_EVERY_MS);
            let own_ms = delay_ms(probe).min(delay_ms(next.unwrap_or(probe)));
            outgoing.push((probe.sent_ms, own_ms));
            incoming[probe.to].push((probe.sent_ms + own_ms, delay_ms(probe) - own_ms));
        }
        machines[sent[0].from].join(Queue::Outgoing, &outgoing);
    }
    for (machine, mut waits) in machines.iter_mut().zip(incoming) {
        waits.sort_by(|a, b| a.0.total_cmp(&b.0));
        machine.join(Queue::Incoming, &waits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    fn wait_ms(stalls: &Stalls, queue: Queue, at_ms: u64) -> u64 {
        stalls.leaves_ns(queue, at_ms * MILLISECOND) / MILLISECOND - at_ms
    }

    fn read(traces: &[&str]) -> Result<Vec<Stalls>> {
        let folder = tempfile::tempdir()?;
        for (number, text) in traces.iter().enumerate() {
            let own = folder.path().join(format!("h{number}"));
            std::fs::create_dir(&own)?;
            let file = std::fs::File::create(own.join("trace.gz"))?;
            flate2::write::GzEncoder::new(file, Default::default()).write_all(text.as_bytes())?;
        }
        Stalls::read(folder.path(), "trace.gz")
    }

    #[test]
    fn a_delay_is_the_senders_only_if_both_its_links_show_it() {
        let machines = read(&[
            "t 500 30\nf 700 80\nc 1 2\n",
            "n 0 0 -7\nn 100 0 33\nn 200 0 53\nn 300 0 -7\n",
            "n 10 0 5\nn 110 0 45\nn 210 0 5\nn 310 0 5\n",
        ]);
        let [sender, first, _] = &machines.unwrap()[..] else { panic!() };
        assert_eq!([100, 200].map(|at| wait_ms(sender, Queue::Outgoing, at)), [40, 0]);
        assert_eq!([140, 200].map(|at| wait_ms(first, Queue::Incoming, at)), [0, 60]);
        assert_eq!([499, 510, 25_510].map(|at| wait_ms(sender, Queue::Process, at)), [0, 20, 20]);
        assert_eq!(wait_ms(sender, Queue::Disk, 740), 40);
        assert!(format!("{:#}", read(&["t 5\n"]).err().unwrap()).contains("`t 5`"));
    }

    /// The recorded machines had a p99 of 40 ms and a p99.9 of 126.
    #[test]
    fn drawn_machines_delay_datagrams_about_as_recorded_ones_did() {
        let machines = Vec::from_iter((0..60).map(|it| Stalls::drawn(it % 6 == 0, it)));
        let mut delays = Vec::new();
        for [from, to] in machines.array_windows() {
            let delay_ms =
                |at| wait_ms(from, Queue::Outgoing, at) + wait_ms(to, Queue::Incoming, at);
            delays.extend((0..LENGTH_MS as u64).step_by(20).map(delay_ms));
        }
        delays.sort_unstable();
        let [p99, p999] = [990, 999].map(|it| delays[delays.len() * it / 1_000]);
        assert!((30..55).contains(&p99) && (95..160).contains(&p999), "{p99}, {p999}");
    }
}
