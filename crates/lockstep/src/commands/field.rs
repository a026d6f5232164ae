use crate::exit::{Refusal, refuse};
use crate::notice;
use anyhow::Result;
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use deploy::DirLock;
use field::lines::{self, Program};
use field::{Driver, Instance};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::fs::{File, FileType};
use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

/// How long a run that was started along with its driver gets to take its directory.
const HEAD_START: Duration = Duration::from_secs(1);
/// How long it then gets for its plan.
const CREATION: Duration = Duration::from_secs(300);
/// After this many, refused scans are told of at most once a second.
const ALL_TOLD: u64 = 20;

/// Connect a program to sensors and lamps: scans as JSON lines on stdin, outputs on stdout.
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  ./sensors | lockstep field --dir run 'aspect_*' | ./lamps
  lockstep field --dir run aspect_17 < /dev/null

A scan is {"@taken_ms": 9120378, "track_17": true, "train_3.speed": 12}. Its time is CLOCK_BOOTTIME, read
before the sensors. Write one at least every 50 ms, even if it has only the time."#)]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// The streams to print, by name or by a prefix and `*` [default: none].
    #[arg(value_name = "STREAM")]
    streams: Vec<String>,
    /// With standbys: names the lamps that the reader of stdout drives. They keep their values when the
    /// lead moves to a host whose program has the same name.
    #[arg(long, value_name = "NAME", requires = "streams", value_parser = NonEmptyStringValueParser::new())]
    lamps: Option<String>,
    /// With standbys: says that the reader of stdout only listens. A pipe needs this or --lamps.
    #[arg(long, conflicts_with = "lamps")]
    no_lamps: bool,
}

#[derive(clap::Args)]
pub struct HostArgs {
    /// A run's directory, or a host's data directory, on this machine.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Serve only these instances of the controllers, to try two hosts' drivers on one machine.
    #[arg(long, value_parser = instance())]
    instance: Option<Instance>,
}

fn instance() -> impl TypedValueParser<Value = Instance> {
    let of = |name: String| if name == "home" { Instance::Home } else { Instance::Standby };
    PossibleValuesParser::new(["home", "standby"]).map(of)
}

impl HostArgs {
    /// Waits for a first start that is under way.
    pub fn open(&self) -> Result<Driver> {
        let began = Instant::now();
        loop {
            let patience = if DirLock::is_held(&self.dir) { CREATION } else { HEAD_START };
            match Driver::open_instance(&self.dir, self.instance) {
                Err(field::Error::NotStarted(_)) if began.elapsed() < patience => {
                    std::thread::sleep(Duration::from_millis(10));
                }
                outcome => return outcome.map_err(blame),
            }
        }
    }
}

pub fn blame(error: field::Error) -> anyhow::Error {
    if error.is_bad_input() { Refusal(error.into()).into() } else { error.into() }
}

/// Is set when the process is asked to end, so that it can leave its lamps safe.
pub fn stop_flag() -> Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}

fn file_type(fd: BorrowedFd) -> io::Result<FileType> {
    Ok(File::from(fd.try_clone_to_owned()?).metadata()?.file_type())
}

pub fn run(args: Args) -> Result<()> {
    let (stdin, stdout) = (io::stdin(), io::stdout());
    let mut driver = args.host.open()?;
    let output = file_type(stdout.as_fd())?;
    if args.lamps.is_some() && !lines::can_confirm(stdout.as_fd()) {
        refuse!(
            "--lamps needs stdout to be a pipe or a Unix socket to the program that drives them"
        );
    } else if args.no_lamps || !output.is_fifo() && !output.is_socket() {
        driver.only_watch();
    }
    let mut streams = Vec::new();
    for pattern in &args.streams {
        streams.extend(driver.listen_to_all(pattern).map_err(blame)?);
    }
    streams.sort_unstable();
    streams.dedup();
    if let Some(name) = &args.lamps {
        streams.iter().try_for_each(|&stream| driver.wire(stream, name)).map_err(blame)?;
    }
    driver.sample().map_err(blame)?;

    // A program with no sensors gives /dev/null, which would otherwise end it at once.
    let kind = file_type(stdin.as_fd())?;
    let has_scans = streams.is_empty() || !kind.is_char_device() || stdin.is_terminal();
    let (mut refusals, mut told) = (0, Instant::now());
    let mut refused = |line: u64, cause: &str| {
        refusals += 1;
        if refusals <= ALL_TOLD || told.elapsed() >= Duration::from_secs(1) {
            told = Instant::now();
            tracing::warn!("refused the scan on line {line}: {cause}");
        }
    };
    let scans = has_scans.then(|| stdin.as_fd());
    let noticed = |notice| tracing::warn!("warning: {notice}");
    let program = Program { scans, outputs: stdout.as_fd(), refused: &mut refused, noticed };
    cells::priority::raise(cells::priority::Rank::Service);
    let outcome = lines::serve(&mut driver, &streams, program, &*stop_flag()?);
    notice::flush();
    match outcome {
        Err(lines::Error::Io(error)) => Err(error.into()),
        Err(lines::Error::Driver(error)) => Err(blame(error)),
        Ok(()) if refusals > 0 => refuse!("refused {}", trace::counted(refusals as usize, "scan")),
        Ok(()) => Ok(()),
    }
}
