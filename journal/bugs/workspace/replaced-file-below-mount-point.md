# A write to a replaced file below a mount point was lost

It was a known limit, which a model showed with a FUSE mount inside a workspace.

- **Cause:** the old inode could not move to `.deltastore/replaced/` on another volume, so it was deleted.
- **Fix:** it stays in a reserved directory at the root of its own volume, which a file in `.deltastore/volumes/` names. The limits apply to all volumes together.
  A bind mount of the workspace's own volume has the same device number, so the mount id counts too.
- **Cost:** four more `stat` calls for each file that is kept.
- **Test:** `a_write_by_an_unseen_program_below_a_mount_point_is_kept_and_reported`, and the same `below_a_bind_mount`.
