# A new flag in `--safe` alone escaped the refusal of a loop of flags

Found by a model-run reading of the code.

- **How it showed.** `plan` refused a railway whose flags could pass trains round. But it could be started without the flag, and given that flag by a change, a resume or a restore.
- **Cause.** A loop that runs already may go on, and only a new model or a new link's input counted as new. A resume made no check at all.
- **Fix.** A link is new unless its reader runs with the same output, safe value and flag. A resume makes the same check.
- **The same kind.** A change with no `--links` knew only its own area's links, and so missed a loop through a third area. It now takes the other links from `bundles`.
- **Test.** `so_is_a_loop_that_a_new_flag_alone_closes`.
