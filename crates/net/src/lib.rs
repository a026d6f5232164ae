//! Authenticated HTTP between clients and nodes.
