#!/usr/bin/env bash
# Runs a command, and then prints the mean of the phases that `sitecustomize.py` has timed in its workers.
set -uo pipefail
PHASES=$(mktemp)
export PHASES
trap 'rm "$PHASES"' EXIT
PYTHONPATH=$(dirname "$(realpath "$0")") "$@"
tr / ' ' <"$PHASES" | awk '
    { for (i = 1; i < NF; i += 3) { name[i] = $i; wall[i] += $(i + 1); cpu[i] += $(i + 2) } }
    END { for (i = 1; i in name; i += 3) printf "%s %.1f/%.1f ", name[i], wall[i] / NR, cpu[i] / NR; print "" }'
