//! The alarm for Modbus units whose writes fail.

use crate::events::first_and_more;
use crate::survey::Survey;
use deploy::api::DeviceFault;
use std::collections::BTreeMap;

pub fn alarms(survey: &Survey, raise: &mut impl FnMut(&'static str, String)) {
    for it in survey.hosts.iter().filter(|_| !survey.stopped) {
        let mut by_cause = BTreeMap::<_, Vec<_>>::new();
        it.devices
            .iter()
            .for_each(|unit| by_cause.entry(&unit.cause).or_default().push(unit.clone()));
        by_cause
            .values()
            .for_each(|units| raise("unwritten", unwritten(&it.host.name, units, false)));
    }
}

pub fn signals(units: &[DeviceFault]) -> Vec<String> {
    units.iter().flat_map(|it| it.signals.clone()).collect()
}

/// For at least one unit. Only the first one's cause is given.
pub fn unwritten(host: &str, units: &[DeviceFault], has_ended: bool) -> String {
    let places =
        Vec::from_iter(units.iter().map(|it| format!("unit {} of {}", it.unit, it.device)));
    let (signals, places) = (first_and_more(&signals(units)), first_and_more(&places));
    match has_ended {
        true => format!("host {host} no longer fails to write {signals} to {places}"),
        false => format!("host {host} cannot write {signals} to {places}: {}", units[0].cause),
    }
}
