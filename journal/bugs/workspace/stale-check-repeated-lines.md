# The check for stale edits missed a repeated line

A model tester found this. A stale edit of a Unity scene dropped a colleague's change of one flag.

- **Cause.** The check compared sets of adjacent lines, and other objects had the same pairs.
- **Fix.** It also compares the pairs that follow each line that is unique in all three texts.
- **Cost.** Two more passes over texts of up to 1 MiB.
- **Test.** `the_loss_of_a_repeated_line_is_found`.
