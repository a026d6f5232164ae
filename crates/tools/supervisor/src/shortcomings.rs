//! Says at a host's start what its machine denies it. Each costs only time, so the host runs anyway.

use cells::priority;
use std::path::Path;

/// What the kernel charges for a full datagram, less the half that it adds to each request.
const DATAGRAM_BYTES: usize = 1_160;
/// A medium may be held up for so many ticks, in each of which every peer sends a datagram.
const STALL_TICKS: usize = 5;

/// For a host that exchanges datagrams with so many others.
pub fn tell(peers: usize) {
    let all = priority::is_refused().then(|| {
        "it may not take real-time priority, so other programs can delay its ticks; set `LimitRTPRIO=4` in its unit, \
         and give its cgroup a real-time budget if the kernel has those"
            .into()
    });
    for text in all.into_iter().chain(of_network(Path::new("/proc/sys/net"), peers)) {
        tracing::warn!("note: {text}");
    }
}

/// A container may not be shown these settings, and nothing is then said of them.
fn of_network(settings: &Path, peers: usize) -> Vec<String> {
    let needs = [
        ("core/rmem_max", peers * STALL_TICKS * DATAGRAM_BYTES, "a short stall loses datagrams"),
        ("ipv4/neigh/default/gc_thresh3", 2 * peers, "the ARP table may overflow"),
    ];
    let shortfall = |(file, needed, harm): (&str, usize, &str)| {
        let value: usize =
            std::fs::read_to_string(settings.join(file)).ok()?.trim().parse().ok()?;
        let (name, remedy) = (file.replace('/', "."), needed.next_power_of_two());
        (value < needed).then(|| {
            format!("net.{name} is {value}, so with {peers} peers {harm}; raise it to {remedy} with `sysctl`")
        })
    };
    needs.into_iter().filter_map(shortfall).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn linuxs_defaults_suit_few_peers_and_each_shortfall_has_its_remedy() {
        let folder = tempfile::tempdir().unwrap();
        for (file, value) in
            [("core/rmem_max", "212992\n"), ("ipv4/neigh/default/gc_thresh3", "1024\n")]
        {
            let path = folder.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, value).unwrap();
        }
        assert_eq!([30, 400, 600].map(|it| of_network(folder.path(), it).len()), [0, 1, 2]);
        assert_eq!(
            of_network(folder.path(), 600)[1],
            "net.ipv4.neigh.default.gc_thresh3 is 1024, so with 600 peers the ARP table may overflow; \
             raise it to 2048 with `sysctl`"
        );
    }
}
