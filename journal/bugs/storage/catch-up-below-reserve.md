# A node that started with under 8 MiB free stayed unready

- **Found by** a model, while it let catch-ups use the reserve.
- **Symptom.** A node that lacked one record stayed `catching_up` with megabytes free.
- **Cause.** A catch-up left a fixed 8 MiB, which release 0.3.0 or another program may have taken.
- **Fix.** It leaves half of what was free at the start, between 128 KiB and 8 MiB.
- **Not fixed.** A node that cannot store what it lacks stays unready. It cannot tell a missed record from one that its disk has lost, so its answers could omit acknowledged saves. `node add` relieves it.
- **Tests.** `node_with_less_than_half_of_its_reserve_catches_up`, `added_node_relieves_a_node_that_is_too_full_to_catch_up`, and the expected failure `node_without_a_free_byte_catches_up`.

Tester 22 found the same at a running node whose disk another program had filled to 4 MiB. That half is now computed at the first catch-up since the disk became full, not at the start (`cut_off_site_that_another_program_has_filled_serves_reads`).
