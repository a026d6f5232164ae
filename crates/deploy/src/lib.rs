//! Which node runs where, and the files that it starts from.
