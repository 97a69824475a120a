//! `processes.json`: all that a supervisor needs to run a plant, and a client to reach it.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

/// The manifest's name in a plant's directory.
pub const FILE_NAME: &str = "processes.json";

/// A plant's processes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// An engineer's bearer token.
    pub token: String,
    /// A URL that opens the console, signed in.
    pub console: String,
    /// Every process, line by line, with each line's copies first.
    pub processes: Vec<Process>,
}

/// One process of a plant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    /// The line that it belongs to.
    pub line: String,
    /// What it is.
    pub kind: Kind,
    /// Its name on the line.
    pub id: String,
    /// The address that it listens on and sends from.
    pub address: IpAddr,
    /// Its command line, which is the same at every start.
    pub argv: Vec<String>,
    /// The directory that holds its state.
    pub data: PathBuf,
    /// The root of a copy's HTTP API.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    /// The directory of a gateway's log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log: Option<PathBuf>,
}

/// What a process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A copy of a line's controller.
    Copy,
    /// A gateway.
    Gateway,
}

/// A process's name in the whole plant, shown as `line-01/a`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    /// Its line.
    pub line: String,
    /// Its name on that line.
    pub id: String,
}

impl Manifest {
    /// Whether `dir` holds a plant.
    pub fn exists_in(dir: &Path) -> bool {
        dir.join(FILE_NAME).exists()
    }

    /// Reads the manifest of the plant in `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE_NAME);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => bail!(
                "there is no plant in {0}: name the plant's directory, or make one with `baton up {0}`",
                dir.display()
            ),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        serde_json::from_str(&text)
            .with_context(|| format!("{} is damaged: restore it from a backup", path.display()))
    }

    /// The names of the lines, in order.
    pub fn lines(&self) -> Vec<&str> {
        let mut lines: Vec<_> = self.processes.iter().map(|p| p.line.as_str()).collect();
        lines.dedup();
        lines
    }

    /// The copies of one line.
    pub fn copies<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> + Clone {
        self.processes.iter().filter(move |p| p.line == line && p.kind == Kind::Copy)
    }

    /// The gateways of one line.
    pub fn gateways<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> + Clone {
        self.processes.iter().filter(move |p| p.line == line && p.kind == Kind::Gateway)
    }

    /// The process with this id.
    pub fn process(&self, id: &ProcessId) -> Option<&Process> {
        self.processes.iter().find(|p| p.line == id.line && p.id == id.id)
    }
}

impl Process {
    /// Its name in the whole plant.
    pub fn process_id(&self) -> ProcessId {
        ProcessId::new(&self.line, &self.id)
    }
}

impl ProcessId {
    /// The process `id` of `line`.
    pub fn new(line: &str, id: &str) -> Self {
        Self { line: line.into(), id: id.into() }
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.line, self.id)
    }
}
