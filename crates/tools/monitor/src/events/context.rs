//! What the asker knows besides the observations.

use super::groups::Grouping;
use super::models::Models;
use deploy::Manifest;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Context<'a> {
    /// With each instance under its own name.
    pub manifest: &'a Manifest,
    /// By number.
    pub hosts: &'a BTreeMap<u32, String>,
    pub models: &'a Models,
    pub links: &'a deploy::links::Links,
    /// The boots that run now, and have told what they have seen.
    pub running: &'a BTreeSet<u64>,
    /// Whether the observations are whole pages, and not only the latest.
    pub is_whole: bool,
    pub grouping: Grouping,
}
