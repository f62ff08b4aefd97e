#!/usr/bin/env bash
# One run of the named groups of figures in journal/runs/figures-pytorch.md. It needs 32 cores, and root for DiLoCo.
#     SEED=391 benchmarks/adapter/figures.sh drill small_trainers wide distilgpt2
set -uo pipefail
cd "$(dirname "$0")/../.." || exit
export PATH=$PWD/.venv/bin:$PWD/.tools/bin:$PATH
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT

# Runs Python on the nth eight cores.
on() { taskset -c "$((8 * $1))-$((8 * $1 + 7))" python "${@:2}" 2>&1; }

drill() {
    instep drill workloads/lumenfold-s3.toml --stand-in torch --set fleet.hosts=24 --set fleet.workers_per_host=1 \
        --set "seed=$SEED" --set "duration_s=${DURATION_S:-90}" --out "$out/drill" 2>&1 |
        grep -E '^(mean ms|members|steal|passed|failed|error)'
}
wide() { on 2 benchmarks/adapter/ddp.py wide --turns 1; }
distilgpt2() { python benchmarks/adapter/ddp.py distilgpt2 --turns 1; }
trainers() {
    for framework in 0:transformers 1:lightning 2:accelerate; do
        on "${framework%:*}" benchmarks/trainers/step_time.py --frameworks "${framework#*:}" --sizes "$1" | tail -n 1 &
    done
    wait
}
small_trainers() { trainers small; }
large_trainers() { trainers large; }
capped() { on 3 benchmarks/trainers/thin_links.py run "$out/curve" --mbit 12 --compute-ms 200 "$@" | grep -v INFO | tail -n 2; }
diloco() { capped --steps 400 --local-steps 100; }
plain_averaging() { capped --steps 100; }

for group; do "$group"; done
