# Templates omitted real files, and saved temporary ones

- **Found by** a model tester of 0.3.1.
- **Symptom.** `*~` ignored a Unity package's `Samples~` and `Documentation~`. `*.unity` and `*.controller` made every file of a directory such as `com.example.unity` lockable. Emacs's `#a#` and Godot's `.tmp` files were saved. `init --template` overrode the negations of an existing ignore file; on a Latin-1 comment it failed, and left a workspace in which `init` was refused.
- **Cause.** In this syntax a pattern without a final `/` matches files and directories, and the last line wins. The patterns were appended, as text, after the workspace had been created.
- **Fix.** Each pattern for files is followed by its negation for directories. Solutions are ignored only in the root, Blender's backups only by their whole extension, and a plugin's `Intermediate` not within `Content` or `Source`. The template goes before the existing lines, byte for byte, and leaves out a directory below which they have a negation. Both files are checked and written before the workspace is created.
- **A fault of that fix.** As in git, `!*.bak/` also re-included a directory that an ignore file above the workspace names, so `save` published `secrets.bak/`. That syntax has no pattern for files alone. Such a pair now leaves directories to the files above, which is the one difference from git.
- **Cost.** The files have about twice the lines. The pattern files of existing workspaces do not change.
- **Tests.** `crates/cli/tests/workspace/templates.rs`, which also asks `git check-ignore`.

`git check-ignore` with each template, on the files at the heads of public projects:

| template | projects | files | ignored by 0.3.1 | now |
|---|---|--:|--:|--:|
| unity | Cinemachine, Boss Room | 4,238 | 489 | 0 |
| godot | godot-demo-projects, Pixelorama | 5,497 | 0 | 0 |
| unreal | GASDocumentation, PBCore, SocketIOClient-Unreal | 539 | 0 | 0 |
| blender | blender-scripting | 28 | 0 | 0 |

Pixelorama has had real files such as `~Grass1.png`, so `~*` is no pattern. A plugin's `Binaries` stays saved, since a bought plugin may have no source.
