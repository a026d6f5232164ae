use super::zone::{Load, Zone};
use crate::Store as _;

/// A store closes a gap only with an archive that its logs have come up to.
#[test]
fn a_recorder_whose_archive_stays_incomplete_does_not_let_its_logs_fall_behind_for_good() {
    let mut zone = Zone::running(2, 4);
    (zone.processes[0], zone.disks[0].is_incomplete) = (None, true);
    zone.boot_recorder(0);
    for _ in 0..2 {
        zone.run(20);
        zone.load = Load { entries: 100, bytes: 20, replay: 10 };
        zone.run(2);
        zone.load.entries = 0;
        zone.run(3);
        let length = |zone: &Zone| zone.disks[0].store.clone().meta(0).unwrap().length;
        zone.run_until(500, |zone| length(zone) == zone.committed[0].len() as u64);
        assert!(!zone.is_serving(0));
    }
}
