//! Refuses a map whose cycles miss a deadline under the controllers' plan.

use crate::cycle::{HYSTERESIS, Timing};
use crate::feeders;
use crate::layout::Fault;
use crate::needs::{Fit, Output, Placed, ms};
use field::{LEASE, longest_gap};
use std::cmp::Reverse;
use std::collections::HashSet;
use std::time::Duration;
use trace::counted;

/// A lamp with this much to spare is promised to outlast a restart or a takeover.
const TAKEOVER: Duration = Duration::from_millis(200);
/// With less to spare than the median takeover, a lamp falls at ordinary ones.
const USUAL_TAKEOVER: Duration = Duration::from_millis(120);

/// Gives what the user should know of a map that keeps its deadlines.
pub fn check(fit: &Fit) -> Result<Vec<Fault>, Fault> {
    check_lease(fit)?;
    check_substitutes(fit)?;
    check_twins(fit)?;
    let note = check_lamps(fit)?;
    check_held(fit)?;
    let tightness = check_watchdog(fit)?;
    check_safe_values(fit)?;
    feeders::check(fit)?;
    Ok(note.into_iter().chain(tightness).chain(note_second_death(fit)).collect())
}

/// The heads that could stay lit past their limit if this gateway died, however quick the scans. [`check`] refuses a map
/// that has any.
pub fn unguarded(fit: &Fit) -> HashSet<usize> {
    let lasts = fit.timing.unattended(ms(fit.needs.watchdog_ms.unwrap_or(0)));
    let late = fit.lamps().filter(|(_, placed)| placed.age + lasts > fit.max_age).map(|it| it.0);
    late.map(|it| it.head).chain(feeders::unguarded(fit)).collect()
}

fn check_lease(Fit { needs, timing, .. }: &Fit) -> Result<(), Fault> {
    let longest = needs.scans.iter().min_by_key(|it| Reverse(it.1));
    let Some(&(ref point, reads)) = longest else { return Ok(()) };
    let age = |timing: &Timing| timing.reading_age(reads);
    if age(timing) <= LEASE {
        return Ok(());
    }
    let cause = format!(
        "`{}` misses the inputs' lease of {} ms: a reading can be {} ms old before the next replaces \
         it, since a cycle has {}{}. Put addresses next to each other, or spread them over more devices{}",
        point.name,
        LEASE.as_millis(),
        age(timing).as_millis(),
        requests(timing),
        spare(timing),
        quicker(timing, |it| age(it) <= LEASE)
    );
    Err((point.line, cause))
}

/// Nothing tells a dead unit from a sound one until it has timed out, and a line carries one request at a time.
fn check_substitutes(Fit { needs, timing, inputs, .. }: &Fit) -> Result<(), Fault> {
    let exposed = inputs.iter().filter(|it| it.1.has_safe_value).min_by_key(|it| !it.1.is_sole);
    let Some(((point, _), latched)) = exposed else { return Ok(()) };
    let reads = needs.scans.iter().map(|it| it.1).max().unwrap_or(0);
    let (age, limit) = (|it: &Timing| it.worst_reading_age(reads), longest_gap(!latched.is_sole));
    if age(timing) <= limit {
        return Ok(());
    }
    let cause = format!(
        "`{}` would be substituted on a sound unit if the other {} units died together: with a time-out \
         of {} ms for each, a reading can be {} ms old before the next replaces it, and a substitute may \
         come after {}. Spread the units over more devices{}",
        point.name,
        timing.units - 1,
        timing.timeout.as_millis(),
        age(timing).as_millis(),
        limit.as_millis(),
        quicker(timing, |it| age(it) <= limit)
    );
    Err((point.line, cause))
}

/// A gateway cannot know that the other's request has timed out.
fn check_twins(fit: &Fit) -> Result<(), Fault> {
    let Some([one, other]) = fit.needs.twins.as_ref().filter(|_| fit.may_get_strays) else {
        return Ok(());
    };
    let cause = format!(
        "`{}` could be given the value of `{}` on line {}: their reads have the same unit, table and \
         length, so a serial gateway could pass a late answer to the other host off as this one's. Make \
         the addresses neighbours, or the reads' lengths in bytes different. If {} is no serial gateway, \
         or waits longer than any unit can take, write never under `late_answers`",
        other.name, one.name, one.line, fit.needs.server
    );
    Err((other.line, cause))
}

