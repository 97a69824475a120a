//! Any text as `line.toml`, and what follows a zero byte as `unit.svg`. What is accepted must also be fit to run.

use baton_model::{Io, Line};

/// Runs one case.
pub fn run(bytes: &[u8]) {
    let both = String::from_utf8_lossy(bytes);
    let (text, drawing) = both.split_once('\0').unwrap_or((&both, ""));
    match Line::parse_with("line.toml", text, [("unit.svg".into(), drawing.into())].into()) {
        Ok(line) => {
            line.roster().gateway_ids().for_each(|id| drop(baton_control::Section::new(&line, id)));
            for gateway in line.roster().gateway_ids() {
                baton_plant::Simulator::new(&line, gateway, 0).scan(&mut Vec::new());
            }
        }
        Err(error) => assert!(!error.to_string().is_empty()),
    }
}
