# All depots omitted locks and saves

- **Found by** a model tester.
- **Symptom.** A lock in a depot without files, and a save outside any depot, were missing.
- **Cause.** The page derived the depots from the listed files.
- **Fix.** Locks is one listing of the prefix. Changes links to the histories of the files outside any depot.
- **Cost.** None.
- **Test.** `test_all_depots_includes_an_empty_depot_and_a_file_outside_any`.