fn check_lamps(fit: &Fit) -> Result<Option<Fault>, Fault> {
    let (timing, limit) = (&fit.timing, fit.max_age);
    let margin = |output: &Output, timing: &Timing| match fit.split_units.contains(&output.unit) {
        true => timing.margin().max(timing.rescue() + fit.slow_scans),
        false => timing.margin(),
    };
    // The limits at which a lamp is accepted, and at which it outlasts every takeover.
    let needs = |(output, placed): (&Output, &Placed), timing: &Timing| {
        let (age, margin) = (placed.age.max(HYSTERESIS), margin(output, timing));
        match placed.is_sole {
            true => [age, age + TAKEOVER].map(|it| it + margin),
            false => [(age + USUAL_TAKEOVER).max(TAKEOVER), age + TAKEOVER]
                .map(|it| it + margin + start(timing)),
        }
    };
    let Some(lamp) = fit.lamps().min_by_key(|&it| Reverse(needs(it, timing))) else {
        return Ok(None);
    };
    let (point, name) = (&lamp.0.row, &lamp.0.row.name);
    let [least, enough] = needs(lamp, timing);
    if enough <= limit {
        return Ok(None);
    }
    let is_refused = least > limit;
    let verdict = match is_refused {
        true => format!("`{name}` misses the lamps' age limit"),
        false => format!("`{name}` may fall to its safe value at a slow takeover"),
    };
    let (age, margin) = (lamp.1.age.max(HYSTERESIS), margin(lamp.0, timing));
    let spare = enough - age - margin;
    let [age, margin, spare, timeout, connecting] =
        [age, margin, spare, timing.timeout, timing.connecting()].map(|it| it.as_millis());
    let cause = format!(
        "{verdict}: it gets {age} ms old, a takeover adds up to {spare} ms, and it can take {margin} ms \
         to put out, for a cycle of {}, {} of {timeout} ms, {connecting} ms for each new connection, and \
         its write again. Raise --max-age-ms from {} to {}{}",
        requests(timing),
        counted(timing.units as usize, "time-out"),
        limit.as_millis(),
        enough.as_millis(),
        quicker(timing, |it| needs(lamp, it)[usize::from(!is_refused)] <= limit)
    );
    if is_refused { Err((point.line, cause)) } else { Ok(Some((point.line, cause))) }
}

/// A running gateway would go on writing the old one.
fn check_safe_values(fit: &Fit) -> Result<(), Fault> {
    let lost = fit.lamps().find(|(output, placed)| !output.can_fall(&placed.signal));
    let Some((Output { row, .. }, _)) = lost else { return Ok(()) };
    let cause = format!(
        "the map has no way to write the new safe value of `{}`. Start the gateway with a row that has, \
         and give a new constructor its code before you make it the safe value",
        row.name
    );
    Err((row.line, cause))
}

/// An output that holds is sent no value that could be too old when it is carried out.
fn check_held(fit: &Fit) -> Result<(), Fault> {
    let oldest = fit.outputs.iter().filter(|it| it.0.holds).min_by_key(|it| Reverse(it.1.age));
    let Some((Output { row, .. }, placed)) = oldest else { return Ok(()) };
    let (timing, age) = (&fit.timing, placed.age.max(HYSTERESIS));
    let least = |timing: &Timing| age + timing.silence();
    if least(timing) <= fit.max_age {
        return Ok(());
    }
    let cause = format!(
        "`{}` might never be written: it gets {} ms old, and a write can be under way for {} of {} ms. \
         Raise --max-age-ms from {} to {}{}",
        row.name,
        age.as_millis(),
        counted(timing.units as usize, "time-out"),
        timing.timeout.as_millis(),
        fit.max_age.as_millis(),
        (least(timing) + TAKEOVER).as_millis(),
        quicker(timing, |it| least(it) + TAKEOVER <= fit.max_age)
    );
    Err((row.line, cause))
}

