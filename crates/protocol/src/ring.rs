//! A bounded FIFO of rows, addressed by tick.
//!
//! ```text
//!   forgotten | tail .. kept .. head | not made yet          head - tail <= capacity
//! ```

use machine::Value;

/// A tick index. Signed, because a reader with a delay starts below zero.
pub type Tick = i64;

#[derive(Clone, Debug)]
pub struct Ring {
    values: Box<[Value]>,
    width: usize,
    capacity: Tick,
    tail: Tick,
    head: Tick,
}

impl Ring {
    pub fn new(width: u32, capacity: u32) -> Self {
        let values = vec![Value::default(); width as usize * capacity as usize].into();
        Self { values, width: width as usize, capacity: capacity.into(), tail: 0, head: 0 }
    }

    pub fn tail(&self) -> Tick {
        self.tail
    }

    pub fn head(&self) -> Tick {
        self.head
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn is_full(&self) -> bool {
        self.head - self.tail == self.capacity
    }

    pub fn row(&self, tick: Tick) -> &[Value] {
        assert!(self.tail <= tick && tick < self.head, "row {tick} is not kept");
        &self.values[self.start(tick)..][..self.width]
    }

    /// Adds a row, for the caller to fill.
    pub fn push(&mut self) -> &mut [Value] {
        assert!(!self.is_full(), "a row would be overwritten");
        let start = self.start(self.head);
        self.head += 1;
        &mut self.values[start..][..self.width]
    }

    pub fn forget_below(&mut self, tick: Tick) {
        self.tail = tick.clamp(self.tail, self.head);
    }

    /// Empties the ring, so that the next row is `tick`.
    pub fn restart_at(&mut self, tick: Tick) {
        (self.tail, self.head) = (tick, tick);
    }

    fn start(&self, tick: Tick) -> usize {
        (tick % self.capacity) as usize * self.width
    }
}
