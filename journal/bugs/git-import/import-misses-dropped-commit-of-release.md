# An import missed a force push over a commit of 0.3.0

- **Found by** a model, from reading the code.
- **Symptom.** If the dropped commit had only added files in one subdirectory, an import from a URL kept them, with status 0.
- **Cause.** Without `git_prefix`, its attributes equal those of an import to that subdirectory.
- **Fix.** The change's id hashes an idempotency key with the import's prefix, so the run computes that id again. A client cannot do that if the server concealed the key, as for a copy of a renamed file; such a commit is recognized by a copy source that this import saved.
- **Cost.** Two more requests for each commit of an old nested import.
- **Test.** `test_import_from_a_url_tells_a_dropped_commit_from_a_nested_import`, `test_import_from_a_url_refuses_a_dropped_commit_with_copies`.
