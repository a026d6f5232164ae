# An area's links stay down after a change or a replacement is undone

It is open, and is a cost of [shutting former hosts out](../who-speaks-for-an-area.md#wrong-guesses).

- **How it shows.** A change retires the host of a linked output, and all of that area's hosts are then put back. The area runs, and its neighbour's links stay fallen.
- **Cause.** The neighbour keeps the signed retirement, and the hosts that were put back have no later list to show it. A stolen host would show it no less.
- **What was done.** The area's next change signs a list that replaces the last. We have tried nothing that needs no such step.
- **Test, expected to fail.** `the_links_of_a_retired_host_return_once_its_area_is_put_back`. An undone replacement has none.
