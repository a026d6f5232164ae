//! Wait-free cells in shared memory.
