//! Issues and revokes named operators' bundles, in one area or in all of a railway's.

use crate::bundles;
use crate::revocation::Untold;
use deploy::{At, Cluster, DirLock, Error, api, areas, inventory, names, stored};
use futures_util::future::try_join_all;
use net::revocations::{self, Revocation};
use net::{Authority, Badge, Client, Grant, Network, Rights};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::task::JoinSet;
use trace::Hint;

const MAX_NAME: usize = 64;
/// It travels in a header.
const MAX_TOKEN: usize = 16_000;
/// The name under which these commands reach the hosts, since `client` may have been revoked.
const AUTHORITY: &str = "authority";
/// For a host to store revocations.
const LIMIT: Duration = Duration::from_secs(5);

/// The last bundle of each name that was issued from this copy of the bundles.
type Issued = BTreeMap<String, Grant>;

pub struct Registry {
    areas: Vec<Area>,
    runtime: tokio::runtime::Runtime,
}

struct Area {
    /// None if it is the only one.
    name: Option<String>,
    dir: PathBuf,
    cluster: Cluster,
    authority: Authority,
    client: Client,
    issued: Issued,
    /// Those whose revocation all hosts with recorders have stored.
    surely_revoked: BTreeSet<Badge>,
    _lock: DirLock,
}

/// A name's last bundle, in all areas in which it has the same rights and standing.
pub struct Listed {
    pub grant: Grant,
    pub is_revoked: bool,
    /// Whether a `revoke` of this name has yet to succeed, so that this or an earlier bundle may still work.
    pub is_revoking: bool,
    /// Empty if that is all of them.
    pub areas: Vec<String>,
}

impl Registry {
    /// It learns from the hosts what another copy of the bundles has revoked, and sends them what they lack.
    pub fn open(bundles: &Path) -> Result<Self, Error> {
        let mut dirs =
            Vec::from_iter(areas::list(bundles)?.into_iter().map(|it| (Some(it.0), it.1)));
        dirs.extend(dirs.is_empty().then(|| (None, bundles.into())));
        let mut areas = dirs.into_iter().map(Area::open).collect::<Result<Vec<_>, _>>()?;
        let runtime = net::runtime_for(areas.iter().flat_map(Area::hosts).count()).at(bundles)?;
        runtime.block_on(try_join_all(areas.iter_mut().map(Area::compare_with_hosts)))?;
        Ok(Self { areas, runtime })
    }

    /// In the order of their names.
    pub fn list(&self) -> Vec<Listed> {
        let mut all = Vec::<Listed>::new();
        for area in &self.areas {
            let mut unsure = revocations::all(&area.cluster.network);
            unsure.retain(|it| !area.surely_revoked.contains(&it.badge));
            for (name, grant) in &area.issued {
                let is_revoked = area.surely_revoked.contains(&grant.badge);
                let is_revoking = !is_revoked && unsure.iter().any(|it| it.badge.name == *name);
                let is_alike = |it: &&mut Listed| {
                    (&it.grant.badge.name, &it.grant.rights, it.is_revoked, it.is_revoking)
                        == (name, &grant.rights, is_revoked, is_revoking)
                };
                let areas = Vec::from_iter(area.name.clone());
                match all.iter_mut().find(is_alike) {
                    Some(listed) => listed.areas.extend(areas),
                    None => {
                        all.push(Listed { grant: grant.clone(), is_revoked, is_revoking, areas })
                    }
                }
            }
        }
        for listed in all.iter_mut().filter(|it| it.areas.len() == self.areas.len()) {
            listed.areas.clear();
        }
        all.sort_by(|a, b| a.grant.badge.name.cmp(&b.grant.badge.name));
        all
    }

    /// The first generation after all that are known to have been revoked.
    fn next_badge(&self, name: &str) -> Badge {
        let revoked = self.areas.iter().flat_map(|it| revocations::all(&it.cluster.network));
        let next = revoked.filter(|it| it.badge.name == name).map(|it| it.badge.generation + 1);
        Badge { name: name.into(), generation: next.max().unwrap_or(0) }
    }

