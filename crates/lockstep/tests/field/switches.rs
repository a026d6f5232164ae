//! A `switch` to a standby whose watch has been broken.

use crate::sensors::Sensors;
use crate::support::{Sandbox, eventually};
use crate::tracks;
use deploy::api::Action;
use field::LEASE;

const SWITCH: &str = "switch --dir b/client --host h4 --away";
const HANDED: &str = "handed 1 controller to standbys";

#[test]
fn a_rebooted_standby_gets_the_lead_in_a_stall_and_latches_the_train_that_it_has_missed() {
    let site = Sandbox::new();
    let [_h1, h2, _h3, _h4] = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let [home, standby] = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["post"]);
    drop(h2);
    standby.into_iter().for_each(|it| _ = it.end());
    // It is the only train, so no other can stand in for it.
    home[0].see_train();
    std::thread::sleep(2 * LEASE);
    let _h2 = site.spawn("host b/hosts/h2");
    let standby = tracks::drivers(&site, "h2");
    eventually("the standby has started, and takes the lead", || {
        String::from_utf8(site.output(SWITCH).stderr).unwrap().contains(HANDED).then_some(())
    });

    site.order("b/client", Action::Resume, "post");
    // A busy machine may take the lead back at any time.
    let [busy, quiet] = eventually("the standby saves ticks", || {
        site.output(SWITCH);
        let leads = || site.node("b/client", "hut").filter(|it| it["host"] == "h2");
        leads()?;
        let occupied = tracks::occupied_since(&site, before);
        leads().map(|_| occupied)
    });
    assert!(busy > 0, "the train was missed");
    let longest = [home, standby].map(|it| it.map(Sensors::end).into_iter().max().unwrap());
    assert!(
        (busy, quiet) == (1, 0) || longest[0].max(longest[1]) > LEASE,
        "{busy} and {quiet} ticks"
    );
}
