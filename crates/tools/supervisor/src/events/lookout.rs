//! Finds what has happened to the host's instances, by comparing their health reports and their bells with
//! those of the last look. Times are milliseconds of the clock that the instances read.

use super::stalls::Stalls;
use cells::DriverSide;
use deploy::HostBundle;
use deploy::api::ControllerHealth;
use deploy::events::{Fact, Term};
use deploy::share::Job;
use port::Sealed;
use protocol::field::Bell;
use protocol::health::{Health, Summary};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use trace::Column;

#[derive(Default)]
pub struct Lookout {
    memory: PathBuf,
    /// When the last instances ended, if these take their place.
    relieved: Option<u64>,
    /// In the order of the reports. They are made at the first look, which no change of plan waits for.
    instances: Vec<(Instance, Option<Lamps>)>,
    inputs: BTreeMap<u32, String>,
    /// Until the first look. Under the same plan they have only been started again, and their stalls go on.
    former: Vec<Instance>,
}

/// One instance, as it was last seen.
#[derive(Default)]
struct Instance {
    node: String,
    plan: u64,
    /// Whether it has no other instance and the run no other host, so that nothing goes on without it.
    is_alone: bool,
    summary: Summary,
    /// While it takes itself for the leader.
    term: Option<Term>,
    stalls: Stalls,
    /// While it latches safe values, the inputs that have been named.
    substituted: Option<BTreeSet<u32>>,
}

struct Lamps {
    port: Sealed<DriverSide>,
    streams: Vec<Column>,
    bell: Bell,
    findings: super::findings::Findings,
}

impl Lookout {
    /// For the instances that follow these, whose ports are in `memory`.
    pub fn next(&mut self, memory: &Path, now: u64) -> Self {
        let relieved = (!self.instances.is_empty()).then_some(now);
        let mut former = std::mem::take(&mut self.former);
        former.extend(self.instances.iter_mut().map(|it| std::mem::take(&mut it.0)));
        Self { memory: memory.into(), relieved, former, ..Self::default() }
    }

    pub fn look(
        &mut self,
        bundle: &HostBundle,
        now: u64,
        reports: &[ControllerHealth],
        mut note: impl FnMut(u64, Fact),
    ) {
        if self.instances.is_empty() {
            self.take_up(bundle);
        }
        for ((instance, lamps), report) in self.instances.iter_mut().zip(reports) {
            if let Some(health) = &report.health {
                instance.look(now, health, &self.inputs, &mut note);
            }
            lamps.iter_mut().for_each(|lamps| lamps.look(&instance.node, now, &mut note));
        }
    }

    fn take_up(&mut self, bundle: &HostBundle) {
        let (share, plan) = (&bundle.share, bundle.plan());
        self.inputs = share.inputs().map(|(input, it)| (*input, it.name.clone())).collect();
        let mut ports = bundle.field_ports(&self.memory);
        let former = std::mem::take(&mut self.former).into_iter().filter(|it| it.plan == plan);
        let mut former = BTreeMap::from_iter(former.map(|it| (it.node.clone(), it)));
        for member in &share.members {
            let Job::Controller { image, outputs } = &member.job else { continue };
            let node = member.node.name.clone();
            let (path, shape, inputs) = ports.next().expect("each instance has one");
            let port = DriverSide::open(&path, &shape.layout(), plan).ok();
            let lamps = port.map(|port| Lamps {
                port,
                streams: outputs.clone(),
                bell: Bell::default(),
                findings: super::findings::Findings::new(shape, inputs),
            });
            // A home's streams stand still until it runs.
            let due = self.relieved.filter(|_| image.instance() != Some(deploy::Instance::Standby));
            let mut stalls =
                Stalls::new(image.controller, trace::TICK_MS / f64::from(share.triggers_per_tick));
            due.inspect(|&time| stalls.await_start(time, outputs.len() as u32));
            let term = due.map(|_| Term::new(plan, Default::default()));
            let is_alone = bundle.is_local() && image.instance().is_none();
            let instance = Instance { node, plan, is_alone, term, stalls, ..Instance::default() };
            // A new port counts from zero.
            let same = former
                .remove(&instance.node)
                .map(|it| Instance { summary: Summary::default(), ..it });
            self.instances.push((same.unwrap_or(instance), lamps));
        }
    }
}

