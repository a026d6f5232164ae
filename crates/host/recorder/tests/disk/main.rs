//! The store and its readers, on real files.

mod abandoned;
mod chains;
mod crashes;
mod custody;
mod damage;
mod floor;
mod http;
mod journal;
mod last_record;
mod liar;
mod logs;
mod mixes;
mod replacements;
mod stopped;
mod times;
mod traffic;
mod wide;
