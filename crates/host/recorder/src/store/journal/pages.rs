//! Memory that the disk can reach with no copy in between.

use super::frame::PAGE;
use std::ops::{Deref, DerefMut, Range};

/// Whole pages, which begin on a page's boundary.
#[derive(Default)]
pub struct Pages {
    memory: Vec<u8>,
    used: Range<usize>,
}

impl Pages {
    /// Becomes so many zeros.
    pub fn reset(&mut self, bytes: usize) {
        if self.memory.len() < bytes + PAGE {
            self.memory = vec![0; bytes + PAGE];
        }
        let start = self.memory.as_ptr().addr().wrapping_neg() % PAGE;
        self.used = start..start + bytes;
        self.fill(0);
    }

    pub fn zeros(bytes: usize) -> Self {
        let mut pages = Self::default();
        pages.reset(bytes);
        pages
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.used.clone()]
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.used.clone()]
    }
}
