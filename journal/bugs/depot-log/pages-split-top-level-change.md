# The pages of a listing showed half of a change of top-level files

- **Found by** reading the code, and reproduced by a model fixer.
- **Symptom.** A listing of all depots had `z` but not `a` of one change. A tag of all depots reads such pages.
- **Cause.** A cursor kept the state of only the depot of its last file, but the top-level files lie between the other depots.
- **Fix.** It keeps the state of their partition too.
- **Cost.** A cursor of several depots is longer, and expires if either of two replicas is lost.
- **Test.** `test_pages_show_the_top_level_files_in_one_state`
