#!/usr/bin/env bash
# Prints the size of the product and of its manual at each commit that is named, or else at HEAD.
# journal/manual.md has the results.
set -euo pipefail
cd "$(dirname "$0")/../.."

# lines PATTERN PATHSPEC... prints the matching lines of those files at $commit.
lines() { git grep -hE "$1" "$commit" -- "${@:2}" || [ $? = 1 ]; }

# The product is the Go that was written by hand, less tests, their kits, the harness, examples and experiments.
product=('*.go' ':!*_test.go' ':!api' ':!harness' ':!examples' ':!experiments' ':!tools' ':!scenarios'
  ':!internal/testkit' ':!cosmos/example' ':!*/testdata/*' ':!*.pb.go')
# A declared duration is a name that is given a multiple of one of Go's units of time.
duration='^\s*((const|var) )?\w+(, \w+)*( time\.Duration)?\s+= [^"]*time\.(Nanosecond|Microsecond|Millisecond|Second|Minute|Hour)\b'

printf '%-10s %8s %9s %6s %6s %7s %7s\n' commit lines durations terms issues manual notes
for commit in "${@:-HEAD}"; do
  printf '%-10s %8d %9d %6d %6d %7d %7d\n' "$(git rev-parse --short=8 "$commit")" \
    "$(lines '' "${product[@]}" | wc -l)" \
    "$(lines "$duration" "${product[@]}" | wc -l)" \
    "$(lines '^\| ' docs/glossary.md | grep -cvE '^\| (Term|They say) \|')" \
    "$(lines '^- \*\*' README.md docs/known-issues.md | wc -l)" \
    "$(lines '' README.md 'docs/*.md' | wc -w)" \
    "$(lines '' 'internal/*.md' 'harness/*.md' 'spec/*.md' | wc -w)"
done
