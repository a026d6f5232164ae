# A country on real machines

## The question

The country has run only in the simulator, and 1,250 controllers with standbys do not fit on 32 cores beside anything else. Does a quarter of it hold 48.5 Hz with no fall on its own 100 machines,
with the real delays between eight sites and 0.1% loss? What happens when a data centre is cut off, and how long do the operator's commands take? The whole country is worth its 900 cores only once the quarter holds.
