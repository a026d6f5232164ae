//! The plain lockstep interpreter that judges every run.
