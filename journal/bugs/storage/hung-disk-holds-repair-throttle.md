# A hung content disk held the throttle of repair

- **Found by** a model, in the project's own records.
- **Symptom.** Repair on healthy disks could wait for up to `disk_timeout_s`.
- **Cause.** A step that waited for the hung disk kept its permit.
- **Fix.** A step releases its permit after 2 s.
- **Cost.** One timer for each throttled step.
- **Test.** `blocked_step_releases_its_permit`.
