//! The settings as a user gives them.

use deploy::{FieldSettings, InputMode, Settings};
use planner::Conditions;
use std::path::PathBuf;

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    pub file: Option<PathBuf>,
    pub random: bool,
    pub ticks: Option<u64>,
    pub seed: u64,
    pub conditions: Conditions,
    pub field: FieldSettings,
    pub ages_ms: Vec<u64>,
    /// Whether a new run on one machine gives every controller a standby.
    pub standby: bool,
    pub keep_seconds: Option<u64>,
}

impl RunOptions {
    /// Whether it has an input file that these inputs did not come from.
    pub fn has_other_file(&self, inputs: InputMode) -> Result<bool, deploy::Error> {
        let Some(given) = self.file.as_deref().map(crate::feed::checksum).transpose()? else {
            return Ok(false);
        };
        Ok(!matches!(inputs, InputMode::File { checksum, .. } if checksum == given))
    }

    /// `file` is what became of the input file, if there is one.
    pub fn settle(&self, file: Option<InputMode>) -> Settings {
        let inputs =
            file.unwrap_or(if self.random { InputMode::Random } else { InputMode::Manual });
        let length = if let InputMode::File { ticks, .. } = inputs { Some(ticks) } else { None };
        let Conditions { drift_ppm, jitter_ms, medium_ms, .. } = self.conditions;
        let tick_limit = self.ticks.into_iter().chain(length).min();
        Settings {
            inputs,
            tick_limit,
            seed: self.seed,
            drift_ppm,
            jitter_ms,
            medium_ms,
            field: self.field.clone(),
            ages_ms: self.ages_ms.clone(),
            keep_seconds: self.keep_seconds,
            superseded: Vec::new(),
        }
    }
}
