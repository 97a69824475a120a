//! Takes a line out of a plant, which may be running. If that is cut short, it is simply done again.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use baton_devices::is_in_its_safe_state;
use baton_files::disk::OutputsFile;
use baton_files::layout::PlantDir;
use baton_files::log_files;
use baton_model::modbus::{Device, Place};
use baton_model::{Actuator, Line};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::sleep;

use super::{Credentials, POLL};
use crate::apply::{Running, is_locked, newest_on_disk, those_running};
use crate::client::LineClient;
use crate::init::{self, has_files, is_split};
use crate::manifest::{Kind, Process, ProcessId};

/// The folder, in the plant's, of all that has left it.
pub const REMOVED: &str = "removed";

/// For a supervisor to notice, and a holder to give up looking for a successor.
const STOPPING: Duration = Duration::from_secs(8);
/// For a gateway to write the safe state, once its hold has ended.
const RETREATING: Duration = Duration::from_secs(15);

impl Credentials {
    /// The copies go first, so that the gateways put the actuators in their safe state. Nothing is
    /// deleted: returns the folder to which the line's keys, disks and logs have been moved.
    ///
    /// Unless its devices `are_isolated`, it fails where they have not been seen to take the safe state.
    pub async fn remove_line(&mut self, name: &str, are_isolated: bool) -> Result<PathBuf> {
        self.check_removable(name)?;
        let running = those_running(self.manifest.copies(name)).await;
        ensure!(
            running.is_empty() || !is_split(&self.dir) && is_locked(&self.dir),
            "{name} is running, and not under a `baton up` here; nothing was changed: stop its copies, \
             and after `hold_ms` its gateways"
        );
        self.catch_up(None).await?;
        self.check_seen_safe(name, |it| !are_isolated && !is_locked(&it.data))
            .context("nothing was changed")?;
        let line = self.last_of(name).await.ok();
        let timing = line.as_ref().map(|it| it.timing).unwrap_or_default();
        self.unlist(name, |it| matches!(it.kind, Kind::Copy | Kind::Adapter(_))).await?;
        let deadline = Instant::now() + timing.on_another_clock(timing.hold) + RETREATING;
        while self.not_seen_safe(name).any(|it| is_locked(&it.data)) && Instant::now() < deadline {
            sleep(POLL).await;
        }
        self.check_seen_safe(name, |_| !are_isolated)?;
        if let Some(line) = line
            && !are_isolated
        {
            self.look_at_devices(&line, deadline).await?;
        }
        self.unlist(name, |_| true).await?;
        self.tell_the_neighbours(|neighbours| neighbours.remove(name)).await?;

        let place = self.place_aside(name)?;
        for path in self.paths_of(name) {
            init::rename(&path, &place.join(path.strip_prefix(&self.dir)?))?;
        }
        Ok(place)
    }

    /// The line as it last ran.
    async fn last_of(&self, name: &str) -> Result<Line> {
        let running =
            Running::of(&LineClient::new(&self.manifest, name)).await.map(|it| it.revision);
        let revision = running
            .ok()
            .or_else(|| Some(newest_on_disk(&self.dir, &self.manifest, name)?.revision));
        Ok(revision.map_or_else(|| Line::load(self.line_dir(name).config()), |it| it.line())?)
    }

    /// Reads the devices for which no disk here can speak: those of a pair, or of a gateway on another machine.
    async fn look_at_devices(&self, line: &Line, deadline: Instant) -> Result<()> {
        let is_simulated = |device: &Device| {
            let mut racks = self.manifest.devices(&line.name);
            racks.any(|it| matches!(device.address, Place::Tcp(at) if at.ip() == it.address))
        };
        for gateways in self.manifest.sections(&line.name) {
            let is_unproven = gateways.len() > 1 || !has_files(&gateways[0].data);
            let section = line.sections().find(|&it| line.name_of(it) == gateways[0].id);
            let Some(section) = section
                .filter(|_| is_unproven && gateways.iter().any(|it| self.may_have_driven(it)))
            else {
                continue;
            };
            for device in line
                .behind(section)
                .devices
                .iter()
                .filter(|it| !it.outputs.is_empty() && !is_simulated(it))
            {
                let is_here = gateways.iter().any(|it| has_files(&it.data));
                await_the_safe_state((device, is_here), line.actuators_of(section), deadline).await.with_context(|| {
                    format!(
                        "{} of {} has not been seen to take the safe state. Run this again where it can be \
                         reached; or make it safe yourself, and say so with --isolated",
                        device.name, line.name
                    )
                })?;
            }
        }
        Ok(())
    }

    /// One whose first disk has yet to be moved to its host has not. An empty folder is no disk: `rsync` leaves one
    /// behind, and a newcomer's share has one.
    fn may_have_driven(&self, gateway: &Process) -> bool {
        if has_files(&gateway.data) {
            return !OutputsFile::new(&gateway.data).load::<IgnoredAny>().is_empty();
        }
        let disks = init::first_start_dir(&self.dir, gateway.address);
        gateway.joined.is_some() || !has_files(&init::first_disk(&disks, gateway))
    }

    /// The gateways with a disk here that run, or have driven devices, and have not seen the safe state since. A pair
    /// keeps no such note.
    fn not_seen_safe<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> {
        self.manifest.sections(line).filter(|it| it.len() == 1).flatten().filter(|it| {
            let outputs = OutputsFile::new(&it.data);
            let may_be_on = || {
                !outputs.load::<IgnoredAny>().is_empty()
                    && (outputs.is_marked()
                        || !it.log.as_deref().is_some_and(ends_in_the_safe_state))
            };
            !outputs.are_safe() && (is_locked(&it.data) || may_be_on())
        })
    }

