# A handoff stored 12 times the bytes, or repeated twice a second

- **Found by** two model testers, who read the code and then measured real nodes.
- **Symptom.** After `node remove`, 10.5 MB of branched files took 126 MB. Beside a full owner, an idle site read 250 MB/s.
- **Cause.** The handoff named the previously inserted content as each parent, which belongs to another branch. And it tried every slot in each round, whatever the last failure, with a rebuild of the whole key.
- **Fix.** It names the stored base. After a full owner, the pause of that slot doubles up to 30 s.
- **Cost.** A handoff resumes up to 30 s after its owner has space again. Contents that earlier handoffs have enlarged stay as they are.
- **Test.** `handoff` in the simulation's scenarios.
