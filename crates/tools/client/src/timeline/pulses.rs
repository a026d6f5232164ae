//! Pulses that a tick parts from their ends.

use super::track::Source;
use super::{Side, Timeline};
use crate::{Detail, Error};
use deploy::InputMode;
use std::collections::HashMap;

impl Timeline<'_> {
    /// By name, the value to which each input returns at `tick`, after a pulse at the tick before. That one must be sealed.
    pub(crate) fn ends_of_pulses(&mut self, tick: u64) -> Result<HashMap<String, u64>, Error> {
        let (cluster, mut ends) = (self.cluster, HashMap::new());
        if cluster.settings.inputs != InputMode::Manual || !cluster.has_logs() {
            return Ok(ends);
        }
        let inputs = self.columns(Side::Inputs).into_iter().map(|it| it.1);
        let inputs = Vec::from_iter(inputs.filter(|it| !cluster.settings.field.is_field(&it.name)));
        let tracks =
            Vec::from_iter(self.tracks(Side::Inputs, &inputs)?.iter().filter_map(|track| {
                let mut pieces = track.pieces.iter();
                Some(track.only(pieces.find(|it| it.ticks.start < tick && tick < it.ticks.end)?))
            }));
        let values = self.read(&tracks, tick - 1..tick + 1, Detail::None)?;
        let standings = self.archive.standings()?;
        let changed = tracks.iter().zip(values).filter(|it| it.1[0].values[0] != it.1[0].values[1]);
        for (track, _) in changed {
            let (zone, head, input) = match track.pieces[0].source {
                Source::Recorders { column, .. } => {
                    let zone = crate::columns::look_up(&cluster.manifest, column).1;
                    (zone, standings[zone as usize].head, column)
                }
                Source::Chapter { chapter, zone, column } => {
                    (zone, Some(cluster.past.chapters[chapter].heads[zone as usize]), column)
                }
            };
            let end = match head.map(|head| self.libraries.after_command((zone, head), input, tick))
            {
                // A pulse is sealed together with its end.
                None | Some(Err(volumes::Error::NoTick { .. })) => None,
                Some(end) => end?,
            };
            ends.extend(end.map(|bits| (track.column.name.clone(), bits)));
        }
        Ok(ends)
    }
}
