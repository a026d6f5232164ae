# A new era gave the leads back to a host that was switched away

Found by model-run outside testing.

- **How it showed.** After two recorders had restarted, the host led again for good, with `status` healthy.
- **Cause.** Each era begins with the homes as leaders. The mark only kept a home from asking.
- **Fix.** A home that is kept away, and leads in another era than it last stood by in, resigns once after half a second. We rejected resigning whenever such a home leads: a standby that has just failed with a paused feeder would be elected again, and stall the streams each time. Having the recorders elect the last writer would spare the half second, but changes how every era opens.
- **Test.** `a_home_that_is_kept_away_gives_up_the_lead_of_a_new_era_and_keeps_that_of_an_election`.
- **Cost.** Such a home still leads for half a second, and one that is faulty and not switched away for about 2 s.
