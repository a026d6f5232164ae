//! Which model gives a variable its value at a tick, where regions have changed at different ticks.

use std::ops::Range;

/// The ticks at which one model holds for a variable. A constant may be read by several regions.
#[derive(Clone, Copy, PartialEq)]
pub struct Tenure {
    /// From where to where all of those run under that model, and some of them.
    all: (u64, u64),
    some: (u64, u64),
}

/// What the models have to say of a variable at a tick.
#[derive(Clone, Copy)]
pub enum Cell {
    Absent,
    /// It has this value in some of the regions that read it. There is none if the regions differ.
    Shared(Option<u64>),
    Own(Option<u64>),
}

impl From<Range<u64>> for Tenure {
    fn from(Range { start, end }: Range<u64>) -> Self {
        Self { all: (start, end), some: (start, end) }
    }
}

impl Tenure {
    pub fn merge(self, other: Self) -> Self {
        Self {
            all: (self.all.0.max(other.all.0), self.all.1.min(other.all.1)),
            some: (self.some.0.min(other.some.0), self.some.1.max(other.some.1)),
        }
    }

    pub fn cell(&self, tick: u64, value: Option<u64>) -> Cell {
        match [self.all, self.some].map(|(from, to)| (from..to).contains(&tick)) {
            [true, _] => Cell::Own(value),
            [_, true] => Cell::Shared(value),
            _ => Cell::Absent,
        }
    }
}

impl Cell {
    pub fn merge(self, later: Self) -> Self {
        match (self, later) {
            (Self::Own(one), Self::Own(other)) => Self::Own(one.or(other)),
            (Self::Shared(one), Self::Shared(other)) => Self::Shared(one.filter(|_| one == other)),
            (Self::Own(_), _) | (_, Self::Absent) => self,
            _ => later,
        }
    }

    pub fn value(self) -> Option<u64> {
        match self {
            Self::Absent => None,
            Self::Shared(value) | Self::Own(value) => value,
        }
    }
}
