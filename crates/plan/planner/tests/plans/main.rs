//! Plans of many models. They are one target, so that all of them run side by side.

mod centres;
mod checker;
mod costs;
mod gatherers;
mod models;
mod railways;
mod reserve;
mod routes;
mod support;
mod tangles;
