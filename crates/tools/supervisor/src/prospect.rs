//! What a host tells its drivers of a staged plan.

use super::Host;
use anyhow::Result;
use field::catalogue::{PROSPECT, Prospect};

impl Host {
    /// Lets the drivers begin on the inputs that a staged plan's catalogue adds.
    pub(super) fn watch_ahead(&self, catalogue: &[u8]) -> Result<()> {
        let data = &self.bundle.data;
        let Some(prospect) = Prospect::new(data, catalogue)? else {
            return Ok(Prospect::withdraw(data)?);
        };
        let text = field::catalogue::text(data, &serde_json::to_vec(&prospect)?)?;
        Ok(net::files::write_private(&data.join(PROSPECT), &text)?)
    }
}
