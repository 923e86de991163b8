# One read made an import replace every commit time

- **Found by** a model tester.
- **Symptom.** After one `ls game/ --at T`, `import git` gave every change the time T for good, with status 0 and no warning. After an upgrade, it did so in depots that nobody had read.
- **Cause.** A [closed time](../../decisions/closed-times.md) binds imports, and the importer could not see it. The four shared keys of 0.3.1 bound them too.
- **Fix.** Before its claims, the first import of a line asks the leader with `GET /v1/closed-time`, and exits with 3 unless it has `--accept-later-times`. After saving, every run compares the times of its numbers with those of its commits and warns, which covers a read during the import and a depot with later changes. Shared keys no longer bind imports.
- **Rejected.** Refusing a continued import: any build with `--at` would stop a mirror. Asking with `at=T`: that closes the time.
- **Cost.** One round of the depot log for each new line. An import can alter what 0.3.1 answered for an empty depot, as it could in 0.3.1. A `Close` entry of an earlier release gives only the warning.
- **Test.** `test_import_stops_before_it_loses_its_times`, `test_import_keeps_its_times_after_a_release_has_read_other_depots`
