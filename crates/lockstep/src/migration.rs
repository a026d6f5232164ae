//! The migration file, as `change` takes it and drafts it.

use crate::exit::{BadInput, refuse};
use anyhow::{Context, Result};
use carry::{Draft, Migration};
use deploy::ModelText;
use std::convert::Infallible;
use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use trace::counted;

/// How many rows or lines a refusal lists.
const LISTED: usize = 10;

#[derive(clap::Args)]
pub struct MigrationArgs {
    /// The migration file: what becomes of state that is not proved to be the same in both models.
    #[arg(long, value_name = "CSV")]
    carry: Option<PathBuf>,
    /// Where to write the draft of that file, and the model for your prover. No file is ever overwritten.
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
}

impl MigrationArgs {
    pub fn open(&self) -> Result<Migration> {
        Ok(self.carry.as_deref().map(Migration::open).transpose().bad_input()?.unwrap_or_default())
    }

    /// Says what is left to confirm, and writes a new draft if the given file lacks a row.
    pub fn refuse(&self, draft: &Draft, models: [&ModelText; 2]) -> Result<Infallible> {
        if let Some((file, lines)) = self.carry.as_ref().zip(draft.unconfirmed_lines()) {
            let listed = Vec::from_iter(lines.iter().take(LISTED).map(u64::to_string)).join(", ");
            refuse!(
                "{} has {} to confirm, from line {listed}. Check each, and write `yes` under `confirmed`. Nothing was changed",
                file.display(),
                counted(lines.len(), "row")
            );
        }
        let open = Vec::from_iter(draft.groups().into_iter().filter(|it| !it[0].is_confirmed()));
        let listed = String::from_iter(open.iter().take(LISTED).map(|group| {
            let more = if group.len() > 1 {
                format!(" and {} more", group.len() - 1)
            } else {
                String::new()
            };
            format!("  {}{more}: {}. {}\n", group[0].signal, group[0].from, group[0].reason)
        }));
        let stem = format!("migration-{}-{}", &models[0].hash()[..8], &models[1].hash()[..8]);
        let path = self.write(&stem, "csv", &draft.to_csv(&identities(models)))?;
        refuse!(
            "some state is not proved to be the same in both models, so {} has {} to confirm:\n{listed}\
             Check each row's `from`, write `yes` under `confirmed`, and give that file as --carry. Nothing was changed",
            path.display(),
            counted(open.len(), "row")
        )
    }

    /// Writes the new model as it starts from the carried state, if it has properties. The change may have been
    /// made by now, so a failure is only a warning.
    pub fn write_for_prover(&self, change: &service::Change) {
        let Some((tick, text)) = change.prover_text() else { return };
        let text = text.map_err(anyhow::Error::from);
        match text.and_then(|text| self.write(&format!("carried-{tick}"), "lus", &text)) {
            Ok(path) => eprintln!(
                "note: {} is the new model, begun in the state that is carried at tick {tick}; give it to your prover",
                path.display()
            ),
            Err(error) => eprintln!("warning: there is no file for your prover: {error:#}"),
        }
    }

    /// Writes under the first name that is free, unless a file of such a name has the text already.
    fn write(&self, stem: &str, extension: &str, text: &str) -> Result<PathBuf> {
        let dir = self.out.strip_prefix(".").unwrap_or(&self.out);
        let write = |path: &Path| match fs::create_dir_all(dir)
            .and_then(|()| fs::File::create_new(path))
        {
            Ok(mut file) => file
                .write_all(text.as_bytes())
                .map(|()| true)
                .inspect_err(|_| _ = fs::remove_file(path)),
            Err(error)
                if error.kind() == ErrorKind::AlreadyExists && path.symlink_metadata().is_ok() =>
            {
                Ok(fs::read(path).is_ok_and(|it| it == text.as_bytes()))
            }
            Err(error) => Err(error),
        };
        let mut path = dir.join(format!("{stem}.{extension}"));
        for number in 2.. {
            let cause =
                || format!("{} cannot be written; give another directory as --out", path.display());
            if write(&path).with_context(cause).bad_input()? {
                break;
            }
            path = dir.join(format!("{stem}-{number}.{extension}"));
        }
        Ok(path)
    }
}

/// How a migration file names the old model and the new model. The same text is another model under another main
/// node or another prover's reading.
pub fn identities(models: [&ModelText; 2]) -> [String; 2] {
    models.map(|model| {
        let prover = match model.dialect.reading {
            lustre::Reading::Of(prover) => format!(":{}", prover.name()),
            lustre::Reading::Agreed => String::new(),
        };
        format!("sha256:{}:{}{prover}", model.hash(), model.main)
    })
}
