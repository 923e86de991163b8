//! One node's segments, chains and catalog.
