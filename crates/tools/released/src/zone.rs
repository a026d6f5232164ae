//! What a stopped zone had saved: the best copy of each log, among the disks that are of one history.

use crate::Error;
use crate::blocks;
use crate::store::{Disk, Epoch};
use protocol::entry::{Record, decode};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use volumes::{Column, Extent, Head, Name, Run, Shelf, Stop, Volume};

/// About a minute of the longest log goes into a volume.
const VOLUME_ENTRIES: u64 = 3_000;

pub struct Zone {
    number: u32,
    disks: Vec<Disk>,
}

/// Whether `late` has been through the last era that `early` saw, and has lost nothing of it since.
fn includes(late: &Disk, early: &Disk) -> bool {
    let (eras, opened) = (&late.lineage.eras, early.lineage.opened);
    let mut later = eras.iter().filter(|era| era.0 > opened && era.0 <= late.lineage.opened);
    (opened == Epoch::default() || eras.iter().any(|era| era.0 == opened))
        && later
            .all(|era| era.2.iter().zip(&early.logs).all(|(it, log)| it.0.length >= log.settled))
}

impl Zone {
    /// By log, `floors` has how many entries are known to have been committed.
    pub fn new(
        number: u32,
        seats: Vec<Result<Disk, String>>,
        floors: &[u64],
    ) -> Result<Self, Error> {
        let causes =
            seats.iter().filter_map(|it| Some(format!("; {}", it.as_ref().err()?))).collect();
        let mut disks = Vec::from_iter(seats.into_iter().flatten().filter(|it| it.meta.is_whole));
        if disks.len() < 2 {
            return Err(
                recorder::Error::TooFewDisks { zone: number, whole: disks.len(), causes }.into()
            );
        }
        let has_ally = Vec::from_iter(disks.iter().map(|one| {
            let others = disks.iter().filter(|&other| !std::ptr::eq(one, other));
            others.into_iter().any(|other| includes(one, other) || includes(other, one))
        }));
        let mut has_ally = has_ally.into_iter();
        disks.retain(|_| has_ally.next() == Some(true));
        let zone = Self { number, disks };
        if zone.disks.is_empty() {
            return Err(recorder::Error::Contradiction.into());
        }
        if floors.iter().enumerate().any(|(log, &floor)| zone.length(log) < floor) {
            let (zones, names) = (vec![number], format!("zone {number}"));
            return Err(recorder::Error::Outdated { zones, names }.into());
        }
        Ok(zone)
    }

    /// The one with the best copy of a log comes first.
    fn holders(&self, log: usize) -> Vec<&Disk> {
        let mut disks = Vec::from_iter(&self.disks);
        disks.sort_by_key(|disk| Reverse((disk.lineage.opened, disk.logs[log].rank())));
        disks
    }

    fn length(&self, log: usize) -> u64 {
        self.holders(log)[0].logs[log].rank().length
    }

    /// Returns the last volume, and adds the ticks and the end of each column to `kept`.
    pub fn convert(
        &self,
        shelf: &Shelf,
        kept: &mut BTreeMap<Column, (Range<u64>, Option<Stop>)>,
    ) -> Result<Name, Error> {
        let mut logs =
            Vec::from_iter((0..self.disks[0].logs.len()).map(|it| Reading::new(self, it)));
        let longest = (0..logs.len()).map(|log| self.length(log)).max().unwrap_or(0);
        let (volumes, mut head) = (longest / VOLUME_ENTRIES + 1, None::<Head>);
        for number in 1..=volumes {
            for (log, reading) in logs.iter_mut().enumerate() {
                let goal = u128::from(self.length(log)) * u128::from(number) / u128::from(volumes);
                while u128::from(reading.entry) < goal {
                    reading.read_on(self, log).ok_or_else(|| {
                        let (entry, zone) = (reading.entry, self.number);
                        let cause =
                            format!("no disk of zone {zone} has entry {entry} of log {log}");
                        recorder::Error::Damaged(cause)
                    })?;
                }
            }
            let columns = logs.iter_mut().flat_map(|log| log.columns.values_mut());
            let runs = columns.map(|it| (it.extent, std::mem::take(&mut it.run)));
            let volume = Volume::after(head.as_ref(), runs, Vec::new(), Default::default());
            shelf.add_new(&volume)?;
            head = volume.head();
        }
        for (column, Tally { first, extent, .. }) in logs.into_iter().flat_map(|log| log.columns) {
            kept.insert(column, (first..extent.next, extent.stop));
        }
        Ok(head.expect("there is a volume").name)
    }
}

