//! Runs one device's cycle on the machine's clock and a socket.

use crate::Error;
use crate::connection::{self, Connection};
use crate::cycle::{Action, Cycle, Event};
use crate::faults::Report;
use crate::image::Cells;
use cells::punctual::Outbox;
use field::{LEASE, since_boot};
use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::task::yield_now;
use tokio::time::timeout;

/// The least time for which a gateway that ends goes on trying to leave its lamps safe.
const FAREWELL: Duration = Duration::from_secs(3);

pub struct Device {
    cycle: Cycle,
    cells: Cells,
    socket: Socket,
    /// Where this host reaches it.
    server: String,
    report: Report,
    /// None unless it has outputs and a direct route.
    outbox: Option<Outbox>,
    /// The address of the last connection, so that a new one needs no look-up.
    address: Option<SocketAddr>,
    /// Whether the last request was vetoed, and is being made once more from new samples.
    is_second_try: bool,
}

enum Socket {
    Closed,
    Opening(Pin<Box<dyn Future<Output = io::Result<Connection>> + Send>>),
    Open(Connection),
}

impl Device {
    pub fn new(cycle: Cycle, cells: Cells, server: String) -> Result<Self, Error> {
        let is_direct = cycle.timing().writes > 0 && cycle.timing().idle.is_none();
        let outbox = is_direct.then(|| connection::outbox(cycle.timing()));
        let outbox = outbox.transpose().map_err(Error::NoRecall)?;
        let (socket, report, address) = (Socket::Closed, Report::default(), None);
        Ok(Self { cycle, cells, socket, server, report, outbox, address, is_second_try: false })
    }

    /// Until the gateway ends, or a plan has the device otherwise. Gives [`Cycle::lit_until`].
    pub async fn serve(mut self, stop: Arc<AtomicBool>) -> Result<Duration, Error> {
        let (mut next_review, mut give_up) = (Duration::ZERO, Duration::MAX);
        loop {
            let (now, timing) = (since_boot(), self.cycle.timing());
            if now >= next_review {
                next_review = now + timing.period;
                if !self.cells.is_ending && self.review(&stop) {
                    let slowest = timing.write_gap() + timing.under_way() + timing.connecting();
                    give_up = now + FAREWELL.max(2 * (slowest + LEASE) + timing.watchdog);
                }
            }
            let now = self.catch_up().await;
            if self.cells.is_outdated && self.cycle.is_idle() {
                break;
            }
            match self.cycle.poll(now, &mut self.cells) {
                Action::End => break,
                _ if now >= give_up => {
                    self.cells.troubles.say(None, "its outputs were not left safe");
                    return Err(self.cells.into_error().unwrap_or(Error::NotLeftSafe));
                }
                Action::Connect => {
                    let opening =
                        Connection::open(self.server.clone(), self.address.take(), timing);
                    self.socket = Socket::Opening(Box::pin(opening));
                }
                Action::Close => self.socket = Socket::Closed,
                Action::Send { frame, by } => {
                    let Socket::Open(connection) = &mut self.socket else {
                        unreachable!("the cycle sends only on an open connection")
                    };
                    let was_second_try = std::mem::take(&mut self.is_second_try);
                    let Cells { monitor, outputs, .. } = &mut self.cells;
                    let outcome = match monitor.check_request(frame, &outputs.driver) {
                        Ok(other) => connection
                            .send(
                                frame,
                                by.into_iter().chain(other).min().zip(self.outbox.as_mut()),
                            )
                            .map(|is_sent| if is_sent { Event::Sent } else { Event::Late }),
                        // Its value may have run out while this process stood still.
                        Err(_) if by.is_some_and(|by| by <= since_boot()) => Ok(Event::Late),
                        Err(veto) if was_second_try => {
                            self.cells.note_veto(veto);
                            Ok(Event::Vetoed)
                        }
                        Err(_) => {
                            self.is_second_try = true;
                            Ok(Event::Late)
                        }
                    };
                    if outcome.is_err() {
                        // Some of it may have left.
                        self.handle(Ok(Event::Sent));
                    }
                    self.handle(outcome);
                }
                Action::Wait(until) => {
                    let wait = until.min(next_review).saturating_sub(since_boot());
                    timeout(wait, self.hear()).await.unwrap_or_default();
                }
            }
        }
        self.cells.into_error().map_or(Ok(self.cycle.lit_until()), Err)
    }

    /// Returns whether the gateway has begun to end.
    fn review(&mut self, stop: &AtomicBool) -> bool {
        self.cells.review();
        let Cells { outputs, troubles, detour, .. } = &mut self.cells;
        if let Some(cause) = detour {
            let what = "its route is not direct, so it is written only safe values";
            troubles.note(
                None,
                what,
                &format!("{cause}; wire it to this host's network, or give it `idle_ms`"),
            );
        }
        for (block, points) in outputs.blocks.iter().enumerate() {
            if (detour.is_some() || self.cycle.is_failing(block))
                && since_boot() < outputs.leads_until(block)
            {
                troubles.note_unwritten(points[0].place.unit);
            }
        }
        troubles.tell_ended();
        let memory = outputs.driver.catalogues()[0].ports.first().and_then(|it| it.path.parent());
        self.report.update(memory, &troubles.server, troubles.faults(), since_boot());
        if self.cycle.timing() != self.cells.monitor.timing {
            self.cells.note_fault(None);
        }
        if self.cells.error.is_some() || stop.load(Ordering::Relaxed) {
            stop.store(true, Ordering::Relaxed);
            self.cells.is_ending = true;
            self.cycle.end();
        }
        self.cells.is_ending
    }

    /// Gives the time. This process may have stood still anywhere while an answer came in time, so nothing
    /// times out until the socket has been looked at after its deadline.
    async fn catch_up(&mut self) -> Duration {
        let now = since_boot();
        if !self.cycle.is_overdue(now) {
            return now;
        }
        // The runtime looks at its sockets before it comes back to a task that has yielded.
        tokio::select! {
            biased;
            () = self.hear() => {}
            () = yield_now() => {}
        }
        since_boot()
    }

    /// Gives the cycle the socket's next event.
    async fn hear(&mut self) {
        match &mut self.socket {
            Socket::Closed => pending().await,
            Socket::Opening(opening) => {
                let outcome = opening.await.and_then(|connection| {
                    if self.outbox.is_some() {
                        self.cells.detour = connection.keep_direct()?;
                    }
                    (self.address, self.socket) = (connection.address(), Socket::Open(connection));
                    Ok(Event::Connected)
                });
                self.handle(outcome);
            }
            Socket::Open(connection) => match connection.receive().await {
                Ok([first, second]) => {
                    self.cells.monitor.hear(&second);
                    self.handle(Ok(Event::Received(&first)));
                }
                Err(cause) => self.handle(Err(cause)),
            },
        }
    }

    fn handle(&mut self, outcome: io::Result<Event>) {
        match outcome {
            Ok(event) => self.cycle.handle(event, since_boot(), &mut self.cells),
            Err(cause) => {
                self.socket = Socket::Closed;
                self.cycle.handle(Event::Closed(&cause.to_string()), since_boot(), &mut self.cells);
            }
        }
    }
}
