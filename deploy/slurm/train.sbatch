#!/usr/bin/env bash
# Trains until the program has finished, through preemptions, time limits and requeues. Submit it again to resume.
#
#     sbatch --nodes 8 --gpus-per-node 8 --time 4:00:00 train.sbatch /shared/run-1 8 python train.py
#
# The arguments are a directory that all nodes share, the workers on each node, and the program.
#SBATCH --job-name=instep
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --signal=B:USR1@120
#SBATCH --open-mode=append
set -euo pipefail

if (($# < 3)); then
    echo "usage: sbatch train.sbatch SHARED_DIRECTORY WORKERS_PER_NODE PROGRAM..." >&2
    exit 2
fi
run=$(realpath --canonicalize-missing "$1")
workers=$2
shift 2
store=${INSTEP_SLURM_STORE:-file://$run/store}
coordinator=${INSTEP_SLURM_HOST:-$(hostname)}:$((20000 + SLURM_JOB_ID % 10000))
# The store has all that matters, so each start has a new ledger and new disks.
scratch_of_job=${TMPDIR:-/tmp}/instep-$SLURM_JOB_ID
scratch=$scratch_of_job/${SLURM_RESTART_COUNT:-0}
preempted=75

mkdir -p "$run"
[[ -s $run/token ]] || (umask 077 && head -c 32 /dev/urandom | base64 >"$run/token")

# Slurm kills the coordinator when this script ends, so the script must outlast the hosts' notice.
trap 'is_ended_by_slurm=1' TERM
# The warning of the time limit comes only to this script, which passes it on as the hosts' notice.
trap 'is_out_of_time=1; scancel --signal=USR1 "$SLURM_JOB_ID" || true' USR1
instep coordinator --listen "$coordinator" --dir "$scratch/coordinator" --store "$store" --token-file "$run/token" &
coordinator_pid=$!
stop_coordinator() {
    trap - EXIT
    kill $coordinator_pid 2>/dev/null || true
    wait
}
trap stop_coordinator EXIT
instep init --if-missing --join "$coordinator" --token-file "$run/token"

# shellcheck disable=SC2016  # Each node expands its own name.
srun --no-kill --kill-on-bad-exit=0 --wait=0 \
    sh -c 'exec instep run --name "$SLURMD_NODENAME" --dir "$0/$SLURMD_NODENAME" "$@"' "$scratch" \
    --join "$coordinator" --token-file "$run/token" --workers "$workers" --exit-code-on-notice $preempted \
    -- "$@" &
srun_pid=$!
# A signal ends a `wait` early.
while kill -0 $srun_pid 2>/dev/null; do wait $srun_pid || true; done
wait $srun_pid && code=0 || code=$?

# srun gives the highest of the hosts' codes, so a node that was lost earlier hides the others' notice.
if [[ -n ${is_out_of_time:-} ]] && ((code > preempted)); then
    code=$preempted
fi

# The disks could repair an incomplete store, so they are kept unless it is whole. Slurm starts no step after SIGTERM.
status=$(instep status --json --join "$coordinator" --token-file "$run/token") || true
if [[ $status =~ \"stored\":\ ?true && -z ${is_ended_by_slurm:-} ]]; then
    stop_coordinator
    timeout 30 srun --no-kill rm -rf "$scratch_of_job" || true
fi

# After SIGTERM, Slurm has requeued or cancelled the job already. After the warning of the time limit, it has not.
if ((code == preempted)) && [[ -z ${is_ended_by_slurm:-} ]]; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$code"
