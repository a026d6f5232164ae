//! Keeps a second gateway of this host off a unit that has lamps.
//!
//! The two would not hear of each other, so each one's writes would feed the watchdog after the other's death.

use crate::Error;
use crate::device::FAREWELL;
use crate::layout::Fault;
use crate::map::{self, Mapped};
use crate::needs::{Needs, ms};
use crate::registry::{self, Entry, Registration};
use field::catalogue::Catalogue;
use field::{Driver, Instance, since_boot};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

/// How long a gateway waits for another, which may be its predecessor, to end.
const PATIENCE: Duration = FAREWELL.saturating_add(Duration::from_secs(1));

/// What one gateway writes under one plan.
struct Writer<'a> {
    map: &'a Path,
    instance: Option<Instance>,
    units: BTreeMap<(&'a str, u8), Vec<Written<'a>>>,
}

#[derive(Clone, Copy)]
struct Written<'a> {
    name: &'a str,
    line: u64,
    is_lamp: bool,
    /// How long its unit must go unwritten after the gateway's death, for the watchdog to trip.
    lingers: Duration,
}

impl<'a> Writer<'a> {
    /// Outputs that a change has dropped do not count, so a gateway can be started ahead of a rename.
    fn running(entry: &'a Entry<Needs>, plan: &Catalogue) -> Self {
        let mut units = BTreeMap::<_, Vec<_>>::new();
        for fit in entry.fits(plan) {
            let lingers = ms(fit.needs.watchdog_ms.unwrap_or(0)) + fit.timing.timeout;
            for (output, _) in fit.outputs {
                let (name, line, is_lamp) = (&*output.row.name, output.row.line, !output.holds);
                let written = Written { name, line, is_lamp, lingers };
                units.entry((&*fit.needs.server, output.unit)).or_default().push(written);
            }
        }
        Self { map: entry.map.as_ref(), instance: entry.instance, units }
    }

    fn starting(map: &'a Path, devices: &'a [Mapped], driver: &Driver) -> Self {
        let mut units = BTreeMap::<_, Vec<_>>::new();
        for Mapped { server, rows, .. } in devices {
            for row in rows.iter().filter(|it| driver.has_stream(&it.signal)) {
                let (name, line, is_lamp) = (&*row.signal, row.line, row.holds != Some(true));
                let written = Written { name, line, is_lamp, lingers: Duration::ZERO };
                units.entry((&**server, row.place.unit)).or_default().push(written);
            }
        }
        Self { map, instance: driver.opened_on().1, units }
    }

    /// The outputs of each on the units that both write. The home's and the standby's gateways count as two hosts'.
    fn shared<'b>(&'b self, other: &'b Self) -> impl Iterator<Item = [&'b [Written<'a>]; 2]> {
        let are_a_pair = self.instance.zip(other.instance).is_some_and(|(a, b)| a != b);
        let units = self.units.iter().filter(move |_| !are_a_pair);
        units.filter_map(|(unit, own)| Some([&own[..], other.units.get(unit)?]))
    }

    fn clash(&self, other: &Self) -> Option<Fault> {
        let mut shared = self.shared(other);
        let [own, theirs] =
            shared.find(|both| both.iter().copied().flatten().any(|it| it.is_lamp))?;
        let cause = format!(
            "`{}` is on a unit with a lamp, and another gateway of this host writes `{}` there, on line {} of {}",
            own[0].name,
            theirs[0].name,
            theirs[0].line,
            other.map.display()
        );
        Some((own[0].line, cause))
    }

    /// How long it must leave the units alone if the other dies, for the sake of the lamps that only the other has.
    fn respite(&self, other: &Self) -> Option<Duration> {
        let unknown = self.shared(other).flat_map(|[own, theirs]| {
            theirs.iter().filter(|it| it.is_lamp && own.iter().all(|own| own.name != it.name))
        });
        unknown.map(|it| it.lingers).max()
    }

    fn check(&self, others: &[Self]) -> Result<(), Error> {
        let Some((line, cause)) = others.iter().find_map(|it| self.clash(it)) else {
            return Ok(());
        };
        let cause = format!(
            "{cause}. If one died, the other's writes would feed the watchdog, and a lamp could stay lit for \
             good. End that gateway, and put all of the unit's outputs in one map"
        );
        Err(map::fault(self.map, line, cause))
    }
}

fn writers<'a>(entries: &'a [Entry<Needs>], plan: &Catalogue) -> Vec<Writer<'a>> {
    entries.iter().map(|it| Writer::running(it, plan)).collect()
}

/// For a gateway that has yet to take any seat: gives its rivals time to end, and refuses it if one stays.
pub fn await_end(
    map: &Path,
    devices: &[Mapped],
    driver: &mut Driver,
    tell: fn(String),
) -> Result<(), Error> {
    let (dir, _) = driver.opened_on();
    let (mut give_up, mut respite, mut free_from) = (None, Duration::ZERO, None);
    loop {
        let (now, entries) = (since_boot(), registry::entries(&dir, None)?);
        let own = Writer::starting(map, devices, driver);
        let others = writers(&entries, driver.catalogue());
        if let Some((line, cause)) = others.iter().find_map(|it| own.clash(it)) {
            if give_up.is_none() {
                tell(map::fault(map, line, format!("waiting, since {cause}")).to_string());
            }
            if now >= *give_up.get_or_insert(now + PATIENCE) {
                return own.check(&others);
            }
            respite = others.iter().filter_map(|it| own.respite(it)).fold(respite, Ord::max);
            free_from = None;
        } else if *free_from.get_or_insert(since_boot() + respite) <= since_boot() {
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(10));
        driver.sample()?;
    }
}

/// Of two gateways that start together, the later to register sees the other here.
pub fn check_start(
    map: &Path,
    devices: &[Mapped],
    driver: &Driver,
    own: &Registration,
) -> Result<(), Error> {
    let others = registry::entries(&driver.opened_on().0, Some(own))?;
    Writer::starting(map, devices, driver).check(&writers(&others, driver.catalogue()))
}

/// A change may bring back an output that an earlier one has dropped.
pub fn check_change(entries: &[Entry<Needs>], next: &Catalogue) -> Result<(), Error> {
    let all = writers(entries, next);
    all.iter().enumerate().try_for_each(|(at, one)| one.check(&all[..at]))
}
