# A text that quotes an LFS pointer was reported as one

- **Found by** a model tester.
- **Symptom.** `import git` exited with 1 for a short README.
- **Cause.** The version line was accepted anywhere in the file.
- **Fix.** It must be the first line, apart from those of extensions. Later lines stay unchecked, so a pointer with conflict markers is still reported.
- **Cost.** None.
- **Test.** `a_text_that_quotes_a_pointer_is_an_ordinary_file`.
