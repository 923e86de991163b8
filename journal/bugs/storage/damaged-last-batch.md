# Damage to a log's last batch, with a power cut, counts as a torn write

- **Found by** a model's review of the recovery.
- **Symptom.** The batch is cut off, and `DAMAGED` stays 0. The catch-up and the audit of that start fetch it from other sites.
- **Cause.** The watermark behind a synced batch is not synced itself.
- **No fix.** The disk then has the same bytes as after a power cut during the batch's own write, so no recovery can tell the two apart. Counting both as damage would raise an alert after ordinary power cuts. A second sync for each acknowledgement would not suffice either: the watermark usually shares a sector with the batch, and is damaged with it.
- **Change.** The node logs a warning when it cuts off invalid bytes.
- **Test.** The expected failure `damage_to_the_last_batch_is_reported_after_its_watermark_was_lost`.
