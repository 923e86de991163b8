# A path that matches nothing was accepted

- **Found by** a model tester.
- **Symptom.** `diff 1 2 --prefix game/player.gd` printed nothing with status 0, as did `changes game/ar` beside `game/art`. `token create` accepted `--read=-game/secret` and `game/*`.
- **Cause.** `diff` and `show` appended a `/` to any argument. `changes` checked its argument as the start of a name, but searched whole segments. A right is a literal prefix.
- **Fix.** These commands take a file or a directory, relative in a workspace, and fail if the store never had it. A new token is refused if a right starts with `-`, `!` or `^`, or has `*`, `?` or `...` as a wildcard. Existing tokens are unchanged.
- **Other commands.** Each command that takes a path was run with a missing one. Five accept it, because a path without files is a valid argument there: `ls` lists nothing, `changes --follow` waits for its first change, `clone` creates the workspace of a new project and says that it is empty (but refuses a file, and a tree of a directory that never existed), `lock` reserves a new file, and a right may precede its directory.
- **Cost.** One or two small requests for a `--prefix`. A directory whose real name has such a character needs a right to its parent.
- **Test.** `a_prefix_names_a_file_or_a_directory_that_exists` and `exclusions_and_wildcards_are_no_new_rights_but_stay_valid_in_a_token`.
