# Named operators

## Problem

One shared bundle both set routes and stopped the railway. No event said who had used it, and a lost copy meant a new deployment.

## Where the rights are

| Option | Verdict |
|---|---|
| A list on every host | `issue` would need the hosts, and a host with an old disk would have old rights. |
| Only in the console | A `lockstep` command would pass it by. |
| In a client certificate | A console cannot pass a certificate on, so it would need every right itself. A railway's areas also have different authorities. |
| In a signed pass, which is part of a token | Chosen. A token for one prefix and three commands has 223 bytes, and the console needs no right of its own. |

## A host that has missed a revocation

| Option | Verdict |
|---|---|
| Gossip alone, as for replaced hosts | A returning host would take a `stop` in its first moments, and a host that is cut off for as long as that lasts. |
| Passes that expire | They need clocks that agree, and a desk would lose its rights whenever renewal failed. |
| Each host renews a lease from its keepers every second | It is as safe as the next, and costs traffic while nobody gives a command. |
| A server asks its keepers when a command comes | Chosen. |

Only the last was built. Its price is that a named bundle gives no command to a host that lacks two of its keepers. A `set` could not be committed then anyway. `client` is exempt, as the last resort.

The question costs nothing that shows on loopback. These are whole `lockstep set` commands on four hosts, in three alternating rounds of five. The named bundle paused for over a second each time, so that every command asked the keepers.

| Bundle | Median of each round, ms | Worst, ms |
|---|---|---|
| named | 50, 59, 53 | 72 |
| `client`, with no pause | 60, 55, 65 | 70 |

Between sites it adds one round trip, or three on a new connection. That was not measured.

## What the trials found

- With a revoked bundle, `status` said that no host answers, and `switch` that a standby is down. Opening a bundle now fails with the hosts' own message.
- The event of a `set` came from its client, so a client could leave it out. The feeder's supervisor now follows such a command up.
- A revocation by the time of issue would have put dates into a decision, and one by name alone would have used the name up. Generations do neither. `revoke` always takes one more generation than it knows of, since another copy of the bundles may have issued it.

## What a second test from outside found

Each host ran in a network namespace of its own, and was cut off by taking its link from the bridge.

| Finding | Cure |
|---|---|
| A keeper was cut off during a `revoke`. Another lost its disk, and the third was then cut off. The first two took the revoked bundle's command, since a round of questions counted as catching up even if nobody answered. | An empty or restored disk counts only after both other keepers have answered. Asking that at every start would have locked all desks out after a power cut that one keeper did not survive, so a file marks a whole set. |
| `revoke` did not tell the new hosts of a change under way. They asked only every 4 s, and the change might retire all who knew. | It tells them too. |
| A rename could bring an input under another desk's rights. | `change` refuses that, as it does for sensors and lamps. |
| The right to `upgrade` could stop the railway, through `--stop`. | That needs `stop` too. |
| `change` and `prune` had no name on record. | `--as BUNDLE`. A name in each step was not built, since a limited bundle's questions to the keepers would then lie inside the gap of a change. |
