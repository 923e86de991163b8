# A new tag or branch added up the timeouts of its steps

- **Symptom.** On a starved machine, `PUT /v1/tags`, `POST /v1/branches` and `POST /v1/access` got their 504 after 11 to 15 s, against a promise of 10.
- **Cause.** The save, its confirmation and the decision each had 8 s, and a refused branch also waited for the withdrawal of its mapping.
- **Fix.** The steps after the first save end 9 s after the request's start, and a late withdrawal continues after the reply. One timeout for the whole handler would make a tag that must read a large tree fail for ever.
  For the same reason each step still gets 2 s, so a request whose earlier steps succeed after more than 8 s is answered late.
- **Test.** `step_gets_the_remaining_time_and_at_least_the_minimum`. The starved run was not repeated.

Seed 500009100004 fails for what remains of this: a `verify` finds its version after 7.6 s beside held messages, and its next step then passes the 10 s.
Seed 750009101986 has the same shape: the start of a feed follows a slow lookup of the last number. These two are the only open failures of 6,000 seeds from 9100000, 500009100000 and 750009100000, on commit 9d7ddf7d.
