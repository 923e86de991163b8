# A full third site failed saves that a fallback holder could take

- **Found by** a model tester, with one full site and one dead owner at another.
- **Symptom.** Every edit of a large file got 504.
- **Cause.** The fallback holder declines the first round and takes the second. The full site answered last, and its failure was final.
- **Fix.** A declined delivery decides the outcome of the round.
- **Cost.** None.
- **Tests.** The scenario `edit_is_saved_at_a_fallback_holder_while_the_third_site_is_full`.
