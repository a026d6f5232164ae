//! The alarms for machines that compute wrongly, and for software that makes two channels differ.

use crate::survey::Survey;
use deploy::STANDBY_SUFFIX;
use deploy::faults::Found;
use std::collections::BTreeMap;

pub fn alarms(survey: &Survey, raise: &mut impl FnMut(&'static str, String)) {
    for it in &survey.hosts {
        it.faults
            .why_faulty()
            .into_iter()
            .for_each(|why| raise("faulty_host", faulty_host(&it.host.name, &why)));
    }
    let suspected =
        survey.hosts.iter().flat_map(|it| it.faults.software.iter().map(move |found| (it, found)));
    let mut by_controller = BTreeMap::new();
    for (it, found) in suspected {
        let (_, hosts) = by_controller.entry(controller(found)).or_insert((found, Vec::new()));
        hosts.push(&*it.host.name);
        hosts.dedup();
    }
    for (found, hosts) in by_controller.into_values() {
        raise(
            "software_fault",
            format!("{} (on record at {})", software_fault(found), hosts.join(" and ")),
        );
    }
}

fn controller(found: &Found) -> &str {
    found.node.trim_end_matches(STANDBY_SUFFIX)
}

pub fn faulty_host(host: &str, why: &str) -> String {
    format!("host {host} is faulty, and leads only where no other can: {why}")
}

pub fn software_fault(found: &Found) -> String {
    let (name, tick) = (controller(found), found.tick.unwrap_or_default());
    format!(
        "the two channels differ in both instances of {name} at tick {tick}, so the software is suspected, and no host"
    )
}
