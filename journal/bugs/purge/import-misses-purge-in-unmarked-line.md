# An import missed a purge in a main line that 0.3.0 had imported

- **Found by** a model, when [imports began to obey purges](../../decisions/import-purges.md).
- **Symptom.** A file that a user had saved into such a line, and that was purged, was stored again by an import of the repository to another prefix.
- **Cause.** A purged version counted for an import only if the first version there had the mark of its prefix, which 0.3.0 did not store.
- **Fix.** Without any mark, the commit of the first version counts, in the innermost directory that has one. An outer directory may hold several repositories.
- **Cost.** A file that is purged beside such an import, in a directory whose first change is that import's, counts for that repository too.
- **Test.** `test_saved_content_belongs_to_the_innermost_import_without_a_mark_of_its_prefix`, `test_import_omits_a_saved_content_that_was_purged_in_a_main_line_of_a_release`.
