//! Makes one history of what is sound on disks that do not all fit together.
//!
//! A plan can go on only from a history in which every value follows from the inputs. So the ticks from the first
//! that does not are given up. So are those before a volume that is lost, or after it if no checkpoint follows it.

use crate::{Error, Resumption, Tell, WrongValue};
use client::Libraries;
use client::replay::{INTERVAL, base_before};
use client::timeline::Timeline;
use deploy::Cluster;
use deploy::past::Base;
use std::sync::Arc;
use volumes::{Name, Shelf};

/// For a [salvaged](Cluster::salvaged) cluster. It says what it gives up.
pub(crate) fn resumption(cluster: &Cluster, tell: Tell) -> Result<Resumption, Error> {
    let mut cluster = cluster.clone();
    loop {
        let mut ended = Resumption::ended(&cluster)?;
        let salvage = cluster.salvage.get_or_insert_default();
        if let Some((name, zone)) = last_lost(&ended) {
            let lost = volumes::Error::Lost(name);
            let Some(floor) = begin_after(&mut ended, name)? else {
                if salvage.lost.insert(zone, name.reach) == Some(name.reach) {
                    return Err(lost.into());
                }
                tell(&format!("{lost}, so zone {zone} ends before it"), 0, 0);
                continue;
            };
            tell(&format!("{lost}, so the backup begins at tick {floor}"), 0, 0);
        }
        match Resumption::check(ended, false, tell) {
            Err(
                Error::Unfounded { stream, tick } | Error::Differs(WrongValue { stream, tick }),
            ) if salvage.to.is_none_or(|to| tick < to) => {
                let cause = format!(
                    "{stream} at tick {tick} does not follow from the inputs that are left"
                );
                tell(&format!("{cause}, so the backup ends before that tick"), 0, 0);
                salvage.to = Some(tick);
            }
            outcome => return outcome,
        }
    }
}

/// The latest volume of a cluster's past of which no copy is sound, and its zone.
fn last_lost(ended: &Cluster) -> Option<(Name, u32)> {
    let (libraries, mut last) = (Libraries::new(ended), None);
    for (zone, &head) in ended.past.chapters.iter().flat_map(|it| (0..).zip(&it.heads)) {
        volumes::walk(head, &mut |name, _| {
            let sources = libraries.of(zone).sources();
            let volume = (!name.is_below(ended.past.floor())).then(|| sources.volume(name))?;
            volume.inspect_err(|_| last = last.max(Some((name, zone)))).ok()
        });
    }
    last
}

/// Drops the history before the first checkpoint that needs nothing of a volume, and returns that one's tick.
fn begin_after(ended: &mut Cluster, lost: Name) -> Result<Option<u64>, Error> {
    let ends = ended.past.chapters.iter().flat_map(|it| &it.heads).map(|head| head.reach);
    let (last, mut timeline) = (ends.max().unwrap_or(0), Timeline::new(ended));
    for tick in (lost.reach..last + INTERVAL).step_by(INTERVAL as usize) {
        let base = base_before(&mut timeline, tick)?.filter(|it| lost.is_below(it.name().reach));
        let Some(base) = base else { continue };
        drop(timeline);
        Shelf::within(ended.scratch.last().expect("it has ended").path()).put(&base)?;
        Arc::make_mut(&mut ended.past).base = Some(Base { name: base.name(), zone: 0 });
        return Ok(Some(base.name().reach));
    }
    Ok(None)
}
