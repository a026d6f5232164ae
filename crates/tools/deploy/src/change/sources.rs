//! How `change` hears the drivers of inputs that move. [`protocol::field::Move`] has the reasons.

use serde::{Deserialize, Serialize};

/// `POST` a [`Request`], with the host's own token as the path's last part. The answer is a list of
/// [`field::moves::Found`]. Both are JSON, and nothing changes on the host.
pub const ROUTE: &str = "/v1/plan/sources";

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// A host leaves out the inputs that it has only for another plan than this.
    pub staged: u64,
    pub inputs: Vec<String>,
}

pub use field::moves::Found;
