# A change of case saved old content over an edit

A model tester found this in 0.3.0. After `mv art Art`, `resolve` saved an unchanged binary file as the child of a newer version.

- **Cause.** A rename counted as an edit of the content.
- **Fix.** `resolve` takes the newer content and keeps the spelling, also if the rename is saved already.
- **Cost.** One more read if heads differ in spelling.
- **Tests.** `a_change_of_case_takes_the_newer_content`.
