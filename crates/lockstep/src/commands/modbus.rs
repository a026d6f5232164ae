use super::field::{HostArgs, blame, stop_flag};
use crate::exit::{Refusal, refuse};
use crate::notice;
use modbus::{Error, Gateway, Options, device_name};
use std::path::PathBuf;

/// Connect remote I/O that speaks Modbus TCP to this machine's controllers.
#[derive(clap::Args)]
#[command(after_help = "Example:
  lockstep run model.lus --placement placement.csv --field 'track_*' --safe safe.csv --modbus io.csv --dir run
  lockstep modbus --dir run

The map is part of the plan, so give it to `plan`, `run`, `bundle` or `change`. io.csv:
  signal,device,table,address,on,type,order,codes,answer_ms,timeout_ms,watchdog_ms,route
  ,10.0.0.5,,,,,,,10,50,250,direct
  track_17,10.0.0.5,discrete,0,false
  speed_17,10.0.0.5,input,4,,f32,CDAB
  points_17,10.0.0.5,input,6,,,,Normal=1 Reverse=2
  aspect_17,10.0.0.5,coil,0,Green

docs/reference/modbus.md has the other columns.")]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// Serve only this device of the map [default: all that have signals on this host].
    #[arg(long, value_name = "DEVICE", value_parser = device_name)]
    only: Vec<String>,
    /// Connect to a device of the map at another address, as when each host has a port of its own there.
    #[arg(long, value_name = "DEVICE=ADDRESS", value_parser = pair)]
    reach: Vec<(String, String)>,
    #[arg(long, hide = true)]
    map: Option<PathBuf>,
    /// End as soon as this parent process does.
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

fn pair(text: &str) -> Result<(String, String), String> {
    let (device, address) = text.split_once('=').ok_or("write DEVICE=ADDRESS")?;
    Ok((device_name(device)?, device_name(address)?))
}

pub fn run(Args { host, only, reach, map, parent }: Args) -> anyhow::Result<()> {
    if let Some(map) = map {
        refuse!(
            "the map is now part of the plan. Put all hosts' rows in one file, give that to `lockstep change` \
             (or `run` or `bundle`) as --modbus {}, and start each gateway without --map",
            map.display()
        );
    }
    supervisor::spawn::end_with(parent)?;
    let blame = |error| match error {
        Error::Driver(error) => blame(error),
        error @ (Error::NotLeftSafe | Error::ChannelsDiffer(_)) => error.into(),
        error => Refusal(error.into()).into(),
    };
    // Each device's drivers keep files open.
    net::open_files();
    let (only, addresses) = (only.into_iter().collect(), reach.into_iter().collect());
    let options = Options { only, addresses, tell: |line| tracing::info!("{line}") };
    let gateway = Gateway::new(&host.open()?, options).map_err(blame)?;
    let runtime = net::runtime_for(gateway.devices())?;
    let served = gateway.run(stop_flag()?);
    cells::priority::raise(cells::priority::Rank::Service);
    let outcome = runtime.block_on(served);
    notice::flush();
    outcome.map_err(blame)
}
