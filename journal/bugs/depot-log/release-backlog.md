# A backlog of releases stopped a depot's numbering

- **Found by** a model tester.
- **Symptom.** After 140 changes with 256 releases each were saved during an outage, none got a number, also after a restart.
- **Cause.** A round was bounded only by counts. It had 72 MB, more than a message or a stored record, and every leader planned it again.
- **Fix.** A round adds about 1 MiB of numbers and releases, and as much of lock requests. The oversized round was never stored, so a stuck depot recovers after the upgrade.
- **Cost.** A large backlog takes more rounds.
- **Test.** The simulation scenario `backlog_of_releases_above_the_message_limit_is_numbered`.
