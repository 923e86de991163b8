# `restore` gave a file the content of another

- **Found by** a model tester.
- **Symptom.** A renamed file got the bytes that another file had at its former path in that tree.
- **Cause.** Only the path was compared.
- **Fix.** The two versions must share an ancestor.
- **Cost.** The logs of a renamed file are read once more.
- **Test.** `restore_takes_no_content_of_another_file_at_a_former_path`.
