//! A change of one area can put links into one trunk whose outputs are in another area.

use super::timing::Part;
use crate::launch::LaunchArgs;
use anyhow::Result;
use deploy::links::{Link, Links};
use provision::{Deployment, Planned, bundles};
use std::collections::{BTreeSet, HashMap};
use std::path::Path;

/// Refuses what `plan` would of those trunks. It plans their outputs' areas from the whole railway's files, and needs
/// none of those areas to be up. An area that has no bundles in `railway` yet is checked when it gets them.
pub fn check_new_trunks(
    (launch, deployment): (&LaunchArgs, &Deployment),
    railway: &Path,
    [before, after]: [&Links; 2],
) -> Result<()> {
    for name in areas_of_new_trunks(before, after) {
        let dir = deploy::areas::dir(railway, name);
        if !dir.exists() {
            continue;
        }
        let earlier = bundles::cluster_as_stored(&dir)?;
        let area = launch.on(deployment, railway).divide(Some(name), Some(&earlier))?.remove(0);
        let launch = launch.of_area(&area);
        let check = || {
            let model = launch.load(Some(&earlier.model()?))?;
            let planned @ Planned { graph, placement, .. } =
                &launch.plan(model, Some(&area.deployment), Some(&earlier))?;
            let field =
                &mut launch.field.amend(earlier.settings.field.clone(), graph, placement)?;
            let is_held = |it: &Link| is_one_trunk(it, after, &earlier.settings.field.links);
            Part::new(field, planned).check_trunks(is_held)
        };
        area.explain(check())?;
    }
    Ok(())
}

/// Whether the plan that the outputs' area is `running` gives one reader to all that it has of a link's trunk. It will
/// hold any other link from the change that adds that.
fn is_one_trunk(link: &Link, after: &Links, running: &Links) -> bool {
    let known = after.incoming().filter(|it| it.trunk() == link.trunk()).filter_map(|it| {
        running.by_input.get(&it.input.signal).filter(|old| old.output.signal == it.output.signal)
    });
    BTreeSet::from_iter(known.map(|it| &it.input.controller)).len() <= 1
}

/// The other areas with two linked outputs on one controller that come to have one reader.
fn areas_of_new_trunks<'a>(before: &Links, after: &'a Links) -> BTreeSet<&'a str> {
    let mut readers = HashMap::new();
    let joining = after.incoming().filter(|link| {
        let reader = before.by_input.get(&link.input.signal);
        let reader = reader.filter(|it| it.output.signal == link.output.signal);
        let reader = reader.map(|it| &it.input.controller);
        let other = readers.insert(link.trunk(), reader);
        link.output.area != after.area && other.is_some_and(|it| it.is_none() || it != reader)
    });
    joining.filter_map(|it| it.output.area.as_deref()).collect()
}
