#!/usr/bin/env bash
# Drives the usual traffic through a local cluster for about half a minute, and checks every answer.
#
#   train.sh PROGRAM DIR PORT
#
# A program that was built to record a profile writes it as it exits. DIR must not hold anything of value.
set -euo pipefail

if (($# != 3)); then
  echo "usage: train.sh PROGRAM DIR PORT" >&2
  exit 2
fi
tercet=$(realpath "$1") dir=$2 port=$3

clean_up() {
  if [[ -f $dir/cluster.json ]]; then "$tercet" local down --dir "$dir" >/dev/null && rm -r "$dir"; fi
}
clean_up
trap clean_up EXIT

# Hand-offs come early, so that so short a run has its share of merges and of reads from the deep levels.
"$tercet" local up --dir "$dir" --port "$port" --merge 1 --shards 64 --set hand_off_after=4s >/dev/null

# The generator is the same program. Its share of the profile would favour the code that only clients run.
load() { GCOV_PREFIX=$dir/unused "$tercet" bench --dir "$dir" --threads 2 --timeout 60s "$@" | tail -n 1; }
state=(--meters 10k --state "$dir/keys.state")
load "${state[@]}" --no-read-back --duration 12s --surge scattered
load "${state[@]}" --no-read-back --duration 4s --ops set=2,get=3,get-hot=4,get-absent=1,mget=0.5,scan=0.1,incr=0.5
load "${state[@]}" --duration 2s --connections 200 --depth 1

# `local down` kills, and a killed process leaves no profile. Asked twice, a node does not wait to hand its shards over.
for role in gateway control write backup merge; do
  grep -A 1 "\"role\": \"$role\"" "$dir/nodes.json" | sed -n 's/.*"pid": \([0-9]*\).*/\1/p' | while read -r pid; do
    while grep --quiet --no-messages '^State:\s[RSD]' "/proc/$pid/status" && kill -TERM "$pid"; do sleep 0.1; done
  done
done
