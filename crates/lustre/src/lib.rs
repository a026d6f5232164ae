//! Lustre text to a checked, typed model.
