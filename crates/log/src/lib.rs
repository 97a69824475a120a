//! One ordered log of a line's writes.

pub mod disk;
