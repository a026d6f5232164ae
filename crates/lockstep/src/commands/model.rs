use crate::arguments::DirArgs;
use crate::exit::{BadInput, refuse};
use anyhow::{Context, Result};
use deploy::{Cluster, ModelText};
use std::fs;
use std::io::{self, Write};
use std::path::{Component, Path, PathBuf};

const PLACEMENT: &str = "placement.csv";

/// Print the model that a run has or had, its placement or its settings. Give the first two to `change` to go back.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep model --dir run --list
  lockstep model --dir run --at 1500 > earlier.lus
  lockstep model --dir run --at 1500 --placement > earlier.csv
  lockstep model --dir run --at 1500 --settings")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// The model that held at this tick [default: the present model].
    #[arg(long, value_name = "TICK")]
    at: Option<u64>,
    /// Print the placement rather than the model.
    #[arg(long)]
    placement: bool,
    /// Print the safety settings as CSV: each signal's source and safe value, and all limits.
    #[arg(long, conflicts_with_all = ["placement", "out", "list"])]
    settings: bool,
    /// Write the model, the files that it includes and its placement into this new directory.
    #[arg(long, value_name = "DIR", conflicts_with = "placement")]
    out: Option<PathBuf>,
    /// List each plan's first tick, with its model's hash.
    #[arg(long, conflicts_with_all = ["at", "placement", "out"])]
    list: bool,
}

pub fn run(Args { run, at, placement, settings, out, list }: Args) -> Result<()> {
    let (cluster, mut stdout) = (Cluster::open(&run.dir)?, io::stdout().lock());
    let (editions, plans) = (cluster.editions()?, cluster.plans());
    if list {
        let line = |it: &deploy::past::PlanRecord| {
            writeln!(stdout, "{} {}", it.from, editions[it.edition].model.hash())
        };
        return Ok(plans.iter().try_for_each(line)?);
    }
    let tick = at.unwrap_or(u64::MAX);
    if settings {
        return print_settings(&cluster, tick, stdout);
    }
    let plan = plans.iter().rfind(|it| it.from <= tick).expect("the first plan holds from tick 0");
    let model = &editions[plan.edition].model;
    let no_placement = "an earlier release made this plan, or its ticks have been dropped, so its placement is not stored";
    if model.is_forgotten() {
        refuse!(
            "the model at tick {tick} has been dropped with its ticks; an older backup may have it"
        );
    } else if placement {
        let rows = plan.placement.context(no_placement).bad_input()?;
        return Ok(stdout.write_all(rows.as_bytes())?);
    }
    match (out, &model.files[..]) {
        (None, [(_, text)]) => stdout.write_all(text.as_bytes())?,
        (None, _) => refuse!("this model includes other files, so give a directory as --out"),
        (Some(dir), _) => {
            let cause = || format!("cannot write {}", dir.display());
            let main = write(&dir, model, plan.placement).with_context(cause).bad_input()?;
            writeln!(stdout, "{}", main.display())?;
            if plan.placement.is_none() {
                eprintln!("warning: {no_placement}");
            }
        }
    }
    let prover = match model.dialect.reading {
        lustre::Reading::Of(prover) => format!(" --verified-with {}", prover.name()),
        lustre::Reading::Agreed => String::new(),
    };
    eprintln!("note: this model ran with --main {}{prover}", model.main);
    crate::arguments::tell_if_outdated(model);
    Ok(())
}

fn print_settings(cluster: &Cluster, tick: u64, mut out: impl Write) -> Result<()> {
    let periods = cluster.periods();
    let period = periods.iter().rfind(|it| it.from <= tick).expect("the first holds from tick 0");
    let Some(safety) = &period.safety else {
        refuse!("an earlier release ended the plan of tick {tick}, so its settings are not stored");
    };
    let Some(columns) = &period.columns else {
        refuse!(
            "the plan of tick {tick} has been dropped with its ticks; an older backup may have it"
        );
    };
    let cell = |text: &str| match text.contains([',', '"']) {
        true => format!("\"{}\"", text.replace('"', "\"\"")),
        false => text.into(),
    };
    let mut text = String::from("setting,signal,value\n");
    for (setting, values) in &safety.table(columns) {
        text.extend(values.iter().map(|it| format!("{setting},{},{}\n", cell(it.0), cell(it.1))));
    }
    Ok(out.write_all(text.as_bytes())?)
}

/// Keeps the files' places relative to each other, and gives the path of the main file.
fn write(dir: &Path, model: &ModelText, placement: Option<&str>) -> Result<PathBuf> {
    let names = relative_names(model.files.iter().map(|it| Path::new(&it.0)));
    fs::create_dir(dir)?;
    for (name, (_, text)) in names.iter().zip(&model.files) {
        fs::create_dir_all(dir.join(name).parent().expect("it is in the directory"))?;
        fs::File::create_new(dir.join(name))?.write_all(text.as_bytes())?;
    }
    if let Some(rows) = placement {
        fs::File::create_new(dir.join(PLACEMENT))?.write_all(rows.as_bytes())?;
    }
    let main = dir.join(&names[0]);
    let copy = model.dialect.load(&main, Some(&model.main));
    if !copy.is_ok_and(|it| ModelText::of(&it, model.dialect).is_same(model)) {
        eprintln!(
            "warning: an `include` does not lead to the file that was written for it; correct its path"
        );
    }
    Ok(main)
}

/// The paths from the deepest directory that holds them all. None of them leaves that directory.
fn relative_names<'a>(paths: impl Iterator<Item = &'a Path> + Clone) -> Vec<PathBuf> {
    // These stand for the unknown directories above the one in which the model was given.
    let depth = paths.clone().map(|it| it.components().count()).max().unwrap_or(0);
    let all = Vec::from_iter(paths.map(|path| {
        let mut parts = vec![std::ffi::OsStr::new("model"); depth];
        for component in path.components() {
            match component {
                Component::Normal(part) => parts.push(part),
                Component::ParentDir => drop(parts.pop()),
                Component::CurDir => {}
                Component::RootDir | Component::Prefix(_) => parts.clear(),
            }
        }
        parts
    }));
    let is_shared = |&at: &usize| all.iter().all(|it| at + 1 < it.len() && it[at] == all[0][at]);
    let shared = (0..).take_while(is_shared).count();
    all.iter().map(|parts| parts[shared..].iter().collect()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stored_name_leads_out_of_the_directory() {
        for (stored, written) in [
            (["/srv/rail/m.lus", "/srv/rail/lib/n.lus"], ["m.lus", "lib/n.lus"]),
            (["m.lus", "../../n.lus"], ["model/model/m.lus", "n.lus"]),
            (["../a/m.lus", "../a/../b/n.lus"], ["a/m.lus", "b/n.lus"]),
        ] {
            assert_eq!(relative_names(stored.iter().map(Path::new)), written.map(PathBuf::from));
        }
    }
}
