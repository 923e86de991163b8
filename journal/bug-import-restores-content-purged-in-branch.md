# An import stored a content again that was purged in a branch

- **Found by** model testers.
- **Symptom.** After git had merged the branch, the main line served the purged bytes. And once git stored purged bytes under another blob id, as after `git lfs track`, every run failed with 410.
- **Cause.** Only the main line's purges reached the plans of the branches, and only as blob ids.
- **Fix.** If any line has a purged version, the run hashes the checkout of every unstored version, and plans again without the matches. Passing blob ids between the plans is not enough: git usually deletes a merged branch, so the next run does not name it, and a squash drops its commits. So each run claims its branch prefixes under the main prefix, and later runs read those too. A branch that 0.3.0 imported is known once a run has named it.
- **Cost.** Each run reads the changes of all claimed branches, except their branch points. With a purge, new files are checked out up to twice more.
- **Test.** The scenario `import_restores_content_purged_in_branch`, `a_squash_of_a_deleted_branch_omits_the_contents_that_were_purged_there`, `purged_bytes_are_omitted_under_another_blob_id`.
