//! Reads a migration file. [`crate::answers`] says what its rows mean for two models.

use crate::Refusal;
use crate::graph::Renames;
use crate::numbered::Both;
use lustre::{Model, Type};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use trace::{Hint, excerpt};

pub const HEADER: [&str; 5] = ["signal", "from", "confirmed", "under", "reason"];
/// The `signal` of the two rows that name the models.
pub const MODELS: [&str; 2] = ["old model", "new model"];
/// How a group's `signal` begins. No name of a model has a space.
pub const GROUP: &str = "group ";
/// The `from` of a group whose names each have their own.
pub const AS_LISTED: &str = "as listed";

/// What an engineer has said of the state that is not proved.
///
/// A *drafted* file names both models and has a confirmation in each row. A *plain* file has only the columns
/// `signal` and `from`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Migration {
    file: PathBuf,
    /// How a drafted file names the old model and the new model.
    models: Option<[String; 2]>,
    pub(crate) rows: Vec<Row>,
}

/// What the file says of one name, with what it takes from its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub line: u64,
    pub signal: String,
    pub from: String,
    /// The line that still has to be confirmed.
    pub unconfirmed: Option<u64>,
    /// `from` with a point as its decimal mark, or why that is in doubt.
    pub value: Result<String, String>,
}

impl Migration {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn is_drafted(&self) -> bool {
        self.models.is_some()
    }

    pub fn open(path: &Path) -> Result<Self, Refusal> {
        let unreadable = |error: trace::FileError| Refusal::File(error.to_string());
        let [signal, from, confirmed, under, _] = HEADER;
        let sheet =
            trace::open_sheet(path, [signal, from, confirmed, under], 2).map_err(unreadable)?;
        // Sorting a spreadsheet can put rows above the header, where a title has whole sentences.
        let is_name = |cell: &String| {
            let name = [OLD, "new ", GROUP, PROPERTY, STREAM, "as "]
                .iter()
                .find_map(|it| cell.strip_prefix(it));
            name.unwrap_or(cell).split_whitespace().count() == 1
        };
        let is_row = |[signal, from, _, under]: &[String; 4]| {
            is_name(signal) && (is_name(from) || is_name(under))
        };
        if let Some(row) = sheet.title.iter().find(|it| is_row(&it.cells)) {
            return Err(unreadable(row.above_header(path)));
        }
        let mut migration = Self { file: path.into(), ..Self::default() };
        migration.read(&sheet.rows).map(|()| migration)
    }

    fn read(&mut self, all: &[trace::Row<4>]) -> Result<(), Refusal> {
        let mut by_signal = FxHashMap::<&str, &trace::Row<4>>::default();
        for row in all {
            let first = *by_signal.entry(&row.cells[0]).or_insert(row);
            if first.cells != row.cells {
                let cause = format!("`{}` is also on line {}", excerpt(&row.cells[0]), first.line);
                return Err(self.refuse(row.line, cause));
            }
        }
        let is_drafted = all.iter().any(|it| it.cells[2..].iter().any(|cell| !cell.is_empty()));
        self.models = match MODELS.map(|it| Some(by_signal.get(it)?.cells[1].clone())) {
            [Some(old), Some(new)] => Some([old, new]),
            [None, None] if !is_drafted => None,
            _ => {
                let ([old, new], file) = (MODELS, self.file.display());
                let cause = format!("{file}: it needs the draft's rows `{old}` and `{new}`");
                return Err(Refusal::File(cause));
            }
        };

        // Whether each group with names under it gives any of them its `from`.
        let mut is_heeded = BTreeMap::<u64, bool>::new();
        for row @ trace::Row { line, cells: [signal, from, _, under], .. } in all {
            if MODELS.contains(&signal.as_str()) || signal.starts_with(GROUP) {
                continue;
            }
            let group = match by_signal.get(under.as_str()) {
                _ if under.is_empty() => row,
                Some(group) if under.starts_with(GROUP) => group,
                _ => return Err(self.refuse(*line, format!("no group is `{}`", excerpt(under)))),
            };
            *is_heeded.entry(group.line).or_default() |= under.is_empty()
                || from.is_empty()
                || [AS_LISTED, from].contains(&&*group.cells[1]);
            let teller = if from.is_empty() { group } else { row };
            if signal.is_empty() || ["", AS_LISTED].contains(&&*teller.cells[1]) {
                return Err(self.refuse(*line, "a row needs a `signal` and a `from`"));
            }
            let confirmer = if row.cells[2].is_empty() { group } else { row };
            let is_confirmed = !self.is_drafted() || self.is_confirmed(confirmer)?;
            self.rows.push(Row {
                line: *line,
                signal: signal.clone(),
                from: teller.cells[1].clone(),
                unconfirmed: (!is_confirmed).then_some(confirmer.line),
                value: teller.value(1, "from").map_err(|it| it.to_string()),
            });
        }
        match is_heeded.into_iter().find(|it| !it.1) {
            Some((line, _)) => Err(self.refuse(
                line,
                format!("each name under this group has its own `from`; empty those, or write `{AS_LISTED}` here"),
            )),
            None => Ok(()),
        }
    }

