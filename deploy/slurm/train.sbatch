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
notice_mark=$run/notice-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
# The nodes that were last seen in the unfinished job, and the prefix of the marks of those whose programs have ended well.
last_nodes=$run/nodes-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
success_mark=$last_nodes.done

mkdir -p "$run"
[[ -s $run/token ]] || (umask 077 && head -c 32 /dev/urandom | base64 >"$run/token")

job_status() {
    timeout 10 instep status --json --join "$coordinator" --token-file "$run/token" 2>/dev/null || true
}

# Whether this field of the job's status is true. The status may be given too.
job_is() {
    [[ ${2-$(job_status)} =~ \"$1\":\ ?true ]]
}

# Notes the nodes in this status, if the job is still training.
note_nodes() {
    if job_is leading "$1" && ! job_is recovering "$1" && ! job_is finished "$1"; then
        { grep -o '"name": *"[^"]*"' <<<"$1" || true; } | cut -d '"' -f 4 >"$last_nodes.new"
        mv "$last_nodes.new" "$last_nodes"
    fi
}

# A node that was lost during training is no failure. One that was lost later may have been saving the model.
have_last_nodes_succeeded() {
    [[ -s $last_nodes ]] || return 1
    while read -r node; do
        [[ -e $success_mark.$node ]] || return 1
    done <"$last_nodes"
}

# Slurm doesn't requeue a job that reaches its time limit. So if a host outlasts the warning, this does, shortly before.
timer_pid=
# shellcheck disable=SC2329  # A trap calls it.
start_timer() {
    {
        sleep 90 &>/dev/null
        job_is stopped || scontrol requeue "$SLURM_JOB_ID"
    } &
    timer_pid=$!
}
stop_timer() {
    [[ -z $timer_pid ]] || kill "$timer_pid" 2>/dev/null || true
}
# Slurm kills the coordinator when this script ends, so the script must outlast the hosts' notice.
trap 'is_ended_by_slurm=1; stop_timer' TERM
# The warning of the time limit comes only to this script, which passes it on as the hosts' notice.
trap 'is_out_of_time=1; stop_timer; start_timer; scancel --signal=USR1 "$SLURM_JOB_ID" || true' USR1
instep coordinator --listen "$coordinator" --dir "$scratch/coordinator" --store "$store" --token-file "$run/token" &
coordinator_pid=$!
stop_coordinator() {
    trap stop_timer EXIT
    kill $coordinator_pid 2>/dev/null || true
    wait $coordinator_pid || true
}
trap 'stop_timer; stop_coordinator' EXIT

# A first start fails soon if the store is wrong. A requeued job waits for its store, as it would while training.
init_timeout=$((${SLURM_RESTART_COUNT:-0} > 0 ? 365 * 86400 : 60))
# Gives the coordinator a command. It runs in the background, since a command in the foreground delays the traps.
operate() {
    instep "$@" --join "$coordinator" --token-file "$run/token" &
    local pid=$!
    while kill -0 $pid 2>/dev/null; do
        if [[ -n ${is_out_of_time:-}${is_ended_by_slurm:-} ]] || ! kill -0 $coordinator_pid 2>/dev/null; then
            kill $pid 2>/dev/null || true
        fi
        sleep 0.1 || true
    done
    wait $pid
}
exit_if_interrupted() {
    [[ -n ${is_out_of_time:-}${is_ended_by_slurm:-} ]] || return 0
    [[ -n ${is_ended_by_slurm:-} ]] || scontrol requeue "$SLURM_JOB_ID"
    exit $preempted
}
if ! operate init --if-missing --timeout $init_timeout; then
    exit_if_interrupted
    exit 1
fi

# The store remembers a stop. Submitting the job lifts it, and a requeue doesn't. A leader that doesn't answer in a minute
# may need the hosts' disks, so they are started all the same.
if ((${SLURM_RESTART_COUNT:-0} == 0)); then
    operate resume --timeout 60 >/dev/null || true
else
    for _ in {1..300}; do
        job_is recovering || break
        exit_if_interrupted
        sleep 0.2 || true
    done
    if job_is stopped; then
        echo "the job was stopped before Slurm requeued it. Submit it again to go on" >&2
        exit 0
    fi
fi
exit_if_interrupted

{
    while sleep 2 && kill -0 $coordinator_pid; do
        note_nodes "$(job_status)" || true
    done
} &>/dev/null &
watcher_pid=$!

# One host that was killed hides the others' codes from srun, so each leaves a mark if it has left on a notice, or with 0.
# shellcheck disable=SC2016  # Each node expands this.
task='
dies_with_task="setpriv --pdeathsig KILL"
$dies_with_task true 2>/dev/null || dies_with_task=
$dies_with_task instep run --name "$SLURMD_NODENAME" --dir "$1/$SLURMD_NODENAME" --exit-code-on-notice "$2" "${@:5}" &
host=$!
trap "kill -TERM $host" HUP TERM USR1 USR2
while kill -0 $host 2>/dev/null; do sleep 0.2; done
wait $host
code=$?
((code != $2)) || touch "$3"
((code != 0)) || touch "$4.$SLURMD_NODENAME"
exit $code'
srun --no-kill --kill-on-bad-exit=0 --wait=0 \
    bash -c "$task" instep-host "$scratch" $preempted "$notice_mark" "$success_mark" \
    --join "$coordinator" --token-file "$run/token" --workers "$workers" -- "$@" &
srun_pid=$!
# Bash's `wait` loses a child's status if a trapped signal comes with it, so a child is waited for only once it is gone.
while kill -0 $srun_pid 2>/dev/null; do sleep 0.2 || true; done
wait $srun_pid && code=0 || code=$?

if [[ -e $notice_mark ]] || ((${is_out_of_time:-0} && code > preempted)); then
    rm -f "$notice_mark"
    code=$preempted
fi

# A host that left on a notice earlier hides that the others were stopped.
if ((code == preempted)) && job_is stopped; then
    code=0
fi

if ((code != 0)) && have_last_nodes_succeeded && job_is finished; then
    code=0
fi

((code == preempted)) || stop_timer
# The watcher may have ended long ago, and another process may have its id.
if grep -qx "$watcher_pid" <<<"$(jobs -pr)"; then
    kill $watcher_pid 2>/dev/null || true
fi
wait $watcher_pid || true
rm -f "$last_nodes" "$last_nodes".*

# The disks could repair an incomplete store, so they are kept unless it is whole. Slurm starts no step after SIGTERM.
if [[ -z ${is_ended_by_slurm:-} ]] && job_is stored; then
    stop_coordinator
    timeout 30 srun --no-kill rm -rf "$scratch_of_job" || true
fi

# After SIGTERM, Slurm has requeued or cancelled the job already. After the warning of the time limit, it has not.
if ((code == preempted)) && [[ -z ${is_ended_by_slurm:-} ]]; then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$code"
