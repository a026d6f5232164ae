# A command was latched up to 1.2 s after its time-out

Found by model-run outside testing.

- **Cause.** The time-out began after `set` had waited for silent hosts, or a console for the keepers of revocations.
- **Fix.** `set` takes the time before it opens its bundle. A server takes the time at which the request reached its kernel, so a pause of the console counts too.
- **Not taken.** The kernel's time of the process's start is that of its `fork`. A shell that ends with `exec lockstep set` would have spent the time-out already.
- **Cost.** A time-out that is shorter than those waits now fails.

Test: `a_commands_time_out_counts_the_waits_before_it_is_sent`.
