# Workspaces: one gate for unfinished operations

**Problem.** A workspace can have a save of unknown outcome, an unsaved merge, or an interrupted switch. Each command handled them itself, and 17 scripts
showed pairs that nobody had considered. Most had one cause: the late record of a save gave a file a new parent, although a command had replaced the file since.

## Decision

`commands/gate.rs` has one table, with a row for each kind of command. A command names its row before it starts. The rules are then applied where all commands
pass: before the executor writes a file, and before a change is sent. A command that names no row panics there, so its first test fails.

| command | looks the save up | if it changes a file of a save that is still pending | unsaved merge |
|---|---|---|---|
| `status`, `diff`, `locks` | no | | |
| `edit`, `lock`, `unlock` | without waiting for a number | a newer mark outlasts the record | |
| `shelve`, `tag create` | yes | | |
| `sync` | yes | abandons it | tracked |
| `mv`, `cp`, `rm`, `restore`, `undo`, `cherry-pick`, `unshelve`, `merge` | yes | abandons it if a majority of the sites lacks it, else refused | tracked |
| `revert`, `sync --exact`, `--force`, `merge --abort` | yes | abandons it, also without a write | tracked |
| `save`, `resolve` | yes, or sends it again | abandons it, also to send another | only `save` stores its files, and all of them |
| `switch` | yes | refused | refused |

During an interrupted switch only `switch` runs.

A write counts as a change only if the file keeps the parent that the save started from. If a sync has moved it on, the record leaves it alone anyway.

## Options

- **Repair at the record**: move the sources of later renames, detach reverted entries. That is one case for each pair again, and a rename of a pending rename needs yet another.
- **Always refuse.** After Ctrl-C of an upload, the save never arrives, and `mv` would be refused until the user completes or reverts a save that was cancelled on purpose.
- **Always abandon.** During an outage the save is nearly always stored later, so `mv` would give a conflict with the user's own version.
- **Refuse only while the site shows the save.** That was a wrong guess: a site that reaches no other does not show the save, and still stores it later.
- **Chosen:** abandon it if the site has read the log of a majority and still lacks it; otherwise refuse. A move by another program always works, since the record then finds a missing file.
- **Let `resolve` merge a colleague's version into a file of an unsaved merge.** It needs a second kind of unsaved result in one file. `save` already keeps both as heads, so `resolve` refuses and names that.
- **Keep several pending saves.** A save of other files would then not abandon the first. It changes the state's format, for a conflict that loses nothing.

## Limits

- An abandoned save that is stored ends its locks, unless their renewal came first. In an outage the renewal is only queued, so a colleague can take the lock in between. The holder is then warned.
- If 0.4.0 has reverted a file of a pending save, the state does not show it, and the record treats it as an edit by hand.

## Model

Of 1,000 seeds each, the earlier code fails 80 with outages and 79 with merges. With the gate, the model found two more orders that need a kill: `revert` ended a merge before its writes, and `mv` took a file out of a merge whose abort was interrupted.
