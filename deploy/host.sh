#!/usr/bin/env bash
# Runs one host's part of a cluster. cluster.sh calls it over ssh; any other way to run a command on a host will do.
#
#   host.sh OPTION... control [FLAG...]            starts an etcd member and a controller
#   host.sh OPTION... ROLE COUNT [FLAG...]         starts COUNT write, merge or backup nodes
#   host.sh OPTION... gateway NODES [FLAG...]      starts a gateway at the host's address; NODES is HOST:PORT,...
#   host.sh OPTION... load NAME I/N [FLAG...]      runs one part of `tercet bench` to its end, into LOGS/NAME.json
#   host.sh OPTION... tercet COMMAND [FLAG...]     runs create, status, remove or salvage against the cluster
#   host.sh OPTION... watch                        records what this host's servers use, into LOGS/usage.jsonl
#   host.sh OPTION... watch-status [FLAG...]       records the cluster's status, into LOGS/status.jsonl
#   host.sh OPTION... watch-baseline NODES [CA]    times lone writes through this host's gateway, and bare round trips
#                                                  to NODES, into LOGS/baseline.jsonl. CA is a file, for TLS
#   host.sh OPTION... list                         prints the folders and logs that processes have left on this host
#   host.sh OPTION... stop                         kills what it started on this host, and keeps the data
#
# Starting what already runs does nothing, so the same command brings a host back. FLAGs go to the tercet program.
#
#   --address HOST      where the other hosts reach this one
#   --control HOST,...  the hosts with an etcd member and a controller
#   --bin DIR           holds tercet, and etcd on those hosts
#   --secrets DIR       holds the files secret and password
#   --data DIR          gets a folder for each process
#   --logs DIR
#   --wal DIR           gets a folder for each node's log of writes (default: its data folder)
#   --port PORT         a gateway takes it, nodes take ports from here up, and the control plane the three below
#                       (default: 6380)
#   --memory PERCENT    the share of this host's memory, or of its control group's, that its nodes divide among them.
#                       The rest is for the page cache (default: 50)
#
# etcd runs without TLS or a password: only the control hosts may be able to reach its ports, PORT-2 and PORT-3.
set -euo pipefail

fail() {
  echo "host.sh: $1" >&2
  exit 1
}

