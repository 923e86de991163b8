# A repeated import stored commits twice, or confirmed a single copy

A model tester found this in 0.3.0. A second run that overlapped a save stored a part of its commit again. A run at the only live site exited with 0 for a commit that no other site had.

- **Cause.** The run listed the files and then read each log. That is not one state, and includes versions without a number.
- **Fix.** It reads the numbered changes through one position, and saves any other commit again. Each run claims its tip, and later runs keep that on their main chain.
- **Cost.** One request for each change under the prefix, in place of one for each file. A run stores one claim, and needs a majority of the sites.
- **Tests.** `an_import_keeps_the_order_of_a_running_import_of_its_second_parent`, `a_whole_import_before_any_request_of_another_stores_each_commit_once`, `a_visible_commit_is_not_confirmed_while_the_site_cannot_number_it`.
