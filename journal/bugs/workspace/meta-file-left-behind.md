# `revert PATH` and `save PATH` split an asset from its `.meta` file

- **Found by** a model tester.
- **Symptom.** After `mv` or `rm` of a Unity asset, these commands handled the asset alone, so Unity gave it a new GUID.
- **Cause.** Only `mv`, `cp` and `rm` selected the `.meta` file.
- **Fix.** A path stands for its `.meta` file if both are renamed, copied or removed. An edit of the `.meta` file alone is not selected, so `revert` discards nothing unnamed.
- **Cost.** One lookup in the state for each given path.
- **Test.** `revert_and_save_of_an_asset_include_the_meta_file_that_went_with_it`.
