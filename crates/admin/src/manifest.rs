//! `processes.json`: all that a supervisor needs to run a plant, and a client to reach it.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use baton_api::binding::Audience;
use baton_api::client::Endpoint;
use baton_api::{AdapterKind, Directory};
use baton_files::disk::read_text;
use baton_files::layout::{LineDir, NodeDir, PlantDir};
use baton_files::sign_in::sign_in_code;
use baton_model::Line;
use baton_wire::PublicKeys;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::init::{is_split, share_dir};

/// The manifest's name in a plant's directory.
pub const FILE_NAME: &str = baton_files::layout::MANIFEST;

/// A plant's processes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// An engineer's bearer token.
    pub token: String,
    /// A URL that opens the console, signed in. It works once.
    pub console: String,
    /// Every process, line by line, with each line's copies first and its adapters last.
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
    /// The machine that it is on, if its line's file names one. Processes of one machine fail together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// The gateway whose devices this one shares, if it is the second of a pair.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partner_of: Option<String>,
    /// A copy's number in epochs, once that may differ from its place among its line's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seat: Option<u8>,
    /// The revision in which it joined its line, unless the line was made with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub joined: Option<u64>,
    /// The address that it listens on and sends from.
    pub address: IpAddr,
    /// That one and its address on the second network, if it is on that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<IpAddr>,
    /// Its command line, which is the same at every start.
    pub argv: Vec<String>,
    /// The directory that holds its state.
    pub data: PathBuf,
    /// The root of a copy's HTTP API.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    /// A copy's OPC UA endpoint, if its line has them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opcua: Option<String>,
    /// The certificate, in PEM, of the authority that vouches for a copy that speaks TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub authority: Option<String>,
    /// The [start](baton_api::tls::start) of the certificate that a copy got at the last rotation.
    /// Older ones may be in other hands.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certified_since: Option<u64>,
    /// A copy's [realm](baton_api::binding), in decimal. With an old one, a client must ask twice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub realm: Option<String>,
    /// The directory of a gateway's or a device's log.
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
    /// A simulated rack, which stands in for a Modbus TCP device.
    Device,
    /// An adapter, which speaks another protocol for one copy, or keeps its history. Control does not need it.
    #[serde(untagged)]
    Adapter(AdapterKind),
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
        ensure!(
            Self::exists_in(dir),
            "there is no plant in {0}: name the plant's directory, or make one with `baton up {0}`",
            dir.display()
        );
        files::read_json(&dir.join(FILE_NAME), "a plant's manifest")
    }

    /// Writes the manifest of the plant in `dir`.
    pub fn save(&self, dir: &Path) -> Result<()> {
        files::write_json(&dir.join(FILE_NAME), self)
    }

    /// Reads the manifest in order to run the plant with `binary`. Its paths are absolute, so it is
    /// first brought up to date if the directory or the program has been moved or copied.
    pub fn load_to_run(dir: &Path, binary: &Path) -> Result<Self> {
        let written = Self::load(dir)?;
        let manifest = written.clone().located(dir, binary)?;
        if manifest != written {
            manifest.save(dir)?;
        }
        Ok(manifest)
    }

    /// The same, with its paths in `dir`, and `binary` for its program.
    pub fn located(mut self, dir: &Path, binary: &Path) -> Result<Self> {
        let plant = PlantDir::new(dir.canonicalize()?);
        let plain = self.processes.iter_mut().filter(|process| process.is_plain());
        for process in plain {
            process.locate(&plant, binary);
        }
        Ok(self)
    }

    /// Gives `console` a new code, which lasts until it is used. `dir` is where `baton init` ran.
    pub fn renew_console_link(&mut self, dir: &Path) -> Result<()> {
        let first = self.processes.iter().find(|process| process.kind == Kind::Copy);
        self.console = first.context("a plant needs a line")?.console_link(
            dir,
            None,
            &self.token,
            None,
            None,
        )?;
        Ok(())
    }

    /// Gives each copy the realm of the key that it signs with. `dir` is where `baton init` ran.
    pub(crate) fn note_realms(&mut self, dir: &Path) -> Result<()> {
        for line in self.processes.chunk_by_mut(|one, next| one.line == next.line) {
            let mut copies = line.iter_mut().filter(|it| it.kind == Kind::Copy).peekable();
            let Some(first) = copies.peek() else { continue };
            let path = PlantDir::new(dir).line(&first.line).public_keys();
            let keys = read_text(&path, PublicKeys::from_text)?;
            for copy in copies {
                copy.realm = keys.nodes.get(&copy.id).map(|key| key.realm().to_string());
            }
        }
        Ok(())
    }

    /// The processes that its lines' files ask for. They differ from its own while a line's nodes change.
    pub fn as_written(&self, dir: &Path) -> Result<Vec<Process>> {
        let plant = PlantDir::new(dir);
        let of = |name| {
            Ok(Process::all_of(
                &Line::load_as_applied(&plant.line(name).config())?,
                &plant,
                Path::new(""),
            ))
        };
        Ok(self.lines().into_par_iter().map(of).collect::<Result<Vec<_>>>()?.concat())
    }

    /// Whether this is one host's share of a plant. A share has no token.
    pub fn is_share(&self) -> bool {
        self.token.is_empty()
    }

    /// The names of the lines, in order.
    pub fn lines(&self) -> Vec<&str> {
        let mut lines: Vec<_> = self.processes.iter().map(|p| p.line.as_str()).collect();
        lines.dedup();
        lines
    }

    /// The copies and gateways of every line.
    pub fn nodes(&self) -> impl Iterator<Item = &Process> + Clone {
        self.processes.iter().filter(|process| process.is_node())
    }

    /// The adapters of every line.
    pub fn adapters(&self) -> impl Iterator<Item = &Process> + Clone {
        self.processes.iter().filter(|process| process.is_adapter())
    }

    /// The copies of one line.
    pub fn copies<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> + Clone {
        self.processes.iter().filter(move |p| p.line == line && p.kind == Kind::Copy)
    }

    /// The gateways of one line.
    pub fn gateways<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> + Clone {
        self.processes.iter().filter(move |p| p.line == line && p.kind == Kind::Gateway)
    }

    /// The same, with the two of each pair together.
    pub fn sections<'a>(&'a self, line: &'a str) -> impl Iterator<Item = Vec<&'a Process>> {
        self.gateways(line).filter(|it| it.partner_of.is_none()).map(|first| {
            let partner = self.gateways(line).find(|it| it.partner_of.as_ref() == Some(&first.id));
            [first].into_iter().chain(partner).collect()
        })
    }

    /// The simulated racks of one line.
    pub fn devices<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> + Clone {
        self.processes.iter().filter(move |p| p.line == line && p.kind == Kind::Device)
    }

    /// Where every copy answers.
    pub fn directory(&self) -> Directory {
        let root = |copy: &Process| Some((copy.id.clone(), copy.http.clone()?));
        let copies = |line: &str| (line.to_owned(), self.copies(line).filter_map(root).collect());
        let both_roots = |copy: &Process| copy.http.clone().zip(copy.second_http());
        let second_roots = self.processes.iter().filter_map(both_roots).collect();
        Directory { lines: self.lines().into_iter().map(copies).collect(), second_roots }
    }

    /// The process with this id.
    pub fn process(&self, id: &ProcessId) -> Option<&Process> {
        self.processes.iter().find(|p| p.line == id.line && p.id == id.id)
    }
}

