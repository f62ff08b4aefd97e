#!/usr/bin/env bash
# Installs `ip` and `nft`, with which the scenarios cut the network between their own namespaces.
# That takes root, and so do those scenarios. Without it they are skipped, and say so.
set -euo pipefail
if command -v ip >/dev/null && command -v nft >/dev/null; then
    exit 0
fi
if [[ $(id -u) != 0 ]] || ! command -v apt-get >/dev/null; then
    echo "warning: iproute2 or nftables is missing, so the tests that cut the network will be skipped" >&2
    exit 0
fi
export DEBIAN_FRONTEND=noninteractive
apt-get -qq update
apt-get -qq install --no-install-recommends iproute2 nftables >/dev/null
