//! Cargo builds a crate again for each set of features that is asked of it, and with it all that uses it. Every crate has this
//! one as a dev-dependency, so the tests of any package ask for the same set. An installed program does not contain it.
