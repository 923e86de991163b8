# One lost content stopped every backup

- **Found by** reading the code, after reads of such a content began to get 410 `content_lost`.
- **Symptom.** `backup create` failed at that content, so no later save was in a complete run.
- **Fix.** It treats the content like one that an abandoned site lacks: it copies the rest, names the version as `NOT BACKED UP`, exits with 1, and asks again in the next run.
- **Cost.** Until the content is repaired or purged, each run checks the contents after it again, and a restore needs `--allow-damage`.
- **Test.** `test_backup_copies_everything_but_a_lost_content_and_names_its_version`.
