# The list of tags shows a request that gets 409

- **Found by** a model tester.
- **Symptom.** While two sites created one name, a site listed the versions of the loser.
- **Cause.** The only record of a name at a site was taken for its owner, although it had no number.
- **Fix.** That holds only up to a number that the listing includes. The log decides the other names.
- **Cost.** Two more LAN round trips. The list gets 503 while it has an undecided name and no majority answers.
- **Test.** `test_list_shows_no_tag_whose_owner_is_undecided`.
