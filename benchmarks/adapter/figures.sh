#!/usr/bin/env bash
# One run of the named groups of figures in journal/runs/figures-pytorch.md, each alone. It needs 32 cores, and root for DiLoCo.
#     SEED=391 benchmarks/adapter/figures.sh drill small_trainers wide distilgpt2
set -uo pipefail
script=$(realpath "$0")
cd "$(dirname "$script")/../.." || exit
export PATH=$PWD/.venv/bin:$PWD/.tools/bin:$PATH
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT

drill() {
    instep drill workloads/lumenfold-s3.toml --stand-in torch --set fleet.hosts=24 --set fleet.workers_per_host=1 \
        --set "seed=$SEED" --set "duration_s=${DURATION_S:-90}" --out "$out/drill" 2>&1 |
        grep -E '^(mean ms|members|steal|passed|failed|error)'
}
profiled_drill() { benchmarks/adapter/phases/run.sh "$script" drill; }
blocks() { benchmarks/adapter/phases/run.sh python benchmarks/adapter/ddp.py blocks --turns 1; }
wide() { python benchmarks/adapter/ddp.py wide --turns 1; }
distilgpt2() { PHASES_WINDOW=4 benchmarks/adapter/phases/run.sh python benchmarks/adapter/ddp.py distilgpt2 --turns 1; }
small_trainers() { python benchmarks/trainers/step_time.py --sizes small; }
large_trainers() { python benchmarks/trainers/step_time.py --sizes large; }
capped() { python benchmarks/trainers/thin_links.py run "$out/curve" --mbit 12 --compute-ms 200 "$@" 2>&1 | grep -v INFO | tail -n 2; }
diloco() { capped --steps 400 --local-steps 100; }
plain_averaging() { capped --steps 100; }

for group; do "$group"; done
