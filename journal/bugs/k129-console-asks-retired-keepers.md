# K129: a revoked bundle read through a console whose first keepers were retired

Found by model-run outside testing of 0.5.0.

- **How it showed.** After changes had moved a deployment to new hosts, a revoked token got 200 for every read, and kept its streams.
- **Cause.** The console's warden kept the plan of its start, and let reads through when nobody answered.
- **Fix.** The console gives its wardens the present plan every second, also with no caller. While the keepers are silent it asks other hosts. Refusing reads then was rejected, since `status` is needed most in that outage.
- **Test.** `a_console_whose_first_keepers_have_been_retired_hears_of_a_revocation`.
- **Cost.** An idle console asks three hosts of each area once a second.
