# A merge of imported lines put an edit into a later file at a reused path

- **Found by** a model tester. It was a regression of `first-merges-of-imported-lines.md`, before any release.
- **Symptom.** Main renamed a file, created a similar one at its path, and renamed that too. The other line's edit of the first file went into the second, with status 0.
- **Cause.** A rename was found by the id of the path's last deletion, before equal contents were compared.
- **Fix.** Between imported lines, unique equal contents pair straight after the paths, as in git. A pair from an id is dropped if the other side has edited the file in place, and an unpaired file resembles the base at least as much as the partner does. The edit then conflicts with a deletion.
- **Rejected.** Taking the first deletion after the base is another guess: an id of one line says nothing certain about a tree of another.
- **Cost.** If one side has renamed and edited a text that the other has edited, the merge reads the texts that the first has added. Some merges that git decides by similarity are conflicts.
- **Test.** The scenario `branches/merge_of_imported_lines_edits_later_file_at_reused_path`, also with `--edit` and `--twin`.
