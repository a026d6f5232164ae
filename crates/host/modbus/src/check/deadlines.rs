//! Refuses a map whose cycles miss a deadline under the plan.
//!
//! No lamp's safety rests on these checks, since a gateway goes by real ages. They keep lamps from falling, and inputs from
//! being substituted, with no fault.

use super::Planned;
use crate::cycle::Timing;
use crate::layout::{Layout, Point, Span};
use crate::map::{Duty, Fault, Mapped};
use field::{LEASE, longest_gap};
use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;
use trace::counted;

/// A watchdog with this much to spare is promised to outlast a takeover.
const TAKEOVER: Duration = ms(200);
/// With less to spare than the median takeover, it trips at ordinary ones.
const USUAL_TAKEOVER: Duration = ms(120);
/// Any driver may scan so seldom, and a planned age has been seen to cover that.
const USUAL_SCAN: Duration = ms(50);

const fn ms(count: usize) -> Duration {
    Duration::from_millis(count as u64)
}

/// Refuses a device that leaves open something from which deadlines are worked out.
pub fn check_declared(Mapped { server, line, limits, rows }: &Mapped) -> Result<(), Fault> {
    let has_outputs = rows.iter().any(|it| it.duty != Duty::Input);
    let missing = [
        (limits.answer_ms.is_none(), "`answer_ms`, the longest that it takes to answer"),
        (limits.timeout_ms.is_none(), "`timeout_ms`, after which it has given a request up"),
        (
            limits.watchdog_ms.is_none() && rows.iter().any(|it| it.duty.safe().is_some()),
            "`watchdog_ms`, after which it puts its lamps out by itself if nothing writes them",
        ),
        (
            has_outputs && limits.is_direct != Some(true) && limits.idle_ms.is_none(),
            "`route` as direct, if no router, tunnel or proxy can hold a write back on its way there, or \
             else `idle_ms`, after which it drops a connection that has brought no request",
        ),
    ];
    let missing = Vec::from_iter(missing.into_iter().filter(|it| it.0).map(|it| it.1));
    let cause = if !missing.is_empty() {
        let missing = missing.join("; and ");
        format!(
            "no deadline can be worked out for {server}: on any one of its rows, give {missing}"
        )
    } else if let Some(answer) = limits.answer_ms.filter(|&it| Some(it) >= limits.timeout_ms) {
        format!(
            "{server} would time out while it is sound: give a `timeout_ms` above its `answer_ms` of {answer}"
        )
    } else if limits.is_direct == Some(true) && limits.idle_ms.is_some() {
        format!(
            "{server} has both a direct `route` and `idle_ms`: give only the one that is to count"
        )
    } else {
        return Ok(());
    };
    Err((*line, cause))
}

/// One device under the plan.
struct Fit<'a> {
    device: &'a Mapped,
    layout: &'a Layout,
    timing: &'a Timing,
    plan: &'a Planned<'a>,
}

/// Gives the warnings.
pub fn check(devices: &[Mapped], layouts: &[Layout], plan: &Planned) -> Result<Vec<Fault>, Fault> {
    let fits = devices.iter().zip(layouts);
    let fits = fits.map(|(device, layout)| Fit { device, layout, timing: &layout.timing, plan });
    let (fits, mut slow_scans) = (Vec::from_iter(fits), HashMap::<_, Duration>::new());
    for fit in &fits {
        for reads in fit.layout.reads.values() {
            let excess =
                fit.timing.usual_reading_age(reads.len() as u32).saturating_sub(USUAL_SCAN);
            for point in reads.iter().flatten() {
                let slowest = slow_scans.entry(fit.controller(point)).or_default();
                *slowest = excess.max(*slowest);
            }
        }
    }
    let mut warnings = Vec::new();
    for fit in &fits {
        fit.check_lease()?;
        fit.check_substitutes()?;
        fit.check_twins()?;
        fit.check_idle()?;
        fit.check_held()?;
        warnings.extend(fit.check_watchdog(&slow_scans)?);
    }
    Ok(warnings)
}

