//! How a node ends once it has found that its machine computes wrongly.

pub use comparator::Fault;

/// At once, and with no word: the exit code tells the supervisor why.
#[cold]
pub fn end(fault: Fault) -> ! {
    std::process::exit(fault.exit_code())
}
