//! Connections, and what each request does to the memory.

use crate::memory::Memory;
use crate::{Access, Delays, Fault, Limits, Place, Table, WATCHDOG};
use field::since_boot;
use std::collections::BTreeMap;
use std::io;
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio_modbus::server::{Service, tcp::Server};
use tokio_modbus::{ExceptionCode, Request, Response, SlaveRequest};

pub(crate) struct Shared {
    limits: Limits,
    state: Mutex<State>,
    /// Held through a request, while delays are shared.
    line: tokio::sync::Mutex<()>,
}

type Faults = Box<dyn FnMut(&Access) -> Option<Fault> + Send>;

#[derive(Default)]
pub(crate) struct State {
    pub faults: Option<Faults>,
    pub memory: Memory,
    pub delays: Delays,
    pub record: Vec<Access>,
    /// Writes whose time is still to come, in its order.
    pub held: Vec<Access>,
    /// What each unit's watchdog will do, unless a write comes first.
    trips: BTreeMap<u8, Access>,
    accepted: u64,
    open: usize,
}

impl Shared {
    pub fn new(limits: Limits) -> Self {
        Self { limits, state: Mutex::default(), line: tokio::sync::Mutex::new(()) }
    }

    /// Held writes are carried out here, and watchdogs trip, since a timer could be later than the next request.
    pub fn state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock().expect("no holder panics"), since_boot());
        for write in Vec::from_iter(state.held.extract_if(.., |it| it.at <= now)) {
            state.trip(write.at);
            state.write(write, self.limits.watchdog);
        }
        state.trip(now);
        state
    }
}

impl State {
    fn write(&mut self, write: Access, watchdog: Option<Duration>) {
        if let Some(time) = watchdog {
            let (at, words) = (write.at + time, vec![0; write.words.len()]);
            self.trips.insert(write.first.unit, Access { at, port: WATCHDOG, words, ..write });
        }
        self.memory.set(write.first, &write.words);
        self.record.push(write);
    }

    fn trip(&mut self, now: Duration) {
        let mut due = Vec::from_iter(self.trips.extract_if(.., |_, it| it.at <= now));
        due.sort_by_key(|it| it.1.at);
        due.into_iter().for_each(|(_, trip)| self.write(trip, None));
    }
}

pub(crate) async fn serve(shared: Arc<Shared>, listener: std::net::TcpListener) -> io::Result<()> {
    let port = listener.local_addr()?.port();
    let accept = |socket: TcpStream, _| {
        let connection = Connection::admit(&shared, port, &socket);
        std::future::ready(Ok(connection.map(|it| (Session(Arc::new(it)), socket))))
    };
    Server::new(TcpListener::from_std(listener)?).serve(&accept, drop).await
}

/// It takes turns with the connections on the device's one thread. A request is answered within three turns.
pub(crate) async fn report_stalls(least: Duration, stalls: Sender<Range<Duration>>) {
    let mut turns = [since_boot(); 3];
    loop {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let time = turns[0]..since_boot();
        turns = [turns[1], turns[2], time.end];
        if time.end >= time.start + least && stalls.send(time).is_err() {
            return;
        }
    }
}

struct Connection {
    shared: Arc<Shared>,
    socket: std::net::TcpStream,
    port: u16,
    number: u64,
    opened: Duration,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.state().open -= 1;
    }
}

/// A connection, as the library's server holds it.
struct Session(Arc<Connection>);

type Answer = Result<Option<Response>, ExceptionCode>;

impl Service for Session {
    type Request = SlaveRequest<'static>;
    type Response = Option<Response>;
    type Exception = ExceptionCode;
    type Future = Pin<Box<dyn Future<Output = Answer> + Send>>;

    fn call(&self, SlaveRequest { slave, request }: Self::Request) -> Self::Future {
        let connection = self.0.clone();
        Box::pin(async move { connection.answer(slave, request).await })
    }
}

impl Connection {
    fn admit(shared: &Arc<Shared>, port: u16, socket: &TcpStream) -> Option<Self> {
        socket.set_nodelay(true).ok()?;
        let socket = socket.as_fd().try_clone_to_owned().ok()?.into();
        let mut state = shared.state();
        if state.open == shared.limits.connections {
            return None;
        }
        let number = state.accepted;
        (state.accepted, state.open) = (number + 1, state.open + 1);
        Some(Self { shared: shared.clone(), socket, port, number, opened: since_boot() })
    }

    async fn answer(&self, unit: u8, request: Request<'static>) -> Answer {
        if since_boot() < self.opened + self.shared.limits.connect_wait {
            return Ok(None);
        }
        match self.serve(unit, request).await {
            Ok(response) => Ok(Some(response)),
            Err(Fault::Refused(code)) => Err(ExceptionCode::new(code)),
            Err(Fault::Misfit) => Ok(Some(Response::WriteSingleRegister(u16::MAX, 0))),
            Err(_) => Ok(None),
        }
    }

