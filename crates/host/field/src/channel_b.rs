//! The same sources again, on the second copy of the protocol and of the cells' checksum.

#[allow(clippy::duplicate_mod)]
#[allow(dead_code, reason = "what decides no value is asked of channel A alone")]
#[path = "channel/mod.rs"]
mod channel;

pub(crate) use channel::Channel;
use {port_b as port, protocol_b as protocol};

const SIDE: crate::tape::Side = crate::tape::Side::B;
