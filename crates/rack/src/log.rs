//! A rack's log. `docs/racks.md` gives its format.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_files::layout::LineDir;
use baton_files::{load, log_files};
use baton_model::modbus::{Channel, Device};
use baton_model::{GatewayId, Line};
use baton_os::clock::host_time;
use serde::Serialize;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct Log {
    dir: PathBuf,
    heading: Heading,
    /// The newest file, and when it was begun.
    file: (File, Duration),
    /// The gateways that are meant to write, by each of their addresses.
    senders: BTreeMap<IpAddr, String>,
    /// Where to look for a sender that is none of those, since gateways come and move.
    line_dir: Option<LineDir>,
    looked_at: Duration,
    /// How many reads have been answered since the last write.
    pub reads: u64,
}

#[derive(Serialize)]
struct Heading {
    line: String,
    device: String,
    gateways: Vec<String>,
    /// In the order of their addresses.
    actuators: Vec<String>,
    /// For each, the least change that its channel can show.
    steps: Vec<f32>,
    /// For each that takes actions, where it may stand without one.
    rests: BTreeMap<String, Vec<f32>>,
}

/// What a write has changed.
#[derive(Serialize)]
pub struct Written {
    pub address: u16,
    /// The values are those of the actuators from this one on.
    pub first: usize,
    pub values: Vec<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heartbeat: Option<u16>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Entry<'a> {
    Start(&'a Heading),
    Write {
        from: IpAddr,
        gateway: Option<&'a String>,
        reads: u64,
        #[serde(flatten)]
        written: Written,
    },
    Watchdog,
}

impl Log {
    pub fn start(
        dir: PathBuf,
        line: &Line,
        section: GatewayId,
        device: &Device,
    ) -> io::Result<Self> {
        let (gateways, senders) = writers(line, section);
        let actuators = device.outputs.iter().map(|&(at, _)| &line.actuators_of(section)[at]);
        let dosing = actuators.clone().filter(|actuator| actuator.actions);
        let heading = Heading {
            line: line.name.clone(),
            device: device.name.clone(),
            gateways,
            actuators: actuators.map(|actuator| actuator.name.clone()).collect(),
            steps: device.outputs.iter().map(|(_, channel)| step(channel)).collect(),
            rests: dosing
                .map(|it| (it.name.clone(), it.safe.into_iter().chain([it.rest]).collect()))
                .collect(),
        };
        let file = begin_file(&dir, &heading)?;
        Ok(Self {
            dir,
            heading,
            file,
            senders,
            line_dir: None,
            looked_at: Duration::ZERO,
            reads: 0,
        })
    }

    pub fn following(self, line_dir: LineDir) -> Self {
        Self { line_dir: Some(line_dir), ..self }
    }

    fn look_for(&mut self, sender: IpAddr) -> Option<()> {
        if self.senders.contains_key(&sender) || host_time() - self.looked_at < LOOK_EVERY {
            return None;
        }
        self.looked_at = host_time();
        let line = load::line_unverified(self.line_dir.as_ref()?).ok()?;
        let is_sender =
            |it: &GatewayId| line.gateways[it.index()].lease.all().any(|at| at.ip() == sender);
        let section = line.section_of(line.roster().gateway_ids().find(is_sender)?);
        line.behind(section).devices.iter().find(|it| it.name == self.heading.device)?;
        let (gateways, senders) = writers(&line, section);
        self.heading.gateways = gateways;
        self.senders.extend(senders);
        Some(())
    }

    pub fn write(&mut self, from: IpAddr, written: Written) -> io::Result<()> {
        if self.look_for(from).is_some() || host_time() - self.file.1 >= log_files::ROTATE_AFTER {
            self.file = begin_file(&self.dir, &self.heading)?;
        }
        let (gateway, reads) = (self.senders.get(&from), std::mem::take(&mut self.reads));
        append(&self.file.0, &Entry::Write { from, gateway, reads, written })
    }

    pub fn watchdog(&mut self) -> io::Result<()> {
        append(&self.file.0, &Entry::Watchdog)
    }
}

fn writers(line: &Line, section: GatewayId) -> (Vec<String>, BTreeMap<IpAddr, String>) {
    let gateways = [section].into_iter().chain(line.partner(section));
    let gateways = gateways.map(|id| &line.gateways[id.index()]);
    let senders =
        gateways.clone().flat_map(|it| it.lease.all().map(|at| (at.ip(), it.name.clone())));
    (gateways.map(|it| it.name.clone()).collect(), senders.collect())
}

fn step(Channel { format, raw: [low, high], .. }: &Channel) -> f32 {
    if format.is_float() { 0.0 } else { (100.0 / (high - low).abs()) as f32 }
}

fn begin_file(dir: &Path, heading: &Heading) -> io::Result<(File, Duration)> {
    let (file, _) = log_files::create_next(dir)?;
    append(&file, &Entry::Start(heading))?;
    log_files::mark_newest(dir);
    log_files::tidy_in_background(dir.into());
    Ok((file, host_time()))
}

fn append(mut file: &File, entry: &Entry<'_>) -> io::Result<()> {
    file.write_all(&log_files::record(host_time(), entry)?)
}
