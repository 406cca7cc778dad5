#!/usr/bin/env bash
# Runs a cluster and its load on a list of hosts, over ssh.
#
#   cluster.sh OPTION... install BIN SECRETS   copies BIN/tercet, BIN/etcd, SECRETS/secret, SECRETS/password and the scripts
#   cluster.sh OPTION... up SHARDS [FLAG...]   starts whatever does not run; FLAGs go to every controller and node.
#                                              On hosts that have no data and no logs, it also creates the cluster,
#                                              and waits until that is healthy
#   cluster.sh OPTION... tercet COMMAND...     runs create, status, remove or salvage; run `status --wait` between restarts
#   cluster.sh OPTION... load NAME LEAD [FLAG...]
#                                              runs `tercet bench FLAG...` in parts; LEAD seconds are for the preload
#   cluster.sh OPTION... fetch FOLDER          copies each host's logs and results to FOLDER/HOST
#   cluster.sh OPTION... down                  kills the processes, and keeps the data
#
#   --hosts FILE   lines of HOST ROLE [NODES], where ROLE is control, write, merge, backup, gateway or load, which
#                  has a gateway too; # starts a comment
#   --home DIR     on the hosts: for programs, secrets and logs
#   --data DIR     on the hosts: for data
#   --port PORT    see host.sh (default: 6380)
#   --memory PERCENT  see host.sh (default: 50)
#   --through WAY  where a load goes: to its host's gateway (default), or to the nodes, which need direct_clients=true
#   --ssh COMMAND  default: ssh -o BatchMode=yes
set -euo pipefail

fail() {
  echo "cluster.sh: $1" >&2
  exit 1
}

declare -A option=([port]=6380 [memory]=50 [through]=gateway [ssh]='ssh -o BatchMode=yes')
while [[ ${1-} == --* ]]; do
  [[ $1 =~ ^--(hosts|home|data|port|memory|through|ssh)$ && $# -ge 2 ]] || fail "$1 is no option with a value; see the top of $0"
  option[${1#--}]=$2
  shift 2
done
for name in hosts home data; do
  [[ -n ${option[$name]-} ]] || fail "--$name is missing; see the top of $0"
done
home=${option[home]}
read -ra ssh <<<"${option[ssh]}"

hosts=() controls=() loads=() seeds=() all_nodes=0
declare -A role_of nodes_of
while read -r host role nodes; do
  [[ -n $host ]] || continue
  [[ $host =~ ^[[:alnum:]][[:alnum:]._-]*$ && $role =~ ^(control|write|merge|backup|gateway|load)$ && ${nodes:=1} =~ ^[1-9][0-9]*$ ]] ||
    fail "'$host $role $nodes' in ${option[hosts]} is not HOST ROLE [NODES]"
  [[ -z ${role_of[$host]-} ]] || fail "$host is listed twice, and a host has one role"
  hosts+=("$host") role_of[$host]=$role nodes_of[$host]=$nodes
  case $role in
    control) controls+=("$host") ;;
    gateway) ;;
    load) loads+=("$host") ;;
    write) seeds+=("$host:${option[port]}") ;;&
    *) all_nodes=$((all_nodes + nodes)) ;;
  esac
done < <(awk '{ sub(/#.*|\r$/, "") } 1' "${option[hosts]}")
((${#controls[@]} && ${#seeds[@]})) || fail "${option[hosts]} must list a control host and a write host"

commas() (IFS=, && echo "$*")
# ssh hands its arguments to a shell, so each is quoted.
remote() { "${ssh[@]}" "$1" "$(printf '%q ' "${@:2}")"; }
on_host() {
  remote "$1" "$home/host.sh" --address "$1" --control "$(commas "${controls[@]}")" --port "${option[port]}" \
    --memory "${option[memory]}" --bin "$home" --secrets "$home" --logs "$home/logs" --data "${option[data]}" "${@:2}" </dev/null
}

# at_once FUNCTION HOST... calls FUNCTION HOST NUMBER for each.
at_once() {
  local i pids=() failed=()
  for ((i = 2; i <= $#; i++)); do
    "$1" "${!i}" $((i - 1)) &
    pids[i]=$!
  done
  for i in "${!pids[@]}"; do wait "${pids[i]}" || failed+=("${!i}"); done
  ((${#failed[@]} == 0)) || fail "that failed on ${failed[*]}"
}

install_on() {
  local programs=(tercet)
  [[ ${role_of[$1]} != control ]] || programs+=(etcd)
  remote "$1" mkdir -p -m 700 "$home" </dev/null
  tar -ch -C "$(realpath "$(dirname "$0")")" host.sh usage.py status_log.py baseline.py \
    -C "$(realpath "${words[0]}")" "${programs[@]}" -C "$(realpath "${words[1]}")" secret password | remote "$1" tar -x --no-same-owner -C "$home"
}

start_on() {
  case ${role_of[$1]} in
    control) on_host "$1" control --shards "${words[0]}" --insecure "${words[@]:1}" ;;
    gateway | load)
      on_host "$1" gateway "$(commas "${seeds[@]:0:8}")"
      if [[ $1 == "${loads[0]-}" ]]; then
        on_host "$1" watch-status
        on_host "$1" watch-baseline "$(commas "${seeds[@]}")"
      fi
      ;;
    *) on_host "$1" "${role_of[$1]}" "${nodes_of[$1]}" "${words[@]:1}" ;;
  esac
  on_host "$1" watch
}

list_on() { on_host "$1" list; }

# The file `uncreated` carries the order over a first start that fails. Nothing makes it again once a host has a past.
order=$home/uncreated

admin() {
  on_host "${controls[0]}" tercet "$@"
  [[ $1 != create ]] || remote "${controls[0]}" rm -f "$order" </dev/null
}

up() {
  local past
  past=$(at_once list_on "${hosts[@]}") || past=unknown
  [[ -n $past ]] || remote "${controls[0]}" touch "$order" </dev/null
  at_once start_on "${hosts[@]}"
  remote "${controls[0]}" test -e "$order" </dev/null || return 0
  admin create --nodes $all_nodes
  admin status --wait >/dev/null
}

load_on() {
  local target=$1:${option[port]}
  [[ ${option[through]} == gateway ]] || target=$(commas "${seeds[@]:0:8}")
  on_host "$1" load "${words[0]}" "$2/${#loads[@]}" --through "${option[through]}" --connect "$target" \
    --start-at "$start_at" "${words[@]:2}"
}

fetch_from() {
  mkdir -p "${words[0]}/$1"
  remote "$1" tar -cz --warning=no-file-changed -C "$home/logs" . </dev/null | tar -xz -C "${words[0]}/$1" ||
    ((PIPESTATUS[0] == 1 && PIPESTATUS[1] == 0)) # tar's 1 says only that a log grew meanwhile.
}

stop_on() { on_host "$1" stop; }

words=("${@:2}")
case ${1-}:${#words[@]} in
  install:2) at_once install_on "${hosts[@]}" ;;
  up:[1-9]*) up ;;
  tercet:[1-9]*) admin "${words[@]}" ;;
  load:*)
    [[ ${words[1]-} =~ ^[1-9][0-9]*$ ]] || fail "load takes a name and the seconds that the preload may take"
    ((${#loads[@]})) || fail "${option[hosts]} lists no load host"
    start_at=$((EPOCHSECONDS + words[1]))
    at_once load_on "${loads[@]}"
    ;;
  fetch:1) at_once fetch_from "${hosts[@]}" ;;
  down:0) at_once stop_on "${hosts[@]}" ;;
  *) fail "'$*' is no command with its arguments; see the top of $0" ;;
esac
