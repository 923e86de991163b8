# A clone had the holder name of a moved workspace

- **Found by** a model, from reading the code.
- **Symptom.** `edit`, `lock`, `unlock` and `save` in a clone at a moved workspace's former path took or passed that workspace's lock. The moved workspace could not `edit` its own locked file again.
- **Cause.** The name of a holder was the host and the current path.
- **Fix.** A clone or a copy adds a random suffix. A moved workspace keeps its name until it holds no lock. After `init`, the name is that of the user's latest lock at the path, since nothing else remains of a deleted state.
- **Cost.** A new setting in the state. The locks of a deleted workspace need `unlock --force`, or `init` in place of `clone`.
- **Test.** `a_clone_at_the_former_path_leaves_the_locks_to_the_moved_workspace`.
