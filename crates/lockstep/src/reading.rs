//! Commands that only read, and that begin again if the plan is changed under them.

use anyhow::Result;
use deploy::Cluster;
use std::borrow::Cow;
use std::io::{self, BufWriter, Write};
use std::path::Path;

/// Output is held back up to this many bytes. A reader has asked for all but values by then.
const HELD: usize = 1 << 20;

#[derive(clap::Args)]
pub struct SalvageArgs {
    /// Read all that is sound on the disks of a stopped run that is refused, and change none of them. Saved ticks
    /// may be missing.
    #[arg(long)]
    salvage: bool,
}

impl SalvageArgs {
    /// The cluster to read. For a salvage, it says what each zone is read from.
    pub fn apply<'a>(&self, cluster: &'a Cluster) -> Result<Cow<'a, Cluster>> {
        if !self.salvage {
            return Ok(Cow::Borrowed(cluster));
        }
        let (salvaged, sources) = cluster.salvaged()?;
        for (zone, source) in sources.iter().enumerate() {
            writeln!(
                io::stderr(),
                "warning: zone {zone} may have saved more than this, which is {source}"
            )?;
        }
        Ok(Cow::Owned(salvaged))
    }
}

/// For work that may be done twice.
pub fn on_latest_plan<T>(dir: &Path, mut work: impl FnMut(&Cluster) -> Result<T>) -> Result<T> {
    loop {
        let cluster = Cluster::open(dir)?;
        match work(&cluster) {
            Err(_) if cluster.has_changed() => {}
            outcome => return outcome,
        }
    }
}

/// For work that prints. It is not done again once any of that is out.
pub fn print(dir: &Path, work: impl Fn(&Cluster, &mut dyn Write) -> Result<()>) -> Result<()> {
    on_latest_plan(dir, |cluster| {
        let mut out = BufWriter::with_capacity(HELD, Stdout { is_used: false });
        match work(cluster, &mut out) {
            Err(error) if !out.get_ref().is_used => {
                let _ = out.into_parts();
                Err(error)
            }
            outcome => Ok(outcome.and_then(|()| Ok(out.flush()?))),
        }
    })?
}

struct Stdout {
    is_used: bool,
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.is_used = true;
        io::stdout().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}
