//! Converts the data directories of earlier releases, while their line is stopped. Nothing else reads those formats.
//!
//! A log of format 8 or 9 keeps its entries, once it is known to be at rest (`logs`). The line's file may need an edit
//! (`edit`). Until the line has run, all of that can be undone (`undo`). The reasons are in
//! `journal/decisions/one-stop-for-one-protocol.md`.
//!
//! The first releases kept no log. Each copy held some of the writes, and any majority held all that were saved. So
//! every copy's file is read (`old`) and judged (`verdicts`), and they are merged (`merge`) into the one state that
//! the log begins with (`first`). A log of format 7 only has to be given the ceiling.
//!
//! A [`Plan`] is a list of [`Step`]s, each of which happens whole or not at all. No record of progress is kept. An old
//! file is given a second name before it is replaced, and is read under either, so a plan that is made after a crash
//! has the same inputs, and lists the steps that are left.

mod differences;
mod edit;
mod first;
mod logs;
mod merge;
mod old;
mod plan;
mod simulate_key;
mod step;
#[cfg(test)]
mod tests;
mod undo;
mod variables;
mod verdicts;

pub use edit::{Edit, Signer};
pub use plan::{DiskSummary, Plan, Request, Summary};
pub use step::Step;
pub use verdicts::Verdict;
