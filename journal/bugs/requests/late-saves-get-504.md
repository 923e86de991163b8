# At a large site that is cut off, saves get 504 long after the first

- **Found by** a model tester.
- **Symptom.** Each depot had a first save of its own that got 504 instead of 503.
- **Cause.** A failed save probed only the replicas of its own partition.
- **Fix.** It probes every node of the other sites.
- **Cost.** One probe for each remote node after a save that no site took.
- **Test.** `first_failed_save_makes_a_node_refuse_the_saves_to_every_depot`.
