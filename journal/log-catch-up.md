# Catching up without an epoch history

## Problem

A recorder must switch to a new epoch's log in one durable step, or a half-copied log could outrank
a complete one. But a recorder on an empty disk may have gigabytes to copy. And it must find where
its log parts from a peer's without comparing entries, since a store may have rewritten old ones
without their snapshot pieces.

## Where two logs part

| Option | Cost |
|---|---|
| Keep each epoch's first index, as Neon's safekeepers do | grows with every restart, and a writer would have to read it back through cells |
| Tag each entry with its epoch, as Raft does | 9 bytes or more on entries of tens of bytes |
| Keep one number: how many entries are known to be committed | the unsettled tail travels again after a change of epoch |

The third was built; the others were only weighed. Every later epoch has the settled entries, so a
copy can always begin there. The tail that repeats is normally one commit long, because the writer's
cells carry its own count. In the test of a recorder that misses 6,000 entries and a change of
epoch, at most 100 more are written. The metadata is the same size after any number of restarts, so
a start reads no entries but the replay: under 30, after a run of 50,000.

The settled length goes to disk with the log's next change and never causes an fsync in steady
state. It is stored at once only when the recorder shows no receipt, since receipts could not then
bring it back. This has a trap: the stored number lags. The recorder's readers first took it from
the store, and a finished stream showed one tick too few (0134013). They must ask `servable`.

## A long copy

**Staging** writes the new entries beyond the log's end, holds the overlap in memory, and switches at
the end. It keeps the rule to the letter. But the store must then overwrite in mid-log, and a
restart begins the copy again. It was not built.

**A partial log** was. If an entry beyond a recorder's log is committed, it was committed without
this recorder, so both peers hold a better log and this one is no longer needed. It may be cut back
to its settled entries and extended piece by piece, while it counts as no log at all. The store needs
only "truncate and append", memory is bounded by one reply and the unsettled tails, and a copy that
is killed goes on where it stopped.

That departs from "one durable step", so both conditions have a test in the
[model check](log-model-check.md). A log that makes way before it is outrun leaves a zone that cannot
be recovered, and a partial log with a rank loses a committed entry.

## What went wrong

The argument above is about safety, and it held. Both errors were in getting *out* of the partial
state when the source's disk is lost. The copy then goes beyond every log that is left. If its epoch
was later, it refused them all, and the merge never ended. If it was only longer, it came out of
recovery longer than the other two. Now a merge first cuts such a copy back to its settled entries.

The first version asked one peer for every log. With default replies nobody would have noticed, but
with one-entry replies a recorder gained so slowly on three busy logs that six seeds ran out of time.
The two peers now share the logs:

| Filling an empty disk with 160,000 entries in 8 logs | Simulated triggers |
|---|---|
| One peer (ec18ae5) | 14 |
| Both (37f8b73) | 8 |
