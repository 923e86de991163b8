# An import stored a content again that was purged in a branch

- **Found by** model testers.
- **Symptom.** After git had merged the branch, the main line served the purged bytes. And once git stored purged bytes under another blob id, as after `git lfs track`, every run failed with 410.
- **Cause.** Only the main line's purges reached the plans of the branches, and only as blob ids.
- **Fix.** If any line has a purged version, the run hashes the checkout of every unstored version, and plans again without the matches. Passing blob ids between the plans is not enough: git usually deletes a merged branch, so the next run does not name it, and a squash drops its commits. So each run claims its branch prefixes under the main prefix, and later runs read those too.
- **Hidden branches.** A run skipped a branch that its token could not read. Now it saves nothing then, and names the missing right. So that such a token keeps working in a cluster without a purge, `GET /v1/purges/existence` tells whether there is one. Returning the hashes instead would let the token test guesses at a hidden secret.
- **Branches of earlier releases** have no claim. A run also reads each readable directory that starts with a branch point in the main line, among `PREFIX-*` and the directories of the paths that purges named.
- **Lines without a claim.** A third tester continued a branch by itself, and had 0.3.0 import branches that start with no marked branch point. So a purged version at a readable path that a purge named also counts if git knows its commit, and either the run's prefix is a branch or an earlier release saved that version. Other imports of the repository stay independent, so that one to a wrong depot can be purged and repeated.
- **Open.** A branch that is continued by itself misses the purges that named a hidden path or a copy. A branch of an earlier release that the token cannot read, or that is at another prefix and whose content was purged through a copy elsewhere, is known only once a run has named it. Omitting the contents of every purge would drop ordinary files, such as an empty JSON object, from unrelated repositories.
- **Also open.** A tester had a client of 0.3.0 add a branch to a main line that only 0.3.1 had imported. Nothing there shows that release, and searching on every run made each import need all depots of its site. `test_import_omits_a_content_that_was_purged_in_a_later_branch_of_a_release` is expected to fail.
- **Cost.** Once the cluster has a purge, each run reads the changes of all branches, except their branch points. A run that continues an earlier release's import, or a branch by itself, then also needs the other depots of its site. With a purge, new files are checked out up to twice more.
- **Test.** The scenario `import_restores_content_purged_in_branch`, `a_squash_of_a_deleted_branch_omits_the_contents_that_were_purged_there`, `purged_bytes_are_omitted_under_another_blob_id`, `a_branch_that_is_continued_by_itself_omits_the_purged_contents_of_other_lines` (its variant `_of_hidden_lines` is expected to fail), `a_purge_makes_an_import_read_no_unrelated_depot`, `a_token_that_hides_a_branch_imports_nothing_once_a_content_is_purged`, and `test_import_omits_a_content_that_was_purged_in_a_branch_of_a_release`, whose last case is expected to fail.

`../../decisions/import-purges.md` replaces the search for branches, and closes both open cases.
