//! Each zone's volumes, from wherever they are kept.

use deploy::Cluster;
use deploy::past::Past;
use volumes::{Column, Extent, Head, Library, Name};

/// Shared among the zones.
const CACHE_BYTES: usize = 128 << 20;

/// By the present zones.
pub struct Libraries(Vec<Library>);

impl Libraries {
    /// It asks nobody yet.
    pub fn new(cluster: &Cluster) -> Self {
        let (sources, zones) = (cluster.sources(), cluster.manifest.zones.len());
        let library = |zone| Library::new(sources.on(cluster.keepers(zone)), CACHE_BYTES / zones);
        Self((0..zones as u32).map(library).collect())
    }

    /// For the chain that this zone had under any plan.
    pub fn of(&self, zone: u32) -> &Library {
        &self.0[zone as usize % self.0.len()]
    }

    /// Reads every volume of a past whole, as a restore does.
    pub fn read_all(&self, past: &Past) -> Result<(), volumes::Error> {
        let of_zone = |(zone, roots): (u32, Vec<Name>)| {
            let (sources, mut outcome) = (self.of(zone).sources(), Ok(()));
            let mut read = |name: Name, _| {
                let volume = (!name.is_below(past.floor())).then(|| sources.volume(name))?;
                volume.map_err(|error| outcome = Err(error)).ok()
            };
            roots.into_iter().for_each(|root| volumes::walk(root, &mut read));
            outcome
        };
        net::at_once(past.inherited(self.0.len()), of_zone).into_iter().collect()
    }

    /// For a salvage: the last sound volume before a lost volume in one zone's chain of a chapter. The lost volume
    /// may have had the only link to it, so it is looked for on the shelves.
    pub fn last_before(
        &self,
        past: &Past,
        (number, zone): (usize, u32),
        lost: Name,
    ) -> Option<Head> {
        let (library, chapter) = (self.of(zone), &past.chapters[number]);
        let earlier = past.chapters[..number].iter().flat_map(|it| &it.heads);
        let reaches = earlier.map(|it| it.reach + 1).max().unwrap_or(0)..lost.reach;
        let columns =
            chapter.inputs.iter().chain(&chapter.streams).filter(|it| it.zone == zone).count();
        let is_of_zone = |extent: Extent| {
            let kept = match extent.column {
                Column::Input(input) => chapter.inputs.get(input as usize),
                Column::Output(output) => chapter.streams.get(output as usize),
            };
            kept.is_some_and(|it| it.zone == zone)
        };
        let may_be_in_chain = |head: &Head| {
            let linked = library.numbered(chapter.heads[zone as usize], head.contents.number);
            head.extents().count() == columns
                && head.extents().all(is_of_zone)
                && !linked.is_ok_and(|name| name != Some(head.name))
        };
        let names = library.sources().names().into_iter().filter(|it| reaches.contains(&it.reach));
        let heads = names.filter_map(|name| library.head(name).ok()).filter(may_be_in_chain);
        heads.max_by_key(|it| (it.extents().map(|it| it.last_ms).max(), it.contents.number))
    }

    /// An input's value at `tick`, if the tick before is a command's and this one is not. That is the end of any pulse.
    pub fn after_command(
        &self,
        (zone, head): (u32, Name),
        input: Column,
        tick: u64,
    ) -> Result<Option<u64>, volumes::Error> {
        let run = self.of(zone).read(head, &[(input, tick - 1..tick + 1)], true)?.remove(0);
        Ok(run.commands.iter().map(|it| it.tick).eq([tick - 1]).then(|| run.values[1]))
    }

    /// Whether the best copy of a volume that is to be had is pruned.
    pub fn has_pruned(&self, name: Name) -> bool {
        let copy = self.0.iter().find_map(|library| library.sources().volume(name).ok());
        copy.is_some_and(|it| it.pruned_outputs().next().is_some())
    }
}
