//! Does the tasks that a change's coordinator gives, and tries again after any failure that may pass.

use super::closing::{Remains, connect};
use super::crosscheck::Crosscheck;
use super::hosts::{Hosts, hosts_of};
use super::ledgers::Ledgers;
use super::questions::{Digests, Order};
use super::standstill::await_movement;
use super::{Change, Course, PATIENCE, is_gone};
use crate::ends::Ends;
use crate::sweep::Sweep;
use crate::{Error, Tell};
use client::timeline::Timeline;
use control::coordinator::{Ending, Event, Outcome, Task, Volumes};
use deploy::change::{Arrival, Limit, Succession, Takeover, pack};
use deploy::past::Base;
use provision::{NextPlan, Planned};
use rayon::prelude::*;
use recorder::api::Seal;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use volumes::{Name, Volume};

const ATTEMPTS: u32 = 5;
/// Longer than a new plan takes to save its first ticks.
const START: Duration = Duration::from_millis(300);

struct Attempts<'a, 'b> {
    change: &'b mut Change<'a>,
    planned: &'b Planned,
    next: &'b NextPlan,
    crosscheck: Crosscheck<'b>,
    ledgers: Ledgers,
    /// The files of all hosts, and those of a client.
    parcels: [Volume; 2],
    /// Where the old plan is to end, and once it has closed, the first tick that any stream lacks.
    tick: u64,
    /// Where each group is to end.
    ticks: Vec<u64>,
    ahead: Option<Sweep>,
    closed: Option<Closed>,
    tell: Tell<'b>,
}

struct Closed {
    succession: Succession,
    takeover: Takeover,
    /// Reads the takeover back while the keepers store it.
    own: Option<JoinHandle<Option<Digests>>>,
    /// As the cross-checker has them.
    second: Digests,
}

impl Closed {
    fn arrival(&self, host: u32) -> Arrival {
        Arrival {
            succession: self.succession.clone(),
            opening: self.takeover.openings[&host].clone(),
            digest: self.second.openings.get(&host).copied().unwrap_or_default(),
            past: self.succession.keepers.contains_key(&host).then(|| self.takeover.past.clone()),
        }
    }
}

/// Whether it may come of a slow moment, of a log that has moved after all, or of the era that opens then.
fn may_pass(error: &Error) -> bool {
    use Error::{Client, NotEnded, Overrun, Reopened, Unfounded};
    matches!(
        error,
        Overrun(_)
            | Error::NoCrosscheck { .. }
            | Reopened(_)
            | NotEnded { .. }
            | Unfounded { .. }
            | Client(client::Error::Unavailable { .. })
    ) || is_gone(error)
}

/// Returns the new plan's first tick.
pub fn make(
    change: &mut Change,
    (planned, next): (&Planned, &NextPlan),
    order: Order,
    tell: Tell,
) -> Result<u64, Error> {
    let cluster = change.timeline.cluster;
    let ledgers = change.ledgers(planned, &next.field, |it| hosts_of(&next.manifest, it).collect());
    let crosscheck = Crosscheck::new(cluster, next, order, change.head_start.take());
    let mut attempts = Attempts {
        change,
        planned,
        next,
        crosscheck,
        ledgers,
        parcels: [pack(&next.hosts, Vec::new()), pack(&next.client, Vec::new())],
        tick: 0,
        ticks: Vec::new(),
        ahead: None,
        closed: None,
        tell,
    };
    attempts
        .repeat()
        .inspect_err(|_| Hosts::new(next).iter().for_each(|it| attempts.crosscheck.dismiss(it)))
}

impl Attempts<'_, '_> {
    fn repeat(&mut self) -> Result<u64, Error> {
        for number in 0..ATTEMPTS - 1 {
            match self.attempt(number) {
                Err(Error::Abandoned(cause)) if may_pass(&cause) && self.is_same_start() => {
                    if is_gone(&cause) {
                        // It then begins at a later checkpoint.
                        self.change.eras.clear();
                    }
                    (self.tell)(&format!("trying again, since {cause}"), 0, 0)
                }
                outcome => return outcome,
            }
        }
        self.attempt(ATTEMPTS - 1)
    }

    /// The next plan has the settings of the start that it was made for.
    fn is_same_start(&self) -> bool {
        let mut now = self.change.timeline.cluster.clone();
        now.reread_settings();
        now.settings == self.change.timeline.cluster.settings
    }

