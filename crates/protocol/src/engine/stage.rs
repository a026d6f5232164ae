//! One firing of one stage.

use crate::ring::{Rings, Tick};
use machine::Value;
use machine::program::{self, Read};
use port::cache::warm;

#[derive(Clone, Debug)]
pub struct Stage {
    /// Its registers are the live ones.
    program: program::Stage,
    /// Holds the new state while the old is still being read.
    next_state: Vec<Value>,
    /// The home's buffer, once a shadow has been found to differ from it.
    differs_from: Option<usize>,
}

impl Stage {
    pub fn new(program: &program::Stage) -> Self {
        let next_state = vec![Value::default(); program.updates.len()];
        Self { program: program.clone(), next_state, differs_from: None }
    }

    pub fn warm(&self) {
        let program::Stage { registers, reads, code, row, updates } = &self.program;
        warm(reads);
        warm(registers);
        warm(code);
        warm(row);
        warm(updates);
        warm(&self.next_state);
    }

    pub fn reads(&self) -> &[Read] {
        &self.program.reads
    }

    pub fn differs_from(&self) -> Option<usize> {
        self.differs_from
    }

    /// Appends a row to `rings[own]`, unless the tether shows a difference. The caller has seen
    /// that every read is there and that there is room.
    pub fn fire(&mut self, own: usize, rings: &mut Rings) -> bool {
        let program::Stage { registers, reads, code, row, updates } = &mut self.program;
        let tick = rings[own].head();
        for read in reads.iter() {
            let wanted = tick - Tick::from(read.delay);
            if wanted < 0 {
                let initial = &read.initial[tick as usize * read.loads.len()..];
                for (&(_, register), &value) in read.loads.iter().zip(initial) {
                    registers[register as usize] = value;
                }
                continue;
            }
            let values = rings.row(read.buffer as usize, wanted);
            for &(column, register) in &read.loads {
                registers[register as usize] = values[column as usize];
            }
            if read.compares.iter().any(|&(column, own_column)| {
                values[column as usize] != rings.row(own, wanted)[own_column as usize]
            }) {
                self.differs_from = Some(read.buffer as usize);
                return false;
            }
        }
        machine::execute(code, registers);
        for (value, &register) in rings.push(own).iter_mut().zip(row.iter()) {
            *value = registers[register as usize];
        }
        for (value, &(_, from)) in self.next_state.iter_mut().zip(updates.iter()) {
            *value = registers[from as usize];
        }
        for (&value, &(state, _)) in self.next_state.iter().zip(updates.iter()) {
            registers[state as usize] = value;
        }
        true
    }

    /// The values that carry over from one tick to the next.
    pub fn state(&self) -> impl Iterator<Item = Value> {
        self.program.updates.iter().map(|&(state, _)| self.program.registers[state as usize])
    }

    pub fn restore_state(&mut self, mut next: impl FnMut() -> Option<Value>) -> Option<()> {
        for &(state, _) in &self.program.updates {
            self.program.registers[state as usize] = next()?;
        }
        Some(())
    }
}
