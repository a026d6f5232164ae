//! The models in `../shared/lustre-corpus` and `../shared/lustre-findings`, with traces made by Kind 2
//! and JKind, and those in `../shared/kind2-v4`, with traces computed from that release's manual.

use anyhow::{Context, Result, ensure};
use lustre::{Model, Prover, Reading};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// The provers compute with rationals, so a real may differ by this much of its size.
const TOLERANCE: f64 = 1e-9;

pub struct Case {
    pub name: String,
    pub main: String,
    pub model: PathBuf,
    pub inputs: PathBuf,
    /// The prover whose trace is expected, where the others differ.
    pub prover: Option<Prover>,
    expected: PathBuf,
}

/// Every case, by name. A folder that is absent has none, and stderr says so.
pub fn cases() -> Result<Vec<Case>> {
    let shared = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../../shared");
    let mut cases = cases_in(&shared.join("lustre-corpus"))?;
    cases.extend(cases_in(&shared.join("lustre-findings"))?);
    cases.extend(cases_in(&shared.join("kind2-v4"))?);
    cases.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(cases)
}

fn cases_in(root: &Path) -> Result<Vec<Case>> {
    if !root.is_dir() {
        // The test harness would hide an `eprintln!`.
        writeln!(io::stderr(), "skipped: there is no corpus at {}", root.display())?;
        return Ok(Vec::new());
    }
    let mut cases = Vec::new();
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        let file = |name| entry.path().join(name);
        if file("case.json").is_file() {
            let about: serde_json::Value = serde_json::from_slice(&fs::read(file("case.json"))?)?;
            let has_frame =
                about["features"].as_array().is_some_and(|all| all.contains(&"frame".into()));
            let prover = match root.ends_with("kind2-v4") {
                // The other cases have syntax that rules out the other provers, or are read alike by all.
                true => (entry.file_name() == "v4-reading").then_some(Prover::Kind2V4),
                false => (about["refusal_is_right"] == true || has_frame)
                    .then(|| prover(&about))
                    .transpose()?,
            };
            cases.push(Case {
                name: entry.file_name().to_string_lossy().into(),
                main: about["main"].as_str().context("case.json names no main node")?.into(),
                model: file("model.lus"),
                inputs: file("inputs.csv"),
                prover,
                expected: file("expected.csv"),
            });
        }
    }
    Ok(cases)
}

/// The first tool that confirmed a case.
fn prover(about: &serde_json::Value) -> Result<Prover> {
    let tool = about["confirmed_by"][0].as_str().unwrap_or_default();
    let names =
        [("Kind 2 v2", Prover::Kind2V2), ("Kind 2 v3", Prover::Kind2V3), ("JKind", Prover::JKind)];
    let found = names.into_iter().find(|(name, _)| tool.starts_with(name));
    Ok(found.context("case.json names no known prover")?.1)
}

/// What running a case must give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Matches,
    /// It has a construct that is refused by name.
    Refused,
    /// It matches for this many ticks, and then every output is undefined.
    StopsAfter(usize),
}

impl Case {
    pub fn load(&self) -> Result<Model> {
        Ok(Reading::from(self.prover).load(&self.model, Some(&self.main))?)
    }

    pub fn verdict(&self) -> Verdict {
        match self.name.as_str() {
            "kind2-array-eq" | "map" | "set" | "rec" => Verdict::Refused,
            // Its inputs index outside an array, for which JKind makes up a value.
            "jkind-tower-of-hanoi" => Verdict::StopsAfter(2),
            _ => Verdict::Matches,
        }
    }

    /// Checks an output trace against the prover's, in which `*` stands for any value.
    pub fn check(&self, trace: &str) -> Result<()> {
        let expected = fs::read_to_string(&self.expected)?;
        let cells = |line: &str| line.split(',').map(str::to_owned).collect::<Vec<_>>();
        let lines = match self.verdict() {
            Verdict::StopsAfter(ticks) => 1 + ticks,
            _ => expected.lines().count(),
        };
        ensure!(trace.lines().count() == lines, "{} lines, not {lines}", trace.lines().count());
        for (line, expected_line) in trace.lines().zip(expected.lines()) {
            let (row, expected_row) = (cells(line), cells(expected_line));
            let agrees = row.len() == expected_row.len()
                && row.iter().zip(&expected_row).all(|(cell, expected)| fits(cell, expected));
            ensure!(agrees, "got      {line}\nexpected {expected_line}");
        }
        Ok(())
    }
}

fn fits(cell: &str, expected: &str) -> bool {
    let is_close =
        |(got, expected): (f64, f64)| (got - expected).abs() <= TOLERANCE * expected.abs().max(1.0);
    let is_real = cell.parse::<i128>().is_err();
    cell == expected
        || (expected == "*" && !cell.is_empty())
        || (is_real && cell.parse().ok().zip(expected.parse().ok()).is_some_and(is_close))
}
