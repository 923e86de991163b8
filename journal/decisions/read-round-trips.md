# The round trips of a poll and a sync, and reads beside a slow node

The design is in the headers of `catalog/feed.rs`, `rpc/hedge.rs` and `transport/connector.rs`.
