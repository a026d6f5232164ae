//! `lockstep-opcua`, a program of its own so that no node links an OPC UA stack.
//!
//! ```text
//! clients <-> door <-> async-opcua <-- space <-- follower <-- the feed <-- recorders
//!                           \--> commands --> controllers
//! ```
//!
//! journal/opc-ua.md says why each part is there.

mod commands;
mod door;
mod endpoints;
mod follower;
mod logins;
mod manager;
mod space;
mod values;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use client::feed::{Feed, Model};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, atomic::Ordering};
use tracing::{Level, level_filters::LevelFilter};
use tracing_subscriber::{filter::Targets, prelude::*};

/// Below the nodes, which keep the processor when there is too little of it.
const NICENESS: i32 = 10;

/// Serve a railway's inputs, outputs and alarms by OPC UA, and print the server's address.
#[derive(Parser)]
#[command(
    version,
    after_help = "Examples:
  lockstep-opcua --dir run
  lockstep-opcua --dir scada --listen 0.0.0.0 'track_*' 'aspect_*'"
)]
struct Args {
    /// A run's directory, or a client bundle.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Serve only these inputs and outputs: names, or prefixes with * [default: all].
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Serve other machines too, on this address, with encryption and a login. It needs a bundle that was issued with --serve [default: only 127.0.0.1].
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// The port, or 0 for any.
    #[arg(long, default_value_t = 4840)]
    port: u16,
    /// Also say why each connection or request fails.
    #[arg(long)]
    verbose: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let others = if args.verbose { LevelFilter::WARN } else { LevelFilter::OFF };
    let targets = Targets::new().with_target(module_path!(), Level::INFO).with_default(others);
    let log = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_target(false);
    let log = log.with_ansi(false);
    tracing_subscriber::registry().with(log).with(targets).init();
    let (error, code) = match prepare(&args) {
        Ok(prepared) => (serve(args, prepared).unwrap_or_else(|it| it), 1),
        Err(error) => (error, 2),
    };
    eprintln!("error: {error:#}");
    ExitCode::from(code)
}

struct Prepared {
    feed: Feed,
    model: Arc<Model>,
    builder: opcua::server::ServerBuilder,
    listener: std::net::TcpListener,
}

/// All that the user's input can make fail.
fn prepare(args: &Args) -> Result<Prepared> {
    ensure!(
        cfg!(panic = "unwind"),
        "in this build a malformed request could end the server; build it with `--profile opcua`"
    );
    if let Some(area) = deploy::areas::list(&args.dir)?.first() {
        anyhow::bail!("a server serves one area, so give its bundle, such as that of `{}`", area.0);
    }
    let feed = Feed::new(&args.dir);
    let model = feed.model_blocking()?;
    for name in &args.names {
        let is_known = model.signals().any(|it| trace::matches(name, &it.column.name));
        ensure!(is_known, "the model has no input or output `{name}`");
    }
    let builder = endpoints::configure(&model.cluster, args.listen.is_some())?;
    let address = SocketAddr::new(args.listen.unwrap_or(Ipv4Addr::LOCALHOST.into()), args.port);
    let listener = door::listen(address).with_context(|| format!("cannot listen on {address}"))?;
    Ok(Prepared { feed, model, builder, listener })
}

/// Returns only with the cause of its end.
fn serve(
    args: Args,
    Prepared { feed, model, builder, listener }: Prepared,
) -> Result<anyhow::Error> {
    let _ = rustix::process::nice(NICENESS);
    // With one thread, a connection's writes begin in their order, and no change comes between a monitored item's
    // first value and its registration.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let door = Arc::new(door::Door::default());
        let logins = logins::Logins::new(&model.cluster, door.clone(), args.listen.is_none());
        let commands = commands::Commands::new(feed.clone(), logins.clone(), door.clone());
        let builder = manager::add(logins.add_to(builder), commands);
        let (server, handle) = builder.build().map_err(|cause| anyhow!(cause))?;
        let inner = door::listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let (inside, port) = (inner.local_addr()?, listener.local_addr()?.port());
        let space = space::Space::new(&handle);
        let follower = follower::Follower::new(feed.clone(), model, args.names, space);
        logins.inform(&feed).await;

        let mut server = std::pin::pin!(server.run_with(inner.try_into()?));
        // It has noted the inner port once it first waits.
        let _ = tokio::time::timeout(std::time::Duration::ZERO, &mut server).await;
        handle.info().port.store(port, Ordering::Relaxed);
        println!("{}/", handle.info().base_endpoint());
        Ok(tokio::select! {
            outcome = server => anyhow!(outcome.err().unwrap_or_default()),
            outcome = door.serve(listener, inside) => outcome?,
            never = follower.follow() => match never {},
            never = logins.guard(&feed) => match never {},
            never = endpoints::forget_clients(&args.dir) => match never {},
        })
    })
}