    fn is_confirmed(&self, row: &trace::Row<4>) -> Result<bool, Refusal> {
        match row.cells[2].to_ascii_lowercase().as_str() {
            "yes" | "true" => Ok(true),
            "no" | "false" | "" => Ok(false),
            other => {
                let cause = format!("`confirmed` is `yes` or `no`, and not `{}`", excerpt(other));
                Err(self.refuse(row.line, cause))
            }
        }
    }

    /// Refuses a file that was drafted for other models than the old model and the new model.
    pub fn check_models(&self, models: &[String; 2]) -> Result<(), Refusal> {
        let named = MODELS.iter().zip(models).zip(self.models.iter().flatten());
        match named.into_iter().find(|((_, is), was)| is != was) {
            Some(((which, is), was)) => Err(Refusal::File(format!(
                "{} was drafted for another {which}. It names\n  {}\nand this change has\n  {is}\nLeave out --carry for a new draft",
                self.file.display(),
                was.escape_debug()
            ))),
            None => Ok(()),
        }
    }

    pub(crate) fn refuse(&self, line: u64, cause: impl Display) -> Refusal {
        Refusal::File(format!("{}:{line}: {cause}", self.file.display()))
    }

    /// The new name of each constructor that a row gives another.
    pub fn renamed_constructors(
        &self,
        old: &Model,
        new: &Model,
    ) -> Result<BTreeMap<String, String>, Refusal> {
        Ok(self.renames(Both { old, new })?.into_iter().filter(|(was, now)| was != now).collect())
    }

    /// The rows that name a constructor of each model.
    pub(crate) fn renames(&self, models: Both<&Model>) -> Result<Renames, Refusal> {
        let (mut renames, constructors) = (Renames::default(), models.map(constructors));
        let is_variable = |name: &str| models.new.main().vars.iter().any(|var| var.name == name);
        for row @ Row { line, signal, .. } in &self.rows {
            let from = row.old_name();
            if !constructors.new.contains(&**signal) || is_variable(signal) {
                continue;
            } else if !constructors.old.contains(from) {
                let hint = Hint::new(from, constructors.old.iter().copied());
                let cause = format!("the old model has no constructor `{}`{hint}", excerpt(from));
                return Err(self.refuse(*line, cause));
            } else if renames.insert(from.into(), signal.clone()).is_some_and(|it| it != *signal) {
                return Err(self.refuse(*line, format!("`{from}` is given two new names")));
            }
        }
        Ok(renames)
    }
}

/// What stands before a name of the old model.
pub const OLD: &str = "old ";
/// What stands before the name of a property.
pub const PROPERTY: &str = "property ";
/// What stands before the name of a stream that may end.
pub const STREAM: &str = "stream ";

impl Row {
    /// `from`, read as a name of the old model.
    pub fn old_name(&self) -> &str {
        self.from.strip_prefix(OLD).unwrap_or(&self.from)
    }
}

fn constructors(model: &Model) -> FxHashSet<&str> {
    let vars = model.nodes.iter().flat_map(|node| &node.vars);
    let (mut waiting, mut names) = (Vec::from_iter(vars.map(|var| &var.ty)), FxHashSet::default());
    while let Some(ty) = waiting.pop() {
        match ty {
            Type::Enum { constructors, .. } => {
                names.extend(constructors.iter().map(String::as_str))
            }
            Type::Array { element, .. } => waiting.push(element),
            Type::Record { fields, .. } => waiting.extend(fields.iter().map(|(_, ty)| ty)),
            Type::Tuple(members) => waiting.extend(members.iter()),
            _ => {}
        }
    }
    names
}
