#!/bin/sh
# A generator for systemd: makes tercet-nodes.target start the nodes that `machine_nodes` lists in Tercet's settings.
# Write nodes take the ports from 6380 up, merge nodes from 6480 and backups from 6580.
set -eu
wants=$1/tercet-nodes.target.wants
settings=${TERCET_SETTINGS:-/etc/tercet/tercet.toml}
units=$(dirname "$(dirname "$(realpath "$0")")")/system
[ -r "$settings" ] || exit 0

# The nodes read the same line, and say what is wrong with it. This takes only what they would.
listed=$(tr -d "[][:blank:]\r\"'" <"$settings" | sed -n 's/#.*//; s/^machine[_-]nodes=//p')
mkdir -p "$wants"
for first in write=6380 merge=6480 backup=6580; do
  role=${first%=*}
  count=$(echo "$listed" | tr , '\n' | sed -n "s/^$role=0*\([0-9]\{1,2\}\)$/\1/p" | head -n 1)
  for port in $(seq "${first#*=}" $((${first#*=} + ${count:-0} - 1))); do
    ln -sf "$units/tercet-$role@.service" "$wants/tercet-$role@$port.service"
  done
done
