//! The channel that meets the machine.

#[path = "channel/mod.rs"]
mod channel;

pub(crate) use channel::Channel;
use {::port, ::protocol};

const SIDE: crate::tape::Side = crate::tape::Side::A;