    fn check_seen_safe(&self, line: &str, counts: impl Fn(&&Process) -> bool) -> Result<()> {
        let gateways = Vec::from_iter(self.not_seen_safe(line).filter(counts).map(|it| &*it.id));
        ensure!(
            gateways.is_empty(),
            "{} of {line} has not seen its devices take the safe state. See that it runs and reaches them, and \
             run this again; or make them safe yourself, and say so with --isolated",
            gateways.join(", ")
        );
        Ok(())
    }

    /// A machine that has left the plant may be dead or stolen, and must be sent nothing.
    pub(super) fn put_idle_shares_aside(&self) -> Result<()> {
        let is_idle = |share: &PathBuf| {
            self.manifest
                .processes
                .iter()
                .all(|it| init::share_dir(&self.dir, it.address) != *share)
        };
        for share in init::folders_of_hosts(&self.dir).0.into_iter().filter(is_idle) {
            let host = share.file_name().unwrap_or_default().display();
            init::rename(&share, &self.place_aside(&format!("host-{host}"))?)?;
        }
        Ok(())
    }

    fn place_aside(&self, name: &str) -> Result<PathBuf> {
        let mut places = (1..).map(|nth| self.dir.join(REMOVED).join(format!("{name}.{nth}")));
        places.find(|it| !it.exists()).context("there is no end to the numbers")
    }

    /// Checks that the plant has this line or what is left of one, and another.
    pub fn check_removable(&self, name: &str) -> Result<()> {
        let lines = self.manifest.lines();
        ensure!(
            lines.contains(&name) || !self.paths_of(name).is_empty(),
            "there is no line {name}: `baton status` lists them"
        );
        ensure!(lines != [name], "{name} is the plant's only line: stop the plant instead");
        Ok(())
    }

    /// Every folder that is a line's own, here and in the hosts' shares and first disks.
    pub(super) fn paths_of(&self, line: &str) -> Vec<PathBuf> {
        let (shares, first_disks) = init::folders_of_hosts(&self.dir);
        let plants = shares.into_iter().chain([self.dir.clone()]).map(PlantDir::new);
        let folders = plants.flat_map(|it| [it.adapters(), it.lines()]).chain(first_disks);
        let entries = folders.flat_map(fs::read_dir).flatten().flatten();
        let is_its =
            |it: &fs::DirEntry| it.file_name().to_string_lossy().split('.').next() == Some(line);
        entries.filter(is_its).map(|it| it.path()).collect()
    }

    /// The console's link is to the plant's first copy, which was this one.
    pub(super) fn write_lists_after(&mut self, first: Option<&Process>) -> Result<()> {
        if self.manifest.processes.first() != first {
            // If the next copy's key is kept elsewhere, `baton console` says so.
            drop(self.manifest.renew_console_link(&self.dir));
        }
        init::write_lists(&self.dir, &self.manifest)
    }

    /// Takes some of a line's processes off the lists, and waits until no unlisted one runs on this machine.
    async fn unlist(&mut self, line: &str, goes: impl Fn(&Process) -> bool) -> Result<()> {
        let first = self.manifest.processes.first().cloned();
        self.manifest.processes.retain(|it| it.line != line || !goes(it));
        self.write_lists_after(first.as_ref())?;
        let deadline = Instant::now() + STOPPING;
        let dir = self.line_dir(line);
        let all = fs::read_dir(dir.path()).into_iter().flatten().flatten();
        let all = all.map(|it| ProcessId::new(line, &it.file_name().to_string_lossy()));
        let unlisted = Vec::from_iter(all.filter(|id| self.manifest.process(id).is_none()));
        while let Some(id) = unlisted.iter().find(|it| is_locked(&dir.node(&it.id).data())) {
            ensure!(
                Instant::now() < deadline,
                "{id} is still running: stop it, and run this again"
            );
            sleep(POLL).await;
        }
        Ok(())
    }
}

/// It waits only for a watchdog that has a heartbeat, since reads may feed any other.
async fn await_the_safe_state(
    (device, is_here): (&Device, bool),
    actuators: &[Actuator],
    deadline: Instant,
) -> Result<()> {
    let is_private = device.network.is_some() || matches!(device.address, Place::Serial(_));
    ensure!(is_here || !is_private, "only its gateway's machine reaches it");
    loop {
        let why = match is_in_its_safe_state(device, actuators).await {
            Ok(true) => return Ok(()),
            Ok(false) => anyhow!("an output is still on"),
            Err(error) => error,
        };
        if device.heartbeat.is_none() || Instant::now() >= deadline {
            return Err(why);
        }
        sleep(POLL).await;
    }
}

/// Whether the last move in a gateway's log is to the safe state.
fn ends_in_the_safe_state(log: &Path) -> bool {
    #[derive(Deserialize)]
    struct Record {
        kind: String,
    }
    let is_safe = |text: &[u8]| match &*serde_json::from_slice::<Record>(text).ok()?.kind {
        "safe_state" => Some(true),
        "cycle" | "hold" | "action" => Some(false),
        _ => None,
    };
    log_files::read_backward(log).find_map(|file| file.rsplit(|&b| b == b'\n').find_map(is_safe))
        == Some(true)
}
