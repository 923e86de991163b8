# A site became lost while it had the only copy of a version

- **Found by** reading the code, and reproduced by a model tester.
- **Symptom.** A `mark-lost` that had exited with 4 completed after a survivor's disk was replaced, and `POST /v1/membership` never asked. The erased survivor then became ready without the lost site's records.
- **Cause.** Only the command line checked readiness, once. Every vote on a leaving site counted, ready or not.
- **Fix.** The request and the layout name the `unready_nodes` that the operator has accepted. Any other vote must be ready, both for the first epoch and in the fences before and after the merge. A node refuses a request that would not pass, so that it leaves no proposal behind. An accepted proposal may have been chosen, so it can still complete, but only once every survivor has a ready quorum. Such a survivor may still lack contents, so a lost site that runs remains their last source.
- **Cost.** One more fence, and the reply waits up to 2 s for the last epoch. If a site loses its ready quorum before that epoch, the command must be repeated.
- **Test.** `mark_lost_does_not_complete_without_the_records_of_an_erased_survivor`, `survivors_fetch_the_only_copy_of_a_content_from_a_running_lost_site`, `test_unconfirmed_mark_lost_does_not_complete_after_a_survivor_is_erased`, `test_request_marks_a_site_lost_only_if_it_names_the_unready_survivors`
