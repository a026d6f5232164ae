//! The model of a run, kept so that it is always read the way that it first was.

use lustre::{Dialect, Model, Prover, Reading, Rules};
use serde::{Deserialize, Serialize};

/// The model as it was when the run began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelText {
    /// The main node, or the [hash](Self::hash) if there are no files.
    pub main: String,
    /// The name and text of the model's file, then of each file that it includes.
    pub files: Vec<(String, String)>,
    #[serde(with = "dialect")]
    pub dialect: Dialect,
}

impl ModelText {
    pub fn of(model: &Model, dialect: Dialect) -> Self {
        let files = model.sources.files.iter().map(|file| (file.name.clone(), file.text.clone()));
        ModelText { main: model.main().name.clone(), files: files.collect(), dialect }
    }

    /// The model, with the meaning that the run's saved values follow.
    pub fn load(&self) -> Result<Model, lustre::Error> {
        self.dialect.load_files(&self.files, Some(&self.main))
    }

    /// Whether two are the same to the byte, wherever their files lie, and are read alike.
    pub fn is_same(&self, other: &Self) -> bool {
        (&self.main, self.dialect) == (&other.main, other.dialect)
            && self.files.iter().map(|file| &file.1).eq(other.files.iter().map(|file| &file.1))
    }

    /// The SHA-256 of its file, followed by those that it includes.
    pub fn hash(&self) -> String {
        if self.is_forgotten() {
            return self.main.clone();
        }
        let mut hash = ring::digest::Context::new(&ring::digest::SHA256);
        self.files.iter().for_each(|(_, text)| hash.update(text.as_bytes()));
        hex::encode(hash.finish())
    }

    /// Leaves only its hash, for a model whose ticks have all been dropped.
    pub(crate) fn forget(&mut self) {
        (self.main, self.files) = (self.hash(), Vec::new());
    }

    /// What stands for it in an [outline](crate::outline).
    pub fn left_out(&self) -> Self {
        Self { main: String::new(), files: Vec::new(), dialect: self.dialect }
    }

    pub fn is_forgotten(&self) -> bool {
        self.files.is_empty()
    }

    /// What the operator must be told, if this version would give the text another meaning than it keeps.
    pub fn outdated(&self) -> Option<String> {
        // What 0.6 left out reaches no stream, and all else it read as this version does.
        let rules = Some(self.dialect.rules).filter(|&it| it < Rules::V06)?;
        let unnamed = self.dialect.load_files(&self.files, None).ok();
        let (then, main) = match unnamed.filter(|it| it.main().name == self.main) {
            Some(model) => (model, None),
            None => (self.load().ok()?, Some(&*self.main)),
        };
        let now = match self.dialect.reading.load_files(&self.files, main) {
            Err(error) => format!("refuses it:\n{error}"),
            Ok(now) if now.main().name != self.main => {
                format!("takes `{}` for the main node, and not `{}`.", now.main().name, self.main)
            }
            Ok(now) => {
                let (file, line) = then.sources.locate(then.difference(&now)?);
                format!("computes {file}:{line} in another way.")
            }
        };
        Some(format!(
            "this run keeps the meaning that {rules} gave its model, which may not be the one that was proved. This version {now}\nA `change` to any edited text is read by this version's rules."
        ))
    }
}

/// Release 0.4.0 stored only the reading.
mod dialect {
    use super::*;
    use serde::{Deserializer, Serializer};

    #[derive(Serialize, Deserialize)]
    enum Stored {
        Agreed,
        Of(Prover),
        Under(Rules, Reading),
    }

    pub fn serialize<S: Serializer>(dialect: &Dialect, to: S) -> Result<S::Ok, S::Error> {
        match *dialect {
            Dialect { rules: Rules::V04, reading: Reading::Agreed } => Stored::Agreed,
            Dialect { rules: Rules::V04, reading: Reading::Of(prover) } => Stored::Of(prover),
            Dialect { rules, reading } => Stored::Under(rules, reading),
        }
        .serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Dialect, D::Error> {
        let (rules, reading) = match Stored::deserialize(from)? {
            Stored::Agreed => (Rules::V04, Reading::Agreed),
            Stored::Of(prover) => (Rules::V04, Reading::Of(prover)),
            Stored::Under(rules, reading) => (rules, reading),
        };
        Ok(Dialect { reading, rules })
    }
}
