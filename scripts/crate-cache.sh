#!/usr/bin/env bash
# Keeps the compiled third-party crates outside the checkout, so that a new clone compiles only instep's own.
# `restore` fills a checkout that has built nothing, and `save` replaces the copy if this checkout has other crates.
# Cargo checks each crate's fingerprint as ever, so a copy that is stale or missing costs only time.
set -euo pipefail
cd "$(dirname "$0")/.."
cache="${XDG_CACHE_HOME:-$HOME/.cache}/instep-crates"
archive="$cache/$(rustc -vV | sha256sum | cut -c -16).tar"

fingerprints() {
    find target -path '*/.fingerprint/*' -prune "$@" -print | sort
}

# Cargo names a crate's files for the hash in its fingerprint's name, but those of a `cdylib` for the crate alone.
third_party_files() {
    find target -regex '.*/\(\.fingerprint\|build\|deps\)/[^/]*' -prune -print |
        grep --invert-match --fixed-strings --file <(echo instep; fingerprints -name 'instep-*' | sed 's/.*-//')
}

case "$1" in
restore)
    if [[ -f $archive && ! -e target ]]; then
        tar --extract --file "$archive"
    fi
    ;;
save)
    [[ -d target ]] || exit 0
    fingerprints ! -name 'instep-*' >target/third-party.new
    if [[ -f $archive ]] && cmp --quiet target/third-party{,.new}; then
        exit 0
    fi
    mv target/third-party{.new,}
    mkdir -p "$cache"
    draft=$(mktemp "$cache/draft.XXXXXX")
    trap 'rm -f "$draft"' EXIT
    shopt -s nullglob
    third_party_files | tar --create --format posix --file "$draft" target/third-party .tools/bin/proto[x] --files-from -
    find "$cache" -name '*.tar' -delete
    mv "$draft" "$archive"
    ;;
esac
