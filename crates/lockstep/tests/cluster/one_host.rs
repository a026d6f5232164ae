//! A deployment whose three recorders share a host.

use crate::fixture::sandbox;
use crate::support::{Background, Sandbox, eventually};
use volumes::Shelf;

fn bundled() -> Sandbox {
    let site = sandbox();
    site.write(
        "hosts.toml",
        &format!("[[host]]\nname = 'only'\naddress = '{}.1'\n", site.subnet()),
    );
    site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --out bundles --random-inputs");
    site
}

fn begin(site: &Sandbox) -> Background {
    let host = site.spawn("host bundles/hosts/only");
    site.ok("begin --bundles bundles");
    site.await_more("bundles/client", 10);
    host
}

#[test]
fn recorders_take_the_prune_that_release_0_4_left_on_their_bundles_shelf() {
    let site = bundled();
    Shelf::within(&site.path("bundles/hosts/only")).note_prune(5, &[]).unwrap();
    let _host = begin(&site);
    site.expect(2, "pruned below tick 5", "export --dir bundles/client --from 4");
}

#[test]
fn recorders_that_share_a_host_copy_each_others_volumes_from_their_first_start_on() {
    let site = bundled();
    let _host = begin(&site);
    let cluster = deploy::Cluster::open(&site.path("bundles/client")).unwrap();
    let head = client::Archive::new(&cluster).seal(0.., &recorder::api::Seal::Plain).unwrap()[0];
    for seat in ["a", "b", "c"] {
        let shelf =
            Shelf::within(&site.path(&format!("bundles/hosts/only/data/recorders/rec-0{seat}")));
        eventually("the volume is copied", || shelf.read(head));
    }
}
