use crate::arguments::DirArgs;
use crate::reading::SalvageArgs;
use crate::{notice, takeover};
use std::io::{self, Write};
use std::path::PathBuf;

/// Copy all that a running or stopped cluster has saved into a new backup, or update an old one.
///
/// `export`, `verify`, `replay` and `watch` read the copy. `run --dir` and `bundle --from` go on from it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep backup --dir run --out backups/monday")]
pub struct Args {
    #[command(flatten)]
    run: DirArgs,
    /// A new directory, or an earlier backup of this run, which then gets only what it lacks. It holds
    /// the model, and no key.
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
    #[command(flatten)]
    salvage: SalvageArgs,
}

pub fn run(Args { run, out, salvage }: Args) -> anyhow::Result<()> {
    let ticks = crate::reading::on_latest_plan(&run.dir, |cluster| {
        service::backup(&*salvage.apply(cluster)?, &out, &takeover::tell).map_err(takeover::blame)
    });
    notice::flush();
    Ok(writeln!(io::stdout(), "{}: every stream up to tick {}", out.display(), ticks?)?)
}
