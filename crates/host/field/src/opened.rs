//! A driver's hold on the catalogue: the ports that it serves, and the file whose bytes it locks.
//!
//! A gateway has a driver for each device. Those share one reading of the catalogue, and each serves
//! only the ports of its own signals, so that the work follows the map and not the machine.

use crate::catalogue::{
    Catalogue, FILE, FORMAT, LAMP_BYTES, PROSPECT, Port, Prospect, clock_offsets, parse, since,
};
use crate::owners::Owner;
use crate::tape::Side;
use crate::{Error, Instance, since_boot};
use serde::Deserialize;
use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

/// How often drivers look whether their host has started again. The new controllers wait for that.
const REVIEW: Duration = Duration::from_millis(5);

/// What a driver serves.
#[derive(Clone)]
pub(crate) struct Scope {
    pub dir: PathBuf,
    pub instance: Option<Instance>,
    /// The signals whose ports it serves. None stands for all.
    pub names: Option<Arc<[String]>>,
    /// The linker supplies the inputs of links, and any other driver only the rest.
    pub is_linker: bool,
    shared: Arc<Mutex<Shared>>,
}

impl Scope {
    pub fn new(dir: &Path, instance: Option<Instance>) -> Self {
        Self { dir: dir.into(), instance, names: None, is_linker: false, shared: Arc::default() }
    }

    pub fn owner(&self) -> Result<Owner, Error> {
        Owner::new(&self.dir, self.instance)
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("no holder panics")
    }
}

#[derive(Default)]
struct Shared {
    /// It lasts only while some driver holds its file open, so its inode has not been used again.
    last_read: Weak<[Parsed; 2]>,
    /// The last look at the files: its time, and what it found if there was a catalogue.
    last_look: (Duration, Option<Inodes>),
}

/// That of the catalogue, and that of any prospect.
type Inodes = (u64, Option<u64>);

struct Parsed {
    catalogue: Catalogue,
    inodes: Inodes,
    site: u64,
    /// It keeps its inode from being used again.
    _prospect: Option<Arc<File>>,
    /// How many of the ports are not a prospect's.
    own_ports: usize,
    /// When those were published, and the others.
    since: [Duration; 2],
    /// The ports that carry each signal.
    carriers: HashMap<String, Vec<usize>>,
}

/// The catalogue's file, and a reading of it for each channel.
#[derive(Clone)]
pub(crate) struct Found {
    file: Arc<File>,
    readings: Arc<[Parsed; 2]>,
}

pub(crate) struct Opened {
    pub scope: Scope,
    readings: Arc<[Parsed; 2]>,
    side: Side,
    /// Each served port's position in the catalogue. A driver numbers them as they are here.
    positions: Vec<usize>,
    file: Arc<File>,
    path: PathBuf,
}

impl Scope {
    pub fn find(&self) -> Result<Found, Error> {
        let path = self.dir.join(FILE);
        let failed = |cause: io::Error| match cause.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => {
                Error::NotStarted(self.dir.clone())
            }
            _ => Error::File { path: path.clone(), cause },
        };
        // A host removes it after it has replaced the catalogue, so in this order no input is in neither.
        let prospect = File::open(self.dir.join(PROSPECT)).ok().map(Arc::new);
        let file = File::options().read(true).write(true).open(&path).map_err(failed)?;
        let inode = |file: &File| file.metadata().map(|it| it.ino()).map_err(failed);
        let inodes = (inode(&file)?, prospect.as_deref().map(inode).transpose()?);
        let mut shared = self.shared();
        let read = || Parsed::read(&self.dir, &file, prospect.clone(), inodes, failed);
        let readings = match shared.last_read.upgrade().filter(|last| last[0].inodes == inodes) {
            Some(readings) => readings,
            None => Arc::new([read()?, read()?]),
        };
        (shared.last_read, shared.last_look.1) = (Arc::downgrade(&readings), Some(inodes));
        Ok(Found { file: Arc::new(file), readings })
    }
}

impl Opened {
    pub fn read(scope: Scope) -> Result<Self, Error> {
        scope.find().map(|found| Self::new(scope, found, Side::A))
    }

    pub fn new(scope: Scope, Found { file, readings }: Found, side: Side) -> Self {
        let (parsed, path) = (&readings[side as usize], scope.dir.join(FILE));
        let ports = &parsed.catalogue.ports;
        let mut positions = match &scope.names {
            Some(names) => {
                let carriers = names.iter().filter_map(|name| parsed.carriers.get(name));
                Vec::from_iter(BTreeSet::from_iter(carriers.flatten().copied()))
            }
            None => Vec::from_iter(0..ports.len()),
        };
        positions.retain(|&at| scope.instance.is_none_or(|own| own == ports[at].instance));
        Self { scope, readings, side, positions, file, path }
    }

    fn parsed(&self) -> &Parsed {
        &self.readings[self.side as usize]
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.parsed().catalogue
    }

    /// Tells the directory from its copies and replacements, whose drivers may count the same trains.
    pub fn site(&self) -> u64 {
        self.parsed().site
    }

    /// Whether a port is a prospect's.
    pub fn is_ahead(&self, number: usize) -> bool {
        self.position(number) >= self.parsed().own_ports
    }

