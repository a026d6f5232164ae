//! Who may write to a unit that has lamps.
//!
//! Any write feeds the unit's watchdog, and so keeps lit what another host has left there. Two hosts may therefore
//! write to such a unit only if each hears whether the other tends its lamps, and they hear that only of outputs
//! with standbys. The cycle does the rest.

use crate::layout::Fault;
use crate::needs::{Fit, Output};
use std::collections::{BTreeMap, HashSet};

/// The hosts that write an output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Writer {
    This,
    Pair,
    Other,
}

type Written<'a> = (&'a Output, Writer);

fn written<'a>(fit: &'a Fit) -> impl Iterator<Item = Written<'a>> {
    let writer = |is_sole| if is_sole { Writer::This } else { Writer::Pair };
    let here = fit.outputs.iter().map(move |(output, placed)| (*output, writer(placed.is_sole)));
    here.chain(fit.elsewhere.iter().map(|&output| (output, Writer::Other)))
}

fn lamps<'a>(fit: &'a Fit) -> impl Iterator<Item = Written<'a>> {
    written(fit).filter(|it| !it.0.holds)
}

/// Each of `these` whose unit has one of `those` with another writer, and that one.
fn clashes<'a>(
    these: impl Iterator<Item = Written<'a>>,
    those: impl Iterator<Item = Written<'a>>,
) -> impl Iterator<Item = [Written<'a>; 2]> {
    let those = BTreeMap::from_iter(those.map(|it| ((it.0.unit, it.1), it)));
    these.filter_map(move |this @ (&Output { unit, .. }, writer)| {
        let mut beside = those.range((unit, Writer::This)..=(unit, Writer::Other)).map(|it| *it.1);
        Some([this, beside.rfind(|it| it.1 != writer)?])
    })
}

/// The lamps' heads that another host's writes would keep lit if this host died.
pub fn unguarded<'a>(fit: &'a Fit) -> impl Iterator<Item = usize> + 'a {
    let clashes = clashes(lamps(fit), written(fit).filter(|it| it.1 != Writer::This));
    clashes.map(|[lamp, _]| lamp.0.head)
}

/// The heads whose writes would keep a lamp lit if another host died.
pub fn barred(fit: &Fit) -> HashSet<usize> {
    let clashes = clashes(written(fit), lamps(fit).filter(|it| it.1 != Writer::This));
    clashes.map(|[feeder, _]| feeder.0.head).collect()
}

/// Refuses a map that has heads of either kind.
pub fn check(fit: &Fit) -> Result<(), Fault> {
    let Some([(lamp, lit_by), (feeder, fed_by)]) =
        clashes(lamps(fit), written(fit)).min_by_key(|it| it[0].1)
    else {
        return Ok(());
    };
    let (lamp, feeder) = (&lamp.row, &feeder.row);
    let remedy = "Put it on another unit, or give it a standby";
    Err(match (lit_by, fed_by) {
        (Writer::This, Writer::Pair) => (
            lamp.line,
            format!(
                "`{}` has no standby, and would stay lit for good if this host died, since the other host's \
                 writes of `{}` on line {} would feed its unit's watchdog. {remedy}",
                lamp.name, feeder.name, feeder.line
            ),
        ),
        (Writer::Pair, Writer::This) => (
            feeder.line,
            format!(
                "`{}` has no standby, and its writes would feed its unit's watchdog if the other host \
                 died, so that `{}` on line {} would stay lit for good. {remedy}",
                feeder.name, lamp.name, lamp.line
            ),
        ),
        _ => {
            let (gone, kept) =
                if lit_by == Writer::Other { (lamp, feeder) } else { (feeder, lamp) };
            let cause = format!(
                "`{}` leaves this host while `{}` on line {} stays, so one host's writes could feed their \
                 unit's watchdog and keep a dead host's lamp lit for good. Keep a unit's outputs on one \
                 host or one pair. If no host is to write this address any more, first start the gateway \
                 without this row",
                gone.name, kept.name, kept.line
            );
            (gone.line, cause)
        }
    })
}
