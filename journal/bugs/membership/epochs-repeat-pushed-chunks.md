# Each new epoch repeated the pushed chunks on a slow link

- **Found by** simulation seed 1000000001857 at commit 5490a16, which did not converge in 180 s. It did with a longer timeout.
- **Symptom.** One node sent 13.7 MB of chunks for about 2.5 MB of contents, and its repairs waited behind them.
- **Cause.** A chunk waited in the link's queue for longer than an epoch lasted. The receiver refused it on arrival, and the sender repeated it, in up to 13 epochs.
- **Fix.** A node of any epoch accepts `PushChunk`, whose handler uses no layout.
- **Cost.** None.
- **Test.** `new_epochs_do_not_repeat_the_chunks_of_a_push_over_a_slow_link` sends 7.0 MB for a content of 1.4 MB, and 14.9 MB without the fix. The first guess for its limit, 3.5 copies, was too low; the three copies beyond one for each site were not traced, and may go to the added nodes.
- **Rate.** Of 9,000 further seeds at 12380dd, before this fix, only 1000000008887 did not converge in time. Its trace has 77 chunks that were refused in this way.