impl Process {
    /// The processes of a line of `plant`, which run the program `binary`.
    pub(crate) fn all_of(line: &Line, plant: &PlantDir, binary: &Path) -> Vec<Self> {
        let copies = line.each_copy().map(|c| (Kind::Copy, &c.name, c.lease, Some(c)));
        let gateways = line.each_gateway().map(|g| (Kind::Gateway, &g.name, g.lease, None));
        let racks = line.each_gateway().flat_map(|g| &g.devices).filter(|it| it.is_simulated);
        let racks =
            racks.filter_map(|rack| Some((Kind::Device, &rack.name, rack.sockets()?, None)));
        let processes = copies.chain(gateways).chain(racks).map(|(kind, id, socket, copy)| {
            let host = line.node_named(id).map(|node| line.host_of(node).to_owned());
            let gateway = line.each_gateway().find(|gateway| gateway.name == *id);
            let mut process = Self {
                line: line.name.clone(),
                kind,
                id: id.clone(),
                host: host.filter(|host| *host != socket.first().ip().to_string()),
                partner_of: gateway.and_then(|it| Some(line.name_of(it.partner_of?).into())),
                seat: line
                    .roster()
                    .copy_ids()
                    .find(|&it| line.membership.has_changed() && line.name_of(it) == id)
                    .map(|it| it.0),
                joined: line.node_named(id).and_then(|it| line.membership.joined(it)),
                address: socket.first().ip(),
                addresses: socket
                    .second_address()
                    .map_or(Vec::new(), |second| vec![socket.first().ip(), second]),
                argv: Vec::new(),
                data: PathBuf::new(),
                http: copy.map(|copy| format!("http://{}", copy.http.first())),
                opcua: copy.and_then(|copy| Some(copy.opcua?.url())),
                authority: None,
                certified_since: None,
                realm: None,
                log: None,
            };
            process.locate(plant, binary);
            process
        });
        processes.collect()
    }

    /// Its address on the second network, if it is on that.
    pub fn second_address(&self) -> Option<IpAddr> {
        self.addresses.get(1).copied()
    }

    /// Its address on each network that it is on.
    pub fn all_addresses(&self) -> impl Iterator<Item = IpAddr> + use<> {
        [self.address].into_iter().chain(self.second_address())
    }

