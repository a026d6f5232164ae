use super::field::{HostArgs, blame, stop_flag};
use crate::exit::Refusal;
use crate::notice;
use modbus::{Error, Gateway};
use std::path::PathBuf;
use std::time::Duration;

/// Connect remote I/O that speaks Modbus TCP to this machine's controllers.
#[derive(clap::Args)]
#[command(after_help = "Example:
  lockstep modbus --dir run --map io.csv

io.csv:
  signal,device,table,address,on,type,order,codes,answer_ms,timeout_ms,watchdog_ms
  track_17,10.0.0.5,discrete,0,false,,,,10,50,300
  speed_17,10.0.0.5,input,4,,f32,CDAB,
  points_17,10.0.0.5,input,6,,,,Normal=1 Reverse=2
  aspect_17,10.0.0.5,coil,0,Green,,,")]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// A CSV file with the header `signal,device,table,address`, and each device's `answer_ms`,
    /// `timeout_ms` and `watchdog_ms`. If need be it has `unit`, `on`, `type`, `order`, `codes` and
    /// `fallback`, and a device's `writes`, `max_registers`, `max_bits`, `max_requests`,
    /// `connect_wait_ms` and `late_answers`.
    #[arg(long, value_name = "CSV")]
    map: PathBuf,
    /// The least time from one cycle of a device to the next.
    #[arg(long, value_name = "MS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=50))]
    scan_ms: u64,
    /// Wait for a change that adds or renames all of the map's signals, rather than refuse their names.
    #[arg(long)]
    ahead: bool,
    /// End as soon as this parent process does.
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

pub fn run(Args { host, map, scan_ms, ahead, parent }: Args) -> anyhow::Result<()> {
    supervisor::spawn::end_with(parent)?;
    let blame = |error| match error {
        Error::Driver(error) => blame(error),
        error @ (Error::NotLeftSafe | Error::ChannelsDiffer(_)) => error.into(),
        error => Refusal(error.into()).into(),
    };
    // Each device's drivers keep files open.
    net::open_files();
    let (period, tell) = (Duration::from_millis(scan_ms), |line| tracing::info!("{line}"));
    let gateway = Gateway::new(&mut host.open()?, &map, period, ahead, tell).map_err(blame)?;
    let runtime = net::runtime_for(gateway.devices())?;
    let served = gateway.run(stop_flag()?);
    cells::priority::raise(cells::priority::Rank::Service);
    let outcome = runtime.block_on(served);
    notice::flush();
    outcome.map_err(blame)
}
