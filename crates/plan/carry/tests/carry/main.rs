//! Changes of model, judged by the values that follow them.

mod answers;
mod computed;
mod drafts;
mod edits;
mod moves;
mod pasts;
mod properties;
mod railways;
mod random;
mod refusals;
mod rehearsal;
mod run;
mod starts;
mod translations;
mod v4;
