#!/usr/bin/env bash
# Measures the other side of each trade-off in journal/patches beside the main build, at one fixed rate.
#
#   variants.sh build            after `make`: builds build/variants/NAME for each patch. It patches this tree in turn,
#                                and needs liburing-dev.
#   variants.sh MIX DIR          runs every variant on state, history or large, with its data under DIR
#
# A patch may need porting to a later commit. The figures in journal/ come from this script at commit c5c43a4.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A rates=([state]=100k [history]=25k [large]=2k)
# Budgets so small that a short run has many flushes, hand-offs and deep merges.
small="--shards 16 --set memtable_bytes=16MiB --set top_bytes=32MiB --set cache_bytes=16MiB"
# Two shards, each of far more than 32 hand-offs, so that there are several levels.
tall="--shards 2 --set memtable_bytes=1MiB --set top_bytes=1MiB --set cache_bytes=16MiB"

build() {
  mkdir -p build/variants
  cp build/release/tercet build/variants/main
  for name in levelled third-write-node buffered-log index-only-backups uncompressed-log no-compression io-uring; do
    patch --quiet --no-backup-if-mismatch -p1 <"journal/patches/$name.patch"
    cmake --build build/release --target tercet && cp build/release/tercet "build/variants/$name"
    patch --quiet --no-backup-if-mismatch --reverse -p1 <"journal/patches/$name.patch"
  done
  rm build/release/tercet # It is the last variant.
}

# measure LABEL BUILD FLAGS [MORE CASES...]
measure() {
  benchmarks/compare.py --dir "$dir" --stores tercet-lean --label "$1" --tercet "build/variants/$2" --up "$3" \
    --bench build/variants/main --cases "$mix" "${@:4}" --rate "${rates[$mix]}" --scale 0.04 --seconds 8 \
    --short-seconds 2 --runs 1 --no-read-back || echo "$1 failed"
}

if [[ $* == build ]]; then
  build
elif [[ $# == 2 && ${rates[$1]:-} ]]; then
  mix=$1 dir=$2 owner_reads=() backup_reads=()
  if [[ $mix == state ]]; then owner_reads=(get-deep) backup_reads=(backup-hot backup-deep backup-scan); fi
  measure main main "$small" "${backup_reads[@]}"
  measure index-only index-only-backups "$small" "${backup_reads[@]}"
  for name in io-uring buffered-log no-compression uncompressed-log; do measure $name $name "$small"; done
  measure main main "$small"
  measure third-backup main "$small --write 3"
  measure third-write third-write-node "$small --write 3"
  measure tiered main "$tall" "${owner_reads[@]}"
  measure levelled levelled "$tall" "${owner_reads[@]}"
  declare -A sizes=([state]="512B" [history]="512B 4KiB 16KiB" [large]="32KiB")
  for size in ${sizes[$mix]}; do measure "$size" main "$small --set large_value_bytes=$size"; done
else
  echo "usage: variants.sh build, or variants.sh state|history|large DIR" >&2
  exit 1
fi
