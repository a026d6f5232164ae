//! What the asker knows besides the observations.

use super::groups::Grouping;
use super::models::Models;
use deploy::{Cluster, Manifest};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Context<'a> {
    /// With each instance under its own name.
    pub manifest: &'a Manifest,
    /// By number.
    pub hosts: BTreeMap<u32, &'a str>,
    pub models: &'a Models,
    pub links: &'a deploy::links::Links,
    /// The boots that run now, and have told what they have seen.
    pub running: &'a BTreeSet<u64>,
    /// Whether the observations are whole pages, and not only the latest.
    pub is_whole: bool,
    /// Whether hosts have left out some of the latest.
    pub is_partial: bool,
    pub grouping: Grouping,
}

impl<'a> Context<'a> {
    /// For only the latest observations.
    pub fn of(cluster: &'a Cluster, models: &'a Models, running: &'a BTreeSet<u64>) -> Self {
        let Cluster { manifest, network, settings, .. } = cluster;
        let hosts = network.directory.hosts.iter().map(|(&at, it)| (at, &*it.name)).collect();
        let links = &settings.field.links;
        Self {
            manifest,
            hosts,
            models,
            links,
            running,
            is_whole: false,
            is_partial: false,
            grouping: Grouping::Together,
        }
    }
}
