#!/usr/bin/env bash
# Checks format and lints every source file. Usage: lint.sh BUILD_FOLDER JOBS
set -euo pipefail
cd "$(dirname "$0")/.."
build=$1 jobs=$2

files() { git ls-files -z --cached --others --exclude-standard -- "$@"; }

failed=0
scripts/check_layers.py || failed=1
scripts/check_links.py || failed=1
scripts/index_journal.py --check || failed=1
files '*.cc' '*.h' | xargs -0 clang-format-16 --dry-run --Werror || failed=1
files '*.sh' .ci/run packaging/debian tests/ops/programs | xargs -0 shellcheck || failed=1
files '*.py' | xargs -0 flake8 --max-line-length=120 || failed=1
files '*.py' ':!tests' | xargs -0 --no-run-if-empty mypy --strict --ignore-missing-imports || failed=1
files '*.cc' | xargs -0 scripts/tidy.py "$build" "$jobs" || failed=1
exit $failed
