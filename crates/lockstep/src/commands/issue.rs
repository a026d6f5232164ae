use clap::builder::PossibleValuesParser;
use net::Rights;
use provision::operators::Registry;
use std::io::{self, Write};
use std::path::PathBuf;

/// Write a client bundle for one person, desk or server, with its own name and rights. Every bundle may read.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  lockstep issue north-desk --bundles bundles --out north-desk --set 'request_*' --may switch,restart
  lockstep issue prometheus --bundles bundles --out prometheus
  lockstep issue console --bundles bundles --out console --serve console.example.org")]
pub struct Args {
    /// The name that its events will have.
    name: String,
    /// The directory that `bundle` wrote.
    #[arg(long, value_name = "DIR")]
    bundles: PathBuf,
    /// A new directory for the bundle.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// An input that it may set: a column, a whole record or array, or a prefix and `*`. It may be repeated.
    #[arg(long, value_name = "INPUT", value_delimiter = ',')]
    set: Vec<String>,
    /// A command that it may give. It may be repeated.
    #[arg(long, value_name = "COMMAND", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(Rights::COMMANDS))]
    may: Vec<String>,
    /// A DNS name or an IP address under which it may serve the HTTP API to other machines. It may be repeated.
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    serve: Vec<String>,
}

pub fn run(Args { name, bundles, out, set, may, serve }: Args) -> anyhow::Result<()> {
    let [inputs, commands, addresses] = [set, may, serve].map(FromIterator::from_iter);
    let rights = Rights { inputs, commands, addresses };
    Registry::open(&bundles)?.issue(&name, rights.clone(), &out)?;
    let rights = super::operators::describe(Some(&rights));
    Ok(writeln!(io::stdout(), "{}: {name} may {rights}", out.display())?)
}