/// How far one log has been read.
struct Reading {
    entry: u64,
    columns: BTreeMap<Column, Tally>,
    /// By disk.
    times: Vec<Times>,
}

/// When one disk stored some entries of a log.
#[derive(Clone, Default)]
struct Times {
    entries: Range<u64>,
    times_ms: Vec<u64>,
}

impl Times {
    /// None unless the disk has settled that entry, and can read it.
    fn of(&mut self, disk: &Disk, log: usize, entry: u64) -> Option<u64> {
        let stored = Some(&disk.logs[log]).filter(|it| entry < it.settled)?;
        if !self.entries.contains(&entry) {
            let end;
            (self.times_ms, end) = match entry < stored.sealed {
                true => {
                    disk.block(log, entry).and_then(|it| Some((blocks::times_ms(&it.0)?, it.1)))?
                }
                false => (
                    stored.tail().map(|it| it.1).collect(),
                    stored.sealed + stored.tail().count() as u64,
                ),
            };
            self.entries = end.saturating_sub(self.times_ms.len() as u64)..end;
        }
        self.times_ms.get(entry.checked_sub(self.entries.start)? as usize).copied()
    }
}

struct Tally {
    first: u64,
    extent: Extent,
    /// Since the last volume.
    run: Run,
}

impl Reading {
    fn new(zone: &Zone, log: usize) -> Self {
        let tally = |it: &super::store::Count| {
            let extent = Extent { column: it.column, next: it.first, last_ms: None, stop: it.stop };
            (it.column, Tally { first: it.first, extent, run: Run::default() })
        };
        let columns = zone.holders(log)[0].counts[log].iter().map(tally).collect();
        Self { entry: 0, columns, times: vec![Times::default(); zone.disks.len()] }
    }

    /// Reads a block, or the rest, of the first disk that can give the next entry. Disks cut their blocks
    /// in different places, so some ticks may come twice.
    fn read_on(&mut self, zone: &Zone, log: usize) -> Option<()> {
        let next = self.entry;
        // A disk that was filled from its peers has the time of that, so the earliest counts.
        let mut take = |record: Record, entry: u64, time_ms: u64| {
            let disks = self.times.iter_mut().zip(&zone.disks);
            let others = disks.filter_map(|(times, disk)| times.of(disk, log, entry));
            let time_ms = others.fold(time_ms, u64::min);
            self.take(record, time_ms)
        };
        self.entry = zone.holders(log).into_iter().enumerate().find_map(|(rank, disk)| {
            let stored = &disk.logs[log];
            if next < stored.sealed {
                let (block, end) = disk.block(log, next)?;
                return blocks::visit(&block, end, &mut take).map(|()| end);
            }
            let end = if rank == 0 { stored.rank().length } else { stored.settled };
            for (entry, (payload, time_ms)) in (stored.sealed..end).zip(stored.tail()) {
                decode(payload).flatten().for_each(|record| take(record, entry, time_ms));
            }
            (end > next).then_some(end)
        })?;
        Some(())
    }

    fn take(&mut self, record: Record, time_ms: u64) {
        let (column, tick) = match record {
            Record::Input { input, tick, .. } => (Column::Input(input), tick),
            Record::Output { output, tick, .. } | Record::Stop { output, tick, .. } => {
                (Column::Output(output), tick)
            }
            _ => return,
        };
        let Some(Tally { first, extent, run }) = self.columns.get_mut(&column) else { return };
        match record {
            Record::Stop { cause, .. } => drop(extent.stop.get_or_insert(Stop { tick, cause })),
            Record::Input { bits, .. } | Record::Output { bits, .. } if tick >= extent.next => {
                // A prune leaves a gap, and what is before that no longer counts.
                if tick > extent.next {
                    (*first, *run) = (tick, Run::default());
                }
                (extent.next, extent.last_ms) = (tick + 1, Some(time_ms));
                run.values.push(bits);
                run.times_ms.push(time_ms);
                let is_substitute = matches!(record, Record::Input { is_substitute: true, .. });
                run.substitutes.extend(is_substitute.then_some(tick));
            }
            _ => {}
        }
    }
}
