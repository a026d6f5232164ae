# K161: an upgrade on a full disk locked the drivers out

Found by model-run outside testing of 0.5.0.

- **How it showed.** A wired host with a full disk restarted, no driver could join, and `upgrade --stop` exited 0.
- **Cause.** Each start must replace `field.json`, and that took a block.
- **Fix.** If the file cannot be written, the catalogue goes beside the ports, and a symbolic link takes its name. A short link takes no block. This covers any start, and a host that comes from a release which set no room aside. A reserved file would have done neither. The upgrade also checks that the drivers are back (K160).
- **Test.** `drivers_join_a_host_that_starts_on_a_full_disk`.
- **Cost.** A disk with no free inode still locks drivers out, and the upgrade then exits 1.
