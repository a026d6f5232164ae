# The recorders did not vouch after a reboot and a change

Found by the seeded walk in `crates/lockstep/tests/service/walk.rs`, in one of two whole runs of CI. It is open, and no fix has been tried.

After the steps `Outage`, `Reboot` and `Edit`, the test gave up waiting until the recorders vouch. The cause is unknown, and may be in the product or in the test. The walk is unchanged, and is marked as expected to fail.
