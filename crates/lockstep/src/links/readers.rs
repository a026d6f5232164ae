//! A change of one area can put links into one trunk whose inputs are in another area.

use crate::exit::refuse;
use anyhow::Result;
use deploy::links::{Link, Links};
use provision::bundles;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// Refuses the change if such inputs have drifted apart, since those ahead would then wait. Only a change of their own
/// area can bring them together. An area that does not answer holds up no change of another.
pub fn check_level(railway: &Path, [before, after]: [&Links; 2]) -> Result<()> {
    let mut trunks = BTreeMap::<_, Vec<_>>::new();
    for Link { output, input, .. } in after.outgoing().filter(|it| it.input.area != after.area) {
        let key =
            (input.area.as_deref().unwrap_or_default(), &input.controller, &output.controller);
        trunks.entry(key).or_default().push(input.signal.clone());
    }
    trunks.retain(|_, inputs| has_several_sources(before, inputs));
    for ((area, ..), inputs) in trunks {
        let Ok(reader) = bundles::cluster_as_stored(&deploy::areas::dir(railway, area)) else {
            continue;
        };
        // Otherwise that area has had its change, and another would not bring them together again.
        if !has_several_sources(&reader.settings.field.links, &inputs) {
            continue;
        }
        match service::check_level(&reader, vec![inputs]) {
            Ok(()) => {}
            Err(service::Error::TiedApart { ahead, behind, lead }) => refuse!(
                "`{ahead}` is {} s ahead of `{behind}` in area {area}, and would stand still for that long, since their links would come from one controller. Change that area first, with the same files",
                lead / trace::TICK_HZ as u64
            ),
            Err(error) => tracing::warn!(
                "warning: links to area {area} come to share a trunk, and any of their inputs that is ahead will wait for the others. That could not be checked: {error}"
            ),
        }
    }
    Ok(())
}

fn has_several_sources(links: &Links, inputs: &[String]) -> bool {
    let sources = inputs.iter().filter_map(|it| Some(&links.by_input.get(it)?.output.controller));
    BTreeSet::from_iter(sources).len() > 1
}
