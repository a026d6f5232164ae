//! A window of ticks or of times is given whole, or refused.

use crate::{RUN, column, site};

#[test]
fn a_window_neither_moves_nor_has_holes_where_a_stream_has_ended_or_is_pruned() {
    let site = site();
    site.output(&format!("run {RUN} --dir run --ticks 80"));
    let stored = site.ok("export --dir run sum");
    let times = |side, name| {
        let trace = site.ok(&format!("export --dir run {side} {name} --times"));
        let cells = column(&trace, &format!("{name}@ms"));
        Vec::from_iter(cells.into_iter().map(|it| it.parse::<i64>().unwrap()))
    };
    let (sums, broken, steps) = (times("", "sum"), times("", "broken"), times("--inputs", "step"));
    let at = |ms| jiff::Timestamp::from_millisecond(ms).unwrap();
    // `broken` ends at tick 20, so its times say nothing of later ticks.
    let after = sums[70].max(broken[19] + 1);
    let late = site.ok(&format!("export --dir run broken sum --from {}", at(after)));
    let first = sums.partition_point(|&it| it < after);
    assert_eq!(column(&late, "sum"), column(&stored, "sum")[first..]);

    site.ok("prune --dir run --before 60");
    for command in ["export", "replay", "watch"] {
        site.expect(
            2,
            "below 60 are gone",
            &format!("{command} --dir run sum --from {}", at(sums[0] - 1)),
        );
    }
    for command in ["export", "watch"] {
        site.expect(2, "tick 49 is gone", &format!("{command} --dir run sum --to 50"));
    }
    let by_input = site.ok(&format!("replay --dir run step sum --from {}", at(steps[0])));
    assert_eq!(column(&by_input, "sum"), column(&stored, "sum"));
    let all = site.ok("export --dir run");
    assert_eq!(column(&all, "sum"), column(&stored, "sum")[60..]);
}