    async fn serve(&self, unit: u8, request: Request<'static>) -> Result<Response, Fault> {
        let limits = &self.shared.limits;
        let delays = self.shared.state().delays;
        let _turn = if delays.is_shared { Some(self.shared.line.lock().await) } else { None };
        let place = |table: Table, address| table.at(address).of_unit(unit);
        let read = async |table, address, count: u16| {
            let more = self.lateness(place(table, address), count.into(), None)?;
            let words = self.access(place(table, address), count.into(), None).map_err(refusal)?;
            pause(delays.read + more).await;
            Ok(words)
        };
        let write = async |table, address, words: &[u16]| {
            let more = self.lateness(place(table, address), words.len(), Some(words))?;
            pause(delays.write + more).await;
            self.access(place(table, address), words.len(), Some(words)).map(drop).map_err(refusal)
        };
        let bits = |words: Vec<u16>| words.into_iter().map(|word| word != 0).collect();
        Ok(match request {
            Request::ReadCoils(at, count) => {
                Response::ReadCoils(bits(read(Table::Coil, at, count).await?))
            }
            Request::ReadDiscreteInputs(at, count) => {
                Response::ReadDiscreteInputs(bits(read(Table::Discrete, at, count).await?))
            }
            Request::ReadHoldingRegisters(at, count) => {
                Response::ReadHoldingRegisters(read(Table::Holding, at, count).await?)
            }
            Request::ReadInputRegisters(at, count) => {
                Response::ReadInputRegisters(read(Table::Input, at, count).await?)
            }
            Request::WriteSingleCoil(at, bit) => {
                write(Table::Coil, at, &[bit.into()]).await?;
                Response::WriteSingleCoil(at, bit)
            }
            Request::WriteSingleRegister(at, word) => {
                write(Table::Holding, at, &[word]).await?;
                Response::WriteSingleRegister(at, word)
            }
            Request::WriteMultipleCoils(at, bits) if !limits.has_single_writes_only => {
                write(Table::Coil, at, &Vec::from_iter(bits.iter().map(|&it| it.into()))).await?;
                Response::WriteMultipleCoils(at, bits.len() as u16)
            }
            Request::WriteMultipleRegisters(at, words) if !limits.has_single_writes_only => {
                write(Table::Holding, at, &words).await?;
                Response::WriteMultipleRegisters(at, words.len() as u16)
            }
            _ => return Err(refusal(ExceptionCode::IllegalFunction)),
        })
    }

    /// How much longer a request takes, unless it is not to be served.
    fn lateness(
        &self,
        first: Place,
        count: usize,
        written: Option<&[u16]>,
    ) -> Result<Duration, Fault> {
        let State { faults: Some(choose), memory, held, .. } = &mut *self.shared.state() else {
            return Ok(Duration::ZERO);
        };
        let words = written.map_or_else(|| memory.get(first, count), Vec::from);
        let request = self.describe(first, written.is_some(), words);
        match choose(&request) {
            None => Ok(Duration::ZERO),
            Some(Fault::Slow(more)) => Ok(more),
            Some(fault @ (Fault::Held(time) | Fault::Dropped(time))) => {
                held.extend(request.is_write.then(|| Access { at: request.at + time, ..request }));
                held.sort_by_key(|it| it.at);
                if fault == Fault::Dropped(time) {
                    // The gateway may have closed it already.
                    let _ = self.socket.shutdown(Shutdown::Both);
                }
                Err(fault)
            }
            Some(fault) => Err(fault),
        }
    }

    fn describe(&self, first: Place, is_write: bool, words: Vec<u16>) -> Access {
        Access {
            at: since_boot(),
            port: self.port,
            connection: self.number,
            is_write,
            first,
            words,
        }
    }

    /// Returns the words as they then are.
    fn access(
        &self,
        first: Place,
        count: usize,
        written: Option<&[u16]>,
    ) -> Result<Vec<u16>, ExceptionCode> {
        let limits = &self.shared.limits;
        let most = match (first.table, written) {
            (Table::Coil, Some(_)) => limits.bits.min(1_968),
            (Table::Coil | Table::Discrete, _) => limits.bits,
            (Table::Holding, Some(_)) => limits.registers.min(123),
            (Table::Holding | Table::Input, _) => limits.registers,
        };
        if !limits.units.contains(&first.unit) {
            return Err(ExceptionCode::GatewayTargetDevice);
        } else if !(1..=most).contains(&count) {
            return Err(ExceptionCode::IllegalDataValue);
        } else if usize::from(first.address) + count > limits.addresses {
            return Err(ExceptionCode::IllegalDataAddress);
        }
        let mut state = self.shared.state();
        if let Some(words) = written {
            state.write(self.describe(first, true, words.into()), limits.watchdog);
            return Ok(words.into());
        }
        let words = state.memory.get(first, count);
        state.record.push(self.describe(first, false, words.clone()));
        Ok(words)
    }
}

fn refusal(code: ExceptionCode) -> Fault {
    Fault::Refused(code.into())
}

/// The timer would round no time up to a millisecond.
async fn pause(time: Duration) {
    if !time.is_zero() {
        tokio::time::sleep(time).await;
    }
}