    pub fn issue(&self, name: &str, rights: Rights, out: &Path) -> Result<(), Error> {
        check_name(name)?;
        if [Badge::CLIENT, Badge::READER].contains(&name) {
            return Err(Error::Refused(format!(
                "`{name}` is the name of a bundle that `bundle` wrote"
            )));
        }
        if let Some(it) =
            self.list().iter().find(|it| it.grant.badge.name == name && !it.is_revoked)
        {
            let remedy = match it.is_revoking {
                true => {
                    "its `revoke` has yet to succeed, so give that again or choose another name"
                }
                false => "`revoke` that first",
            };
            return Err(Error::Refused(format!("`{name}` has a bundle already; {remedy}")));
        }
        let inputs = || {
            let all = self.areas.iter().flat_map(|it| &it.cluster.manifest.inputs);
            all.map(|it| it.column.name.as_str())
        };
        if let Some(it) =
            rights.inputs.iter().find(|it| !inputs().any(|input| trace::matches(it, input)))
        {
            return Err(Error::Refused(format!(
                "the model has no input `{it}`{}",
                Hint::new(it, inputs())
            )));
        }
        let grant = Grant { badge: self.next_badge(name), rights: Some(rights) };
        let authorities = Vec::from_iter(self.areas.iter().map(|it| &it.authority));
        let token = grant.clone().token(&authorities)?;
        if token.len() > MAX_TOKEN {
            return Err(Error::Refused(format!(
                "these rights need a token of {} bytes, and the limit is {MAX_TOKEN}; name the inputs by prefixes",
                token.len()
            )));
        }
        let anchors =
            authorities.iter().map(|it| it.trust_anchor()).collect::<Result<String, _>>()?;
        bundles::write_whole(out, |draft| {
            for area in &self.areas {
                let dir = area.name.as_ref().map_or(draft.into(), |it| areas::dir(draft, it));
                area.write_bundle(&dir, &token)?;
            }
            for (file, text) in [(names::TOKEN, &token), (names::TRUST_ANCHOR, &anchors)] {
                net::files::write_private(&draft.join(file), text.as_bytes()).at(draft)?;
            }
            self.areas.iter().try_for_each(|it| it.note(&grant))
        })
    }

    /// Revokes every bundle of this name. `is_from_elsewhere` if another copy of the bundles has issued it.
    pub fn revoke(&mut self, name: &str, is_from_elsewhere: bool) -> Result<Untold, Error> {
        check_name(name)?;
        let issued = || self.areas.iter().flat_map(|it| it.issued.values()).map(|it| &it.badge);
        let listed = issued().filter(|it| it.name == name).map(|it| it.generation).max();
        if listed.is_none() && !is_from_elsewhere {
            let hint = Hint::new(name, issued().map(|it| it.name.as_str()));
            return Err(Error::Refused(format!(
                "there is no operator `{name}`{hint}\nIf another copy of the bundles has issued it, add --unlisted"
            )));
        }
        // Another copy may have issued the next generation.
        let last = self.next_badge(name).generation.max(listed.unwrap_or(0));
        let badge = |generation| Badge { name: name.into(), generation };
        let mut untold = Untold::default();
        for area in &mut self.areas {
            let signed = (0..=last).map(|it| area.authority.revoke(badge(it)));
            let store =
                revocations::store(&area.cluster.network, signed.collect::<Result<_, _>>()?);
            area.renew(badge(last + 1))?;
            self.runtime.block_on(store).at(&area.cluster.dir)?;
            let failed = self.runtime.block_on(area.tell_hosts(BTreeSet::new()))?;
            untold = untold.with(&failed, &area.cluster.manifest, &area.cluster.network.directory);
        }
        if !untold.hosts.is_empty() {
            std::thread::sleep(revocations::TRUSTED_FOR);
        }
        Ok(untold)
    }
}

fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "._-@".contains(it));
    if name == AUTHORITY {
        Err(Error::Refused(format!("the name `{AUTHORITY}` is reserved")))
    } else if is_plain && name.len() <= MAX_NAME && name.starts_with(char::is_alphanumeric) {
        Ok(())
    } else {
        Err(Error::Refused(format!(
            "{name:?} is no name: it needs a letter or a digit, and then those or `._-@`, up to {MAX_NAME} in all"
        )))
    }
}

/// That of `client` or `reader`.
fn standing_grant(badge: Badge) -> Grant {
    Grant { rights: (badge.name == Badge::READER).then(Rights::default), badge }
}

impl Area {
    fn open((name, dir): (Option<String>, PathBuf)) -> Result<Self, Error> {
        let (_lock, cluster) = (bundles::lock_hosts(&dir)?, bundles::cluster(&dir)?);
        let authority = bundles::authority(&dir, &cluster)?;
        let first = |name: &str| Badge { name: name.into(), generation: 0 };
        let token = Grant { badge: first(AUTHORITY), rights: None }.token(&[&authority])?;
        let mut network =
            Network { credentials: authority.operator(&token)?, ..cluster.network.clone() };
        // A change that is under way may leave none but its new hosts.
        for (number, host, _) in crate::roster::issued(&cluster) {
            if !network.directory.retired.contains(&number) {
                network.directory.hosts.entry(number).or_insert(host);
            }
        }
        let standing =
            [Badge::CLIENT, Badge::READER].map(|it| (it.into(), standing_grant(first(it))));
        let (mut issued, file) = (Issued::from(standing), dir.join(names::OPERATORS));
        if file.exists() {
            issued.extend(stored::read_json::<Issued>(&file)?);
        }
        // Without it, the hosts say so again.
        let surely_revoked =
            stored::read_json(&dir.join(names::SURELY_REVOKED)).unwrap_or_default();
        let client = Client::new(&network)?;
        Ok(Self { name, dir, cluster, authority, client, issued, surely_revoked, _lock })
    }

