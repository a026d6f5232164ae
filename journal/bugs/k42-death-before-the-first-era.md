# K42: `repair` cannot mend a death before a zone's first era

Open. Found by model-run testing of the repair guide, before 0.5.0.

- **How it showed.** A host was killed straight after `begin`, and 4 of 10 walks never repaired.
- **Cause.** A repair is a change, and a change ends an era. A zone's first era needs all three recorders, so there is none to end.
- **Why it stays.** We looked for a way to open that era with two recorders, and built none. The two cannot tell these histories apart:

| | The third recorder | The two that answer |
|---|---|---|
| 1 | It died before the first era. | They have never served. |
| 2 | It has served, has saved ticks, and is dead or cut off. | Both have been put back to images from just after `begin`. |

In the second, a new first era would give saved ticks second values. It is the evidence of [a host that dies in a power cut](../../docs/internals/two-recorders.md), and only the third machine or a person can tell. No tick has been saved in the first,
so no train runs on it yet, and the person who gave `begin` is there.

`status` says of both waiting recorders to start the host that is down, on an empty disk if need be, or to `replace` it.

- **Test, expected to fail.** `a_host_that_dies_before_its_zones_first_era_is_repaired`.
