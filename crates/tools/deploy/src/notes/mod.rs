//! What a host notes about itself, so that it can tell damage, a copy or a faulty machine.

pub mod disk;
pub mod faults;
pub mod fingerprints;
pub mod starts;
pub mod witness;