    fn attempt(&mut self, number: u32) -> Result<u64, Error> {
        let (cluster, next, tell, mut failure) =
            (self.change.timeline.cluster, self.next, self.tell, None);
        let work = |hosts: &Hosts, task| {
            self.work(hosts, task).map_err(|it| failure = Some(it)).unwrap_or(Event::TaskFailed)
        };
        let mut hosts = Hosts::new(next)?;
        let cause = match hosts.coordinate((cluster, number), work, tell) {
            Outcome::Made => {
                self.publish();
                self.tell_of_groups();
                let (tick, behind) = (self.tick, hosts.await_start(cluster, tell)?);
                return if behind.is_empty() {
                    Ok(tick)
                } else {
                    Err(Error::NotTakenUp { tick, behind })
                };
            }
            Outcome::Undecided(cause) => return Err(Error::Undecided { tick: self.tick, cause }),
            Outcome::Displaced => return Err(Error::Displaced),
            Outcome::TaskFailed => failure.expect("a task has failed"),
            Outcome::Rejected(cause) => Error::NotEnded { tick: self.tick, cause },
            Outcome::NoPort(host, cause) => {
                Error::NoPort { name: next.sites[&host].name.clone(), cause }
            }
            Outcome::Needs { what, host, cause } => {
                Error::Host { what, name: next.sites[&host].name.clone(), cause }
            }
        };
        Err(Error::Abandoned(cause.into()))
    }

    fn work(&mut self, hosts: &Hosts, task: Task) -> Result<Event, Error> {
        let outcome = match task {
            Task::Prepare => self.prepare(hosts).map(Event::Prepared),
            Task::Count => Ok(Event::Counted(
                self.next.hosts.clone(),
                hosts.unfit(self.change.timeline.cluster)?,
            )),
            Task::CatchUp => self.catch_up(hosts).map(Event::CaughtUp),
            Task::Close => self.close(hosts),
            Task::Confirm => return self.confirm().map(|()| Event::Confirmed),
        };
        // A still later start opens another era, in which the recorders refuse the ending.
        let must_look = outcome.as_ref().map_or_else(may_pass, |_| task == Task::Close);
        if must_look && !self.is_same_start() { Err(Error::Restarted) } else { outcome }
    }

    /// Gives the plan's files, and for each old zone a volume that links to all its history.
    fn prepare(&mut self, hosts: &Hosts) -> Result<Volumes, Error> {
        let Change { timeline, ends, course, .. } = self.change;
        if let Course::Even(_) = course {
            // No stream is held for a change that a stream which stands still would not let end.
            await_movement(timeline, ends, PATIENCE)?;
        }
        self.crosscheck.prepare(hosts, self.tell)?;
        let sealed = timeline.archive.seal(0.., &Seal::Plain)?;
        timeline.release_base();
        let (base, mut heads) = (timeline.base()?, BTreeMap::<u32, Vec<Name>>::new());
        let chapters = timeline.cluster.past.chapters.iter().map(|chapter| &chapter.heads);
        for (zone, &head) in chapters.chain([&sealed]).flat_map(|heads| (0..).zip(heads)) {
            heads.entry(zone).or_default().push(head);
        }
        base.inspect(|base| heads.entry(base.zone).or_default().push(base.name));
        let roots = heads.into_iter().map(|(zone, heads)| (zone, pack(&(), heads).bytes().into()));
        let parcels = self.parcels.iter().map(|it| (0, it.bytes().into()));
        Ok(Volumes { all: roots.chain(parcels).collect(), floor: Base::floor(base) })
    }

    fn catch_up(&mut self, hosts: &Hosts) -> Result<Limit, Error> {
        let Self { change, planned, crosscheck, tell, .. } = self;
        change.keep_up(*tell)?;
        let (tick, needed, limit) = if let Course::Even(_) = change.course {
            let (groups, pace) = change.bring_together(planned, hosts, *tell)?;
            crosscheck.keep_up_during(hosts, groups.clone(), || {
                change.form_groups(planned, groups.as_ref())?;
                let Change { judge, timeline, old, .. } = change;
                judge.iter_mut().try_for_each(|it| it.follow(timeline, old.tick()))
            })?;
            // A silent recorder may delay this by seconds, so no stream is held for it.
            change.timeline.archive.seal(0.., &Seal::Plain)?;
            change.catch_up()?;
            let limit = change.last_limit(pace)?;
            self.ticks = limit.ends().collect();
            let least = self.ticks[0];
            self.ticks.extend(groups.and_then(|it| it.resting).map(|it| it.max(least)));
            // A region that is ahead needs a tick under the new plan, or a later change could not work out its state.
            let needed = self.ticks[1..].iter().map(|it| it + 1).fold(least, u64::max);
            (least, needed, limit)
        } else {
            self.ahead = crosscheck.keep_up_during(hosts, None, || change.run_ahead(*tell))?;
            change.timeline.archive.seal(0.., &Seal::Plain)?;
            (change.ends.most(), change.ends.most(), Limit::at(change.ends.least()))
        };
        let old_limit = change.timeline.cluster.settings.tick_limit;
        if let Some(limit) = self.next.tick_limit.filter(|&it| it < needed && Some(it) != old_limit)
        {
            return Err(Error::TooShort { limit, tick: needed });
        }
        self.tick = tick;
        Ok(limit)
    }

