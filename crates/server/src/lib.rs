//! HTTP API, authentication, web page and node start-up.
