#!/bin/bash
# Times `switch` and `merge` with 100 of FILE_COUNT files differing, and `git switch` beside them.
# Usage: measure.sh EMPTY_DIRECTORY FILE_COUNT, with `deltastore` logged in to a cluster.
set -e
cd "$1" && mkdir main && cd main
depot=measure$2
python3 -c "
import os, random
for index in range($2):
    os.makedirs(f'{index // 100}', exist_ok=True)
    open(f'{index // 100}/{index}.txt', 'w').write(random.randbytes(350).hex())"
commit() { git add -A && git -c user.name=a -c user.email=a@b commit -qm "$1"; }
cp -r . ../git && (cd ../git && git init -qb main && git config gc.auto 0 && commit first)
{
  deltastore init "$depot/main" && deltastore save -m first
  deltastore branch create "$depot/main" "$depot/dash" && deltastore switch "$depot/dash"
  for index in $(seq 0 $(($2 / 100)) $(($2 - 1))); do
    echo edit | tee -a {.,../git}/$((index / 100))/"$index".txt
  done
  deltastore save -m edit && (cd ../git && git switch -qc dash && commit edit)
  sleep 3 && deltastore status
} >/dev/null
measure() { TIMEFORMAT="$*: %R s, CPU %U + %S s" && time "$@" >/dev/null; }
for branch in main dash main dash main; do
  measure deltastore status
  measure deltastore switch "$depot/$branch"
  measure git -C ../git switch -q "$branch"
done
for _ in 1 2 3; do
  measure deltastore merge "$depot/dash" && deltastore merge --abort >/dev/null
done
