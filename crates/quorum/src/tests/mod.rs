mod model;
pub mod rules;
mod wires;
