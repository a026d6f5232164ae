//! An engineer who agrees with every row of a draft.

use super::Sandbox;
use std::fs;

const CONFIRMED: &str = "confirmed";

impl Sandbox {
    /// From now on, each `change` to this model is made with its confirmed draft.
    pub fn confirm_changes_to(&self, model: &str) {
        self.write(&format!("{model}.{CONFIRMED}"), "");
    }

    pub(super) fn with_standing_confirmation(&self, arguments: &str) -> String {
        let is_confirmed = |word| self.path(&format!("{word}.{CONFIRMED}")).exists();
        let is_plain_change = arguments.starts_with("change ") && !arguments.contains("--out");
        match is_plain_change && arguments.split_whitespace().any(is_confirmed) {
            true => self.confirmed(arguments),
            false => arguments.into(),
        }
    }

    /// The arguments of a `change`, with its confirmed draft if it needs one.
    pub fn confirmed(&self, change: &str) -> String {
        let dir = tempfile::tempdir_in(self.path(".")).unwrap().keep();
        self.output(&format!("{} --out {}", change.replace("--yes", ""), dir.display()));
        let mut files = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
        let Some(draft) = files.find(|it| it.extension().is_some_and(|it| it == "csv")) else {
            return change.into();
        };
        fs::write(&draft, fs::read_to_string(&draft).unwrap().replace(",no,", ",yes,")).unwrap();
        format!("{change} --carry {}", draft.display())
    }

    /// The stdout of a `change` that must succeed with its confirmed draft.
    #[track_caller]
    pub fn migrate(&self, change: &str) -> String {
        self.ok(&self.confirmed(change))
    }
}
