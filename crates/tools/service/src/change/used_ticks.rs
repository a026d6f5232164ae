//! Keeps a change from giving a tick a second value.
//!
//! History goes by a column's name. A column that was dropped from a region that was ahead has ticks which the other
//! regions have yet to reach, so none of those regions may take up its name until it has passed them. The
//! same goes for the state and the stopped streams of such a region.

use super::Change;
use super::groups::{Division, spans};
use crate::Error;
use deploy::Cluster;
use provision::Planned;
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// The names that only the new model has, and that earlier models have saved beyond `least`, each with that end.
fn saved_beyond<'a>(cluster: &'a Cluster, planned: &Planned, least: u64) -> BTreeMap<&'a str, u64> {
    let kept = cluster.past.chapters.iter().flat_map(|it| it.inputs.iter().chain(&it.streams));
    let kept = kept.filter(|it| it.ticks.end > least);
    let mut ends = BTreeMap::from_iter(kept.map(|it| (&*it.column.name, it.ticks.end)));
    let (old, new) = (&cluster.manifest, &planned.graph);
    for column in
        old.inputs.iter().map(|it| &it.column).chain(old.streams.iter().map(|it| &it.column))
    {
        ends.remove(&*column.name);
    }
    let columns =
        new.inputs.iter().map(|it| &it.column).chain(new.outputs.iter().map(|it| &it.column));
    let names = HashSet::<_>::from_iter(columns.map(|it| &*it.name));
    ends.retain(|name, _| names.contains(name));
    ends
}

impl Change<'_> {
    /// Refuses a region that has yet to reach the saved ticks of one of its names, or the tick of some of its state.
    pub fn check_ticks(&self, planned: &Planned) -> Result<(), Error> {
        self.check_ticks_in(planned, self.divide(planned).as_ref())
    }

    /// The same for these groups. No group changes below the tick that it has come to.
    pub(super) fn check_ticks_in(
        &self,
        planned: &Planned,
        division: Option<&Division>,
    ) -> Result<(), Error> {
        let cluster = self.timeline.cluster;
        let saved = saved_beyond(cluster, planned, self.ends.least());
        let (ticks, partition) = if let Some(division) = division {
            let groups = self.sort_into_groups(planned, division)?;
            let moving = spans(&self.ends, division.old.iter()).into_values().map(|it| it.end);
            let ticks = Vec::from_iter(moving.chain(division.resting));
            let regions = 0..groups.partition.bound as u32;
            (regions.map(|it| ticks[groups.group(it)]).collect(), groups.partition)
        } else if (!saved.is_empty() || self.has_state_ahead())
            && let Some(partition) = self.partition(planned)
        {
            (vec![self.ends.most(); partition.bound], partition)
        } else {
            return Ok(());
        };
        let reused = partition.new.columns.iter().filter(|it| saved.contains_key(&*it.0));
        for (name, region) in BTreeSet::from_iter(reused) {
            let (end, tick) = (saved[&**name], ticks[*region as usize]);
            if tick < end {
                return Err(Error::NameInUse { name: name.clone(), end, tick });
            }
        }
        let columns = partition.old.columns.iter().chain(&partition.new.columns);
        let remaining = columns.clone().map(|it| &it.1).chain(&partition.new.with_properties.1);
        let remaining = HashSet::<_>::from_iter(remaining);
        for (region, end) in partition.old.reached(cluster, &self.ends, |_, _| true) {
            let tick = ticks[region as usize];
            if tick < end && remaining.contains(&region) {
                let own = columns.clone().filter(|it| it.1 == region).chain(columns).next();
                let name = own.map(|it| it.0.clone()).unwrap_or_default();
                return Err(Error::StateAhead { name, end, tick });
            }
        }
        Ok(())
    }
}
