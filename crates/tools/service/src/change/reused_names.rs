//! Keeps a change from giving a saved tick a second value.
//!
//! History goes by a column's name. A column that was dropped from a region that was ahead has ticks which the other
//! regions have yet to reach, so none of those regions may take up its name until it has passed them.

use super::Change;
use super::groups::spans;
use crate::Error;
use deploy::Cluster;
use provision::Planned;
use std::collections::{BTreeMap, HashSet};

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
    /// Refuses a new column whose name has saved ticks that its region has yet to reach.
    pub fn check_names(&self, planned: &Planned) -> Result<(), Error> {
        self.check_names_in(planned, self.divide(planned).as_deref())
    }

    /// The same for these groups of the old columns. No group changes below the tick that it has come to.
    pub(super) fn check_names_in(
        &self,
        planned: &Planned,
        columns: Option<&[u8]>,
    ) -> Result<(), Error> {
        let ends = saved_beyond(self.timeline.cluster, planned, self.ends.least());
        let mut ticks = BTreeMap::new();
        if let Some(columns) = columns.filter(|_| !ends.is_empty()) {
            let (groups, spans) =
                (self.sort_into_groups(planned, columns)?, spans(&self.ends, columns.iter()));
            let tick = |(name, group): (&str, usize)| (name.to_owned(), spans[&(group as u8)].end);
            ticks.extend(groups.of_new_columns().map(tick));
        }
        for (name, end) in ends {
            let tick = ticks.get(name).copied().unwrap_or_else(|| self.ends.most());
            if tick < end {
                return Err(Error::NameInUse { name: name.into(), end, tick });
            }
        }
        Ok(())
    }
}
