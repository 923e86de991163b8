# A tag of several depots took an unfinished save

- **Found by** a model tester.
- **Symptom.** With a prefix without `/`, a tag named the first part of a branch or large save for good.
- **Cause.** Only a numbered tree was checked, and such a tag comes from a listing.
- **Fix.** Each depot is numbered before and after the listing, and every tree between those numbers is checked. One check afterwards would miss an operation that has ended since.
- **Cost.** Such a tag takes up to two rounds in the log of each of its depots, and gets 503 while one of them cannot be numbered.
- **Test.** `test_tag_of_several_depots_refuses_an_unfinished_save`.