declare -A option=([port]=6380 [memory]=50)
while [[ ${1-} == --* ]]; do
  [[ $1 =~ ^--(address|control|bin|secrets|data|logs|wal|port|memory)$ && $# -ge 2 ]] || fail "$1 is no option with a value; see the top of $0"
  option[${1#--}]=$2
  shift 2
done
for name in address control bin secrets data logs; do
  [[ -n ${option[$name]-} ]] || fail "--$name is missing; see the top of $0"
done
address=${option[address]} port=${option[port]}
[[ $port =~ ^[1-9][0-9]*$ ]] || fail "--port takes a number"
[[ ${option[memory]} =~ ^([1-9][0-9]?|100)$ ]] || fail "--memory takes a percentage from 1 to 100"
bin=$(realpath -m "${option[bin]}") secrets=$(realpath -m "${option[secrets]}")
data=$(realpath -m "${option[data]}") logs=$(realpath -m "${option[logs]}")
scripts=$(realpath "$(dirname "$0")")
IFS=, read -ra control_hosts <<<"${option[control]}"
mkdir -p "$data" "$logs"

controllers='' etcd_urls='' etcd_peers=''
for host in "${control_hosts[@]}"; do
  controllers+=,$host:$((port - 1))
  etcd_urls+=,http://$host:$((port - 2))
  etcd_peers+=,$host=http://$host:$((port - 3))
done
cluster=(--control "${controllers#,}" --secret-file "$secrets/secret")

# A pid is trusted only while its process works in its own folder.
is_running() { [[ -f $data/$1/pid && /proc/$(<"$data/$1/pid")/cwd -ef $data/$1 ]]; }

started=()
# start NAME COMMAND...
start() {
  if is_running "$1"; then return; fi
  mkdir -p "$data/$1"
  env --chdir "$data/$1" setsid "${@:2}" </dev/null &>>"$logs/$1.log" &
  echo $! >"$data/$1/pid"
  started+=("$1")
}

# A mistake in flags, ports or files ends a process at once.
check_started() {
  local name
  sleep 0.5
  for name in "${started[@]}"; do
    is_running "$name" || fail "$name has stopped: $(tail -n 2 "$logs/$name.log")"
  done
}

stop_all() {
  local folder signal pid
  for folder in "$data"/*/; do
    folder=$(basename "$folder")
    # After a crash, a gateway would refuse writes for a while.
    if [[ $folder == gateway ]]; then signal=TERM; else signal=KILL; fi
    is_running "$folder" || continue
    pid=$(<"$data/$folder/pid")
    kill -$signal "$pid"
    # Its first thread may end while another still holds the data folder.
    while grep -qs '^State:\s*[^Z[:space:]]' "/proc/$pid"/task/*/status; do sleep 0.05; done
  done
}

host_mib() {
  local bytes group file limit
  bytes=$(($(getconf _PHYS_PAGES) * $(getconf PAGESIZE)))
  group=$(sed -n 's/^0:://p; s/^[0-9]*:memory://p' /proc/self/cgroup | head -n 1)
  while true; do
    for file in "/sys/fs/cgroup$group/memory.max" "/sys/fs/cgroup/memory$group/memory.limit_in_bytes"; do
      if [[ -r $file ]] && limit=$(<"$file") && [[ $limit != max ]] && ((limit < bytes)); then bytes=$limit; fi
    done
    [[ $group == */* ]] || break
    group=${group%/*}
  done
  echo $((bytes >> 20))
}

case ${1-} in
  control)
    ip=$(python3 -c 'import socket, sys; print(socket.gethostbyname(sys.argv[1]))' "$address" 2>/dev/null) ||
      fail "$address has no IPv4 address"
    start etcd "$bin/etcd" --name "$address" --data-dir data --initial-cluster "${etcd_peers#,}" \
      --listen-client-urls "http://$ip:$((port - 2))" --advertise-client-urls "http://$address:$((port - 2))" \
      --listen-peer-urls "http://$ip:$((port - 3))" --initial-advertise-peer-urls "http://$address:$((port - 3))" \
      --auto-compaction-retention 1 --pre-vote
    start control "$bin/tercet" control --listen "$ip:$((port - 1))" --etcd "${etcd_urls#,}" --data data \
      --secret-file "$secrets/secret" "${@:2}"
    check_started
    ;;
  write | merge | backup)
    [[ ${2-} =~ ^[1-9][0-9]*$ ]] || fail "say how many $1 nodes to start"
    memory=$(($(host_mib) * option[memory] / 100 / $2))MiB
    for ((i = 0; i < $2; i++)); do
      wal=()
      [[ -z ${option[wal]-} ]] || wal=(--wal-dir "$(realpath -m "${option[wal]}")/$1-$i")
      start "$1-$i" "$bin/tercet" node --role "$1" --name "$1-$address-$i" --machine "$address" --data data "${wal[@]}" \
        --listen "$address:$((port + i))" --memory "$memory" --password-file "$secrets/password" "${cluster[@]}" "${@:3}"
    done
    check_started
    ;;
  gateway)
    (($# >= 2)) || fail "gateway takes some write nodes or backups, as HOST:PORT,..."
    start gateway "$bin/tercet" gateway --name "gateway-$address" --data data --listen "$address:$port" --cluster "${@:2}"
    check_started
    ;;
  load)
    (($# >= 3)) || fail "load takes a name and a part, such as: load surge 2/8 --connect HOST:PORT"
    "$bin/tercet" bench --password-file "$secrets/password" --part "$3" --json "${@:4}" \
      >"$logs/$2.json" 2>"$logs/$2.log" || fail "$(tail -n 5 "$logs/$2.log")"
    ;;
  tercet) exec "$bin/tercet" "${2-status}" "${cluster[@]}" "${@:3}" ;;
  watch)
    start watch python3 "$scripts/usage.py" "$data" "$logs/usage.jsonl"
    check_started
    ;;
  watch-status)
    start watch-status python3 "$scripts/status_log.py" "$logs/status.jsonl" \
      "$bin/tercet" status --json "${cluster[@]}" "${@:2}"
    check_started
    ;;
  watch-baseline)
    start watch-baseline python3 "$scripts/baseline.py" "$logs/baseline.jsonl" "$secrets/password" "$address:$port" \
      "${2-}" "${@:3}"
    check_started
    ;;
  list) find "$data" "$logs" -mindepth 1 -maxdepth 1 ! -name lost+found ;;
  stop) stop_all ;;
  *) fail "'${1-}' is no command; see the top of $0" ;;
esac
