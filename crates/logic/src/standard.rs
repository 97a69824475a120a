//! The library that every program has.

use std::sync::LazyLock;

use crate::Scalar::{self, *};

/// Each family of counters: the end of its names, the type that it counts in, and the type at whose top it stops.
/// The standard gives the plain ones an `INT` and CODESYS a `WORD`, so those hold either.
const COUNTERS: [(&str, Scalar, Scalar); 6] = [
    ("", Dint, Int),
    ("_INT", Int, Int),
    ("_DINT", Dint, Dint),
    ("_LINT", Lint, Lint),
    ("_UDINT", Udint, Udint),
    ("_ULINT", Ulint, Ulint),
];

/// What the name of a block ends with, if it is OpenPLC's version. Its counters stop at `PV`.
pub const OF_OPENPLC: &str = "_OF_OPENPLC";

/// What its `TON`, `TOF` and `TP` add to the test of their time.
const OF_OPENPLCS_TIMERS: [&str; 3] = [" AND M", " OR M", " OR IN AND NOT M AND ET = T#0s"];

pub static TEXT: LazyLock<String> = LazyLock::new(|| {
    let mut text = String::from(include_str!("standard.st"));
    for (suffix, [on_delay, off_delay, pulse]) in [("", [""; 3]), (OF_OPENPLC, OF_OPENPLCS_TIMERS)]
    {
        let timers = include_str!("timers.st").replace("$SUFFIX", suffix).replace("$PULSE", pulse);
        text += &timers.replace("$ON_DELAY", on_delay).replace("$OFF_DELAY", off_delay);
    }
    for (suffix, scalar, limit) in COUNTERS {
        let (_, most) = limit.range();
        let counters = include_str!("counters.st").replace("$TYPE", scalar.into());
        text += &counters.replace("$SUFFIX", suffix).replace("$MOST", &most.to_string());
        text +=
            &counters.replace("$SUFFIX", &format!("{suffix}{OF_OPENPLC}")).replace("$MOST", "PV");
    }
    text
});

/// What CODESYS and TwinCAT call this input of a standard block.
pub fn other_name(input: &str) -> Option<&'static str> {
    match input {
        "R" => Some("RESET"),
        "R1" => Some("RESET1"),
        "S" => Some("SET"),
        "S1" => Some("SET1"),
        "LD" => Some("LOAD"),
        _ => None,
    }
}
