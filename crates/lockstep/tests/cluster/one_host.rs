//! A deployment whose three recorders share a host.

use crate::fixture::sandbox;
use crate::support::eventually;
use volumes::Shelf;

#[test]
fn recorders_that_share_a_host_copy_each_others_volumes_from_their_first_start_on() {
    let site = sandbox();
    site.write(
        "hosts.toml",
        &format!("[[host]]\nname = 'only'\naddress = '{}.1'\n", site.subnet()),
    );
    site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --out bundles --random-inputs");
    let _host = site.spawn("host bundles/hosts/only");
    site.ok("begin --bundles bundles");
    site.await_more("bundles/client", 10);
    let cluster = deploy::Cluster::open(&site.path("bundles/client")).unwrap();
    let head = client::Archive::new(&cluster).seal(0.., &recorder::api::Seal::Plain).unwrap()[0];
    for seat in ["a", "b", "c"] {
        let shelf =
            Shelf::within(&site.path(&format!("bundles/hosts/only/data/recorders/rec-0{seat}")));
        eventually("the volume is copied", || shelf.read(head));
    }
}
