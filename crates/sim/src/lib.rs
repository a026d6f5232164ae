//! A seeded virtual-time cluster that drives the real protocol.
