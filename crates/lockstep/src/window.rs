//! `--from` and `--to`, each a tick or a date and time.

use crate::exit::{blame, refuse};
use client::moment::{Found, Moment};
use deploy::Cluster;
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};

#[derive(clap::Args, Clone, Debug)]
pub struct WindowArgs {
    /// The first tick, or a time such as "2027-01-06 14:03:20" [default: the oldest that is kept].
    #[arg(long, value_name = "K", value_parser = moment)]
    pub from: Option<Moment>,
    /// End before this tick or time.
    #[arg(long, value_name = "K", value_parser = moment)]
    pub to: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum FileFormat {
    /// A trace, as `reference` prints it
    Csv,
    /// A value change dump, for waveform viewers
    Vcd,
}

fn moment(text: &str) -> Result<Moment, String> {
    text.parse().map(Moment::Tick).or_else(|_| time(text, "a tick, or a time").map(Moment::Time))
}

/// Unix milliseconds. A time without an offset is this machine's local time.
pub fn time(text: &str, expected: &str) -> Result<i64, String> {
    let usage =
        &*format!("expected {expected} such as 2027-01-06T14:03:20 with or without an offset");
    let time = text.parse::<Timestamp>().or_else(|_| {
        let local =
            TimeZone::system().to_ambiguous_timestamp(text.parse::<DateTime>().or(Err(usage))?);
        local
            .unambiguous()
            .or(Err("clocks changed at that time, so add its offset, such as +01:00"))
    });
    Ok(time?.as_millisecond())
}

impl WindowArgs {
    /// Refuses what it can without the run.
    pub fn check(&self) -> anyhow::Result<()> {
        match (self.from, self.to) {
            (Some(Moment::Tick(from)), Some(Moment::Tick(to))) if from > to => {}
            (Some(Moment::Time(from)), Some(Moment::Time(to))) if from > to => {}
            _ => return Ok(()),
        }
        refuse!("--from is after --to")
    }

    /// A time counts by the first of `columns` that was moving then.
    pub fn find(
        &self,
        cluster: &Cluster,
        columns: &[String],
    ) -> anyhow::Result<[Option<Found>; 2]> {
        let found = client::moment::ticks(cluster, columns, [self.from, self.to]).map_err(blame)?;
        if let [Some(from), Some(to)] = found
            && from.tick > to.tick
        {
            refuse!("--from is after --to");
        }
        Ok(found)
    }

    pub fn ticks(&self, cluster: &Cluster, columns: &[String]) -> anyhow::Result<[Option<u64>; 2]> {
        let [from, to] = self.find(cluster, columns)?;
        // A time after the last saved tick is after every column's last, and those that are saved meanwhile may be before it.
        let to = from.filter(|it| it.is_ahead).or(to.filter(|it| !it.is_ahead));
        Ok([from, to].map(|found| Some(found?.tick)))
    }
}
