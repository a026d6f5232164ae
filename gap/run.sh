#!/bin/bash
# run.sh BINDIR NAME controllers hosts changes
d=$PWD/../gap-out-$2; rm -rf $d $PWD/../gap-$2.trace
GAP_TRACE=$PWD/../gap-$2.trace $1/lockstep-bench run junctions --controllers ${3:-80} --hosts ${4:-4} --changes ${5:-4} --seconds 2 --warm-up 4 --seed 1 --out $d > $PWD/../gap-$2.log 2>&1
grep -i -E "^ *(calm|change [0-9]+)  |^change:|^values|error" $PWD/../gap-$2.log | tr -s " " | cut -c1-100
gap/gap.py $PWD/../gap-$2.trace