    /// From when its host has had a port's inputs, as far as it knows.
    pub fn source_since(&self, number: usize) -> Duration {
        self.parsed().since[usize::from(self.is_ahead(number))]
    }

    pub fn ports(&self) -> impl Iterator<Item = &Port> {
        (0..self.positions.len()).map(|number| self.port(number))
    }

    pub fn port(&self, number: usize) -> &Port {
        &self.catalogue().ports[self.position(number)]
    }

    /// Where the catalogue lists a port, which all drivers agree on.
    pub fn position(&self, number: usize) -> usize {
        self.positions[number]
    }

    /// The open file keeps its inode from being used again.
    pub fn is_replaced(&self) -> bool {
        let (mut shared, now) = (self.scope.shared(), since_boot());
        if now >= shared.last_look.0 + REVIEW {
            let inode = |path: &Path| fs::metadata(path).ok().map(|it| it.ino());
            let prospect = inode(&self.scope.dir.join(PROSPECT));
            shared.last_look = (now, inode(&self.path).map(|inode| (inode, prospect)));
        }
        shared.last_look.1.is_some_and(|inodes| inodes != self.parsed().inodes)
    }

    /// If only the prospect is new, this takes over the locks, and says how many served ports stay.
    pub fn go_on_from(&mut self, last: &mut Self) -> Option<usize> {
        (self.parsed().inodes.0 == last.parsed().inodes.0).then(|| {
            std::mem::swap(&mut self.file, &mut last.file);
            self.positions.partition_point(|&at| at < self.parsed().own_ports)
        })
    }

    pub fn try_lock(&self, byte: u32) -> Result<bool, Error> {
        cells::lock::try_lock(&self.file, byte).map_err(|cause| self.failed(cause))
    }

    /// Shows that the lamp of the catalogue's stream at this `position` has a driver, for as long as this one lives.
    pub fn hold_lamp(&self, position: usize) -> Result<(), Error> {
        cells::lock::share(&self.file, LAMP_BYTES + position as u32).map_err(|it| self.failed(it))
    }

    pub fn is_lamp_held(&self, position: usize) -> Result<bool, Error> {
        cells::lock::is_locked(&self.file, LAMP_BYTES + position as u32)
            .map_err(|it| self.failed(it))
    }

    pub fn unlock(&self, byte: u32) -> Result<(), Error> {
        cells::lock::unlock(&self.file, byte).map_err(|cause| self.failed(cause))
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::File { path: self.path.clone(), cause }
    }
}

impl Parsed {
    fn read(
        dir: &Path,
        file: &File,
        prospect: Option<Arc<File>>,
        inodes: Inodes,
        failed: impl Fn(io::Error) -> Error,
    ) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Head {
            format: u32,
        }
        let text = contents(file).map_err(&failed)?;
        let damaged = |cause| failed(io::Error::other(cause));
        if serde_json::from_slice::<Head>(&text).map_err(damaged)?.format != FORMAT {
            // Another release may just have left it, for a host that is starting on this one.
            let other: serde_json::Value = serde_json::from_slice(&text).map_err(damaged)?;
            let port = other["ports"][0]["path"].as_str();
            let has_ended = port.is_some_and(|it| !Path::new(it).exists());
            return Err(if has_ended { Error::NotStarted(dir.into()) } else { Error::Version });
        }
        let (mut catalogue, is_here): (Catalogue, _) = parse(dir, &text).map_err(&failed)?;
        if !is_here && !catalogue.ports.is_empty() && !catalogue.is_defunct() {
            return Err(Error::Copy(dir.into()));
        }
        if catalogue.clock_offsets != clock_offsets() {
            return Err(Error::OtherClock);
        }
        let (own_ports, mut times) = (catalogue.ports.len(), [since(&text).map_err(&failed)?; 2]);
        let read = |file| {
            let text = contents(file).ok()?;
            Some((parse::<Prospect>(dir, &text).ok()?.0, since(&text).ok()?))
        };
        if let Some((prospect, time)) =
            prospect.as_deref().and_then(read).filter(|it| it.0.extends == inodes.0)
        {
            (catalogue, times[1]) = (prospect.catalogue, time);
        }
        let mut carriers = HashMap::<_, Vec<_>>::new();
        for (position, port) in catalogue.ports.iter().enumerate() {
            let inputs = port.inputs.iter().map(|&at| &catalogue.inputs[at]);
            for signal in inputs.chain(port.streams.iter().map(|&at| &catalogue.streams[at])) {
                carriers.entry(signal.column.name.clone()).or_default().push(position);
            }
        }
        let site = site(dir).map_err(&failed)?;
        Ok(Self { catalogue, inodes, site, _prospect: prospect, own_ports, since: times, carriers })
    }
}

/// It outlasts a reboot, which a device's number need not.
fn site(dir: &Path) -> io::Result<u64> {
    let found = fs::metadata(dir)?;
    let born = found.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(found.ino().wrapping_add(born.unwrap_or_default().as_micros() as u64))
}

fn contents(mut file: &File) -> io::Result<Vec<u8>> {
    let mut text = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut text).map(|_| text)
}
