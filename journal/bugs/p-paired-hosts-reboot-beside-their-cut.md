# Paired hosts that reboot beside their cut link stall every stream

Found by model-run outside testing of the fix of K158. It is open, and has no test yet.

Two hosts stand by for each other, the link between them is cut, and both reboot. No stream moved in 6 of 6 runs, which were watched for up to 50 s. The cause has not been found.