impl Instance {
    fn look(
        &mut self,
        now: u64,
        health: &Health,
        inputs: &BTreeMap<u32, String>,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let (summary, last) =
            (health.summary, std::mem::replace(&mut self.summary, health.summary));
        let (node, term) = (self.node.clone(), Term::new(self.plan, summary.latest));
        let takeover = summary.took_over_ms.filter(|&it| Some(it) != last.took_over_ms);
        let last_term = self.term;
        if summary != last && summary.running {
            // A supervisor that has stood still may find the last report of an instance that has long been dead.
            self.stalls.take_report(summary.at_ms.unwrap_or(now).min(now), health);
            // The other instance may have led between two terms, although this one was never seen to stand by.
            let is_later = |it: Term| {
                summary.is_paired
                    && it.epoch != [0; 2]
                    && it < term
                    && it.instance() == term.instance()
            };
            if self.term.replace(term).is_none_or(is_later) && !self.is_alone {
                let (node, streams) = (node.clone(), self.stalls.streams());
                note(takeover.unwrap_or(now), Fact::Leading { node, term, streams });
            }
        }
        let lapse = summary.stood_still_ms.filter(|&it| Some(it) != last.stood_still_ms);
        // Another instance may have led meanwhile, which ends only a stall of the earlier term.
        let lapse_term =
            last_term.filter(|_| takeover.is_none_or(|at| lapse.is_some_and(|it| it[0] < at)));
        if let Some((span, term)) = lapse.zip(lapse_term.or(self.term)) {
            self.stalls.add_lapse(span, (&node, term), note);
        }
        if let Some(time) = takeover {
            self.stalls.forget(time);
            self.substituted = None;
            note(time, Fact::Takeover { node: node.clone(), term });
        }
        if summary.stands_by && self.term.take().is_some() {
            self.stalls.forget(now);
            self.substituted = None;
            note(now, Fact::Deposed { node: node.clone(), failing: summary.failing });
        }
        let Some(term) = self.term else { return };
        self.stalls.look(now, (health, inputs), (&node, term), note);

        let failed = BTreeSet::from_iter(health.buffers.iter().filter_map(|it| it.substituted));
        let names =
            |of: BTreeSet<u32>| Vec::from_iter(of.iter().filter_map(|it| inputs.get(it).cloned()));
        let has_latched = summary.substitutes > last.substitutes;
        if summary != last && !has_latched && failed.is_empty() {
            if self.substituted.take().is_some() {
                note(now, Fact::Read { node, inputs: Vec::new() });
            }
            return;
        }
        let is_first = self.substituted.is_none();
        if let Some(named) = &mut self.substituted {
            let inputs = names(&*named - &failed);
            named.retain(|input| failed.contains(input));
            if !inputs.is_empty() {
                note(now, Fact::Read { node: node.clone(), inputs });
            }
        }
        if has_latched {
            let inputs = names(&failed - self.substituted.get_or_insert_default());
            self.substituted = Some(failed);
            if is_first || !inputs.is_empty() {
                note(now, Fact::Substituted { node, term, inputs });
            }
        }
    }
}

