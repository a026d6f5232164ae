//! A window of ticks or of times is given whole, or refused.

use crate::{RUN, column, site};

#[test]
fn a_window_neither_moves_nor_has_holes_where_a_stream_has_ended_or_is_pruned() {
    let site = site();
    site.output(&format!("run {RUN} --dir run --ticks 80"));
    let stored = site.ok("export --dir run sum --times");
    let times =
        Vec::from_iter(column(&stored, "sum@ms").into_iter().map(|it| it.parse::<i64>().unwrap()));
    let at = |tick: usize| jiff::Timestamp::from_millisecond(times[tick]).unwrap();
    let first_at = |tick: usize| times.partition_point(|&it| it < times[tick]).to_string();
    // `broken` ends at tick 20, so its times say nothing of later ticks.
    let late = site.ok(&format!("export --dir run broken sum --from {}", at(79)));
    assert_eq!(column(&late, "tick")[0], first_at(79));

    site.ok("prune --dir run --before 60");
    for command in ["export", "replay", "watch"] {
        site.expect(2, "below 60 are gone", &format!("{command} --dir run sum --from {}", at(0)));
    }
    for command in ["export", "watch"] {
        site.expect(2, "tick 49 is gone", &format!("{command} --dir run sum --to 50"));
    }
    let by_input = site.ok(&format!("replay --dir run step sum --from {}", at(0)));
    assert!(column(&by_input, "sum").len() > 20);
    let all = site.ok("export --dir run");
    assert_eq!(column(&all, "sum"), column(&stored, "sum")[60..]);
}
