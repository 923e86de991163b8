# A mount's listings without maps and copies

## Problem

Fifty mounts kept eight cores busy, and each needed 8 to 10 µs for a listed file. In the profile of a listing, comparisons, copies and B-trees came before the decoding of the page.

## Causes and changes

- Each directory above the *overrides*, up to 65,536 files, cloned and sorted all of them to learn the names of its subdirectories. It now takes the first of adjacent files with one spelling.
- The count of spellings split each path again at each level. It now compares a prefix.
- A directory was built in a `BTreeMap` of whole entries, with two strings for each, and kept a `HashMap` of names. It now sorts borrowed names, and keeps a sorted array of indexes.

[Together](gathered-reads.md#where-a-farms-time-goes) they took a listed file from 8.8, 8.4 and 10.4 µs to 6.4, 6.7 and 9.5, and a mount's memory from 165 to 139 MiB. They were not timed apart.

## What stands in the way

The least is about 3 µs: the decoding, and two requests of the kernel for each directory of 20 files. A file still becomes a whole version document and then an inode, and the first use of that memory is an eighth of the time.
Keeping a subtree as its encoded page, 90 bytes a file, until a lookup needs an inode would remove both. It would need a second form of listing in updates, and was not built.