impl Fit<'_> {
    fn controller(&self, point: &Point) -> &str {
        self.plan.model[&*point.signal].controller
    }

    fn is_paired(&self, point: &Point) -> bool {
        self.plan.paired.contains(self.controller(point))
    }

    fn age(&self, output: &Point) -> Duration {
        self.plan.ages[&*output.signal]
    }

    fn reads(&self) -> impl Iterator<Item = &Vec<Point>> {
        self.layout.reads.values().flatten()
    }

    /// The reads of the unit that has most.
    fn longest_scan(&self) -> Option<&Vec<Vec<Point>>> {
        self.layout.reads.values().min_by_key(|it| Reverse(it.len()))
    }

    fn check_lease(&self) -> Result<(), Fault> {
        let (Some(reads), timing) = (self.longest_scan(), self.timing) else { return Ok(()) };
        let age = |timing: &Timing| timing.reading_age(reads.len() as u32);
        if age(timing) <= LEASE {
            return Ok(());
        }
        let cause = format!(
            "`{}` misses the inputs' lease of {} ms: a reading can be {} ms old before the next replaces \
             it, since a cycle has {}{}. Put addresses next to each other, or spread them over more devices{}",
            reads[0][0].signal,
            LEASE.as_millis(),
            age(timing).as_millis(),
            requests(timing),
            spare(timing),
            quicker(timing, |it| age(it) <= LEASE)
        );
        Err((reads[0][0].line, cause))
    }

    /// Nothing tells a dead unit from a sound one until it has timed out, and a line carries one request at a time.
    fn check_substitutes(&self) -> Result<(), Fault> {
        let has_safe_value = |it: &&Point| self.plan.model[&*it.signal].signal.safe.is_some();
        let exposed = self.reads().flatten().filter(has_safe_value);
        let Some(point) = exposed.min_by_key(|it| self.is_paired(it)) else { return Ok(()) };
        let (reads, timing) = (self.longest_scan().map_or(0, Vec::len) as u32, self.timing);
        let (age, limit) =
            (|it: &Timing| it.worst_reading_age(reads), longest_gap(self.is_paired(point)));
        if age(timing) <= limit {
            return Ok(());
        }
        let cause = format!(
            "`{}` would be substituted on a sound unit if the other {} units died together: with a time-out \
             of {} ms for each, a reading can be {} ms old before the next replaces it, and a substitute may \
             come after {}. Spread the units over more devices{}",
            point.signal,
            timing.units - 1,
            timing.timeout.as_millis(),
            age(timing).as_millis(),
            limit.as_millis(),
            quicker(timing, |it| age(it) <= limit)
        );
        Err((point.line, cause))
    }

    /// A serial line has no transaction numbers, and an answer has no address. A gateway cannot know that another host's
    /// request has timed out, so it may be passed that late answer for a read of the same unit, table and length.
    fn check_twins(&self) -> Result<(), Fault> {
        let may_be_shared = |reads: &&Vec<Vec<Point>>| {
            let is_apart = |it: &Point| self.controller(it) != self.controller(&reads[0][0]);
            reads.iter().flatten().any(|it| self.is_paired(it) || is_apart(it))
        };
        let mut seen = HashMap::new();
        let twins = self.layout.reads.values().filter(may_be_shared).flatten().find_map(|read| {
            let span = Span::of(read);
            Some((
                seen.insert((span.first.unit, span.first.table, span.bytes()), &read[0])?,
                &read[0],
            ))
        });
        let Some((one, other)) =
            twins.filter(|_| self.device.limits.has_late_answers != Some(false))
        else {
            return Ok(());
        };
        let cause = format!(
            "`{}` could be given the value of `{}` on line {}: their reads have the same unit, table and \
             length, so a serial gateway could pass a late answer to another host off as this one's. Make \
             the addresses neighbours, or the reads' lengths in bytes different. If {} is no serial gateway, \
             or waits longer than any unit can take, write never under `late_answers`",
            other.signal, one.signal, one.line, self.device.server
        );
        Err((other.line, cause))
    }

    fn check_idle(&self) -> Result<(), Fault> {
        let (Mapped { server, line, .. }, timing) = (self.device, self.timing);
        let cause = match timing.idle {
            Some(idle) if idle < timing.next_chance() => format!(
                "{server} would drop its connection between two requests: set it, and `idle_ms`, to at least {}",
                timing.next_chance().as_millis()
            ),
            Some(_) if timing.renewal() == Some(1) => format!(
                "with `idle_ms`, a write must follow an answer on its connection, so {server} needs a \
                 `max_requests` above {}",
                timing.units
            ),
            _ => return Ok(()),
        };
        Err((*line, cause))
    }

    /// An output that holds is sent no value that could be too old when it is carried out.
    fn check_held(&self) -> Result<(), Fault> {
        let held = self.layout.writes.iter().flatten().filter(|it| it.duty == Duty::Hold);
        let Some(point) = held.min_by_key(|it| Reverse(self.age(it))) else { return Ok(()) };
        let (timing, age, limit) = (self.timing, self.age(point), self.plan.max_age);
        let least = |timing: &Timing| age + timing.under_way();
        if least(timing) <= limit {
            return Ok(());
        }
        let cause = format!(
            "`{}` might never be written: it gets {} ms old, and a write can be under way for {} ms. \
             Raise --max-age-ms from {} to {}{}",
            point.signal,
            age.as_millis(),
            timing.under_way().as_millis(),
            limit.as_millis(),
            (least(timing) + TAKEOVER).as_millis(),
            quicker(timing, |it| least(it) + TAKEOVER <= limit)
        );
        Err((point.line, cause))
    }

    /// A watchdog must outlast a cycle and a takeover, and still put a lamp out before it is too old. Restarts and takeovers
    /// leave a stream up to half as old again as planned, so one with no room for that gets a warning. `slow_scans` has
    /// how much older than a usual driver's each controller's readings get.
    fn check_watchdog(&self, slow_scans: &HashMap<&str, Duration>) -> Result<Option<Fault>, Fault> {
        let (server, timing) = (&self.device.server, self.timing);
        let lamps =
            || self.layout.writes.iter().flatten().filter(|it| matches!(it.duty, Duty::Lamp(_)));
        let slow = |it: &Point| slow_scans.get(self.controller(it)).copied().unwrap_or_default();
        let Some(point) = lamps().min_by_key(|it| Reverse(self.age(it) + slow(it))) else {
            return Ok(None);
        };
        let (name, age) = (&point.signal, self.age(point) + slow(point) + timing.delivery());
        // A standby's gateway with nothing to read connects only once it leads.
        let start = if timing.reads == 0 { timing.connecting() } else { Duration::ZERO };
        let [handover, slow_handover] = match lamps().any(|it| self.is_paired(it)) {
            true => {
                // A slow takeover must be allowed for, unless that would take the room for restarts.
                let needed = age + self.age(point) / 2 + timing.write_gap() + start + TAKEOVER;
                let least = if needed <= self.plan.max_age { TAKEOVER } else { USUAL_TAKEOVER };
                [least + start, TAKEOVER + start]
            }
            false => [Duration::ZERO; 2],
        };
        let [gap, age, half, limit, watchdog, handover, slow_handover] = [
            timing.write_gap(),
            age,
            self.age(point) / 2,
            self.plan.max_age,
            timing.watchdog,
            handover,
            slow_handover,
        ]
        .map(|it| it.as_millis());
        let (least, ample, roomy) = (gap + handover, gap + slow_handover, age + half);
        let cause = if watchdog < least {
            let handover = (handover > 0).then(|| format!(", and a takeover adds {handover} ms"));
            format!(
                "`{name}` misses the watchdog of {server}, which trips after {watchdog} ms: a cycle has {}{}{}",
                requests(timing),
                spare(timing),
                handover.unwrap_or_default()
            )
        } else if age + watchdog > limit {
            format!(
                "`{name}` would outlast the lamps' age limit if its gateway died: it is {age} ms old when \
                 it is written, and the watchdog of {server} trips only {watchdog} ms later"
            )
        } else if roomy + watchdog > limit || watchdog < ample {
            format!(
                "`{name}` may fall to its safe value after restarts or a slow takeover: it can then be {roomy} ms \
                 old when it is written, or go {ample} ms with no write, and the watchdog of {server} takes {watchdog}"
            )
        } else {
            return Ok(None);
        };
        let setting = match roomy + ample <= limit {
            true => format!("at least {ample} and at most {}", limit - roomy),
            false => format!("{ample}, and raise --max-age-ms from {limit} to {}", roomy + ample),
        };
        let cause = format!("{cause}. Set the device's watchdog, and `watchdog_ms`, to {setting}");
        if age + least > limit {
            Err((point.line, cause))
        } else if watchdog < least || age + watchdog > limit {
            let range = format!("From {least} to {}", limit - age);
            Err((point.line, format!("{cause}. {range} is accepted, but lamps may then fall")))
        } else {
            Ok(Some((point.line, cause)))
        }
    }
}

