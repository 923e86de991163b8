# An edit of a version without content could not be saved

- **Found by** a model tester of 0.3.0.
- **Symptom.** After `backup restore --allow-damage`, the first `save` of a large file with a damaged parent failed after 17 s.
- **Cause.** The client sent a delta from its cache, and the node answered 503 because no node had the base. The client repeated the delta.
- **Fix.** The node refuses such a delta if the client can resend, and the client sends the whole content.
- **Cost.** A whole upload over the LAN, also where the base's holders are only briefly unreachable.
- **Test.** `test_edit_of_a_version_that_was_restored_without_its_content_is_saved`
