//! One instance's [`Gate`], and the link cells that it has written and that wait for it here.

use super::fabric::Route;
use protocol::gate::{Awaited, Gate};

#[derive(Default)]
pub struct Gatekeeper {
    pub gate: Gate,
    /// For each cell, where its proof goes: to the cell itself, or into the slot for announcements to its reader's medium.
    pub routes: Vec<Route>,
    awaited: Vec<Option<Awaited>>,
    /// Whether any of those may be some.
    is_awaited: bool,
}

impl Gatekeeper {
    /// Returns the new cell's position.
    pub fn add(&mut self, route: Route) -> u32 {
        self.routes.push(route);
        self.awaited.push(None);
        self.routes.len() as u32 - 1
    }

    /// Takes what a cell's new sample waits for, and returns whether the gate has a proof for that already.
    #[inline]
    pub fn note(&mut self, cell: u32, mut awaited: Option<Awaited>) -> bool {
        let is_released = self.gate.releases(&mut awaited);
        self.is_awaited |= awaited.is_some();
        if self.is_awaited {
            self.awaited[cell as usize] = awaited;
        }
        is_released
    }

    /// After the gate has moved, visits the route of each cell that it releases.
    #[inline]
    pub fn release(&mut self, mut visit: impl FnMut(&Gate, Route)) {
        if std::mem::take(&mut self.is_awaited) {
            for (awaited, &route) in self.awaited.iter_mut().zip(&self.routes) {
                if self.gate.releases(awaited) {
                    visit(&self.gate, route);
                }
                self.is_awaited |= awaited.is_some();
            }
        }
    }
}
