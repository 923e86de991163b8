# Messages of `log`, `diff` and `branch create` misled

- **Found by:** a studio's workday, run with the command line.
- **Symptom:** `log DIRECTORY` complained of an empty segment. `branch create` said that an emptied prefix has files. `merge` suggested `purge`. `log` printed only version ids, which `diff` refused. `token revoke --user` did not mention the user's locks.
- **Cause:** each command reported its internal check. The suggestion is clap's, by spelling.
- **Fix:** the messages name the directory and the history. Destructive commands are never suggested. `log` names each change, and `diff ID ID --prefix FILE` compares the two versions themselves, since the trees of two concurrent heads would show a conflict. `token revoke --user` warns of each lock.
- **Cost:** the text of `log` needs two more requests for each path, within its site. It reads one page of changes, and shows the change's id, which `diff` and `undo` accept too, where that page has no number. No index leads from a version id to its path, so `diff` needs the file. `save` already printed the number whenever the site had it, and must not wait for it.
- **Test:** `crates/cli/tests/workspace/messages.rs`.
