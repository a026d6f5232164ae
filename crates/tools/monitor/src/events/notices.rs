//! The wording of each [`Notice`].

use super::event::Event;
use super::words::{first_and_more, seconds};
use crate::diagnosis::devices;
use crate::diagnosis::machines::{faulty_host, software_fault};
use deploy::events::{AlarmTurn, Attempt, Notice};
use deploy::faults::Found;
use protocol::field::MOST_OWED;

/// The event of a notice that `host` has written down.
pub(super) fn event(notice: &Notice, host: &str, time_ms: u64) -> Event {
    let new = |kind, text| Event::new(kind, time_ms, text);
    let of_node = |kind, found: &Found, text| Event {
        hosts: vec![host.into()],
        nodes: vec![found.node.clone()],
        tick: found.tick,
        ..new(kind, text)
    };
    let command = |Attempt { what, id, operator, .. }: &Attempt, state: &str| {
        new("command", format!("{what}{state} (attempt {:08x})", *id as u32)).by(operator)
    };
    match notice {
        Notice::InDoubt(attempt) => command(attempt, ", in doubt"),
        Notice::Settled { attempt, tick: None } => command(attempt, ", never latched"),
        Notice::Settled { attempt, tick: Some(tick) } => Event {
            latch: Some(super::sets::key(&attempt.what, *tick)),
            ..command(attempt, &format!(" at tick {tick}"))
        },
        Notice::Revoked(net::Badge { name, .. }) => Event {
            operator: Some(name.clone()),
            ..new("revoked", format!("the bundle of {name} was revoked"))
        },
        Notice::Found { flaw, tick } => new(
            flaw.alarm().unwrap_or("unevaluated"),
            flaw.describe(&format!("first at tick {tick}")),
        ),
        Notice::MachineFault(found) => {
            of_node("machine_fault", found, format!("on host {host}, {found}"))
        }
        Notice::SoftwareSuspected(found) => of_node("software_fault", found, software_fault(found)),
        Notice::HostFaulty { why } => {
            Event { hosts: vec![host.into()], ..new("faulty_host", faulty_host(host, why)) }
        }
        Notice::Outvoted { node } => {
            let text =
                format!("on host {host}, {node} gave a client other values than both of its peers");
            Event { hosts: vec![host.into()], nodes: vec![node.clone()], ..new("outvoted", text) }
        }
        Notice::SensorsDisagreed { inputs } => {
            let text = format!("the two sensors of {} disagreed", first_and_more(inputs));
            Event { signals: inputs.clone(), ..new("disagreement", text) }
        }
        Notice::TrainsDropped { inputs } => {
            let text = format!(
                "over {MOST_OWED} trains were waiting on {}, so some were not latched",
                first_and_more(inputs)
            );
            Event { signals: inputs.clone(), ..new("overflow", text) }
        }
        Notice::Left { to, leads, late_ms, link, stolen } => {
            let why = match (link, late_ms, stolen) {
                (Some(other), ..) => format!("its link to host {other} was late, lossy or cut"),
                (_, Some(ms), _) => format!("its cells were {ms} ms late"),
                (.., Some(percent)) => format!("a hypervisor took {percent}% of its time"),
                _ => "its processor was full".into(),
            };
            let leads = trace::counted(*leads as usize, "lead");
            let text = format!("host {host} gave up {leads} to host {to}, since {why}");
            let hosts = [host.into()].into_iter().chain(link.clone()).collect();
            Event { hosts, ..new("left", text) }
        }
        Notice::EraOpened { era, why } => new("era", format!("era {} opened: {why}", era[0])),
        Notice::Unwritten { units, has_ended } => {
            let kind = if *has_ended { "written" } else { "unwritten" };
            let event = new(kind, devices::unwritten(host, units, *has_ended));
            Event { hosts: vec![host.into()], signals: devices::signals(units), ..event }
        }
        Notice::Alarm(AlarmTurn { signal, text, severity, tick, saved_ms, is_on }) => {
            let (kind, how) = if *is_on { ("alarm", "on") } else { ("alarm_ended", "off") };
            let text = format!("{text} ({severity}; {signal} went {how} at tick {tick})");
            Event {
                signals: vec![signal.clone()],
                tick: Some(*tick),
                ..Event::new(kind, *saved_ms, text)
            }
        }
        Notice::ClockStepped { by_ms } => {
            let way = if *by_ms < 0 { "back" } else { "forward" };
            let by = seconds(by_ms.unsigned_abs());
            let text = format!("the clock of host {host} was set {way} by {by}");
            Event { hosts: vec![host.into()], ..new("clock", text) }
        }
    }
}

/// What a notice is about, if several hosts or boots may report the same. Only the first report is listed.
pub(super) fn subject(notice: &Notice) -> Option<String> {
    match notice {
        Notice::Found { flaw, tick } => Some(flaw.describe(&tick.to_string())),
        Notice::EraOpened { era, .. } => Some(format!("era {era:?}")),
        Notice::Alarm(it) => Some(format!("alarm {} {} {}", it.signal, it.tick, it.is_on)),
        Notice::Revoked(badge) => Some(format!("{badge:?}")),
        Notice::MachineFault(_) | Notice::HostFaulty { .. } | Notice::SoftwareSuspected(_) => None,
        Notice::InDoubt(Attempt { id, .. }) => Some(format!("{id} in doubt")),
        Notice::Settled { attempt: Attempt { id, .. }, tick } => Some(format!("{id} {tick:?}")),
        Notice::ClockStepped { .. }
        | Notice::Left { .. }
        | Notice::Unwritten { .. }
        | Notice::Outvoted { .. }
        | Notice::SensorsDisagreed { .. }
        | Notice::TrainsDropped { .. } => None,
    }
}
