//! The recorder process: disk, peers and history.
