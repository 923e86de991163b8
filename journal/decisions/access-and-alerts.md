# Certificates, token records and alerts

## The authority

Artists' machines trust `ca.pem`, which could vouch for any host. It now has name constraints. A constraint applies only to
its own type of name, so an authority limited to DNS names could still sign for any IP address; loopback is therefore always
a permitted subnet. Permitting each host's parent domain by default would have kept `node add` a single step, but
`a1.example.com` would then cover `mail.example.com`. The default is the exact hosts, and `host_ranges` widens it.

Renewal keeps the authority's key and name, so old and new certificates verify each other and nodes can reload in any
order. Validity still starts in 1975, since the fault model includes slow clocks.

## Revoking a user

Tokens are signed and were stored nowhere. Listing them needs a record, so creating one is now a save. Revoking the recorded
ids would miss the tokens of the release and of `--dir`, so a user's revocation is a time instead, and a token without an issue
time counts as older than any. To keep clocks from deciding, that time is at least the newest recorded issue time, and a new
token is dated after the revocations that its node knows. Recording a token on first use was rejected: reads would cause saves.

## Alerts

With two sites dead, no documented alert fired: failure detection runs only on demand, and an idle survivor is ready and has
nothing pending. A scrape now pings each other site. Two more signals were invisible to Prometheus. A labelled error counter
first appears at 1, so `increase` misses the first refusal. Damage is usually repaired between two scrapes, so its gauge stays 0.
Both have counters that exist from the start. The test runs a real Prometheus on the shipped rules with their `for` durations
set to zero, and expects exactly the set of alerts for each fault. It simulates the full disk with a huge reserve.

The first site alert took the minimum over all observers, so one isolated node accused every healthy site. The maximum is not
enough either: a Prometheus inside a cut-off site scrapes only isolated nodes. So only nodes that reach some other site are
witnesses, and the rest get an alert about themselves. In a cluster of two sites nobody is a witness, which is right, since
neither side can tell who failed.

The space alert compared free bytes with the node's own bytes, which misses a volume that something else fills. The data
directory now reports its volume's size. That alert would follow the test machine's disk, so it and the partitions are tested
with `promtool test rules` on given samples, with their real `for` durations.

`[https]` certificates cannot be verified against an authority that the node knows, so only the validity periods of the chain
are checked. A start up to five minutes ahead is allowed, for a certificate that was issued a moment ago.
