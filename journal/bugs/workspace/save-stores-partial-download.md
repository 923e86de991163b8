# `save` stored a partial download

- **Found by** a model tester of 0.3.0.
- **Symptom.** The temporary files of an interrupted `get` reached every colleague.
- **Cause.** The scan did not know their names.
- **Fix.** It skips them unless they are tracked.
- **Cost.** None.
- **Test.** `a_partial_download_is_not_saved`.
