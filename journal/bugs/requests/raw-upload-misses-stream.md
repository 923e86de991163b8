# A raw upload stored a whole compressed member

- **Found by** a model tester, with a zip whose deflated member lies between two stored ones.
- **Symptom.** `PUT` of a 10-byte edit stored 3.3 MB and sent that to each site; `put` needed 12 KB.
- **Cause.** The holder encodes a raw upload while it arrives unless four samples of the base show streams. That plain delta was forwarded at once, and was final.
- **Fix.** The encoder tests a changed part when the delta reaches 32 KiB and after each doubling, and stops forwarding if it finds a stream. The insert tries a token delta, as for other inputs.
- **Cost.** Up to 19 scans of 1 MiB during such an upload, and one more after it.
- **Test.** The scenario `raw_upload_misses_compressed_member`.
