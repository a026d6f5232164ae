//! How a machine comes to be another host of its deployment.
//!
//! A machine that `repair` has *relieved* of its host waits for a *post*, which is another host's bundle. It keeps that in
//! its data, where it counts in place of the bundle that the machine is started with.
//!
//! Renaming the bundle to `post-next/` is the one durable step. All that the machine had as its former host is then moved
//! into that directory, which becomes `post/`. Whoever finds `post-next/` after a crash does the rest.

use crate::change::{Files, write_files};
use crate::error::{At, Error};
use crate::{HostBundle, names, stored};
use net::{Network, Tenure};
use std::fs::{self, File};
use std::io::{self, ErrorKind::NotFound};
use std::path::{Path, PathBuf};

/// In a post: the host and the tenure of the bundle that it stands in for.
const GIVEN_TO: &str = "given-to.json";
/// In a post: the former host's data, which nothing deletes. Only its logbook is read.
pub const FORMER: &str = "former";

/// What a host's data has of that one host. Its failed self-checks, its drivers' files and the replacements that it knows
/// of hold for the machine as any host.
const OF_ONE_HOST: [&str; 19] = {
    use names::*;
    [
        RECORDERS, DISK, STARTS, WITNESS, EVENTS, DOUBTS, NEXT, TAKEN, RETIRED, SHARE, OPENING,
        SETTINGS, NETWORK, OUTLIERS, CLIENT, FEED, "revoked", RELIEVED, POST,
    ]
};

/// The keys and the address in a bundle, with the number of its host.
pub fn holder(bundle: &Path) -> Result<(u32, net::Host, Network), Error> {
    let path = bundle.join(names::NETWORK);
    let network: Network = stored::read_json(&path)?;
    let number = network.credentials.member.as_ref().map(|it| it.host);
    let own = number.and_then(|it| Some((it, network.directory.hosts.get(&it)?.clone())));
    let (number, host) = own.ok_or_else(|| stored::damaged(&path, "it is no host's"))?;
    Ok((number, host, network))
}

fn identity(bundle: &Path) -> Result<(u32, Tenure), Error> {
    holder(bundle).map(|(number, host, _)| (number, host.tenure()))
}

/// The bundle that counts for a machine which is started with this one. An operator who installs another bundle overrules
/// the post.
pub(crate) fn in_force(bundle: &Path, data: &Path) -> Result<PathBuf, Error> {
    complete(data)?;
    let post = data.join(names::POST);
    let is_given = post.join(GIVEN_TO).exists()
        && Some(stored::read_json(&post.join(GIVEN_TO))?) == identity(bundle).ok();
    Ok(if is_given { post } else { bundle.into() })
}

impl HostBundle {
    pub fn is_relieved(&self) -> bool {
        stored::read_json(&self.data.join(names::RELIEVED)).ok()
            == Some((self.number(), self.host().tenure()))
    }

    pub fn note_relief(&self) -> Result<(), Error> {
        stored::write_json(&self.data.join(names::RELIEVED), &(self.number(), self.host().tenure()))
    }

    /// For a relieved host whose machine is started with the bundle `first`. Returns the name of the host that it is now.
    pub fn take_post(&self, first: &Path, files: Files) -> Result<String, Error> {
        let draft = tempfile::tempdir_in(&self.data).at(&self.data)?;
        let post = draft.path().join(names::POST);
        write_files(&post, files)?;
        let given = Self::open(&post, &post)?;
        let (number, host, Network { credentials, directory }) =
            (given.number(), given.host(), &self.network);
        let is_stale = directory.tenure(number) > Some(host.tenure())
            || number == self.number() && host.tenure() <= self.host().tenure();
        if is_stale || !credentials.vouch_for(number, host) {
            let name = &host.name;
            return Err(Error::Refused(format!("this bundle of `{name}` is void")));
        }
        stored::write_json(&post.join(GIVEN_TO), &identity(first)?)?;
        fs::rename(&post, self.data.join(names::NEXT_POST)).at(&post)?;
        complete(&self.data).map(|()| host.name.clone())
    }
}

fn complete(data: &Path) -> Result<(), Error> {
    let next = data.join(names::NEXT_POST);
    let Ok(lock) = File::open(next.join(GIVEN_TO)) else { return Ok(()) };
    lock.lock().at(&next)?;
    // Another process may have done it meanwhile.
    if next.exists() { steps(data).try_for_each(|step| step()).at(&next) } else { Ok(()) }
}

/// Each may be done again.
fn steps(data: &Path) -> impl Iterator<Item = Box<dyn Fn() -> io::Result<()> + '_>> {
    type Step<'a> = Box<dyn Fn() -> io::Result<()> + 'a>;
    let (next, former) =
        (|| data.join(names::NEXT_POST), || data.join(names::NEXT_POST).join(FORMER));
    let begin: Step = Box::new(move || {
        net::files::sync(data).and_then(|()| net::files::create_private_dir(&former()))
    });
    let moves = OF_ONE_HOST.map(|name| -> Step {
        Box::new(move || unless_missing(fs::rename(data.join(name), former().join(name))))
    });
    let end: Step = Box::new(move || {
        net::files::sync(&former())?;
        net::files::sync(data)?;
        fs::rename(next(), data.join(names::POST))?;
        net::files::sync(data)
    });
    [begin].into_iter().chain(moves).chain([end])
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|it| if it.kind() == NotFound { Ok(()) } else { Err(it) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crash_at_any_step_loses_no_file_and_leaves_none_of_the_former_host_in_use() {
        for done in 0..=OF_ONE_HOST.len() + 2 {
            let scratch = tempfile::tempdir().unwrap();
            let (data, given) = (scratch.path(), format!("{}/{GIVEN_TO}", names::NEXT_POST));
            let old = OF_ONE_HOST.map(|it| (format!("{it}/file"), it.as_bytes().to_vec()));
            let others = [given, "notes.txt".into()].map(|it| (it, Vec::new()));
            write_files(data, old.clone().into_iter().chain(others).collect()).unwrap();
            steps(data).take(done).for_each(|step| step().unwrap());

            complete(data).unwrap();
            let post = data.join(names::POST);
            for (name, bytes) in old {
                assert_eq!(fs::read(post.join(FORMER).join(&name)).unwrap(), bytes, "{done}");
                assert!(!data.join(name).exists(), "{done}");
            }
            assert!(post.join(GIVEN_TO).exists() && data.join("notes.txt").exists());
        }
    }
}
