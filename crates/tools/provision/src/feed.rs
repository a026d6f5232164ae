//! The user's input file: checked to its end, then kept in the form that feeders read.
//!
//! A spool is named after the checksum of its text, and the settings name that checksum. So the
//! settings' one write switches to a new file, and an edit during the run changes nothing.

use client::timeline::{Side, Timeline, Track};
use deploy::share::Share;
use deploy::{At, Error};
use deploy::{Cluster, InputMode, Manifest, names};
use node::feeder::spool::{Spool, Writer};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use trace::InputReader;
use xxhash_rust::xxh3::Xxh3;

/// A pipe can be read only once, so it counts as a file never seen before.
pub(crate) fn checksum(file: &Path) -> Result<u64, Error> {
    if !file.is_file() {
        return Ok(rand::random());
    }
    let mut hash = Xxh3::new();
    File::open(file).and_then(|mut text| std::io::copy(&mut text, &mut hash)).at(file)?;
    Ok(hash.digest())
}

/// Gives each host's directory the columns that its feeders serve.
pub(crate) fn spool(
    file: &Path,
    checksum: u64,
    manifest: &Manifest,
    hosts: &[(&Path, &Share)],
) -> Result<InputMode, Error> {
    let columns: Vec<_> = manifest.inputs.iter().map(|input| input.column.clone()).collect();
    let mut reader = InputReader::open(file, &columns)?;
    let mut writers = Vec::new();
    for (dir, share) in hosts {
        net::files::create_private_dir(&dir.join(names::FEED)).at(dir)?;
        let inputs = share.inputs().map(|(input, column)| (*input, &column.kind));
        writers.push(Writer::create(&names::spool(dir, checksum), inputs)?);
    }
    while let Some(row) = reader.next_row()? {
        writers.iter_mut().try_for_each(|writer| writer.push(row))?;
    }
    for (writer, (dir, _)) in writers.into_iter().zip(hosts) {
        writer.finish()?;
        net::files::sync(&dir.join(names::FEED)).at(dir)?;
    }
    Ok(InputMode::File { ticks: reader.ticks(), checksum })
}

/// Deletes the spools that `inputs` does not name.
pub(crate) fn tidy(dir: &Path, inputs: InputMode) {
    let kept = if let InputMode::File { checksum, .. } = inputs {
        Some(names::spool(dir, checksum))
    } else {
        None
    };
    let spools = fs::read_dir(dir.join(names::FEED)).into_iter().flatten().flatten();
    let spools = spools.filter(|it| it.file_name().to_str().is_some_and(deploy::litter::is_spool));
    for spool in spools.map(|entry| entry.path()).filter(|spool| Some(spool) != kept.as_ref()) {
        // A file that stays only takes room.
        let _ = fs::remove_file(spool);
    }
}

/// Refuses spools of `file` that differ from the inputs that a stopped cluster's present model has had.
pub(crate) fn compare(
    file: &Path,
    spools: &[(PathBuf, &Share)],
    cluster: &Cluster,
) -> Result<(), Error> {
    let unreadable = |error| match error {
        client::Error::Cluster(error) => error,
        client::Error::Disks { cause, .. } => cause.into(),
        error => Error::File { path: cluster.dir.clone(), cause: std::io::Error::other(error) },
    };
    let mut timeline = Timeline::new(cluster);
    let mut tracks = timeline.present(Side::Inputs).map_err(unreadable)?;
    timeline.confine(&mut tracks, cluster.edition().0);
    let open = |(path, share): &(PathBuf, &Share)| {
        Ok((Spool::open(path)?, Vec::from_iter(share.inputs().cloned())))
    };
    let mut spools = spools.iter().map(open).collect::<Result<Vec<_>, Error>>()?;
    let (end, step) =
        (tracks.iter().map(Track::end).max().unwrap_or(0), client::rows::page_ticks(tracks.len()));
    for from in (cluster.edition().1..end).step_by(step as usize) {
        let page =
            timeline.read(&tracks, from..from + step, client::Detail::None).map_err(unreadable)?;
        for (spool, inputs) in &mut spools {
            for (input, trace::Column { name, kind }) in inputs {
                let committed =
                    page[*input as usize].iter().flat_map(|it| (it.first..).zip(&it.values));
                for (tick, &bits) in committed {
                    if let Some(given) = spool.value(*input, tick)?.filter(|&it| it != bits) {
                        return Err(Error::Refused(format!(
                            "{} differs from the committed inputs: at tick {tick}, `{name}` is {} there, but {} was committed",
                            file.display(),
                            kind.format(given),
                            kind.format(bits),
                        )));
                    }
                }
            }
        }
    }
    Ok(())
}
