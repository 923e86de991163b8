# A repeated `branch create` mixed two trees

A model tester found this in 0.3.0. A run at another site took a newer number, and the delayed change of the first run was stored too.

- **Cause.** Only the first change recorded the revision.
- **Fix.** A run first claims the destination in the system depot, whose log picks one revision.
- **Cost.** One more save and numbering for each branch.
- **Tests.** `a_delayed_change_of_an_earlier_run_adds_no_second_tree`.
