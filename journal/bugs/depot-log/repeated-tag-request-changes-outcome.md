# A repeated tag request gets 409 after 201

- **Found by** a model tester.
- **Symptom.** A request for the current heads under a name that already had them was refused when it was repeated after a save.
- **Cause.** Only the owner of a name was stored, so any other request was compared with the heads of each attempt.
- **Fix.** Such a request records its first outcome in the system depot.
- **Cost.** Two more WAN round trips and one record, only if the name is taken.
- **Test.** `test_repeated_request_for_the_current_heads_gets_its_first_outcome`.
