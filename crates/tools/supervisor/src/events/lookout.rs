//! Finds what has happened to the host's instances, by comparing their health reports and their bells with
//! those of the last look. Times are milliseconds of the clock that the instances read.

use super::findings::Findings;
use super::lamps::{Lamps, Tally};
use cells::DriverSide;
use deploy::HostBundle;
use deploy::api::ControllerHealth;
use deploy::events::{Awaited, Fact, Lamp, Lateness, STALL_MS, Term};
use deploy::share::Job;
use port::Sealed;
use protocol::field::Bell;
use protocol::health::{Health, Summary, Wait};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Lookout {
    memory: PathBuf,
    /// In the order of the reports. They are made at the first look, which no change of plan waits for.
    instances: Vec<(Instance, Option<Field>)>,
    inputs: BTreeMap<u32, String>,
    /// Until the first look. Under the same plan they have only been started again.
    former: Vec<Instance>,
    pub tally: Tally,
}

/// One instance, as it was last seen.
#[derive(Default)]
struct Instance {
    node: String,
    plan: u64,
    trigger_ms: f64,
    summary: Summary,
    /// While it takes itself for the leader.
    term: Option<Term>,
    /// Who led when it last stood by, unless it has led since.
    stood_by_for: Option<deploy::Instance>,
    awaited: BTreeSet<Awaited>,
    /// While it latches safe values, the inputs that have been named.
    substituted: Option<BTreeSet<u32>>,
}

struct Field {
    port: Sealed<DriverSide>,
    lamps: Lamps,
    findings: Findings,
}

impl Lookout {
    /// For the instances that follow these, whose ports are in `memory`.
    pub fn next(&mut self, memory: &Path) -> Self {
        let (mut former, tally) =
            (std::mem::take(&mut self.former), std::mem::take(&mut self.tally));
        former.extend(self.instances.iter_mut().map(|it| std::mem::take(&mut it.0)));
        Self { memory: memory.into(), former, tally, ..Self::default() }
    }

    pub fn look(
        &mut self,
        bundle: &HostBundle,
        now: u64,
        reports: &[ControllerHealth],
        lateness: impl FnOnce() -> Vec<Lateness>,
        mut note: impl FnMut(u64, Fact),
    ) {
        if self.instances.is_empty() {
            self.take_up(bundle);
        }
        let (mut waits, mut have_fallen) = (BTreeMap::<_, (u64, Vec<_>)>::new(), false);
        for ((instance, field), report) in self.instances.iter_mut().zip(reports) {
            let new =
                report.health.as_ref().map(|it| instance.look(now, it, &self.inputs, &mut note));
            for (awaited, since) in new.into_iter().flatten() {
                let (first, nodes) = waits.entry(awaited).or_insert((since, Vec::new()));
                *first = since.min(*first);
                nodes.push(instance.node.clone());
            }
            if let Some(Field { port, lamps, findings }) = field {
                findings.look(port, &mut note);
                have_fallen |= lamps.hear(&instance.node, Bell::recall(port), now, &mut self.tally);
            }
        }
        for (awaited, (since, nodes)) in waits {
            note(since, Fact::Waits { nodes, awaited });
        }
        if have_fallen {
            self.tally.suspect(lateness());
        }
        self.tally.tell(now, &mut note);
    }

    fn take_up(&mut self, bundle: &HostBundle) {
        let (share, plan) = (&bundle.share, bundle.plan());
        self.inputs = share.inputs().map(|(input, it)| (*input, it.name.clone())).collect();
        let mut ports = bundle.field_ports(&self.memory);
        let former = std::mem::take(&mut self.former).into_iter().filter(|it| it.plan == plan);
        let mut former = BTreeMap::from_iter(former.map(|it| (it.node.clone(), it)));
        let trigger_ms = trace::TICK_MS / f64::from(share.triggers_per_tick);
        for member in &share.members {
            let Job::Controller { outputs, .. } = &member.job else { continue };
            let node = member.node.name.clone();
            let (path, shape, inputs) = ports.next().expect("each instance has one");
            let lamp = |it: &trace::Column| match bundle.settings.field.safe_row(&it.name) {
                Some(_) => Lamp::Safe(it.name.clone()),
                None => Lamp::Stale(it.name.clone()),
            };
            let field = DriverSide::open(&path, &shape.layout(), plan).ok().map(|port| Field {
                port,
                lamps: Lamps { all: outputs.iter().map(lamp).collect(), bell: Bell::default() },
                findings: Findings::new(shape, inputs),
            });
            // A new port counts from zero.
            let same =
                former.remove(&node).map(|it| Instance { summary: Summary::default(), ..it });
            let new = || Instance { node, plan, trigger_ms, ..Instance::default() };
            self.instances.push((same.unwrap_or_else(new), field));
        }
    }
}

impl Instance {
    /// Gives what it has newly been found to wait for, each with the start of that wait.
    fn look(
        &mut self,
        now: u64,
        health: &Health,
        inputs: &BTreeMap<u32, String>,
        note: &mut impl FnMut(u64, Fact),
    ) -> BTreeMap<Awaited, u64> {
        let last = std::mem::replace(&mut self.summary, health.summary);
        self.follow_lead(now, &last, note);
        let Some(term) = self.term else { return BTreeMap::new() };
        self.find_substitutes((now, term), (health, &last), inputs, note);
        self.find_waits(now, (health, &last), inputs)
    }

