//! `baton check`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::credentials::mistrustful_adapters;
use baton_admin::init::{self, is_split};
use baton_admin::manifest::{Manifest, Process};
use baton_files::disk::DataDir;
use baton_files::layout::{LineDir, PlantDir};
use baton_files::load;
use baton_model::{Conduct, Line, NodeId, Remembering, Revision};
use baton_node::gateway::check_log_owner;
use rayon::prelude::*;
use serde::Serialize;

use crate::print::{self, Format};
use crate::target::plant_dir;

#[derive(clap::Args)]
pub struct Args {
    /// Line files, or plants' directories [default: ./plant]
    #[arg(value_name = "PATH", env = "BATON_PLANT")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Default, Serialize)]
struct Report {
    lines: Vec<Summary>,
    /// The sum over the lines.
    display_bytes_per_s: u64,
    warnings: Vec<String>,
    errors: Vec<String>,
}

#[derive(Serialize)]
struct Summary {
    line: String,
    copies: usize,
    gateways: usize,
    loops: usize,
    actuators: usize,
    points: usize,
    /// The most that its displayed values take on the network.
    display_bytes_per_s: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    programs: Option<Programs>,
    /// Each actuator that a phase owns or can move.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    equipment: Vec<Conduct>,
}

/// The worst that a line's programs can add to a cycle.
#[derive(Serialize)]
struct Programs {
    count: usize,
    instructions: u64,
    /// To the command of one gateway.
    command_bytes: usize,
}

pub fn run(Args { mut paths, format }: Args) -> Result<ExitCode> {
    if paths.is_empty() {
        Manifest::load(plant_dir(None))?;
        paths.push(plant_dir(None).into());
    }
    let (plants, files): (Vec<_>, Vec<_>) = paths.into_iter().partition(|path| path.is_dir());
    let mut report = Report::default();
    report.add_together(files.iter().flat_map(|path| match check_file(path) {
        Ok(lines) => lines.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    }));
    for dir in plants {
        let manifest = Manifest::load(&dir)?;
        // Each host's share has the same text, and so has the revision beside it.
        let _remembering = Remembering::up_to(2 * rayon::current_num_threads());
        let lines = manifest.lines().into_par_iter();
        let verdicts: Vec<_> = lines.map(|line| check_line(&dir, &manifest, line)).collect();
        report.add_together(verdicts.into_iter());
        let adapters = mistrustful_adapters(&dir, &manifest).filter(|_| !manifest.is_share());
        report.errors.extend(adapters.map(|it| {
            format!(
                "{} trusts another authority than its copy's: run `baton adapters`",
                it.process_id()
            )
        }));
    }

    if format.json || !report.lines.is_empty() {
        let rows = report.lines.iter().map(|s| {
            let Summary { line, copies, gateways, loops, actuators, points, .. } = s;
            format!("{line}\t{copies}\t{gateways}\t{loops}\t{actuators}\t{points}\tok")
        });
        let table = print::table("LINE\tCOPIES\tGATEWAYS\tLOOPS\tACTUATORS\tPOINTS\tCHECK", rows);
        report.display_bytes_per_s =
            report.lines.iter().map(|s| u64::from(s.display_bytes_per_s)).sum();
        let megabits = report.display_bytes_per_s as f64 * 8.0 / 1e6;
        let traffic = format!(
            "Displayed values take up to {megabits:.1} Mbit/s of the network. Leases, commands and writes come on top."
        );
        let programs: String = report.lines.iter().filter_map(Summary::about_programs).collect();
        let equipment: String = report.lines.iter().filter_map(Summary::about_equipment).collect();
        format.report(&report, format!("{table}\n{traffic}{programs}{equipment}"))?;
    }
    report.warnings.iter().for_each(print::warning);
    report.errors.iter().for_each(print::error);
    Ok(if report.errors.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// A file outside a plant has no keys or disks to fit.
fn check_file(path: &Path) -> Result<Vec<Line>> {
    let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    let dir = LineDir::new(folder);
    let is_in_a_plant = dir.config().file_name() == path.file_name()
        && (dir.public_keys().exists() || dir.api_tokens().exists());
    if !is_in_a_plant {
        return Ok(Line::load_all(path)?.into_iter().map(|(_, line)| line).collect());
    }
    let line = check_directory(&dir, |_| false)?;
    line.roster().gateway_ids().try_for_each(|it| load::check_devices(&dir, &line, it))?;
    Ok(vec![line])
}

/// Checks a line of a plant, and what its hosts' shares have of it.
fn check_line(plant: &Path, manifest: &Manifest, name: &str) -> Result<Line> {
    let nodes = manifest.nodes().filter(|node| node.line == name);
    let runs_here =
        |node: &Process| !is_split(plant) && (manifest.is_share() || node.address.is_loopback());
    let is_needed = |id: &str| nodes.clone().any(|node| node.id == id && runs_here(node));
    let line = check_directory(&PlantDir::new(plant).line(name), is_needed)?;
    if is_split(plant) {
        let shares = nodes.map(|node| node.line_dir(plant)).filter(|dir| dir.path().exists());
        for share in shares {
            check_directory(&share, |_| false)?;
        }
    }
    Ok(line)
}

/// Loads all that the nodes would. A host has only its own nodes' directories, so one that is
/// missing is a mistake only if it `is_needed`.
fn check_directory(dir: &LineDir, is_needed: impl Fn(&str) -> bool) -> Result<Line> {
    let line = load::line(dir)?;
    for node in line.roster().node_ids().filter(|it| !line.membership.dismissed.contains(it)) {
        let name = line.name_of(node);
        let own = dir.node(name);
        if own.path().exists() || is_needed(name) {
            load::check_node(dir, &line, node)?;
            DataDir::check(&own.data(), &line, node)?;
        }
        if let NodeId::Gateway(gateway) = node {
            check_log_owner(&own.log(), &line, gateway)?;
        }
    }
    if let Some(newest) = load::deed_in(dir, dir.path()) {
        let file = init::LineFile::load(&dir.config())?;
        load::check_applied(dir, &Revision::first(&file.text, &file.line), &newest)?;
    }
    Ok(line)
}

impl Report {
    /// Takes each line's verdict, and checks that those that pass can run side by side.
    fn add_together(&mut self, verdicts: impl Iterator<Item = Result<Line>>) {
        let mut lines = Vec::new();
        for verdict in verdicts {
            match verdict {
                Ok(line) => lines.push(line),
                Err(error) => self.errors.push(format!("{error:#}")),
            }
        }
        self.warnings.extend(lines.iter().flat_map(Line::device_warnings));
        self.warnings.extend(lines.iter().flat_map(Line::logic_warnings));
        self.warnings.extend(lines.iter().flat_map(Line::stop_warnings));
        self.warnings.extend(lines.iter().flat_map(Line::ownership_warnings));
        match init::check_apart(&lines) {
            Ok(()) => self.lines.extend(lines.iter().map(Summary::of)),
            Err(error) => self.errors.push(error.to_string()),
        }
    }
}

impl Summary {
    fn about_programs(&self) -> Option<String> {
        let Programs { count, instructions, command_bytes } = self.programs.as_ref()?;
        Some(format!(
            "\nThe programs of {} ({count}) take at most {instructions} instructions in a cycle, and add at most {command_bytes} bytes to a command.",
            self.line
        ))
    }

    fn about_equipment(&self) -> Option<String> {
        if self.equipment.is_empty() {
            return None;
        }
        let rows = self.equipment.iter().map(|conduct| {
            let Conduct { actuator, owners, in_a_hold, in_an_abort, at_a_steps_end } = conduct;
            let owners = if owners.is_empty() { "none".into() } else { owners.join(", ") };
            format!("{actuator}\t{owners}\t{in_a_hold}\t{in_an_abort}\t{at_a_steps_end}")
        });
        let table = print::table("ACTUATOR\tOWNERS\tIN A HOLD\tIN AN ABORT\tAT A STEP'S END", rows);
        Some(format!("\n\nThe equipment of the batches of {}:\n{table}", self.line))
    }

    fn of(line: &Line) -> Self {
        let phases = line.batch_units.iter().flat_map(|it| it.own_phases()).map(|it| it.budget);
        let budgets = Vec::from_iter(line.programs.iter().map(|it| it.budget).chain(phases));
        Self {
            line: line.name.clone(),
            copies: line.roster().copies.len(),
            gateways: line.roster().gateways.len(),
            loops: line.loops.len(),
            actuators: line.actuators.len(),
            points: line.catalog.len(),
            display_bytes_per_s: line.display_traffic(),
            equipment: line.conduct(),
            programs: line
                .roster()
                .gateway_ids()
                .map(|it| line.program_bytes(it))
                .max()
                .filter(|_| !budgets.is_empty())
                .map(|command_bytes| Programs {
                    count: budgets.len(),
                    instructions: budgets.iter().map(|&it| u64::from(it)).sum(),
                    command_bytes,
                }),
        }
    }
}
