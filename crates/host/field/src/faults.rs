//! How a driver tells its host's supervisor that its channels have differed. A driver has no connection to the
//! supervisor, and may end while that is down, so it leaves an empty file.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Once;

const FILE: &str = "field.fault";

/// Once in a process, since one bad bit may upset several of a gateway's drivers.
pub(crate) fn report(dir: &Path) {
    static REPORT: Once = Once::new();
    // The driver's own error names the fault in any case.
    REPORT.call_once(|| drop(File::create(dir.join(FILE))));
}

/// Whether a driver has reported a fault since the last call.
pub fn take_report(dir: &Path) -> bool {
    fs::remove_file(dir.join(FILE)).is_ok()
}