    fn close(&mut self, hosts: &Hosts) -> Result<Event, Error> {
        let (planned, next, tick, ahead) = (self.planned, self.next, self.tick, self.ahead.take());
        let [files, client] = self.parcels.each_ref().map(Volume::name);
        let Self { change, crosscheck, ledgers, ticks, .. } = self;
        let is_even = matches!(change.course, Course::Even(_));
        hosts.connect_ahead();
        let end = || {
            let (mut beside, inputs) = (connect(change.timeline.cluster)?, ledgers.positions());
            let remains = |timeline: &mut Timeline, ends: &Ends| {
                Remains::read((timeline, &mut beside), ends, &inputs)
            };
            let (Remains { rests, ledgers: last }, mut handover) = match is_even {
                true => change.end_evenly(planned, ticks, remains),
                false => change.end_unevenly(planned, ahead, remains),
            }?;
            let down = &hosts.down;
            ledgers.carry(&last, |it| down.contains_key(&it), planned, &mut handover.opening);
            let (past, opening) = (&handover.past, handover.opening_for(next.manifest.zones.len()));
            let openings = next.shares.par_iter().map(|it| {
                let was_absent = down.contains_key(&it.host);
                (it.host, deploy::Opening { was_absent, ..opening.for_share(it) })
            });
            let takeover = Takeover {
                hosts: files,
                client,
                openings: openings.collect(),
                past: change.encode(past)?,
            };
            let volume = Arc::new(pack(&takeover, vec![files, client]));
            let packed = volume.clone();
            let own = std::thread::spawn(move || Digests::of(&packed));
            Ok((rests, handover.past, takeover, volume, own))
        };
        let ((rests, past, takeover, volume, own), second) =
            crosscheck.end_during(hosts, is_even.then(|| ticks.clone()), end)?;
        // The recorders would refuse the ending in either case.
        let (eras, tally) = (change.eras.clone(), change.ends.tally());
        if let Some(zone) = second.eras.iter().zip(&eras).position(|(its, own)| its != own) {
            return Err(Error::Reopened(zone));
        } else if second.tally != tally {
            return Err(Error::Overrun(tick));
        }
        let succession = next.succession(past.chapters.len(), volume.name())?;

        self.tick =
            past.chapters.last().and_then(|it| it.end_of_streams()).unwrap_or(change.ends.least());
        let closed = self.closed.insert(Closed {
            succession: succession.clone(),
            takeover,
            own: Some(own),
            second: second.digests,
        });
        let arrivals = next.hosts.keys().map(|&host| (host, closed.arrival(host))).collect();
        let all =
            (0..).zip(&rests).chain([(0, &*volume)]).map(|(zone, it)| (zone, it.bytes().into()));
        let volumes = Volumes { all: all.collect(), floor: past.floor() };
        Ok(Event::Closed(volumes, Ending { succession, eras, tally, arrivals }.into()))
    }

    fn confirm(&mut self) -> Result<(), Error> {
        let Closed { own, second, .. } = self.closed.as_mut().expect("the old plan has closed");
        let own = own.take().and_then(|it| it.join().expect("a read does not panic"));
        self.crosscheck.compare(own, second)
    }

    fn tell_of_groups(&self) {
        let Some(groups) = &self.change.groups else { return };
        for (group, tick) in self.ticks.iter().enumerate() {
            let own = self.change.ends.all().zip(groups.of_columns()).filter(|it| it.1 == group);
            let name = own.last().map_or("", |it| &it.0.column.name);
            (self.tell)(&format!("the region of {name} has changed at tick {tick}"), 0, 0);
        }
    }

    fn publish(&self) {
        let closed = self.closed.as_ref().expect("the old plan has closed");
        if !self.next.manifest.local {
            // Any hosts on this machine need its processors and its disk first.
            std::thread::sleep(START);
        }
        let past = (closed.succession.turn, &closed.takeover.past[..]);
        if let Err(error) = self.next.publish(past, |host| closed.arrival(host)) {
            let warning =
                "warning: the bundles keep the old plan, and hosts will fetch the new one";
            (self.tell)(&format!("{warning}: {error}"), 0, 0);
        }
    }
}
