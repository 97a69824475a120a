//! From a line's TOML file to a checked [`Line`].
//!
//! The file is read in two passes. The first declares every point and actuator, which fixes their
//! ids. The second resolves the names by which blocks and the simulation refer to them.

mod blocks;
mod calculations;
mod channels;
mod commands;
mod conditions;
mod declare;
mod descriptions;
mod devices;
mod entries;
mod error;
mod families;
mod file;
mod graphics;
mod history;
mod loops;
mod moving;
mod mqtt;
mod names;
mod nodes;
mod paired_devices;
mod pairs;
mod programs;
mod remembered;
mod restart;
mod review;
mod scope;
mod serial;
mod simulation;
mod slips;
mod sources;
mod stops;
mod strategies;
mod template;
mod timing;

use std::fmt::Write;
use std::io::ErrorKind;
use std::path::Path;

pub use descriptions::Descriptions;
pub use devices::has_device_at;
pub use entries::{Entries, differing_entries, entries};
use error::{Checked, Mistake};
pub use error::{ConfigError, Diagnostic};
pub use moving::with_addresses;
pub use remembered::Remembering;

use crate::revision::Nodes;
use crate::{Line, RevisionId, Simulation, Sources, read_text};

impl Line {
    /// Reads and checks the file at `path`, and the programs that it names.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        Self::parse_at(path.as_ref(), &read_text(path.as_ref())?)
    }

    /// The same without the checks that only a new text must pass, since an earlier release may have applied this one.
    pub fn load_as_applied(path: &Path) -> Result<Self, ConfigError> {
        let read = |name: &str| read_text(&path.with_file_name(name));
        parse(&path.display().to_string(), &read_text(path)?, (|_| None, None), &read)
    }

    /// [`Self::load`], for a file that has been read.
    pub fn parse_at(path: &Path, text: &str) -> Result<Self, ConfigError> {
        let read = |name: &str| read_text(&path.with_file_name(name));
        parse_or_review(&path.display().to_string(), text, &read)
    }

    /// Checks the text of a line's file that has no programs. Errors speak of it as `file_name`.
    pub fn parse(file_name: &str, text: &str) -> Result<Self, ConfigError> {
        Self::parse_with(file_name, text, &Sources::new())
    }

    /// The same, for one whose programs are among `sources`.
    pub fn parse_with(file_name: &str, text: &str, sources: &Sources) -> Result<Self, ConfigError> {
        parse_or_review(file_name, text, &|name| source(sources, name))
    }
}

/// Numbers the nodes in the order of their seats, or puts others in their place.
pub(crate) fn parse_seated(
    file_name: &str,
    text: &str,
    sources: &Sources,
    seating: (impl Fn(&str) -> Option<u8>, Option<&Nodes>),
) -> Result<Line, ConfigError> {
    parse(file_name, text, seating, &|name| source(sources, name))
}

fn source(sources: &Sources, name: &str) -> Result<String, ConfigError> {
    let missing =
        || ConfigError::Unreadable { file: name.into(), error: ErrorKind::NotFound.into() };
    sources.get(name).cloned().ok_or_else(missing)
}

/// Only a file that has been refused is searched for more mistakes.
fn parse_or_review(
    file_name: &str,
    text: &str,
    read: sources::Reader<'_>,
) -> Result<Line, ConfigError> {
    let line = parse(file_name, text, (|_| None, None), read).map_err(|first| {
        review::all(file_name, text, |file| resolve(file, bare(file, read)?).map(drop))
            .unwrap_or(first)
    })?;
    restart::check(text)
        .and_then(|()| timing::check_rows(&line, text))
        .and_then(|()| stops::check(&line, text))
        .map_err(|mistake| mistake.locate(file_name, text))?;
    Ok(line)
}

fn parse(
    file_name: &str,
    text: &str,
    (seat, seated): (impl Fn(&str) -> Option<u8>, Option<&Nodes>),
    read: sources::Reader<'_>,
) -> Result<Line, ConfigError> {
    if let Some(line) = remembered::recall(text, &seat, seated, read) {
        return Ok(line);
    }
    let file = toml::from_str(text).map_err(|error| slips::explain(text, error));
    let line = file.and_then(|mut file: file::File| {
        let written = [&file.copy, &file.gateway]
            .map(|nodes| Vec::from_iter(nodes.iter().map(|it| it.name.get_ref().clone())));
        for nodes in [&mut file.copy, &mut file.gateway] {
            nodes.sort_by_key(|node| seat(node.name.get_ref()));
        }
        let bare = bare(&file, read)?;
        let mut line = bare.clone();
        if let Some(seated) = seated {
            seated.seat_in(&mut line);
        }
        let mut line = resolve(&file, line)?;
        // A review leaves this out, since a drawing would echo each mistake of the file.
        line.graphics = graphics::resolve(&scope::units(&file, &line)?, &line)?;
        if remembered::has_room() {
            let (text, line) = (text.into(), line.clone());
            remembered::keep(remembered::Parsed { text, written, bare, line });
        }
        Ok(line)
    });
    line.map_err(|mistake| mistake.locate(file_name, text))
}

/// The file's nodes, with nothing behind them.
fn bare(file: &file::File, read: sources::Reader<'_>) -> Checked<Line> {
    let (copies, gateways) = nodes::resolve(file)?;
    let mut line = Line {
        name: names::plain(&file.name)?.to_owned(),
        identity: None,
        predates_identities: false,
        ceded: Vec::new(),
        is_unlogged: false,
        renewals: Default::default(),
        renumbered_trips: Default::default(),
        protocol: crate::Release::THIS.newest,
        revision: RevisionId::OF_A_FILE,
        timing: timing::resolve(&file.timing)?,
        takeover: file.takeover,
        catch_up_rate: file.catch_up_rate.map(u32::from),
        display_rate: file.display_rate.map_or(Line::USUAL_DISPLAY_RATE, u32::from),
        membership: Default::default(),
        copies,
        gateways,
        actuators: Vec::new(),
        catalog: Default::default(),
        descriptions: Default::default(),
        loops: Vec::new(),
        motors: Vec::new(),
        stops: Default::default(),
        calculations: Vec::new(),
        programs: Vec::new(),
        batch_units: Vec::new(),
        feeds: Default::default(),
        sources: sources::read_all(file, read)?,
        graphics: Vec::new(),
        alarms: Vec::new(),
        history: file.history.as_ref().map(history::resolve),
        mqtt: file.mqtt.as_ref().map(mqtt::resolve).transpose()?,
        simulation: Simulation { sensor_rate: file.simulation.sensor_rate, ..Default::default() },
    };
    pairs::resolve(file, &mut line)?;
    Ok(line)
}

/// Adds all the rest. None of it may depend on the copies: see [`remembered`].
fn resolve(file: &file::File, mut line: Line) -> Checked<Line> {
    let units = scope::units(file, &line)?;
    let programs = programs::Programs::compile(file, &line.sources)?;
    declare::declare(&units, &programs, &mut line)?;
    blocks::resolve(&units, &programs, &mut line)?;
    line.stops = stops::resolve(&units, &line)?;
    commands::check_fit(&units, &line)?;
    simulation::resolve(&units, &mut line)?;
    devices::resolve(file, &mut line)?;
    programs::check_clocks(&units, &line)?;
    simulation::check_intended(file, &line)?;
    timing::check_input_age(&line, &file.timing)?;
    timing::check_action_deadline(&line, &file.timing)?;
    file.mqtt.as_ref().map(|mqtt| mqtt::check_size(mqtt, &line)).transpose()?;
    line.descriptions = Descriptions::new(&units, &line);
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