/// A standby's gateway with nothing to read connects only once it leads.
fn start(timing: &Timing) -> Duration {
    if timing.scans == 0 { timing.connecting() } else { Duration::ZERO }
}

/// A watchdog must outlast a cycle and a takeover, and put a dead gateway's lamps out before they are too old. Restarts and
/// takeovers leave a stream up to half as old again as planned, so one with no room for that gets a note.
fn check_watchdog(fit: &Fit) -> Result<Option<Fault>, Fault> {
    let (server, timing) = (&fit.needs.server, &fit.timing);
    let oldest = fit.lamps().min_by_key(|it| Reverse(it.1.age));
    let (Some((Output { row: point, .. }, placed)), Some(watchdog)) =
        (oldest, fit.needs.watchdog_ms)
    else {
        return Ok(None);
    };
    let (name, age) = (&point.name, placed.age + fit.slow_scans + timing.answer);
    let room = fit.max_age.saturating_sub(age + timing.write_gap() + start(timing));
    // The leader's gateway may die with its host. If there is no room for a slow takeover, the lamps' note says so.
    let handover = match fit.lamps().all(|it| it.1.is_sole) {
        true => Duration::ZERO,
        false => room.clamp(USUAL_TAKEOVER, TAKEOVER) + start(timing),
    };
    let [least, age, limit, handover] = [timing.write_gap() + handover, age, fit.max_age, handover]
        .map(|it| it.as_millis() as usize);
    let roomy = age + placed.age.as_millis() as usize / 2;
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
            "`{name}` would outlast the lamps' age limit if this gateway died: it is {age} ms old when \
             it is written{}, and the watchdog of {server} trips only {watchdog} ms later",
            match fit.slow_scans.as_millis() {
                0 => String::new(),
                time => format!(", with {time} ms for the slowest scans of this host's gateways"),
            }
        )
    } else if roomy + watchdog > limit {
        let shorter = (roomy + least <= limit).then(|| {
            format!(", or set that watchdog, and `watchdog_ms`, to at most {}", limit - roomy)
        });
        let cause = format!(
            "`{name}` may fall to its safe value after restarts or a slow takeover: it can then be {roomy} ms \
             old when it is written, and the watchdog of {server} leaves only {} ms of the age limit. Raise \
             --max-age-ms from {limit} to {}{}",
            limit - watchdog,
            roomy + watchdog,
            shorter.unwrap_or_default()
        );
        return Ok(Some((point.line, cause)));
    } else {
        return Ok(None);
    };
    // A higher limit also has room for a slower takeover.
    let ample = (timing.write_gap() + start(timing) + TAKEOVER).as_millis() as usize;
    let shortest = if handover > 0 { ample } else { least };
    let setting = match roomy + least <= limit {
        true => format!("at least {least} and at most {}", limit - roomy),
        false => format!("{shortest}, and raise --max-age-ms from {limit} to {}", roomy + shortest),
    };
    let tolerated = (age + least <= limit).then(|| {
        format!(". Up to {} is accepted, but lamps may then fall after restarts", limit - age)
    });
    let remedy = format!("Set the device's watchdog, and `watchdog_ms`, to {setting}");
    Err((point.line, format!("{cause}. {remedy}{}", tolerated.unwrap_or_default())))
}

/// No map of an ordinary device leaves that time at the default limit, so this is no refusal.
fn note_second_death(fit: &Fit) -> Option<Fault> {
    let exposed = fit.lamps().filter(|it| fit.split_units.contains(&it.0.unit));
    let (Output { row, .. }, placed) = exposed.min_by_key(|it| Reverse(it.1.age))?;
    let enough =
        placed.age + fit.slow_scans + fit.timing.second_death() + ms(fit.needs.watchdog_ms?);
    let [enough, limit] = [enough, fit.max_age].map(|it| it.as_millis());
    let cause = format!(
        "`{}` could outlast the lamps' age limit by {} ms if both hosts' gateways died one just after the \
         other, since both feed its unit's watchdog. Raise --max-age-ms from {limit} to {enough}, or give \
         each controller's outputs a unit of their own",
        row.name,
        enough.checked_sub(limit).filter(|&it| it > 0)?
    );
    Some((row.line, cause))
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
