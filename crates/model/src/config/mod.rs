//! From a line's TOML file to a checked [`Line`].
//!
//! The file is read in two passes. The first declares every point and actuator, which fixes their
//! ids. The second resolves the names by which blocks and the simulation refer to them.

mod blocks;
mod channels;
mod commands;
mod declare;
mod devices;
mod error;
mod families;
mod file;
mod loops;
mod mqtt;
mod names;
mod nodes;
mod scope;
mod simulation;
mod slips;
mod timing;

use std::fmt::Write;
use std::path::Path;

pub use devices::device_addresses;
pub use error::ConfigError;
use error::{Checked, Mistake};

use crate::{Line, Simulation, read_text};

impl Line {
    /// Reads and checks the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        Self::parse(&path.display().to_string(), &read_text(path)?)
    }

    /// Checks the text of a line's file. Errors speak of it as `file_name`.
    pub fn parse(file_name: &str, text: &str) -> Result<Self, ConfigError> {
        let file = toml::from_str(text).map_err(|error| slips::explain(text, error));
        file.and_then(|file| resolve(&file)).map_err(|mistake| mistake.locate(file_name, text))
    }
}

fn resolve(file: &file::File) -> Checked<Line> {
    let (copies, gateways) = nodes::resolve(file)?;
    let mut line = Line {
        name: names::plain(&file.name)?.to_owned(),
        identity: None,
        predates_identities: false,
        timing: timing::resolve(&file.timing)?,
        takeover: file.takeover,
        restart: file.restart,
        catch_up_rate: file.catch_up_rate.map(u32::from),
        display_rate: file.display_rate.map_or(Line::USUAL_DISPLAY_RATE, u32::from),
        copies,
        gateways,
        actuators: Vec::new(),
        catalog: Default::default(),
        loops: Vec::new(),
        motors: Vec::new(),
        alarms: Vec::new(),
        journal: None,
        mqtt: file.mqtt.as_ref().map(mqtt::resolve).transpose()?,
        simulation: Simulation { sensor_rate: file.simulation.sensor_rate, ..Default::default() },
    };
    let units = scope::units(file, &line)?;
    declare::declare(&units, &mut line)?;
    blocks::resolve(&units, &mut line)?;
    commands::check_fit(&units, &line)?;
    simulation::resolve(&units, &mut line)?;
    devices::resolve(file, &mut line)?;
    simulation::check_intended(file, &line)?;
    timing::check_input_age(&line, &file.timing)?;
    timing::check_action_deadline(&line, &file.timing)?;
    file.mqtt.as_ref().map(|mqtt| mqtt::check_size(mqtt, &line.catalog)).transpose()?;
    // Hundreds of processes on one machine may each hold a line.
    line.actuators.shrink_to_fit();
    line.loops.shrink_to_fit();
    line.motors.shrink_to_fit();
    line.alarms.shrink_to_fit();
    line.simulation.responses.shrink_to_fit();
    Ok(line)
}

/// A small line on loopback addresses, for tests and experiments: two tanks behind two gateways.
///
/// # Panics
/// If `copies` is not 3, 4 or 5.
pub fn example(copies: u8) -> Line {
    let mut text = include_str!("example.toml").to_owned();
    for (name, host) in ('a'..).zip(1..=copies) {
        writeln!(text, "[[copy]]\nname = '{name}'\naddress = '127.20.0.{host}'")
            .expect("a string takes any text");
    }
    Line::parse("example.toml", &text).expect("the example is valid")
}
