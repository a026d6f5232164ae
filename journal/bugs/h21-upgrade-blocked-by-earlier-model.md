# H21: a run of 0.3.0 could not be upgraded if an earlier model of it was now refused

Found by model-run outside testing of 0.4.0. Earlier models are replayed at an upgrade, and were read by the new rules, which refuse what a prover misreads. No option
reached them. They are now [read as their release did](h10-upgrade-changes-meaning.md), and the refusal is shown as a warning. At first that broke the script's control:
a text that is no longer refused could no longer be restated. It can again, and the new words are read by the old rules, so that they change no first value.

Test: `an_upgrade_reads_earlier_models_as_their_release_did`, in `crates/lockstep/tests/meanings.rs`.
