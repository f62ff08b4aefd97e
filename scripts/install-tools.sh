#!/usr/bin/env bash
# Puts etcd and etcdctl into .tools/bin, for the tests and for drills with several coordinators. Needs no root.
# The tests' S3 server is s3s-fs, a dev-dependency of instep-storage, so Cargo fetches that one.
set -euo pipefail
bin="$(cd "$(dirname "$0")/.." && pwd)/.tools/bin"
mkdir -p "$bin"

usable() {
    local version
    version=$("$1" --version 2>/dev/null | sed -n 's/^etcd Version: //p') || return 1
    # Learners came with 3.4, and 3.5.0 to 3.5.2 can corrupt data.
    [[ -n $version && ! $version =~ ^(2\.|3\.[0-3]\.|3\.5\.[0-2]$) ]]
}

if usable "$bin/etcd" && [[ -x $bin/etcdctl ]]; then
    exit 0
fi
if found=$(command -v etcd) && usable "$found" && client=$(command -v etcdctl); then
    ln -sf "$found" "$client" "$bin"
    exit 0
fi
if ! command -v apt-get >/dev/null; then
    echo "error: no usable etcd was found, and there is no apt-get to fetch one" >&2
    echo "hint: put etcd 3.4, or 3.5.3 or later, on PATH" >&2
    exit 1
fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
if ! apt-get -qq download etcd-server etcd-client 2>/dev/null; then
    # A fresh machine has no package lists, or stale ones. Private lists leave the system's alone.
    mkdir -p lists/partial cache
    private=(-o "Dir::State::Lists=$scratch/lists" -o "Dir::Cache=$scratch/cache")
    apt-get -qq "${private[@]}" update
    apt-get -qq "${private[@]}" download etcd-server etcd-client
fi
dpkg -x etcd-server_*.deb unpacked
dpkg -x etcd-client_*.deb unpacked
rm -f "$bin/etcd" "$bin/etcdctl"
install -m 755 unpacked/usr/bin/{etcd,etcdctl} "$bin"
usable "$bin/etcd" || { echo "error: this distribution's etcd is too old; put etcd 3.4 or later on PATH" >&2; exit 1; }
