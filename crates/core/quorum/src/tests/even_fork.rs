//! The judge of a refused fork, which the simulator shares.

use quorum::{LogMeta, MemoryStore, SEATS, Store};

/// The one state in which covered faults may end in a refusal, told from the entries themselves:
/// the latest epoch has other entries at one index, none of them settled or on two disks. A disk
/// that has visibly been put back is no second.
pub fn is_even_fork(disks: &[MemoryStore; SEATS], log: usize) -> bool {
    let metas = disks.each_ref().map(|it| it.clone().meta(log).unwrap());
    let epoch = metas.iter().map(|it| it.rank().epoch).max().unwrap();
    let latest = (0..SEATS).filter(|&seat| metas[seat].rank().epoch == epoch);
    let [settled, end] = [|it: &LogMeta| it.settled, |it: &LogMeta| it.length]
        .map(|count| metas.iter().map(count).max().unwrap() as usize);
    (settled..end).any(|index| {
        let held = Vec::from_iter(latest.clone().filter_map(|seat| {
            let is_old = disks[seat].clone().disk().unwrap().was_put_back;
            Some((disks[seat].entries(log).get(index)?.digest, is_old))
        }));
        let copies = |digest| held.iter().filter(|&&it| it == (digest, false)).count();
        held.iter().any(|it| it.0 != held[0].0) && held.iter().all(|it| copies(it.0) < 2)
    })
}
