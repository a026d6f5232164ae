//! Real media over real port files, joined by a seeded network in virtual time.

mod crowding;
mod entries;
mod healing;
mod patience;
mod relays;
mod trust;
mod udp;
mod world;
