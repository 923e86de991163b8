# The parity checker counts a damaged content that no version names

- **Found by** seeds 500009201383 and 750009301324, which still fail.
- **Symptom.** A content that the status calls covered does not decode.
- **Cause.** Its save was never acknowledged or committed, and a flipped byte damaged its only copy. The node found that no version names it, and dismissed the damage. The checker demands parity for every stored content.
- **Fix.** None yet. No version is at risk. Either the node erases such a content, or the checker leaves out a dismissed one.
