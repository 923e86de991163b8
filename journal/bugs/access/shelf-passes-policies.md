# A shelf passed the rules for paths and sizes

- **Found by** a model tester.
- **Symptom.** A rename, or an upload without a hash, was shelved although `save` refused it.
- **Cause.** Only uploads were checked, and that check lets a possible retry pass. The commit of a shelf checked nothing.
- **Fix.** The commit checks the targets of the shelf. The retry of a stored shelf passes by its id.
- **Cost.** None without a policy.
- **Test.** `shelves/test_policies.py`.
