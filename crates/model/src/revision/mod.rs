//! Revisions of a line. A tag is the only id that outlasts one: the others are positions in one revision.

mod renumbering;
mod spelling;

pub use renumbering::Renumbering;
