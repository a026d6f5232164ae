# When a revocation is sure, and the last resort

## Problem

In 0.5.0, two of three keepers stored a revocation and two answered a host's question. Outside testing undid one with [one bad disk](bugs/k130-one-disk-undoes-a-revocation.md). `client` needed no keeper at all, so [a cut-off host obeyed a revoked copy](bugs/k37-cut-off-host-obeys-client.md).
The options below were argued, and only the chosen ones were built.

## When `revoke` may exit 0

| Option | Verdict |
|---|---|
| Two keepers, which check their entries and keep them in memory | This mends flipped bits, and is built. It does not help a keeper that restarts on an old image. |
| Two keepers, and a restarted keeper counts only once it has heard both others | This is safe. But a restart beside a dead host leaves the same evidence whether or not anything was revoked, so all desks would be locked out until that host is replaced. |
| All three keepers | Chosen. One of any two that answer then has it, with one disk lost. |

The price is an exit status of 1 while a keeper is down. The revocation still takes effect as it did before, so only the claim has changed.

## Who may command a host that lacks its keepers

| Option | Verdict |
|---|---|
| Any copy of `client`, for `stop` only | A stolen copy could stop every host that is cut off. |
| Only the host's own token | An operator would have to visit each machine, in the worst kind of outage. |
| Whoever has the authority | Chosen. It cannot be revoked, so there is nothing to ask. `bundles/client` finds it in the directory above, and sends the warrant that `change` already uses. That is good for one machine, so a stolen host learns nothing from it. |

A bundle with all rights counts two keepers even if they have not caught up. Otherwise a deployment that was begun with two of its three hosts would take no command from a copy of `client`. That is safe for one lost disk, since all three had the revocation.

Making `client` ask showed a race in `stop`: it ended the hosts that it knew before it ordered those that they had named, which then had no keepers. It now gives all orders first.
