//! A deployment that goes on from a backup, beside data from a change that came after that backup.

use super::{PLAN, await_word, change, copy, cut_power, deployment};

#[test]
fn a_restored_deployment_begins_over_data_from_a_later_change_and_repairs_a_host_that_gets_that_data_back()
 {
    let mut it = deployment();
    it.ok("backup --dir client --out backup");
    change(&it);
    it.await_health();
    cut_power(&mut it, 1..=4);
    (1..=2).for_each(|host| copy(&it, &format!("data-h{host}"), &format!("old-h{host}")));
    std::fs::remove_dir_all(it.path("bundles")).unwrap();
    it.ok(&format!("bundle {PLAN} --hosts hosts.toml --from backup --out bundles"));
    it.copy("bundles/client", "client");
    (1..=4).for_each(|host| it.install(host));
    it.ok("begin --bundles bundles");
    it.await_more(25);
    it.await_health();

    for (host, part) in [(1, ""), (2, "/recorders")] {
        let saved = it.ok("export --dir client sum");
        cut_power(&mut it, [host]);
        copy(&it, &format!("old-h{host}{part}"), &format!("data-h{host}{part}"));
        it.start(host);
        await_word(&it, host, "abandoned-1 is from a change that was undone");
        it.await_health();
        assert!(it.ok("export --dir client sum").starts_with(&saved));
    }
    it.ok("verify --dir client");
}
