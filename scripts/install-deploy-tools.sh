#!/usr/bin/env bash
# Unpacks Debian's Slurm, MUNGE and Prometheus into .tools/deploy, for `make test-deploy`.
# They are not installed, since that would add users and start services on this machine.
set -euo pipefail
root="$(cd "$(dirname "$0")/.." && pwd)/.tools/deploy"
if [[ $root/unpacked -nt $0 ]]; then
    exit 0
fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
mkdir -p lists/partial cache "$root"
private=(-o "Dir::State::Lists=$scratch/lists" -o "Dir::Cache=$scratch/cache")
apt-get -qq "${private[@]}" update
apt-get -qq "${private[@]}" download slurmctld slurmd slurm-client slurm-wlm-basic-plugins munge prometheus \
    libmunge2 libhwloc15 libnuma1
for package in *.deb; do
    dpkg -x "$package" "$root"
done
touch "$root/unpacked"
