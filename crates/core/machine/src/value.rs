//! One scalar at one tick.

use serde::{Deserialize, Serialize};

/// 64 bits whose meaning the model's types give, or the reason why there are none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Value {
    /// Zero when the value is undefined.
    pub bits: u64,
    /// Zero when the value is defined, else the number of the site where it became undefined.
    pub fault: u32,
}

impl Value {
    /// The result of an operation that channel B has done in two ways, which differ. No site has this number.
    pub(crate) const DISPUTED: Self = Self::undefined(u32::MAX - 1);

    pub const fn defined(bits: u64) -> Self {
        Self { bits, fault: 0 }
    }

    pub const fn undefined(site: u32) -> Self {
        Self { bits: 0, fault: site }
    }

    /// Stands in a plan for what a memory of the model holds when the plan takes over. No site has
    /// this number.
    pub const fn carried(memory: u32) -> Self {
        Self { bits: memory as u64, fault: u32::MAX }
    }

    /// The memory that this stands for, if any.
    pub fn memory(self) -> Option<u32> {
        (self.fault == u32::MAX).then_some(self.bits as u32)
    }

    pub const fn is_defined(self) -> bool {
        self.fault == 0
    }
}
