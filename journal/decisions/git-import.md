# Letting git check out what an import saves

## Problem

The release read raw blobs with `git cat-file` and parsed Git LFS pointers itself. Its trees differed from `git checkout`
for `eol`, `ident`, `working-tree-encoding`, pointers of the older specification and a relocated `lfs.storage`. A missing
object became a pointer for good, with exit status 0. A submodule with `ignore = all` was not reported, because
`diff-tree` honors that setting. A second branch imported to the same prefix made a conflict of every file that differed.

## Options

| option | verdict |
|---|---|
| `git cat-file --filters` | It takes attributes from the working tree, not from the commit. Not built. |
| `git checkout` of each commit in a temporary tree | Each commit costs a whole index, and git leaves an unchanged blob alone when only its attributes change, so the result depends on the order. Not built. |
| a temporary index with the changed files and the commit's `.gitattributes`, then `checkout-index --temp` | Chosen. The cost follows the change, and no file gets its real name, so case and reserved names do not matter. |

Everything is checked out twice: once before the first save, and once for it. That is the simplest check that covers every
cause of failure, custom filters included. It costs four or five git processes a commit where the release had none.

## What had to be added

- A blob's identity includes the values of its six conversion attributes. Without that, a merge reuses the side branch's
  version although the main line has since set `eol=crlf`.
- Git LFS checks only the size of a local object, so the hash is still checked here.
- Git prints `error:` and exits with 0 after a failed encoding or optional filter. That now refuses the import.
- A pointer without `filter=lfs` stays a pointer, as in git, and is reported. Refusing it would make any history with one
  such commit impossible to import.

## Branches and times

Commits are ordered depth-first by first parent, so the tree at a main-line commit's number is its tree in git. Commits of
a merged branch keep their author times, but the depot log uses their `merge_time`; otherwise `--at` showed a feature
before its merge, in a tree that no commit had. A branch's starting point is stored in its first change, because the point
that git computes moves once the branch is merged. Branches are imported only when named: each one writes a permanent prefix.

## Settings that are relative to the repository

The temporary working tree broke everything that git resolves against the real one: a filter such as `sh tools/upper`, a
relative `core.attributesFile`, and a relative remote URL, from which Git LFS or a partial clone fetches.

| option | verdict |
|---|---|
| the real working tree, with `--attr-source` | It needs git 2.40, and `--temp` writes into the user's tree. Not built. |
| prefix each filter command with a `cd` to the real root | Chosen. Git runs filters through a shell on every platform. |

A partial clone's blobs are fetched by `cat-file` in the real root first. `attr.tree=HEAD` is overridden, since it would give
every commit the newest attributes.

## Verifying Git LFS objects

Pointers were found with `git grep -I`, which skips a blob whose attributes say `binary`, and a file that grep did not list
counted as verified. Now `cat-file` gives the start of every blob with `filter=lfs`, so no attribute or setting takes part.
The check had also covered only the first of the two checkouts, not the one that is uploaded. It is now part of checking out.

## Derived files

`.deltastoreignore` and `.deltastorelockable` are computed from raw blobs while planning, because a commit gets a lockable
file only if its attributes have such a rule. Decoding a UTF-16 `.gitignore` was rejected: git matches nothing with it, so the
workspace would ignore files that git showed. Asking `git check-attr` for each path would give a list of paths, which misses
new files, so patterns are translated, macros included. A pattern that matches a directory covers its files in a workspace but
not in git, so `Maps/*` is followed by `!Maps/*/`.

## Copies

`-C` finds copies only of files that the same commit changes. `--find-copies-harder` queues the whole tree for each commit, so
unedited copies of other files come from a map of blob ids instead. Empty files are left out: their equality means nothing.
