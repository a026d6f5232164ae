use net::Rights;
use provision::operators::{Listed, Registry};
use std::io::{self, Write};
use std::path::PathBuf;

/// List the bundles that have been issued, with their rights.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lockstep operators --bundles bundles")]
pub struct Args {
    /// The directory that `bundle` wrote.
    #[arg(long, value_name = "DIR")]
    bundles: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let all = Registry::open(&args.bundles)?.list();
    let width = all.iter().map(|it| it.grant.badge.name.len()).max().unwrap_or(0);
    for Listed { grant, is_revoked, is_revoking, areas } in all {
        let mut state = match is_revoked {
            true => "revoked".into(),
            false => format!("may {}", describe(grant.rights.as_ref())),
        };
        if !areas.is_empty() {
            state += &format!(" (in {})", areas.join(", "));
        }
        if is_revoking {
            state += " (a `revoke` of this name has yet to reach all hosts with recorders)";
        }
        writeln!(io::stdout(), "{:width$}  {state}", grant.badge.name)?;
    }
    Ok(())
}

/// Such as "read; set track_1, track_2; restart".
pub(super) fn describe(rights: Option<&Rights>) -> String {
    let Some(Rights { inputs, commands, addresses }) = rights else { return "do anything".into() };
    let lists = [("set ", inputs), ("", commands), ("serve as ", addresses)];
    let parts = lists
        .into_iter()
        .filter(|it| !it.1.is_empty())
        .map(|(verb, list)| format!("; {verb}{}", Vec::from_iter(list.iter().cloned()).join(", ")));
    format!("read{}", String::from_iter(parts))
}
