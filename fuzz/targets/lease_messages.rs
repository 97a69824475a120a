//! Authentic messages with any content, fed to the drivers and gateways of a running line.
#![no_main]

use baton_fuzz::{Step, run_line};
use baton_sim::Plane;

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| run_line(Plane::Lease, input.0, input.1));
