# `status` takes over its second if hosts return while it waits

Found by model-run outside testing. It is mended for the path that we know.

- **How it showed.** Three recorded runs each had one `status` of 1.3 to 1.8 s. A script that brings hosts back during the call got up to 1.15 s in both its runs, and 0.92 s without that.
- **Cause.** By reading, the waits for hosts that return add up. The call of 1.8 s, beside a killed `repair`, was not reproduced.
- **Test.** `servers_that_return_in_turn_do_not_stretch_a_survey_beyond_a_second`. Each answer gave the silent servers 200 ms more, with no bound. We have not shown that the recorded calls took that path.
- **Fix.** After 700 ms an answer gives only 100 ms more, which a slow asker's dense answers still renew. A plain deadline would call live hosts silent whenever the asker itself is slow.
