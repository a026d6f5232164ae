//! Works out a device's cycles from its map, and refuses a map whose cycles miss a deadline.

use crate::channel::Channel;
use crate::cycle::{HYSTERESIS, Timing};
use crate::layout::Fault;
use crate::map::Mapped;
use field::LEASE;
use std::collections::BTreeSet;
use std::time::Duration;
use trace::counted;

/// A lamp with this much to spare is promised to outlast a restart or a takeover.
const TAKEOVER: Duration = Duration::from_millis(200);

fn ms(count: usize) -> Duration {
    Duration::from_millis(count as u64)
}

pub fn timing(device: &Mapped, channel: &Channel, period: Duration) -> Result<Timing, Fault> {
    let Mapped { server, line, limits, rows } = device;
    let has_lamps = channel.outputs.lamp_points().next().is_some();
    let missing = [
        (limits.answer_ms.is_none(), "`answer_ms`, the longest that it takes to answer"),
        (limits.timeout_ms.is_none(), "`timeout_ms`, after which it has given a request up"),
        (
            limits.watchdog_ms.is_none() && has_lamps,
            "`watchdog_ms`, after which it puts its lamps out by itself if nothing writes them",
        ),
    ];
    let missing = Vec::from_iter(missing.into_iter().filter(|it| it.0).map(|it| it.1));
    let (Some(answer), Some(timeout), []) = (limits.answer_ms, limits.timeout_ms, &missing[..])
    else {
        let cause = format!(
            "no deadline can be worked out for {server}: on any one of its rows, give {}",
            missing.join("; and ")
        );
        return Err((*line, cause));
    };
    if timeout <= answer {
        let cause = format!(
            "{server} would time out while it is sound: give a `timeout_ms` above its `answer_ms` of {answer}"
        );
        return Err((*line, cause));
    }
    let slots = channel.outputs.blocks().into_iter().map(|block| block.slots);
    Ok(Timing {
        answer: ms(answer),
        timeout: ms(timeout),
        connect_wait: ms(limits.connect_wait_ms.unwrap_or(0)),
        max_requests: limits.requests.map(|it| it as u32),
        period,
        units: BTreeSet::from_iter(rows.iter().map(|row| row.place.unit)).len() as u32,
        scans: channel.units.len() as u32,
        slots: slots.clone().max().unwrap_or(0),
        writes: slots.sum(),
        reads: channel.units.values().map(|it| it.requests.len() as u32).sum(),
    })
}

/// Gives what the user should know of a map that keeps its deadlines.
pub fn check(device: &Mapped, channel: &Channel, timing: &Timing) -> Result<Vec<Fault>, Fault> {
    check_lease(channel, timing)?;
    let notes = [check_lamps(channel, timing)?, check_watchdog(device, channel, timing)?];
    Ok(notes.into_iter().flatten().collect())
}

fn check_lease(channel: &Channel, timing: &Timing) -> Result<(), Fault> {
    let Some(inputs) = channel.units.values().rev().max_by_key(|it| it.requests.len()) else {
        return Ok(());
    };
    let age = |timing: &Timing| timing.reading_age(inputs.requests.len() as u32);
    if age(timing) <= LEASE {
        return Ok(());
    }
    let point = &inputs.requests[0][0];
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

fn check_lamps(channel: &Channel, timing: &Timing) -> Result<Option<Fault>, Fault> {
    let (driver, limit) = (&channel.outputs.driver, channel.outputs.driver.max_age());
    // The limits at which a lamp is accepted, and at which it outlasts every takeover.
    let needs = |stream, timing: &Timing| {
        let calm = driver.planned_age(stream).max(HYSTERESIS) + timing.margin();
        if driver.is_sole(stream) {
            return [calm, calm + TAKEOVER];
        }
        // A gateway with nothing to read connects only once it leads.
        let start = if channel.units.is_empty() { timing.connecting() } else { Duration::ZERO };
        [calm.max(timing.margin() + TAKEOVER) + start, calm + TAKEOVER + start]
    };
    let points = channel.outputs.lamp_points();
    let Some(point) = points.min_by_key(|it| std::cmp::Reverse(needs(it.state.stream, timing)))
    else {
        return Ok(None);
    };
    let (name, stream) = (&point.name, point.state.stream);
    let [least, enough] = needs(stream, timing);
    if enough <= limit {
        return Ok(None);
    }
    let is_refused = least > limit;
    let verdict = match is_refused {
        true => format!("`{name}` misses the lamps' age limit"),
        false => format!("`{name}` may fall to its safe value at a slow takeover"),
    };
    let (age, margin) = (driver.planned_age(stream).max(HYSTERESIS), timing.margin());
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
        quicker(timing, |it| needs(stream, it)[usize::from(!is_refused)] <= limit)
    );
    if is_refused { Err((point.line, cause)) } else { Ok(Some((point.line, cause))) }
}

fn check_watchdog(
    Mapped { server, limits, .. }: &Mapped,
    channel: &Channel,
    timing: &Timing,
) -> Result<Option<Fault>, Fault> {
    let (driver, points) = (&channel.outputs.driver, channel.outputs.lamp_points());
    let point = points.min_by_key(|it| driver.is_sole(it.state.stream));
    let (Some(point), Some(watchdog)) = (point, limits.watchdog_ms) else { return Ok(None) };
    // The last leader's gateway writes on for a lease.
    let handover = match (driver.is_sole(point.state.stream), channel.units.is_empty()) {
        (true, _) => Duration::ZERO,
        (false, false) => TAKEOVER - LEASE,
        (false, true) => TAKEOVER - LEASE + timing.connecting(),
    };
    let (least, limit) = (timing.write_gap() + handover, driver.max_age());
    if ms(watchdog) < least {
        let handover = match handover.as_millis() {
            0 => String::new(),
            time => format!(", and a takeover adds {time} ms"),
        };
        let cause = format!(
            "`{}` misses the watchdog of {server}, which trips after {watchdog} ms: a cycle has \
             {}{}{handover}. Set the device's watchdog, and `watchdog_ms`, to at least {}",
            point.name,
            requests(timing),
            spare(timing),
            least.as_millis()
        );
        return Err((point.line, cause));
    }
    let note = format!(
        "if this gateway dies or cannot reach {server}, its lamps stay lit for its `watchdog_ms` of \
         {watchdog}, which is over the age limit of {} ms. The watchdog may be as short as {} ms",
        limit.as_millis(),
        least.as_millis()
    );
    Ok((ms(watchdog) > limit).then_some((point.line, note)))
}

fn requests(timing: &Timing) -> String {
    let [writes, reads] =
        [(timing.writes, "write"), (timing.reads, "read")].map(|it| counted(it.0 as usize, it.1));
    let connections = timing.max_requests.map(|most| {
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