fn requests(timing: &Timing) -> String {
    let [writes, reads] =
        [(timing.writes, "write"), (timing.reads, "read")].map(|it| counted(it.0 as usize, it.1));
    let connections = timing.renewal().map(|most| {
        let (time, most) = (timing.connecting().as_millis(), counted(most as usize, "request"));
        format!(" with {time} ms to connect after every {most}")
    });
    let answer = timing.answer.as_millis();
    format!("up to {writes} and {reads} of {answer} ms each{}", connections.unwrap_or_default())
}

fn spare(timing: &Timing) -> String {
    match timing.units {
        1 => String::new(),
        _ => format!(", and another unit may take {} ms to time out", timing.timeout.as_millis()),
    }
}

/// The remedies that lie in one of the device's times alone.
fn quicker(timing: &Timing, holds: impl Fn(&Timing) -> bool) -> String {
    let [answer, timeout, wait] =
        [timing.answer, timing.timeout, timing.connect_wait].map(|it| it.as_millis() as usize);
    let most = [
        ("answer_ms", (1..answer).rfind(|&it| holds(&Timing { answer: ms(it), ..*timing }))),
        (
            "timeout_ms",
            (answer + 1..timeout).rfind(|&it| holds(&Timing { timeout: ms(it), ..*timing })),
        ),
        (
            "connect_wait_ms",
            (0..wait).rfind(|&it| holds(&Timing { connect_wait: ms(it), ..*timing })),
        ),
    ];
    let most = most.iter().filter_map(|(column, it)| Some(format!("`{column}` to {}", (*it)?)));
    match Vec::from_iter(most).join(" or ") {
        none if none.is_empty() => none,
        some => format!("; or if the device is that quick, lower {some}"),
    }
}
