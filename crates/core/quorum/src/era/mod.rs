//! Eras: how all linked zones keep to one history.
//!
//! Disks that go back together look like a power cut from inside their zone. So a zone that has not
//! kept two recorders serving may not go on by itself. It opens a new era for all the zones that
//! are linked to it, and their logs are audited together before any takes another entry.

pub(crate) mod audit;
pub(crate) mod auditor;
mod branches;
pub(crate) mod ending;
pub(crate) mod reason;
pub(crate) mod replay;
pub(crate) mod report;
mod side;
