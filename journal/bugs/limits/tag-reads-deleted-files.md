# A new tag read all deleted files of its directory

- **Found by** `tests/scenarios/ageing_benchmark.py`.
- **Symptom.** Without caches, a tag of 1,000 files took 168,000 reads beside 20,000 deleted files, and 2.5 million beside 200,000.
- **Cause.** Only live files made a tree large. A small one was read twice, with all its deleted files.
- **Fix.** Deleted files count too. If the first 4,096 files are all deleted, a breadth-first search finds a live one, because a tag of no files is refused. The same tags take 29,000 and 54,000 reads.
- **Cost.** Such a tag has `entry_count` 0 and a manifest that depends on its number, like any large one. The search is a new request between nodes, kind 137.
- **Not fixed.** The tree is still read if that search finds nothing within 32,768 files, or only a file that the tag removes. Reading a tag passes its deleted files, as a listing does.
- **Tests.** `test_tag_beside_many_deleted_files_does_not_read_its_tree` and `deleted_directory_adds_no_reads_to_the_search_for_a_live_file`.
