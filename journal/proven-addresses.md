# Reaching hosts by name, and naming versions

## The problem

Model-run outside testing stalled a railway with a second, dead address in one name, and with hosts of both address families. The medium took the lowest address of each answer, and sent only in its own family.
With three hosts in network namespaces, we then tried the other ways in which a look-up fails.

| Fault | Before |
|---|---|
| The names are gone, and the hosts restart | No host answered `status`. |
| The name service hangs | The same, with "no answer in time". `change` failed. |
| Names lead to other machines | The same. |
| A name has only an IPv6 address | Its host did not listen there. |

## Options

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Keep the last answer on disk | A wrong answer would replace it. |
| Answer to a datagram's source | Relays and recordings make the source untrustworthy, and it does nothing for a first contact. |
| Rotate through the addresses while a link is silent | Both ends can rotate past each other, and a host that was only down is found late. |
| Send to all addresses | Datagrams are what a small machine has least of. |
| Race the addresses over TLS, store the winner, and have media follow | Chosen. Supervisors already greet silent neighbours, and a certificate proves the machine. The medium's loop is unchanged. |

The race must include the TLS handshake, or a wrong machine that accepts the connection wins it. With that alone, a planned move would have stalled until the old address was found dead, which it did not before.
So supervisors also follow their neighbours' names. At first they followed only names that were already proven. A `change` then failed while the name service hung, since no host had ever called itself. One file for all names would need a lock among a host's processes, so each name has a file.

With the change, all four faults left the railway healthy, and a `change` went through while the name service hung. A host whose address changed without notice was silent for about 2 s.

Refusing mixed families was considered. But no peer looks at a datagram's source, so a socket of the peer's family is all that they need.

What is left: an address that passes TCP and not UDP is kept. A host with a full disk cannot store a neighbour's new address, so its media do not follow that move.

## Versions

A reply in postcard from another version failed with "Found a bool that wasn't 0 or 1", and could as well have been misread. Every reply now has its version in a header, and a missing header means an earlier version.
Refusing all calls between versions would keep a new binary from stopping old hosts. So only packed replies are refused, and other errors gain the version. Two builds with one version number are not told apart.
