# A submodule could not be imported to the directory that it replaced

- **Found by** a model tester.
- **Symptom.** The import of the submodule was refused as a rewritten history, although the outer import advises it.
- **Cause.** Any version from another import at one of its paths counted, even a deleted one.
- **Fix.** A path that the other import has deleted is free, and that deletion becomes the parent. The outer import goes on unless it has such a file again. Versions of 0.3.0 do not name their import, so they count as the outer one's if git lacks their commits and all their files are deleted.
- **Cost.** None.
- **Test.** `a_repository_is_imported_to_a_directory_that_the_outer_one_has_deleted`, `test_repository_is_imported_to_a_directory_that_the_outer_one_deletes`.
