# The systemd unit turned off the ordered reads of cold disks

- **Found by** a model, which applied the unit's filter with libseccomp.
- **Cause.** `@system-service` lacks `mincore`, and its refusal counted as "every page is cached".
- **Fix.** The unit allows that call.
- **Test.** The scenario `systemd_unit_refuses_mincore`.
