//! Any text as `line.toml`. What is accepted must also be fit to run.
#![no_main]

use baton_model::{Io, Line};

libfuzzer_sys::fuzz_target!(|text: &str| match Line::parse("line.toml", text) {
    Ok(line) => {
        baton_control::Program::new(&line);
        for gateway in line.roster().gateway_ids() {
            baton_plant::Simulator::new(&line, gateway, 0).scan(&mut Vec::new());
        }
    }
    Err(error) => assert!(!error.to_string().is_empty()),
});