    /// Whether it is a copy that must speak TLS, as all that are off loopback do.
    pub(crate) fn needs_tls(&self, on_loopback_too: bool) -> bool {
        self.http.is_some() && (on_loopback_too || self.all_addresses().any(|it| !it.is_loopback()))
    }

    /// The root of a copy's HTTP API on the second network, if it is on that.
    pub fn second_http(&self) -> Option<String> {
        let (scheme, socket) = self.http.as_ref()?.split_once("://")?;
        let port = socket.parse::<SocketAddr>().ok()?.port();
        Some(format!("{scheme}://{}", SocketAddr::new(self.second_address()?, port)))
    }

    /// Whether it is a copy or a gateway.
    pub fn is_node(&self) -> bool {
        matches!(self.kind, Kind::Copy | Kind::Gateway)
    }

    /// Whether it is an adapter.
    pub fn is_adapter(&self) -> bool {
        matches!(self.kind, Kind::Adapter(_))
    }

    /// The name of its machine, which is its address unless its line's file gives another.
    pub fn machine(&self) -> String {
        self.host.clone().unwrap_or_else(|| self.address.to_string())
    }

    /// Points its command line and its paths into `plant`. An adapter's program lies beside `binary`.
    pub(crate) fn locate(&mut self, plant: &PlantDir, binary: &Path) {
        let (node, adapter) =
            (plant.line(&self.line).node(&self.id), plant.adapter(&self.line, &self.id));
        let text = |path: &Path| path.display().to_string();
        // A supervisor tells processes apart by their command lines, and a name may be used again.
        let joined = self.joined.map(|it| format!("--joined={it}"));
        let run = |command: &str| {
            [text(binary), command.into(), text(node.path())].into_iter().chain(joined).collect()
        };
        (self.argv, self.data, self.log) = match self.kind {
            Kind::Copy => (run("copy"), node.data(), None),
            Kind::Gateway => (run("gateway"), node.data(), Some(node.log())),
            Kind::Device => (run("device"), node.data(), Some(node.log())),
            Kind::Adapter(AdapterKind::History) => {
                (vec![text(binary), "historian".into(), text(&adapter)], adapter.join("data"), None)
            }
            Kind::Adapter(kind) => {
                let argv = vec![text(&binary.with_file_name(kind.program())), text(&adapter)];
                (argv, adapter.join("data"), None)
            }
        };
    }

    /// A URL that signs in to this copy's console with `token`, once. A copy that has lost its
    /// list of used codes must be asked for the name of its new `list`, until its key is replaced.
    pub fn console_link(
        &self,
        plant: &Path,
        answered_at: Option<&str>,
        token: &str,
        expires: Option<SystemTime>,
        list: Option<&str>,
    ) -> Result<String> {
        let root =
            answered_at.or(self.http.as_deref()).context("only a copy serves the console")?;
        // A browser sends no fragment to the server, so the code stays out of every access log.
        Ok(format!("{root}/#code={}", sign_in_code(&self.node_dir(plant), token, expires, list)?))
    }

    /// A node's data directory, even if the plant has been moved or copied since it last ran.
    pub fn data_in(&self, plant: &Path) -> PathBuf {
        if self.is_plain() { self.node_dir(plant).data() } else { self.data.clone() }
    }

    /// A command line that someone has added to is theirs to keep right.
    fn is_plain(&self) -> bool {
        let words = match self.kind {
            Kind::Adapter(AdapterKind::History) => 3,
            Kind::Adapter(_) => 2,
            _ => 3 + usize::from(self.joined.is_some()),
        };
        self.argv.len() == words
    }

    /// The directory of its keys, which in a split plant lies in its host's share.
    pub fn node_dir(&self, plant: &Path) -> NodeDir {
        self.line_dir(plant).node(&self.id)
    }

    /// The directory from which it reads its line's shared files.
    pub fn line_dir(&self, plant: &Path) -> LineDir {
        self.plant_dir(plant).line(&self.line)
    }

    /// The plant as it sees it, which in a split plant is its host's share.
    pub fn plant_dir(&self, plant: &Path) -> PlantDir {
        PlantDir::new(if is_split(plant) { share_dir(plant, self.address) } else { plant.into() })
    }

    /// Its name in the whole plant.
    pub fn process_id(&self) -> ProcessId {
        ProcessId::new(&self.line, &self.id)
    }
}

/// Where the process answers, which must be a copy.
impl From<&Process> for Endpoint {
    fn from(copy: &Process) -> Self {
        let realm = copy.realm.as_ref().and_then(|realm| realm.parse().ok()).unwrap_or_default();
        Self {
            id: copy.id.clone(),
            root: copy.http.clone().unwrap_or_default(),
            authority: copy.authority.clone().unwrap_or_default(),
            certified_since: copy.certified_since,
            from: None,
            second: copy.second_http().map(|root| (root, None)),
            audience: Some(Audience { line: copy.line.clone(), copy: copy.id.clone(), realm }),
        }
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
