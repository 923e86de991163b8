# A forged token delta held layouts that its job had not reserved

- **Found by** a model's review of admission.
- **Symptom.** A short delta for a content of one byte could hold two layouts of 4 MiB.
- **Cause.** A job's memory follows from the sizes of the content and its parent, and a layout's limit did not.
- **Fix.** A layout has at most 256 KiB plus 16 times its content's size, and the receiving node refuses a delta that states another size for its base. It still decompresses both layouts for that check, but keeps nothing, so its threads bound that memory.
- **Cost.** A narrower format. Stores never kept a chain whose layouts exceed 256 KiB plus a sixteenth of the size.
- **Tests.** `length_of_a_layout_is_limited_by_the_size` and `a_token_delta_for_a_base_of_another_size_is_refused_before_its_job`.
