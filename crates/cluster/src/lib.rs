//! Save protocol, quorums, repair and membership.
