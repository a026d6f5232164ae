# Readers of history must not slow the streams

On 42 rented one-core machines, nearly all lamps once fell while a client ran `export` and `verify`. Nothing was recorded but that, so the cause of that
one incident is unproven. Two causes with the same symptom were found on one machine.

## Finding the causes

Each trial is `lockstep-bench run junctions --controllers 190 --hosts 6 --pin --warm-up 35 --seconds 15`, on an idle machine with 32 AMD EPYC cores. Each host has one core, and
the busiest uses 0.5 to 0.7 of it. Old and new ran in turn on the same three seeds. Every value equalled the reference.

| Clients | Age p99 before, ms | Hz | Takeovers, falls | Age p99 after | Hz | Takeovers, falls |
|---|---|---|---|---|---|---|
| None | 207, 218, 210 | 49.9 | none | 236, 203, 217 | 49.9 | none |
| Eight at once, on other cores | 210, 214, 210 | 49.9 | none | 235, 208, 204 | 49.8 to 49.9 | none |
| `export`, `verify` and `backup` on a host's core, each in its own session | **391, 493, 440** | 48.9 to 49.5 | 32 in each run; 0, 4, 1 | 253, 211, 209 | 49.9 | none |
| Those three on other cores, with all traffic through one queue of 300 Mbit/s | **295, 317, 335** | 48.7 to 49.3 | none | 235, 220, 218 | 49.8 to 49.9 | none |

The queue is `tc qdisc add dev lo root tbf rate 300mbit burst 128k latency 400ms`, in a network namespace.

**The first guess was wrong.** A recorder unpacks history for clients on two threads of normal priority, which looked like the cause. But eight clients added 0.16 of a core to the busiest host, and
nothing to the ages. Those threads compete with some sixty other processes, and get only their share. Moving them to the lowest priority was written, is in the
figures above, and was dropped, since there was no harm for it to mend.

**The second guess nearly was.** Clients on a host's own core also did little at first: 207 ms for 199. They had been started in the hosts' session. Linux shares a core equally among
sessions, or among services under systemd, and only then among their processes. So one client in an operator's login gets half of the core, against the whole host.

**Long replies queue in front of datagrams.** An answer has up to two million values, and TCP sends it as quickly as the link allows. Two recorders of the zone do so at once, which is a quorum.

## Options

| Option | Verdict |
|---|---|
| `nice` or `SCHED_IDLE` for clients | Not built. It has no effect across sessions, although the manual advised it. |
| Real-time priority for nodes | Not built. It needs a privilege, and an overloaded host would lock its operator out. |
| Pauses between pages of history | Not built. Reading the model and replaying on several threads would escape them. |
| A CPU timer whose signal makes the running thread rest | **Chosen.** It covers the whole process, in any session. It alone acts in the third row. |
| Smaller answers | Not built. Each costs a round trip, and volumes and logs would each need the same. |
| `SO_MAX_PACING_RATE` for every reply over 128 KiB | **Chosen.** It is one call in the one server, and covers reads, watches, volumes and catching up. It alone acts in the fourth row. |

Both apply only below 16 cores, and the first only where a host runs. Peers get four times a client's rate, since a recorder that catches up must outrun its zone's logs.

## The final code

It was measured again, on three new seeds, without the recorder's low priority and with the peers' limit.

| Clients | Age p99 before, ms | Hz | Takeovers, falls | Age p99 after | Hz | Takeovers, falls |
|---|---|---|---|---|---|---|
| On a host's core | 438, 441, 500 | 47.8 to 48.9 | 32 in each run; 1, 0, 66 | 190, 206, 217 | 49.8 to 49.9 | none |
| Through the queue | 310, 282, 325 | 49.0 to 49.6 | none | 195, 197, 209 | 49.9 | none |

The peers' limit made no difference that could be measured. Twelve hosts came back through the queue after 4 s, with gaps of 70 to 145 ms before and 80 to 125 after. It is kept for a recorder that has been
away for hours, whose volumes are replies of the same kind as a backup's. That case was not run.

## The price

Reading 50 s of history from one-core recorders takes 1.7 s for `export` where it took 0.3, and 3.6 s for `verify` and `backup` where they took 0.5 and 0.6. On a host's own core they take 2.6, 6.6 and 6.8 s, where they took 0.5, 0.8 and 0.8.

The limits are for each process and each connection, so a dozen readers at once could still do harm. Other programs on a host's machine, `plan` and `bundle` among them, are not limited.
