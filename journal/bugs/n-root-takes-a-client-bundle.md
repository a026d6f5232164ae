# One `sudo lockstep status` after a change took a client bundle from its owner

Found by model-run outside testing during the fixes. Any command fetches a new plan into its bundle, as private files of whoever runs it. After root's, every command of the owner failed.

Root now gives those files to the bundle's owner before the switch.

No test in the project shows it, since that takes root. It was checked with the outside script, with and without root's command.
