#!/bin/bash
# t.sh LOGBOOKS BIN...: the mock on two cores, the commands on the two others
: > state; W=${W:-whole}
taskset -c 0,1 ${MOCK:-target/debug/examples/mock_country} $W/bundles state $1 > mock.log 2>&1 & mock=$!
trap "kill $mock" EXIT; shift
until grep -q ready mock.log; do sleep 0.3; kill -0 $mock || { cat mock.log; exit 1; }; done; sleep 1
TIMEFORMAT='%R/%U+%S'
for s in ${STATES:-calm late cut=dc1 late,cut=dc1}; do tr , ' ' <<<$s > state; sleep 0.3
 for c in ${CMDS:-status status,--json why,aspect_17 events}; do for L in "$@"; do
  printf '%-13s %-14s %-8s' $s $c $(basename $(dirname $L))
  for i in 1 2 3; do printf ' %s' $( { time taskset -c 2,3 $L ${c//,/ } --dir $W/bundles/client > out.$s.$c 2>&1; } 2>&1 ); done; echo "  $(wc -l < out.$s.$c) lines $(wc -c < out.$s.$c) B"
  [[ $PERF ]] && taskset -c 2,3 perf record -q -F 5000 -o perf.$s.$c $L ${c//,/ } --dir $W/bundles/client >/dev/null 2>&1
 done; done
done
