//! The cycle in virtual time, against devices that are slow, silent or drop their connections.

mod device;
mod lamps;
mod late_answers;
mod late_values;
mod pair;
mod random;
mod two_gateways;
mod units;
mod world;
