//! A link that has room for calm running comes back to it after its queue has once been full.

use crate::world::{Bottleneck, MS, World};
use port::Cells;

const LEAD: u64 = 16;
const ROW_BYTES: usize = 64;

/// Pairs of nodes on two machines. One shows the other every row that is not acknowledged, and makes a
/// new one at each trigger unless it is its whole lead ahead.
struct Pipelines {
    world: World,
    made: [u64; 4],
    /// The most rows that have been made and had not arrived.
    most_behind: u64,
}

impl Pipelines {
    fn new(seed: u64) -> Self {
        Self { world: World::running(2, 4, seed), made: [0; 4], most_behind: 0 }
    }

    /// The slowest one's ticks a second.
    fn rate(&mut self, seconds: u64) -> u64 {
        let before = self.made;
        for from in (0..4).cycle().take(4 * 50 * seconds as usize) {
            let to = from + 4;
            let mut count = |writer, reader| {
                let mut bytes = [0; 8];
                self.world.node(reader).read(writer, &mut bytes);
                u64::from_le_bytes(bytes)
            };
            let (arrived, acknowledged) = (count(from, to), count(to, from));
            self.most_behind = self.most_behind.max(self.made[from] - arrived);
            self.made[from] = (acknowledged + LEAD).min(self.made[from] + 1);
            let mut cell = self.made[from].to_le_bytes().to_vec();
            cell.resize(8 + ROW_BYTES * (self.made[from] - acknowledged) as usize, 0);
            self.world.node(from).write(to, &cell);
            self.world.node(to).write(from, &arrived.to_le_bytes());
            self.world.run(5 * MS);
        }
        self.made.iter().zip(before).map(|(now, then)| (now - then) / seconds).min().unwrap()
    }
}

#[test]
fn a_queue_that_other_traffic_has_filled_does_not_feed_itself() {
    for (queue_ms, seed) in [(60, 1), (200, 2), (400, 3), (2_000, 4)] {
        let mut pipelines = Pipelines::new(seed);
        pipelines.rate(10);
        let calm_bytes_a_second = pipelines.world.counts(0).bytes_sent / 10;
        let byte_ns = 1_000 * MS * 2 / 3 / calm_bytes_a_second;
        pipelines.world.conditions.bottleneck =
            Some(Bottleneck { byte_ns, queue_ns: queue_ms * MS });
        assert_eq!(pipelines.rate(5), 50);

        let world = &mut pipelines.world;
        world.busy_until_ns.values_mut().for_each(|it| *it += queue_ms * MS + 100 * MS);
        pipelines.rate(5 + queue_ms / 100);
        let rate = pipelines.rate(20);
        assert!(rate >= 48, "{rate} Hz behind a queue of {queue_ms} ms");
    }
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    let cases = [(15, 50, 0.0), (35, 50, 0.0), (35, 1_000, 0.0), (35, 50, 0.01), (80, 0, 0.0)];
    for (seed, (delay_ms, outage_ms, loss)) in (0..).zip(cases) {
        let mut pipelines = Pipelines::new(seed);
        pipelines.rate(2);
        pipelines.world.conditions.loss = 1.0;
        pipelines.world.run(outage_ms * MS);
        let conditions = &mut pipelines.world.conditions;
        (conditions.delay_ns, conditions.jitter_ns, conditions.loss) =
            (delay_ms * MS, 5 * MS, loss);
        pipelines.rate(1);
        pipelines.most_behind = 0;
        assert_eq!(pipelines.rate(10), 50);
        let (behind, on_the_way) = (pipelines.most_behind, (delay_ms + 10) / 20);
        assert!(behind <= on_the_way + 2 * u64::from(loss > 0.0), "{behind} rows in case {seed}");
    }
}

#[test]
fn a_longer_route_with_jitter_is_not_taken_for_a_queue() {
    for (seed, jitter_ms) in (0..40).zip([15, 20, 25, 40].into_iter().cycle()) {
        let mut pipelines = Pipelines::new(seed);
        pipelines.rate(2);
        pipelines.world.conditions.loss = 1.0;
        pipelines.world.run(50 * MS);
        let conditions = &mut pipelines.world.conditions;
        (conditions.delay_ns, conditions.jitter_ns, conditions.loss) =
            (35 * MS, jitter_ms * MS, 0.0);
        pipelines.rate(5);
        let before = pipelines.world.counts(0).sent;
        assert_eq!(pipelines.rate(10), 50, "seed {seed}");
        // A link that takes the route for a queue sends about 300.
        let sent = pipelines.world.counts(0).sent - before;
        assert!(sent > 1_500, "{sent} datagrams with seed {seed}");
    }
}
