//! The cycle in virtual time, against devices that are slow, silent or drop their connections.

mod device;
mod lamps;
mod late_answers;
mod late_values;
mod random;
mod units;
mod world;
