//! The point plane: what is true.

mod exchange;

pub use exchange::{Notice, Request, Standing};
