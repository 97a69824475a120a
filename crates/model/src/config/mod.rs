//! From a line's TOML file to a checked [`Line`].
//!
//! The file is read in two passes. The first declares every point and actuator, which fixes their
//! ids. The second resolves the names by which blocks and the simulation refer to them.

mod blocks;
mod conditions;
mod declare;
mod devices;
mod error;
mod families;
mod file;
mod formulas;
mod graphics;
mod history;
mod labels;
mod loops;
mod mqtt;
mod names;
mod nodes;
mod pairs;
mod programs;
mod protocols;
mod review;
mod schema;
mod scope;
mod simulation;
mod strategies;
mod timing;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use error::{Checked, Mistake, require};
pub use error::{ConfigError, Diagnostic};
pub use schema::schema;

use crate::{ActuatorKey, Contents, Line, Numbering, Revision, Simulation};

impl Line {
    /// Reads and checks the file at `path`, and the programs that it names.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        match std::fs::read_to_string(path) {
            Ok(text) => Self::load_edited(path, &text),
            Err(error) => Err(ConfigError::Unreadable { file: path.display().to_string(), error }),
        }
    }

    /// The same, as if that file had this text.
    pub fn load_edited(path: &Path, text: &str) -> Result<Self, ConfigError> {
        let mut programs = BTreeMap::new();
        programs::gather(text, &path.with_file_name(""), &mut programs);
        Self::parse_with(&path.display().to_string(), text, programs)
    }

    /// Checks the text of a line's file, as its first revision. Errors speak of it as `file_name`.
    pub fn parse(file_name: &str, text: &str) -> Result<Self, ConfigError> {
        Self::parse_with(file_name, text, BTreeMap::new())
    }

    /// The same for a line with programs, whose `files` are given by their paths from the line's.
    pub fn parse_with(
        file_name: &str,
        text: &str,
        mut files: BTreeMap<String, String>,
    ) -> Result<Self, ConfigError> {
        files.insert(Contents::LINE_FILE.to_owned(), text.to_owned());
        let mut contents = Contents { files, ..Contents::default() };
        let mut line = Self::compile(file_name, &contents, Revision::first(&Contents::default()))?;
        line.origin = line.fingerprint();
        (contents.line, contents.origin) = (line.name.clone(), line.origin);
        line.revision = Revision::first(&contents);
        Ok(line)
    }

    /// Checks a revision's files. It does not check its signature.
    pub fn of(revision: &Revision) -> Result<Self, ConfigError> {
        Self::compile(Contents::LINE_FILE, &revision.contents()?, revision.clone())
    }

    /// The contents of a revision that would follow this one, and so far changes nothing.
    pub fn next(&self) -> Contents {
        let Contents { line, origin, formats, files, .. } =
            self.revision.contents().expect("the line was made from it");
        let numbering = Numbering {
            points: self.catalog.runs(),
            keys: self.keys.clone(),
            nodes: self.node_ids(),
        };
        let parent = self.revision.id();
        Contents { line, parent, origin, formats, files, numbering, ..Contents::default() }
    }

    /// The line that some contents would give, for a plan. Its revision is not signed.
    pub fn draft(file_name: &str, contents: &Contents) -> Result<Self, ConfigError> {
        Self::compile(file_name, contents, Revision::first(contents))
    }

    fn compile(
        file_name: &str,
        contents: &Contents,
        revision: Revision,
    ) -> Result<Self, ConfigError> {
        let check = |file: &file::File| resolve(file, contents, revision.clone());
        let line = toml::from_str(contents.text()).ok().and_then(|file| check(&file).ok());
        line.ok_or_else(|| review::all(file_name, contents.text(), |file| check(file).map(drop)))
    }
}

fn resolve(file: &file::File, contents: &Contents, revision: Revision) -> Checked<Line> {
    let (name, expected) = (&file.name, &contents.line);
    require!(
        expected.is_empty() || name.get_ref() == expected,
        name,
        "this file is for {name}, and not for {expected}",
        "apply it to its own line"
    );
    let nodes::Nodes { copies, members, listed, gateways, names } =
        nodes::resolve(file, &contents.numbering.nodes)?;
    let mut line = Line {
        name: names::plain(&file.name)?.to_owned(),
        revision,
        origin: contents.origin,
        formats: contents.formats,
        keys: contents.numbering.keys.clone(),
        timing: timing::resolve(&file.timing)?,
        takeover: file.takeover,
        restart: file.restart,
        catch_up_rate: file.catch_up_rate.map(u32::from),
        display_rate: file.display_rate.map_or(Line::USUAL_DISPLAY_RATE, u32::from),
        members,
        listed,
        names,
        copies,
        gateways,
        actuators: Vec::new(),
        catalog: Default::default(),
        loops: Vec::new(),
        motors: Vec::new(),
        calculations: Vec::new(),
        programs: Vec::new(),
        batch_units: Vec::new(),
        alarms: Vec::new(),
        journal: None,
        graphics: Vec::new(),
        mqtt: file.mqtt.as_ref().map(mqtt::resolve).transpose()?,
        history: file.history.as_ref().map(history::resolve).transpose()?,
        simulation: Simulation { sensor_rate: file.simulation.sensor_rate, ..Default::default() },
    };
    pairs::resolve(file, &mut line)?;
    let units = scope::units(file, &line)?;
    let programs = programs::Programs::compile(file, &contents.files)?;
    declare::declare(&units, &programs, &contents.numbering.points, &mut line)?;
    blocks::resolve(&units, &programs, &mut line)?;
    labels::resolve(&units, &mut line)?;
    graphics::resolve(&units, &contents.files, &mut line)?;
    simulation::resolve(&units, &mut line)?;
    devices::resolve(file, &mut line)?;
    pairs::check_devices(file, &line)?;
    simulation::check_intended(file, &line)?;
    give_keys(&mut line).ok_or_else(|| {
        Mistake::at(name, "the line has had too many actuators or alarms", "reuse earlier names")
    })?;
    // Hundreds of processes on one machine may each hold a line.
    line.actuators.shrink_to_fit();
    line.loops.shrink_to_fit();
    line.motors.shrink_to_fit();
    line.alarms.shrink_to_fit();
    line.simulation.responses.shrink_to_fit();
    Ok(line)
}

fn give_keys(line: &mut Line) -> Option<()> {
    let keys = line.keys.actuators.enrol(line.actuators.iter().map(|it| &*it.name))?;
    line.actuators.iter_mut().zip(keys).for_each(|(it, key)| it.key = ActuatorKey(key));
    let keys = line.keys.alarms.enrol(line.alarms.iter().map(|it| &*it.name))?;
    line.alarms.iter_mut().zip(keys).for_each(|(it, key)| it.key = key);
    Some(())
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
