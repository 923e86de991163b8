# One round for a save, and pushing a delta while it is made

**Problem.** A tiny save made four serial requests besides its own. A large one ran its stages in turn: the client's encoder, the upload,
the refinement, the WAN transfer and the remote verification.

## The layout

The command keeps the layout in the user's cache directory, and refreshes it beside its first request once it is a minute old. With the
workspace's checks moved into the save, a trace of a tiny save shows no request that the save waits for, and the command takes 98 to 104 ms at best
with a WAN round trip of 80. Its LAN is the loopback, where 49ab8a7 took 101 to 108, so the gain on a real LAN is not measured here.

- The workspace's own cache directory was rejected: an archive of a workspace could then name the hosts that get the token.
- The configuration directory was tried, and failed 68 tests that have it inside a workspace. A user might too.
- The file keeps the round trip, or the first request on a slow link would be hedged after 25 ms. It is not kept behind a load balancer.

A save returns its number only if a voter already has it, which in practice is a repeated save.

## What is pushed early

A push is a growing string of bytes, and knows no format. If the insert's result starts with what was pushed, it continues, and else it is cancelled.

| overlap | upper bound of the gain, from the bytes at 200 Mbit/s and the stages' times |
|---|---|
| the client's token match, the upload and the WAN | 8 to 55 ms for the six compressed files; 15 in the mean of 13 |
| the holder's refinement and the WAN | about 20 ms for the `.psd`; 3 in the mean |

These are arithmetic: no quiet machine was free. A trace of an `.exr` save shows its first chunk leaving 140 ms before its last, on a loaded machine.

Not built: verifying each window as it arrives. A token delta starts with both layouts, which need both scans, and a plain one ends with its
window table, so the receivers only spool. With a cached head, verifying a plain delta is one parallel pass. Sending a plain delta during the
hash pass was also left: the workspace needs the hash first, to record the save.

So this added a way to reach the second site, where the aim was to have one. It removed one kind of insert. The resumable upload, its relay
and the pull of a payload all remain.

## What went wrong

- The lookup of the parent before a forwarded delta could take its whole timeout, and the save then its own. The simulation found it in 45 of 60,000
  seeds. It now has 50 ms.
- A client's plain delta was forwarded, and then replaced by its refinement. Only a token delta is forwarded now, and only a sixteenth of the file's
  size before the client knows that it is worth storing.
- An upload that named no parent for an existing file pushed a snapshot that its save discarded.
- The check for stale edits downloads an older version, and that download replaced the signature that the next save needs.

## The client's passes

A compressed file was hashed, searched against its signature, signed, encoded as a plain delta that was discarded, and read again for its copy.
Now it is hashed and encoded, and the kernel copies it over the old copy while the request waits. Together with the conversion of changed pieces,
that took the client from 1,519 to 741 ms for the `.exr`, and from 746 to 228 for the `.zip`. Files without streams gain about 10%.
