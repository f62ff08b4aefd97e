#!/usr/bin/env bash
# Installs the peers into .tools/peers, once: about four minutes and 10 GB. Open MPI and the compilers
# are Debian's packages. A peer that won't install is reported, and the others are still compared.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
tools=$here/../../.tools/peers
mkdir -p "$tools"

debian() {
    [ "$(dpkg-query -W -f '${db:Status-Status}\n' "$@" 2>&1 | sort -u)" != installed ] || return 0
    local root=()
    [ "$(id -u)" = 0 ] || root=(sudo)
    "${root[@]}" apt-get update
    "${root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "$@"
}

install_torch() {
    # torchft 0.2.0 imports a class that newer releases of OpenTelemetry no longer have.
    "$pip" install torch==2.16.0 torchft==0.2.0 numpy \
        opentelemetry-sdk==1.39.1 opentelemetry-exporter-otlp-proto-http==1.39.1
}

install_mpi() {
    debian openmpi-bin
    "$pip" install mpi4py==4.1.2 numpy
}

install_horovod() {
    debian openmpi-bin libopenmpi-dev cmake g++ make
    # Horovod's last release compiles as C++14, which PyTorch's headers have since outgrown.
    "$pip" install torch==1.13.1 'numpy<2' 'setuptools<70' wheel packaging
    HOROVOD_WITH_PYTORCH=1 HOROVOD_WITH_MPI=1 HOROVOD_WITH_GLOO=1 \
        HOROVOD_WITHOUT_TENSORFLOW=1 HOROVOD_WITHOUT_MXNET=1 MAKEFLAGS=-j8 \
        timeout 600 "$pip" install --no-build-isolation horovod==0.28.1
}

# Each peer is installed by a shell of its own, since `set -e` is off inside `a || b`.
if [ $# = 1 ]; then
    python3 -m venv "$tools/$1"
    pip=$tools/$1/bin/pip
    "install_$1"
    versions=$("$pip" freeze | grep -E '^(torch|torchft|horovod|mpi4py)==')
    [ "$1" = torch ] || versions+=$'\n'$(mpirun --version | sed -n 1p)
    echo "$versions" | sed "s/^/$1: /" >"$tools/$1/installed"
    exit
fi

command -v cc >/dev/null || debian gcc libc6-dev
python3 -c 'import ensurepip' 2>/dev/null || debian python3-venv
cc -O3 -march=native -shared -fPIC -o "$tools/work.so.new" "$here/workers/work.c"
mv "$tools/work.so.new" "$tools/work.so"
for peer in mpi torch horovod; do
    [ ! -e "$tools/$peer/installed" ] || continue
    echo "Installing $peer" >&2
    bash "$0" "$peer" >"$tools/$peer.log" 2>&1 ||
        echo "$peer did not install: see .tools/peers/$peer.log" >&2
done
