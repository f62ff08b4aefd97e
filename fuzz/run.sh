#!/bin/sh
# Fuzzes targets of crates/mangle, all by default:   fuzz/run.sh SECONDS [TARGET...]
# It needs cargo-fuzz and a C++ compiler. With no sanitizer, stable Rust will do.
# Logs, corpora and the inputs that broke something are left in out/fuzz.
set -eu
cd "$(dirname "$0")/.."
export DURATION="${1:?how many seconds for each target?}"
shift
[ $# -gt 0 ] || set -- $(sed -n 's/.*Target { name: "\([a-z0-9-]*\)".*/\1/p' crates/mangle/src/lib.rs)
cargo fuzz build --sanitizer none --debug-assertions --codegen-units 16 --target-dir fuzz/target mangle

printf '%s\n' "$@" | xargs -P "${JOBS:-4}" -n 1 sh -c '
    export TARGET="$0" CORPUS="out/fuzz/$0"
    mkdir -p "$CORPUS"
    fuzz/target/*/release/mangle "$CORPUS" -max_total_time="$DURATION" -timeout=30 -max_len=4096 \
        -artifact_prefix="$CORPUS-" -print_final_stats=1 >"$CORPUS.log" 2>&1 && outcome=passed || outcome=FAILED
    echo "$TARGET $outcome after $(sed -n "s/^stat::number_of_executed_units: *//p" "$CORPUS.log") inputs"
    [ $outcome = passed ]'
