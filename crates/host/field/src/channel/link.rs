//! A driver's hold on the field cells of one instance of a controller.

use super::port::{Layout, Sealed};
use super::protocol::field::{
    Bell, MAX_DRIVERS, Pulse, Role, Scanner, Watch, Wiring, Written, sample_role,
};
use super::taped::Taped;
use super::{SIDE, shape};
use crate::Error;
use crate::opened::Opened;
use crate::tape::Side;
use cells::DriverSide;
use std::sync::{Arc, Mutex};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Link {
    /// None until it is needed, and while its host is down.
    pub port: Option<Sealed<Taped>>,
    /// With the byte that holds its seat.
    seat: Option<(Scanner, u32)>,
    pub pulse: Option<Pulse>,
    is_listened_to: bool,
    /// What it has yet to ring.
    pub unrung: Bell,
    role: Role,
}

/// The bytes of the catalogue's file that drivers lock: each port's seats for scans, its bell, and its
/// seats for pulses.
fn byte(port: usize, seat: usize) -> u32 {
    (port * (2 * MAX_DRIVERS + 1) + seat) as u32
}

impl Link {
    fn open(&mut self, host: &Opened, number: usize) -> Result<(), Error> {
        let port = host.port(number);
        // A host makes its ports before its catalogue, and removes them when it ends.
        if self.port.is_none() && SIDE.flag(|| port.path.exists()) {
            let map = || DriverSide::map(&port.path, &port.shape().layout());
            let cells = SIDE.attempt(|| {
                let side = match map() {
                    Err(_) if !port.path.exists() => return Ok(None),
                    side => side?,
                };
                Ok(Some(Arc::new(Mutex::new(side))))
            })?;
            let Some(cells) = cells.map(Taped) else { return Ok(()) };
            let Layout { outgoing: incoming, incoming: outgoing } = shape(port).layout();
            self.port =
                Some(Sealed::new(cells, &Layout { outgoing, incoming }, host.catalogue().run));
        }
        Ok(())
    }

    /// Returns false if it has one already.
    pub fn take_seat(&mut self, host: &Opened, number: usize) -> Result<bool, Error> {
        if self.seat.is_some() {
            return Ok(false);
        }
        self.open(host, number)?;
        let port = host.port(number);
        for seat in 0..shape(port).seats() {
            if SIDE.attempt(|| host.try_lock(byte(host.position(number), seat)))? {
                let safe = port.inputs.iter().map(|&input| host.catalogue().inputs[input].safe);
                let boot = Watch::draw_boot(host.site(), SIDE.value(rand::random).unwrap_or(0));
                // With no cells, nothing says how far a predecessor has counted.
                let since =
                    if self.port.is_some() { host.source_since(number) } else { SIDE.now() };
                let scanner =
                    Scanner::new(shape(port), (seat, boot), (port.is_paired, since), safe);
                self.seat = Some((scanner, byte(host.position(number), seat)));
                return Ok(true);
            }
        }
        Err(Error::Crowded(port.controller.clone()))
    }

    pub fn leave_seat(&mut self, host: &Opened) -> Result<(), Error> {
        self.seat.take().map_or(Ok(()), |(_, byte)| SIDE.attempt(|| host.unlock(byte)))
    }

    pub fn scanner(&mut self) -> &mut Scanner {
        &mut self.seat.as_mut().expect("an owner has a seat").0
    }

    /// While the host is down, its trains are only counted.
    pub fn show(&mut self, taken: Duration, written: [Written; 2]) {
        if let Some((scanner, _)) = &mut self.seat {
            scanner.write(self.port.as_mut(), taken, written);
        }
    }

    /// Lets an instance that has a standby know that this driver follows the stream at `place`. A
    /// driver that finds no seat for that is never relieved of its lamps.
    pub fn serve(
        &mut self,
        host: &Opened,
        number: usize,
        place: usize,
        is_lamp: bool,
        wiring: Option<Wiring>,
    ) -> Result<(), Error> {
        let port = host.port(number);
        if is_lamp && !host.is_ahead(number) {
            SIDE.attempt(|| host.hold_lamp(port.streams[place]))?;
        }
        for seat in (0..MAX_DRIVERS).filter(|_| port.is_paired) {
            if self.pulse.is_none()
                && SIDE.attempt(|| {
                    host.try_lock(byte(host.position(number), MAX_DRIVERS + 1 + seat))
                })?
            {
                self.pulse = Some(Pulse::new(shape(port), seat));
            }
        }
        self.pulse.iter_mut().for_each(|pulse| pulse.add(place, is_lamp, wiring));
        Ok(())
    }

    pub fn show_pulse(&mut self, now: Duration, (max_age, margin): (Duration, Duration)) {
        if let Some((pulse, cells)) = self.pulse.as_mut().zip(self.port.as_mut()) {
            pulse.set_margin(margin);
            pulse.show(cells, now, max_age);
        }
    }

    pub fn sample_role(&mut self) {
        self.role = self.port.as_mut().and_then(sample_role).unwrap_or(self.role);
    }

    pub fn role(&self, place: usize) -> Role {
        let unseated = Role { alike: 0, ..self.role };
        self.pulse.as_ref().map_or(unseated, |pulse| pulse.view(self.role, place))
    }

    pub fn has_rung(&self) -> bool {
        self.is_listened_to && self.unrung.latest.is_empty()
    }

    /// It stays unheard if another driver is ringing just now, so call it again until it is.
    pub fn listen(&mut self, host: &Opened, number: usize) -> Result<(), Error> {
        if !self.has_rung() {
            let unrung = self.unrung.clone();
            self.open(host, number)?;
            if self.share(host, number, |cells| unrung.ring(cells))? {
                (self.is_listened_to, self.unrung) = (true, Bell::default());
            }
        }
        Ok(())
    }

    /// Writes cells that all of the port's drivers share. Returns false if another is doing so.
    fn share(
        &mut self,
        host: &Opened,
        number: usize,
        write: impl FnOnce(&mut Sealed<Taped>),
    ) -> Result<bool, Error> {
        let bell = byte(host.position(number), MAX_DRIVERS);
        if !SIDE.attempt(|| host.try_lock(bell))? {
            return Ok(false);
        }
        self.port.as_mut().map(write);
        // The cell is written only in channel B's turn.
        if SIDE == Side::B { host.unlock(bell).map(|()| true) } else { Ok(true) }
    }
}
