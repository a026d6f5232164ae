# A5: the counts of `status` and `export` fell

Known before as K8, and allowed by the manual as "a tick or two". Model-run outside testing of 0.4.0 made it 14 ticks: with some datagrams cut,
one recorder alone hears both receipts of a commit. Its count was given, and once it died the other two gave a lower one.

A count is a register that is read from a quorum, and the read lacked its second half. It must be no lower than the best of two answers, and it
must be known to two recorders before it is given.

- `status` gives the middle one of three answers. With two, it takes the higher, and asks again for up to 400 ms until both have reached it. If they
  have not, the count is null.
- `export` must have all that is saved, so it takes the highest, and waits until two have reached that. After 5 s it fails.
- `watch` shows what any one recorder knows, so a resumed cursor may be ahead of a true count. It used to call that a loss. It now does so only
  if the count can rise no more, or rises and is still lower by the word of all three. My first rule asked only that it rises, but so does the count
  of two recorders of which one is catching up.

I did not make recorders pass their marks on by another path. That would shorten the window, and a read would still need this.

It costs `export` one more question to each zone, and `status` another while a recorder is away. With all three up, `status` may be a tick lower than
before. While one recorder alone knows of the last ticks, `export` fails where it used to answer.

`tests/cluster/counts.rs` shows it. These counts could still be [behind a `watch`](n-counts-behind-a-watch.md), whose fix has replaced the first two rules.
