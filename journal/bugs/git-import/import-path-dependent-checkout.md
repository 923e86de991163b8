# A renamed file got the checkout of its old path

A model tester found this in 0.3.0. With a filter that uses the path, a rename to a name of the same length kept the old bytes.

- **Cause.** An equal blob and size counted as equal bytes.
- **Fix.** The hash of the checkout decides.
- **Cost.** A renamed file is read once more.
- **Tests.** `a_renamed_file_has_the_checkout_of_its_new_path`.
