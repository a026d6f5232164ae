//! Gives a driver the scans that a program has written.

use super::Program;
use super::inbox::Inbox;
use super::scan::Parser;
use crate::clock::Moment;
use crate::{Driver, Error, LEASE};
use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// Scans that have all come too late for so long are no backlog.
const LATE_FOR: Duration = Duration::from_secs(1);

pub struct Scans<'a> {
    inbox: Inbox<'a>,
    parsers: [Parser; 2],
    lateness: Lateness,
}

/// Of the scans in a row that have come after their leases had ended: how many, when the first came, and whether that
/// has been told.
#[derive(Default)]
struct Lateness(Option<(u32, Duration, bool)>);

impl<'a> Scans<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        Self { inbox: Inbox::new(fd), parsers: Default::default(), lateness: Lateness::default() }
    }

    /// As [`Inbox::receive`].
    pub fn receive(&mut self) -> io::Result<bool> {
        self.inbox.receive()
    }

    /// Takes the lines that have come. Each channel parses its own copy. Every line's trains are counted, and the
    /// controllers are shown the last.
    pub fn write(&mut self, driver: &mut Driver, program: &mut Program) -> Result<(), Error> {
        // These lines may name an input that the host has only just got.
        driver.review()?;
        let (Self { inbox, parsers: [parser_a, parser_b], lateness }, mut unshown) = (self, None);
        let moments = [Moment::for_the_past(); 2];
        let mut show = |driver: &mut Driver, taken: Option<[Duration; 2]>| {
            let Some(taken) = taken else { return Ok(()) };
            lateness.note(taken[0], moments[0].now).map(Error::Late).map(program.noticed);
            driver.show_scan(taken)
        };
        loop {
            let [a, b] = inbox.next_line();
            driver.note_agreement(a.is_some() == b.is_some());
            let Some((a, b)) = a.zip(b) else { break };
            let [names_a, names_b] = driver.names();
            let scans = [
                parser_a.parse::<0>(names_a, a.text(), moments[0]),
                parser_b.parse::<1>(names_b, b.text(), moments[1]),
            ];
            driver.note_agreement(scans[0].is_ok() == scans[1].is_ok());
            let outcome = match scans {
                [Ok(a), Ok(b)] => match driver.count_scan([a, b], unshown.is_some()) {
                    Ok(may_wait) => Ok(([a.taken, b.taken], may_wait)),
                    Err(cause) => Err(cause.to_string()),
                },
                [Err(cause), _] | [_, Err(cause)] => Err(cause),
            };
            driver.soundness()?;
            match outcome {
                Ok((taken, may_wait)) => {
                    unshown = Some(taken);
                    show(driver, unshown.take_if(|_| !may_wait))?;
                }
                Err(mut cause) => {
                    show(driver, unshown.take())?;
                    if driver.lose_scan() {
                        cause +=
                            "; later lines renew nothing until each input has been named again";
                    }
                    (program.refused)(a.number, &cause);
                }
            }
        }
        driver.soundness()?;
        show(driver, unshown)
    }
}

impl Lateness {
    /// Gives the scan's age, once for each spell of late scans.
    fn note(&mut self, taken: Duration, now: Duration) -> Option<Duration> {
        let age = now.saturating_sub(taken);
        self.0.take_if(|_| age < LEASE);
        let (count, since, is_told) =
            (age >= LEASE).then(|| self.0.get_or_insert((0, now, false)))?;
        *count = count.saturating_add(1);
        (*count >= 10 && now >= *since + LATE_FOR && !std::mem::replace(is_told, true))
            .then_some(age)
    }
}