impl Lamps {
    fn look(&mut self, node: &str, now: u64, note: &mut impl FnMut(u64, Fact)) {
        self.findings.look(&mut self.port, note);
        let bell = Bell::recall(&mut self.port);
        // A read that a driver has overtaken shows nothing.
        if bell.latest.is_empty() || bell == self.bell {
            return;
        }
        let mut unnamed = bell.falls.saturating_sub(self.bell.falls);
        for &(place, time) in bell.latest.iter().filter(|fall| !self.bell.latest.contains(fall)) {
            let Some(stream) = self.streams.get(place).map(|it| it.name.clone()) else { continue };
            let boot_ms = time.as_millis() as u64;
            note(boot_ms, Fact::Fell { node: node.into(), stream, boot_ms });
            unnamed = unnamed.saturating_sub(1);
        }
        if unnamed > 0 {
            note(now, Fact::FellUnnamed { node: node.into(), count: unnamed });
        }
        self.bell = bell;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use deploy::events::Awaited;
    use machine::program::BufferRef;
    use protocol::health::{BufferHealth, StreamHealth, Wait};

    const TERM: Term = Term { plan: 0, epoch: [0; 2] };

    fn leading(triggers: u64, idle: u32) -> Health {
        let buffer = BufferHealth { buffer: 0, tick: 9, idle, wait: Wait::Log, substituted: None };
        let streams = vec![StreamHealth { output: 0, buffer: 0, stopped: None }];
        let summary = Summary { triggers, running: true, ..Summary::default() };
        Health { summary, buffers: vec![buffer], streams, ..Health::default() }
    }

    fn idle(triggers: u64, stands_by: bool) -> Health {
        Health {
            summary: Summary { triggers, stands_by, ..Summary::default() },
            ..Health::default()
        }
    }

    fn facts(reports: &[Health]) -> Vec<(u64, Fact)> {
        let mut all = all_facts(reports);
        all.retain(|it| !matches!(it.1, Fact::Leading { .. }));
        all
    }

    #[test]
    fn an_instance_tells_when_it_runs_after_a_start_and_after_it_has_stood_by() {
        let reports = [idle(1, false), leading(2, 0), leading(3, 0), idle(4, true), leading(5, 0)];
        let leads = || Fact::Leading { node: "c3".into(), term: TERM, streams: 1 };
        let deposed = Fact::Deposed { node: "c3".into(), failing: None };
        assert_eq!(all_facts(&reports), [(4000, leads()), (8000, deposed), (10_000, leads())]);
    }

    /// With a look every two seconds.
    fn all_facts(reports: &[Health]) -> Vec<(u64, Fact)> {
        let mut instance =
            Instance { node: "c3".into(), stalls: Stalls::new(0, 20.0), ..Instance::default() };
        let (inputs, mut facts) = (BTreeMap::from([(4, "track".into())]), Vec::new());
        for (now, report) in (1..).map(|it| 2000 * it).zip(reports) {
            instance.look(now, report, &inputs, &mut |time, fact| facts.push((time, fact)));
        }
        facts
    }

    fn stalled(spell: u32, awaited: Awaited) -> Fact {
        Fact::Stalled { node: "c3".into(), term: TERM, streams: 1, spell, awaited: Some(awaited) }
    }

    fn moved(spell: u32) -> Fact {
        Fact::Moved { node: "c3".into(), spell }
    }

    #[test]
    fn a_later_stall_of_another_stream_has_its_own_span_and_names_what_it_waits_for() {
        let report = |(triggers, [first, second]): (u64, [u32; 2])| {
            let row =
                |controller, buffer| Wait::Row { from: BufferRef { controller, buffer }, row: 9 };
            let waits = [(first, Wait::Driver(4)), (second, row(0, 2)), (second, row(7, 0))];
            let buffer = |(buffer, (idle, wait))| BufferHealth {
                buffer,
                tick: 9,
                idle,
                wait,
                substituted: None,
            };
            let stream = |it| StreamHealth { output: it, buffer: it, stopped: None };
            let (buffers, streams) =
                ((0..).zip(waits).map(buffer).collect(), [0, 1].map(stream).into());
            Health { buffers, streams, ..leading(triggers, 0) }
        };
        let reports = [(1, [60, 0]), (2, [160, 70]), (3, [260, 0]), (4, [0, 0])].map(report);
        let expected = [
            (800, stalled(0, Awaited::Input("track".into()))),
            (2600, stalled(1, Awaited::Controller(7))),
            (6000, moved(1)),
            (8000, moved(0)),
        ];
        assert_eq!(facts(&reports), expected);
    }

    #[test]
    fn an_input_that_is_read_again_is_told_while_another_still_has_no_reading() {
        let report = |(triggers, failed): (u64, &[u32])| {
            let mut health = leading(triggers, 0);
            health.summary.substitutes = triggers;
            let sensor = |&it| BufferHealth { substituted: Some(it), ..health.buffers[0] };
            Health { buffers: failed.iter().map(sensor).collect(), ..health }
        };
        let all = facts(&[(1, &[4, 5][..]), (2, &[5])].map(report));
        assert_eq!(
            all[1..],
            [(4000, Fact::Read { node: "c3".into(), inputs: vec!["track".into()] })]
        );
    }

    #[test]
    fn a_stall_is_dated_from_its_start_whether_the_instance_waits_or_has_stopped() {
        let reports =
            [(1, 0), (2, 60), (3, 0), (4, 0), (4, 0), (4, 0)].map(|it| leading(it.0, it.1));
        let (waits, stops) = (stalled(0, Awaited::Recorders), stalled(1, Awaited::Itself));
        assert_eq!(facts(&reports), [(2800, waits), (6000, moved(0)), (8000, stops)]);
    }

    #[test]
    fn a_time_in_which_nothing_ran_is_one_stall_whether_or_not_a_look_has_seen_it() {
        let thawed = |triggers, stood_still_ms| {
            let mut health = leading(triggers, 0);
            health.summary.stood_still_ms = Some(stood_still_ms);
            health
        };
        let (stalled, moved) = (|| stalled(0, Awaited::Itself), || moved(0));
        let unseen = [leading(1, 0), thawed(2, [2100, 3900]), thawed(3, [2100, 3900])];
        assert_eq!(facts(&unseen), [(2100, stalled()), (3900, moved())]);
        let seen = [leading(1, 0), leading(1, 0), thawed(2, [2100, 5900])];
        assert_eq!(facts(&seen), [(2000, stalled()), (6000, moved())]);
    }

    #[test]
    fn a_last_report_that_is_found_late_is_a_stall_from_its_own_time() {
        let mut last = leading(2, 0);
        last.summary.at_ms = Some(2100);
        assert_eq!(facts(&[leading(1, 0), last]), [(2100, stalled(0, Awaited::Itself))]);
    }

    #[test]
    fn a_standstill_before_a_takeover_is_of_the_earlier_term() {
        let mut thawed = leading(2, 0);
        thawed.summary.latest = quorum::Epoch { counter: 9, nonce: 0 };
        (thawed.summary.stood_still_ms, thawed.summary.took_over_ms) =
            (Some([2100, 3800]), Some(3900));
        assert_eq!(facts(&[leading(1, 0), thawed])[0], (2100, stalled(0, Awaited::Itself)));
    }

    #[test]
    fn a_boot_that_waits_for_its_log_stalls_only_if_the_instance_has_led_and_is_not_deposed() {
        assert_eq!(facts(&[idle(1, false), idle(2, false), idle(3, true), idle(3, true)]), []);
        let reports =
            [leading(9, 0), idle(1, false), idle(2, true), idle(1, false), idle(2, false)];
        let deposed = Fact::Deposed { node: "c3".into(), failing: None };
        assert_eq!(facts(&reports), [(2000, stalled(0, Awaited::Itself)), (6000, deposed)]);
    }

    #[test]
    fn a_takeover_and_a_failed_input_are_each_told_once() {
        let report = |(triggers, substitutes, input)| {
            let mut health = leading(triggers, 0);
            (health.summary.took_over_ms, health.summary.substitutes) = (Some(7), substitutes);
            health.buffers[0].substituted = input;
            health
        };
        let reports = [(1, 0, None), (2, 5, Some(4)), (3, 9, Some(4)), (4, 9, None)].map(report);
        let (node, term) = (|| "c3".to_owned(), TERM);
        let expected = [
            (7, Fact::Takeover { node: node(), term }),
            (4000, Fact::Substituted { node: node(), term, inputs: vec!["track".into()] }),
            (8000, Fact::Read { node: node(), inputs: Vec::new() }),
        ];
        assert_eq!(facts(&reports), expected);
    }
}
