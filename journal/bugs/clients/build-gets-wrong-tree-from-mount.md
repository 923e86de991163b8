# A build got a wrong tree from a mount

A model found these by reading the code. The tests are in `tests/system/farms`.

| symptom | cause | fix | test |
|---|---|---|---|
| SIGTERM to a detached mount unmounted the next job's | It unmounted by path | Only if the path still has its device number. A mount between that check and the call is still possible | `test_a_detached_mount_leaves_its_successor_mounted` |
| A directory that a build had created hid saved files | Some kernels turn on overlayfs features that forbid changes of the lower layer | The manual's command turns them off | `test_overlay_shows_a_saved_file_in_a_directory_that_a_build_created` |
| A tag without a number had other write bits than its clone | The lockable files above it were read at number 0 | The latest are read, as in a workspace | `test_a_tag_without_a_number_has_the_lockable_files_above_it` |
