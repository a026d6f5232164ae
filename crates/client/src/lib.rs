//! Reading a cluster from outside.
