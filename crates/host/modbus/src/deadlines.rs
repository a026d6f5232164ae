//! Works out a device's cycles from its map, and refuses a map whose cycles miss a deadline.

use crate::channel::Channel;
use crate::cycle::{HYSTERESIS, Timing};
use crate::layout::Fault;
use crate::map::Mapped;
use field::LEASE;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use trace::counted;

/// A lamp with this much to spare is promised to outlast a restart or a takeover.
const TAKEOVER: Duration = Duration::from_millis(200);
/// With less to spare than the median takeover, a lamp falls at ordinary ones.
const USUAL_TAKEOVER: Duration = Duration::from_millis(120);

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
pub fn check(device: &Mapped, channel: &Channel, timing: &Timing) -> Result<Option<Fault>, Fault> {
    check_lease(channel, timing)?;
    let note = check_lamps(channel, timing)?;
    check_watchdog(device, channel, timing)?;
    check_feeders(channel)?;
    Ok(note)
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
        let age = driver.planned_age(stream).max(HYSTERESIS);
        match driver.is_sole(stream) {
            true => [age, age + TAKEOVER].map(|it| it + timing.margin()),
            false => [(age + USUAL_TAKEOVER).max(TAKEOVER), age + TAKEOVER]
                .map(|it| it + timing.margin() + start(channel, timing)),
        }
    };
    let points = channel.outputs.lamp_points();
    let Some(point) = points.min_by_key(|it| Reverse(needs(it.state.stream, timing))) else {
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

/// A standby's gateway with nothing to read connects only once it leads.
fn start(channel: &Channel, timing: &Timing) -> Duration {
    if channel.units.is_empty() { timing.connecting() } else { Duration::ZERO }
}

/// A watchdog must outlast a cycle and a takeover, and put a dead gateway's lamps out before they are too old.
fn check_watchdog(
    Mapped { server, limits, .. }: &Mapped,
    channel: &Channel,
    timing: &Timing,
) -> Result<(), Fault> {
    let (driver, points) = (&channel.outputs.driver, || channel.outputs.lamp_points());
    let oldest = points().min_by_key(|it| Reverse(driver.planned_age(it.state.stream)));
    let (Some(point), Some(watchdog)) = (oldest, limits.watchdog_ms) else { return Ok(()) };
    let (name, age) = (&point.name, driver.planned_age(point.state.stream) + timing.answer);
    let room = driver.max_age().saturating_sub(age + timing.write_gap() + start(channel, timing));
    // The leader's gateway may die with its host. If there is no room for a slow takeover, the lamps' note says so.
    let handover = match points().all(|it| driver.is_sole(it.state.stream)) {
        true => Duration::ZERO,
        false => room.clamp(USUAL_TAKEOVER, TAKEOVER) + start(channel, timing),
    };
    let [least, age, limit, handover] =
        [timing.write_gap() + handover, age, driver.max_age(), handover]
            .map(|it| it.as_millis() as usize);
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
             it is written, and the watchdog of {server} trips only {watchdog} ms later"
        )
    } else {
        return Ok(());
    };
    let setting = match age + least <= limit {
        true => format!("at least {least} and at most {}", limit - age),
        false => format!("{least}, and raise --max-age-ms from {limit} to {}", age + least),
    };
    Err((
        point.line,
        format!("{cause}. Set the device's watchdog, and `watchdog_ms`, to {setting}"),
    ))
}

/// Any write feeds a unit's watchdog. So if this host dies, the other host's writes would keep a lamp lit that no
/// standby takes over.
fn check_feeders(channel: &Channel) -> Result<(), Fault> {
    let (outputs, driver) = (&channel.outputs, &channel.outputs.driver);
    let points = (0..outputs.heads.len()).flat_map(|head| outputs.points(head));
    let shared = points.filter(|it| !driver.is_sole(it.state.stream));
    let shared = BTreeMap::from_iter(shared.map(|it| (it.place.unit, it)));
    let mut lamps = outputs.lamp_points().filter(|it| driver.is_sole(it.state.stream));
    let Some((lamp, other)) = lamps.find_map(|it| Some((it, shared.get(&it.place.unit)?))) else {
        return Ok(());
    };
    let cause = format!(
        "`{}` has no standby, and would stay lit for good if this host died, since the other host's writes \
         of `{}` on line {} would feed its unit's watchdog. Put it on another unit, or give it a standby",
        lamp.name, other.name, other.line
    );
    Err((lamp.line, cause))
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
