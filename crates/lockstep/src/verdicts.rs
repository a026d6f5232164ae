//! How commands report a model's broken properties and assertions, and those that were not evaluated.

use anyhow::{Result, ensure};
use reference::Verdict;

pub fn print(verdicts: &[Verdict]) {
    for verdict in verdicts {
        eprintln!("{}: {verdict}", if verdict.is_broken() { "error" } else { "warning" });
    }
}

pub fn require_none_broken(verdicts: &[Verdict]) -> Result<()> {
    let broken = verdicts.iter().filter(|it| it.is_broken()).count();
    let verb = if broken == 1 { "is" } else { "are" };
    ensure!(broken == 0, "{broken} of the model's properties and assertions {verb} broken");
    Ok(())
}
