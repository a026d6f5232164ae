//! Who gives a command that works on `bundles` or on a host's data, and so has no client bundle as its `--dir`.

use anyhow::{Context, Result};
use deploy::{Cluster, api};
use futures_util::future::join_all;
use std::path::PathBuf;
use std::time::Duration;

/// For a keeper to take an operator's name. Each is tried only if no keeper has done so within the last.
const LIMITS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

#[derive(clap::Args, Default)]
pub struct OperatorArgs {
    /// Your own bundle, whose name goes on the event. It needs the right to this command.
    #[arg(long = "as", value_name = "BUNDLE")]
    operator: Option<PathBuf>,
}

impl OperatorArgs {
    /// Those of the bundle for the area that `network` is of.
    pub fn credentials(&self, network: &net::Network) -> Result<Option<net::Credentials>> {
        let Some(bundle) = &self.operator else { return Ok(None) };
        let mut dirs = Vec::from_iter(deploy::areas::list(bundle)?.into_iter().map(|it| it.1));
        dirs.extend(dirs.is_empty().then(|| bundle.clone()));
        for dir in dirs {
            let credentials = Cluster::read(&dir)?.network.credentials;
            if net::Operator::of_token(&network.credentials, &credentials.token).is_some() {
                return Ok(Some(credentials));
            }
        }
        crate::exit::refuse!("{} was not issued for this deployment or area", bundle.display())
    }

    /// Has a deployment's keepers check the right to change to this plan, and write down whose change it is.
    pub fn announce_change(&self, cluster: &Cluster, plan: u64) -> Result<()> {
        let mut network = cluster.network.clone();
        network.credentials = self.credentials(&network)?.unwrap_or(network.credentials);
        if cluster.manifest.local {
            return Ok(());
        }
        let (client, runtime) = (net::Client::new(&network)?, net::runtime()?);
        let mut errors = Vec::new();
        for limit in LIMITS {
            let tell = |it| client.post_json::<()>(api::supervisor(it), api::INTENT, &plan, limit);
            let answers = runtime.block_on(async { join_all(cluster.keepers(0).map(tell)).await });
            if answers.iter().any(Result::is_ok) {
                errors.clear();
                break;
            }
            errors = answers.into_iter().filter_map(Result::err).collect();
        }
        // A name look-up that hangs must not hold up the change.
        runtime.shutdown_background();
        match errors.into_iter().max_by_key(|it| matches!(it, net::Error::Refused { .. })) {
            // The change itself says more about another that has overtaken it.
            None | Some(net::Error::Refused { status: net::OTHER_PLAN, .. }) => Ok(()),
            Some(error) => Err(error).context("nothing was changed"),
        }
    }
}
