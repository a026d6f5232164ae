# shellcheck shell=bash
# What the benchmarks share: their arguments, a scratch directory, and one run of a generated railway.
# They need jq.
#
#   SEED            of the model and the clocks (default: a fresh one, which is printed)
#   SECONDS_TO_RUN  how long the cluster runs (default 20)
#   FSYNC_MS        how much longer each fsync takes, as on a slow disk; it needs strace, and the right to attach it
#   LOCKSTEP        the binary (default: this checkout's release build, which is brought up to date)
#   TMPDIR          where the run goes (default: target/); it must be a real disk, or fsync is free
set -euo pipefail
export LC_ALL=C

fail() {
    echo "bench: $1" >&2
    exit "${2:-1}"
}

[[ ${1:--} != -* ]] || fail "usage: $0 KIND [CONTROLLERS] [plan options]" 2
kind=$1
shift
controllers=640
if [[ ${1:-} =~ ^[0-9]+$ ]]; then
    controllers=$1
    shift
fi
options=("$@")
seed=${SEED:-$((RANDOM << 15 | RANDOM))}
seconds=${SECONDS_TO_RUN:-20}
[[ $seconds =~ ^[1-9][0-9]*$ ]] || fail "SECONDS_TO_RUN must be a whole number above 0" 2
command -v jq >/dev/null || fail "jq is not installed" 2

root=$(cd "$(dirname "$0")/.." && pwd)
lockstep=${LOCKSTEP:-$root/target/release/lockstep}
[[ -n ${LOCKSTEP:-} ]] || cargo build --quiet --release --manifest-path "$root/Cargo.toml"

mkdir -p "${TMPDIR:-$root/target}"
work=$(mktemp -d "${TMPDIR:-$root/target}/bench.XXXXXX")
run_pid=
finish() {
    local code=$?
    if [[ -n $run_pid ]]; then
        kill "$run_pid" 2>/dev/null || true
        wait "$run_pid" || true
    fi
    if [[ $code -ne 0 && -e $work/run.log ]]; then
        tail -n 20 "$work/run.log" >&2
        echo "bench: failed on seed $seed; the files are in $work" >&2
    else
        rm -rf "$work"
    fi
}
trap finish EXIT

# Prints the path of one of the examples, which is built if the binary is this checkout's.
example() {
    [[ -n ${LOCKSTEP:-} ]] || cargo build --quiet --release --manifest-path "$root/Cargo.toml" --example "$1"
    echo "$(dirname "$lockstep")/examples/$1"
}

now_ms() { echo $((${EPOCHREALTIME/./} / 1000)); }

sleep_until() {
    local left=$(($1 - $(now_ms)))
    ((left <= 0)) || sleep "${left}e-3"
}

# Writes the railway, with this many ticks of inputs.
generate() {
    "$lockstep" generate "$kind" --controllers "$controllers" --seed "$seed" --out "$work" --ticks "$1" 2>"$work/run.log"
    echo "$kind, $controllers controllers, seed $seed${options[*]:+, ${options[*]}}"
}

plan() { "$lockstep" plan "$work/model.lus" --placement "$work/placement.csv" "${options[@]}" "$@"; }

status() { "$lockstep" status --dir "$work/run" --json || true; }

# Waits until a jq condition holds of the status. It gives up after 30 s in which no more nodes have come up, no more
# streams have begun, and the slowest stream has not moved.
await() {
    local most=-1 moved asked holds progress
    moved=$(now_ms)
    while true; do
        asked=$(now_ms)
        read -r holds progress < <(status 2>/dev/null | jq -rn "input | [($1),"'
            ([.nodes[].pid | values] + [.streams[].saved | select(. > 0)] | length) + ([.streams[].saved] | min)
        ] | @tsv' 2>/dev/null) || { holds=false progress=-1; }
        [[ $holds != true ]] || return 0
        kill -0 "$run_pid" 2>/dev/null || fail "the run ended early"
        ((progress <= most)) || { most=$progress moved=$(now_ms); }
        (($(now_ms) - moved < 30000)) || fail "no progress for 30 s while waiting for $1"
        # The status of a large run is dear, so asking takes at most a third of the time.
        sleep_until $((3 * $(now_ms) - 2 * asked))
    done
}

# Starts the run, and returns once every stream has saved a tick.
start() {
    began=$(now_ms)
    "$lockstep" run "$work/model.lus" --placement "$work/placement.csv" --dir "$work/run" \
        --seed "$seed" "${options[@]}" "$@" >"$work/run.log" 2>&1 &
    run_pid=$!
    await 'any(.streams[]; .saved > 0)'
    local first=$(($(now_ms) - began))
    await 'all(.streams[]; .saved > 0)'
    echo "first saved tick: $first ms, and $(($(now_ms) - began)) ms in every stream"
    [[ -z ${FSYNC_MS:-} ]] || slow_disks
}

# Delays the fsyncs of each recorder's committing thread. One strace for all nodes would set the rate.
slow_disks() {
    local pid
    for pid in $(status | jq '.nodes[] | select(.role == "recorder").pid'); do
        strace --attach="$pid" --quiet=all --output=/dev/null --trace=fdatasync \
            --inject="fdatasync:delay_exit=${FSYNC_MS}ms" &
    done
    sleep 2
    status | jq -e --argjson ms "$FSYNC_MS" 'all(.nodes[].disk.commit_ms | values; 2 * . >= $ms)' >/dev/null ||
        fail "strace could not slow the recorders down"
}

stop_and_verify() {
    "$lockstep" stop --dir "$work/run" >&2
    wait "$run_pid" || fail "the run failed"
    run_pid=
    "$lockstep" verify --dir "$work/run"
}

# In the run in this directory, round this tick. It is between the times at which recorders stored a stream's two ticks.
longest_gap() {
    "$lockstep" watch --dir "$1" --from $(($2 + 50)) --to $(($2 + 51)) >/dev/null
    "$lockstep" export --dir "$1" --times --from $(($2 - 20)) --to $(($2 + 50)) | awk -F, '
        NR > 1 { for (i = 3; i <= NF; i += 2) { if (last[i] && $i - last[i] > gap) gap = $i - last[i]; last[i] = $i } }
        END { print "longest gap " gap " ms" }'
}

# Prints a scan for `lockstep field`, with these members.
timed_scan() {
    local uptime
    read -r uptime _ </proc/uptime
    echo "{\"@taken_ms\": ${uptime/./}0${1:+, $1}}"
}
