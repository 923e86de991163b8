# A token for one subdirectory took no lock and had no ignore rules

- **Found by** a model tester.
- **Symptom.** With `--write game/props`, `edit` of a lockable file exited with 0 and locked nothing, and `save` stored ignored files.
- **Cause.** The workspace took a 403 for `game/.deltastorelockable` as "no such file". In a workspace of all `game`, it did not look for that file at all.
- **Options.** Adding these files to the token's read rights needs no client change, but a version shows its author, message and copy source, and every change that touches the file would be listed. Redacting versions would touch heads, polls, trees, tags and reads.
- **Fix.** `GET /v1/patterns` returns only the contents of the pattern files in the directories above a right: the newest, or those of a number or tag. `Principal::list_hidden_pattern_files` decides which. Every other route still refuses them.
- **Cost.** One more request in each `sync` of a token that cannot read its whole depot. The token can read names in those files, and can tell at which number one changed.
- **Test.** `pattern_files_above_the_rights_of_a_token_apply`, `exact_sync_of_a_restricted_token_keeps_what_the_tree_of_its_target_ignores` and `test_only_the_contents_of_the_governing_pattern_files_are_readable`.
