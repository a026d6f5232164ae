//! How recorders name each other.

use serde::{Deserialize, Serialize};

/// Names a recorder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    pub zone: u32,
    pub seat: u8,
}
