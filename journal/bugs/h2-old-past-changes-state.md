# H2: one old `past.bin` made the checker seal a wrong state

Found by model-run outside testing of 0.4.0. A host got `client/past.bin` back from before the last change. Its checker took the present model
from that file, and stored the older model's state as the run's checkpoint. The next `change` began from it, and saved a proceed aspect
that the model forbids. A client bundle or a run without the file exported only the last plan's ticks, and exited 0.

The file named no plan, and a missing one stood for an empty past. [H4](h4-files-not-tied-to-their-plan.md) has the fix. The host now
names the file and fetches its plan again, and a client refuses.

Test: `each_file_of_a_hosts_data_and_of_a_client_bundle_is_tied_to_its_plan`.
