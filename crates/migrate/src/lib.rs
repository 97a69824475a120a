//! Converts the data directories of earlier releases, while their line is stopped. Nothing else reads those formats.
//!
//! Those releases kept no log. Each copy held some of the writes, and any majority held all that were saved. So
//! every copy's file is read (`old`) and judged (`verdicts`), and they are merged (`merge`) into the one state that
//! the log begins with (`first`). A log of format 7 only has to be given the ceiling.
//!
//! A [`Plan`] is a list of [`Step`]s, each of which happens whole or not at all. No record of progress is kept. An old
//! file is given a second name before it is replaced, and is read under either, so a plan that is made after a crash
//! has the same inputs, and lists the steps that are left.

mod first;
mod line_file;
mod merge;
mod old;
mod plan;
mod step;
#[cfg(test)]
mod tests;
mod verdicts;

pub use plan::{DiskSummary, Plan, Summary, load_line};
pub use step::Step;
pub use verdicts::Verdict;
