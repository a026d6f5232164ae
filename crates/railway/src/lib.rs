//! Generated railway models.
