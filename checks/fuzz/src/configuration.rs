//! Any text as `line.toml`. What is accepted must also be fit to run.

use baton_model::{Io, Line};

/// Runs one case.
pub fn run(bytes: &[u8]) {
    match Line::parse("line.toml", &String::from_utf8_lossy(bytes)) {
        Ok(line) => {
            for id in line.roster().gateway_ids() {
                baton_control::Section::new(&line, id);
            }
            for gateway in line.roster().gateway_ids() {
                baton_plant::Simulator::new(&line, gateway, 0).scan(&mut Vec::new());
            }
        }
        Err(error) => assert!(!error.to_string().is_empty()),
    }
}
