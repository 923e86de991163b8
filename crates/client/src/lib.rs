//! Client library and workspaces.