    fn hosts(&self) -> impl Iterator<Item = (u32, Client)> {
        self.client.network().directory.hosts.keys().map(|&it| (it, self.client.clone()))
    }

    fn note(&self, grant: &Grant) -> Result<(), Error> {
        let mut issued = self.issued.clone();
        issued.insert(grant.badge.name.clone(), grant.clone());
        stored::write_json(&self.dir.join(names::OPERATORS), &issued)
    }

    fn write_bundle(&self, dir: &Path, token: &str) -> Result<(), Error> {
        let credentials = self.authority.operator(token).map_err(|error| match error {
            net::Error::Credentials(cause) => Error::Refused(cause),
            error => error.into(),
        })?;
        // A later plan may be arriving.
        let _lock = DirLock::take_within(&self.cluster.dir, LIMIT)?;
        let Cluster { dir: from, settings, mut network, .. } = Cluster::read(&self.cluster.dir)?;
        net::files::create_private_dir(dir).at(dir)?;
        for name in names::OF_CLIENT.into_iter().chain([names::HINTS]) {
            if from.join(name).exists() {
                let bytes = std::fs::read(from.join(name)).at(&from.join(name))?;
                net::files::write_private(&dir.join(name), &bytes).at(dir)?;
            }
        }
        (network.directory.hosts, network.directory.moves) = (network.directory.all(), None);
        inventory::draft(dir, &settings, &Network { credentials, ..network })?;
        inventory::tie(dir)
    }

    /// Gives `client` or `reader` new keys in its place, since other commands need those two.
    fn renew(&self, badge: Badge) -> Result<(), Error> {
        let dir = match &*badge.name {
            Badge::CLIENT => names::client_dir(&self.dir),
            Badge::READER if names::reader_dir(&self.dir).exists() => names::reader_dir(&self.dir),
            _ => return Ok(()),
        };
        let (_lock, grant) = (DirLock::take_within(&dir, LIMIT)?, standing_grant(badge));
        let mut network: Network = stored::read_json(&dir.join(names::NETWORK))?;
        network.credentials = self.authority.operator(&grant.clone().token(&[&self.authority])?)?;
        inventory::write(&dir, &Cluster::read(&dir)?.settings, Some(&network))?;
        self.note(&grant)
    }

    async fn compare_with_hosts(&mut self) -> Result<(), Error> {
        let ask = |(host, client)| async move {
            revocations::ask(&client, host).await.err().map(|_| host)
        };
        let silent = JoinSet::from_iter(self.hosts().map(ask)).join_all().await;
        self.tell_hosts(silent.into_iter().flatten().collect()).await.map(drop)
    }

    fn keepers(&self) -> BTreeSet<u32> {
        self.cluster.manifest.zones.as_flattened().iter().map(|it| it.endpoint.host).collect()
    }

    /// Sends all revocations to the hosts that have not `failed` already, and adds those that fail now.
    async fn tell_hosts(&mut self, mut failed: BTreeSet<u32>) -> Result<BTreeSet<u32>, Error> {
        let all = revocations::all(&self.cluster.network);
        if all.is_empty() {
            return Ok(failed);
        }
        let tell = |(host, client): (u32, Client)| {
            let (to, all): (_, Vec<Revocation>) = (api::supervisor(host), all.clone());
            async move {
                client
                    .post_json::<()>(to, revocations::ROUTE, &all, LIMIT)
                    .await
                    .err()
                    .map(|_| host)
            }
        };
        let told = JoinSet::from_iter(self.hosts().filter(|it| !failed.contains(&it.0)).map(tell));
        failed.extend(told.join_all().await.into_iter().flatten());
        let has_news = all.iter().any(|it| !self.surely_revoked.contains(&it.badge));
        if has_news && self.keepers().is_disjoint(&failed) {
            self.surely_revoked.extend(all.into_iter().map(|it| it.badge));
            stored::write_json(&self.dir.join(names::SURELY_REVOKED), &self.surely_revoked)?;
        }
        Ok(failed)
    }
}
