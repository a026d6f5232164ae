//! What became of a command, as the saved history has it. That outlasts the controller's memory and its plan.

use crate::{Archive, Libraries};
use deploy::Cluster;
use deploy::events::Attempt;
use volumes::{Column, Volume};

pub struct CommandLog<'a> {
    cluster: &'a Cluster,
    libraries: Libraries,
    /// The last volume of each zone under the present plan, once it has been asked for. Empty if that failed.
    rests: Option<Vec<Volume>>,
}

impl<'a> CommandLog<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, libraries: Libraries::new(cluster), rests: None }
    }

    /// The tick at which it was latched, or `Some(None)` if it never will be. None if the log cannot tell yet, or cannot
    /// be read.
    pub fn outcome(&mut self, attempt: &Attempt) -> Option<Option<u64>> {
        let (&Attempt { plan, zone, input, number, id, .. }, cluster) = (attempt, self.cluster);
        let library = self.libraries.of(zone);
        // A backup has the plan of a run that may have gone on.
        let has_ended = plan != cluster.manifest.run;
        let (head, end) = match cluster.past.chapters.iter().find(|it| it.plan == plan) {
            Some(chapter) if chapter.is_below(cluster.past.floor()) => return None,
            Some(chapter) => (
                library.head(*chapter.heads.get(zone as usize)?).ok()?,
                chapter.inputs.get(input as usize)?.ticks.end,
            ),
            // The next start of a stopped run decides which of its last entries count.
            None if has_ended || cluster.is_stopped() => return None,
            None => {
                let ask = || Archive::new(cluster).rests(|_| true).unwrap_or_default();
                (self.rests.get_or_insert_with(ask).get(zone as usize)?.head()?, u64::MAX)
            }
        };
        let command = library.command(&head, Column::Input(input), number).ok()?;
        match command.filter(|it| it.tick < end) {
            Some(command) => Some((command.id == id).then_some(command.tick)),
            None => has_ended.then_some(None),
        }
    }
}
