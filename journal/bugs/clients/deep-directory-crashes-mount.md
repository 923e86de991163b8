# A file 350 directories deep crashed the mount

- **Found by** a model, with a walk of a release build's mount.
- **Cause.** Converting a subtree's listing nested one future for each level, and overflowed the stack.
- **Fix.** A listing keeps 32 levels, and deeper directories are listed when they are used.
- **Test.** The scenario `farms/deep_directory_crashes_mount`. Only a release build has frames large enough to fail it without the fix.
