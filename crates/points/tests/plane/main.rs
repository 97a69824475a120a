//! The point plane alone, on virtual time. Every story also runs under the checks in
//! `harness::promises`.

#[allow(dead_code, reason = "its other stories are now the simulator's")]
mod harness;
mod streams;
mod swamped;
