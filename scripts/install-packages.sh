#!/usr/bin/env bash
# Installs the Debian packages that are missing for the named purposes: build, run, test, lint, fuzz, models, package, scenarios.
set -euo pipefail

declare -A needs=(
  [build]="g++ cmake ninja-build libabsl-dev libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libjemalloc-dev
           liblz4-dev libprotozero-dev libssl-dev libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev libgtest-dev
           libgmock-dev libutf8proc-dev"
  [run]="etcd-server etcd-client redis-tools"
  [test]="python3-pytest python3-pytest-xdist python3-redis python3-yaml nodejs npm iproute2 nftables openssl
          chromium chromium-driver python3-selenium prometheus prometheus-redis-exporter systemd tcpdump strace gdb
          gcc libhiredis-dev golang-go golang-gopkg-redis.v5-dev python3-django-redis"
  [scenarios]="python3-matplotlib python3-redis"
  [fuzz]="clang-16 libclang-rt-16-dev"
  [models]="spin gcc"
  [package]="dpkg-dev file"
  [lint]="clang-format-16 clang-tidy-22 flake8 mypy python3-typeshed shellcheck ccache"
)

installed() { [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null) == installed ]]; }

missing=()
for purpose; do
  for package in ${needs[$purpose]}; do
    # Other builds of Node.js bring their own npm, and conflict with Debian's.
    if [[ $package == nodejs || $package == npm ]] && command -v npm >/dev/null; then continue; fi
    installed "$package" || missing+=("$package")
  done
done
((${#missing[@]})) || exit 0

if ! command -v apt-get >/dev/null; then
  echo "This is not Debian. Install the equivalents of these packages, and run make with INSTALL=true: ${missing[*]}" >&2
  exit 1
fi
echo "Installing: ${missing[*]}"
as_root=(env)
((EUID == 0)) || as_root=(sudo env)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends "${missing[@]}"

# These packages start system-wide servers, which neither a local cluster nor a test uses.
for package in etcd-server prometheus prometheus-redis-exporter; do
  if [[ " ${missing[*]} " == *" $package "* && -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now "${package%-server}"
  fi
done
