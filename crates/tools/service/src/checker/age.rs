//! Which ticks are old enough to be dropped, in every region that has saved them.
//!
//! Time is counted in ticks, since no date may decide on a deletion. But the least tick leaps when a change drops the
//! region that was last, and no time passes in such a leap.

use deploy::Cluster;

/// The tick below which all was saved at least `keep` ticks ago, if every present column has come to `now`.
pub fn oldest_kept(cluster: &Cluster, now: u64, keep: u64) -> Option<u64> {
    let (past, manifest) = (&cluster.past, &cluster.manifest);
    let leaps = past.editions.iter().enumerate().rev().filter_map(|(number, edition)| {
        edition.first_ticks()?;
        let first = |column: &trace::Column| edition.first_tick_of(&column.name);
        let least = match past.chapters.iter().find(|it| it.edition == number) {
            Some(it) if number != cluster.edition().0 => {
                it.inputs.iter().chain(&it.streams).map(|it| first(&it.column)).min()
            }
            _ => (manifest.inputs.iter().map(|it| first(&it.column)))
                .chain(manifest.streams.iter().map(|it| first(&it.column)))
                .min(),
        };
        Some(edition.from..least?)
    });
    count_back(now, keep, leaps)
}

/// `leaps` are the ticks that do not count, latest first.
fn count_back(
    mut tick: u64,
    mut count: u64,
    leaps: impl Iterator<Item = std::ops::Range<u64>>,
) -> Option<u64> {
    for leap in leaps {
        let since = tick.saturating_sub(leap.end);
        if since >= count {
            break;
        }
        (tick, count) = (tick.min(leap.start), count - since);
    }
    tick.checked_sub(count)
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_time_passes_in_a_leap() {
        let back = |now, count| super::count_back(now, count, [920..5_000, 100..900].into_iter());
        assert_eq!(back(5_050, 50), Some(5_000));
        assert_eq!(back(5_050, 60), Some(910));
        assert_eq!(back(5_050, 80), Some(90));
        assert_eq!(back(3_000, 30), Some(90));
        assert_eq!(back(5_050, 200), None);
    }
}