    fn follow_lead(&mut self, now: u64, last: &Summary, note: &mut impl FnMut(u64, Fact)) {
        let (summary, term) = (self.summary, Term::new(self.plan, self.summary.latest));
        let mut takeover = summary.took_over_ms.filter(|&it| Some(it) != last.took_over_ms);
        if summary != *last && summary.running {
            self.term = Some(term);
            // One that finds its recorders again may get the lead without taking it.
            let is_other = self.stood_by_for.take().is_some_and(|it| it != term.instance());
            takeover = takeover.or(is_other.then_some(now));
        }
        if let Some(time) = takeover {
            (self.substituted, self.stood_by_for) = (None, None);
            note(time, Fact::Takeover { node: self.node.clone(), term });
        }
        if summary.stands_by {
            self.stood_by_for = (summary.latest.counter > 0).then(|| term.instance());
            if self.term.take().is_some() {
                (self.substituted, self.awaited) = Default::default();
                note(now, Fact::Deposed { node: self.node.clone(), failing: summary.failing });
            }
        }
    }

    /// Only what is no other controller, since that controller's own host tells what it waits for.
    fn find_waits(
        &mut self,
        now: u64,
        (Health { summary, buffers, .. }, last): (&Health, &Summary),
        inputs: &BTreeMap<u32, String>,
    ) -> BTreeMap<Awaited, u64> {
        let length = |triggers: u32| (f64::from(triggers) * self.trigger_ms) as u64;
        let long = buffers.iter().filter(|it| length(it.idle) >= STALL_MS);
        let mut all = Vec::from_iter(long.filter_map(|it| {
            let awaited = match it.wait {
                Wait::Sensor(input) | Wait::Driver(input) | Wait::Scan(input) => {
                    Awaited::Input(inputs.get(&input)?.clone())
                }
                Wait::Log => Awaited::Recorders,
                Wait::Done => summary.hold.map(|_| Awaited::Change)?,
                _ => return None,
            };
            Some((awaited, length(it.idle)))
        }));
        all.push((Awaited::Recorders, length(summary.log_silence)));
        all.push((Awaited::Itself, summary.at_ms.map_or(0, |it| now.saturating_sub(it))));
        // If the whole machine stood still, no look has seen that.
        let lapse = summary.stood_still_ms.filter(|&it| Some(it) != last.stood_still_ms);
        all.extend(lapse.map(|it| (Awaited::Itself, now.saturating_sub(it[0]))));
        all.retain(|it| it.1 >= STALL_MS);
        let before =
            std::mem::replace(&mut self.awaited, all.iter().map(|it| it.0.clone()).collect());
        all.sort_by_key(|it| it.1);
        let new = all.into_iter().filter(|it| !before.contains(&it.0));
        new.map(|(awaited, ms)| (awaited, now.saturating_sub(ms))).collect()
    }

    fn find_substitutes(
        &mut self,
        (now, term): (u64, Term),
        (health, last): (&Health, &Summary),
        inputs: &BTreeMap<u32, String>,
        note: &mut impl FnMut(u64, Fact),
    ) {
        let (summary, node) = (&health.summary, self.node.clone());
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

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::health::{BufferHealth, StreamHealth};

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

    /// With a look every two seconds.
    fn facts(reports: &[Health]) -> Vec<(u64, Fact)> {
        let mut instance = Instance { node: "c3".into(), trigger_ms: 20.0, ..Instance::default() };
        let (inputs, mut facts) = (BTreeMap::from([(4, "track".into())]), Vec::new());
        for (now, report) in (1..).map(|it| 2000 * it).zip(reports) {
            let new = instance.look(now, report, &inputs, &mut |time, it| facts.push((time, it)));
            facts.extend(new.into_iter().map(|(awaited, since)| (since, waits(awaited))));
        }
        facts
    }

    fn waits(awaited: Awaited) -> Fact {
        Fact::Waits { nodes: vec!["c3".into()], awaited }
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
    fn each_wait_is_told_once_and_dated_from_its_start() {
        let mut reports =
            [(1, 0), (2, 60), (3, 160), (4, 70), (5, 0)].map(|it| leading(it.0, it.1));
        reports[3].buffers[0].wait = Wait::Driver(4);
        reports[4].summary.at_ms = Some(8_100);
        let track = Awaited::Input("track".into());
        let expected = [(2_800, Awaited::Recorders), (6_600, track), (8_100, Awaited::Itself)];
        assert_eq!(facts(&reports), expected.map(|(time, it)| (time, waits(it))));
    }

    #[test]
    fn a_time_in_which_nothing_ran_is_told_although_no_look_has_seen_it() {
        let mut reports = [1, 2, 3].map(|it| leading(it, 0));
        reports[1..].iter_mut().for_each(|it| it.summary.stood_still_ms = Some([2100, 3900]));
        assert_eq!(facts(&reports), [(2100, waits(Awaited::Itself))]);
    }

    #[test]
    fn a_lead_that_follows_the_other_instances_is_a_takeover_even_if_it_was_not_taken() {
        let epoch = |nonce| quorum::Epoch { counter: 1, nonce };
        let other = epoch(u64::MAX);
        for (latest, count) in [(other, 1), (epoch(0), 0)] {
            let mut reports = [idle(1, true), leading(2, 0), leading(3, 0)];
            reports[0].summary.latest = latest;
            let told = vec![(4000, Fact::Takeover { node: "c3".into(), term: TERM }); count];
            assert_eq!(facts(&reports), told);
        }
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
