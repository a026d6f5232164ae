# What an upgrade hands over

A host that restarted for an upgrade knew no more than after a reboot. So a second fault in that moment [stalled its zone until it was over](bugs/k40-fault-during-an-upgrade.md). The proof that was missing is the recorder's
footprint, which already lets a recorder that has crashed go on beside one peer.

| Where the footprint could wait | Verdict |
|---|---|
| A file in `/dev/shm` that outlives the supervisor | Rejected. Offline recovery commits without moving it, so a later restore could match it. |
| The store, tied to the boot id | Rejected. It would be restored with the disk. |
| An inherited `memfd` | It works, but needs an unsafe claim of a raw descriptor, and the number still has to travel. |
| The environment, tied to the process id | Chosen. An `exec` keeps the id, and nothing else does. It is 16 bytes for each recorder. |

The log has gained no rule. To the recorder, the upgrade is a crash of its own process.

- The footprints are read after the recorders have been reaped. An earlier copy would match an older store.
- Only the process's first start uses them, and only under the same plan and protocol.
- The copy has another name until the recorder has opened its store, since the footprint's existence tells the host that it has.

With the footprint alone the stall would last 4 s: the host waits 2 s for its neighbours' greetings, and the recorder 2 s for its third peer. The first wait guards against a missed change, which a host that ran a moment ago cannot have
had, any more than a host that kept running. The second only prefers the ordinary start, and the model check has always run with no wait at all. So after an upgrade the host does not wait, and the recorder waits 150 ms.
