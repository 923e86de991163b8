# The web page's search found nothing for a directory's name

- **Found by** a model tester.
- **Symptom.** A search for `props` said that no file has such a name, although the manual offers "a part of a path" and `props/` had files.
- **Cause.** A listing compares a text without `/` only with the last segment of each path.
- **Fix.** If that finds no file, the page repeats the search for the directories below the searched one.
- **Cost.** A search without a result reads the records twice.
- **Test.** The search for `Props` in `python/tests/test_web_page.py`.
