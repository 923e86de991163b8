# A failed or denied look-up counted as a stored version

A model found these by reading the code, and with random histories that have restores and denials.

- **Showed:** after a restore, `switch` replaced the last copy of a lost save if a node of another site was down, or if the restored rules denied the last saved path. `save` then found nothing to save. `rm` deleted a lost file that the token could not read.
- **Cause:** the probe of the sentinels had two outcomes, and took an error for "no restore". `rm` confirmed only the readable files, and reported all as confirmed.
- **Fix:** after a probe without an answer, `switch`, merges, picks and `unshelve` confirm each file that they replace. A denied sentinel makes the command check all readable files. `rm` and `switch` retain hidden files. At first `switch` refused them, and a tester found that a token for only the new branch then had no remedy.
- **Cost:** while a sentinel is denied, `save` and `status --remote` list the workspace's heads. `switch` makes one more concurrent request, and copies each hidden file that it replaces.
- **Tests:** `tests/system/backup/test_unconfirmed_versions.py`.
