# A history with repeated renames was out of order

- **Found by** a model tester.
- **Symptom.** After a to b, back, and to b, a line ran off the graph.
- **Cause.** The page appended one path's log after another.
- **Fix.** From the first copy on, it loads all ancestors and sorts them as `deltastore log` does.
- **Cost.** Such a history loads at once.
- **Test.** `test_history_of_repeated_renames_is_in_order`.
