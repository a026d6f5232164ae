# H18: with one abandoned disk, `run` and `export` spun for ever

Found by model-run outside testing of 0.4.0.

Reading a stopped zone offered each store its peers' chains once, before recovery. Recovery then set the abandoned store aside,
and the empty one in its place had no offer. So it could not skip to its peers' first entries, and asked for them without end. The
limit on idle rounds never came, since each question counted as progress.

A store now remembers its sources and its peers' heads while the zone is stopped, and mends itself again after it is set aside.
Recovery counts only answers that bring entries or evidence, so any other such loop ends with an error. It costs nothing.

`a_disk_that_is_set_aside_while_the_zone_is_read_is_filled_from_its_peers_volumes`, in `recorder/tests/disk/abandoned.rs`, did not
end before.
