# A frame that arrived slowly showed no progress

- **Found by** reading the transport, after the simulation's failures on congested links.
- **Symptom.** Below about 50 KB/s for a connection, a call and the pings behind it timed out although bytes moved.
- **Cause.** Only the sender signalled progress, between frames of 64 KiB, and not for the 128 KiB that it had passed to the kernel.
- **Fix.** A receiver signals progress for all calls of a connection while one frame takes over 500 ms. It counts bytes before TLS, whose records have 16 KiB.
- **Cost.** One or two clock reads for each read of a socket. A call with a hung handler waits while such frames arrive on its connection.
- **Test.** `slowly_arriving_frame_is_progress_of_its_call_and_of_those_behind_it`.
