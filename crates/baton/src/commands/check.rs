//! `baton check`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::init;
use baton_admin::manifest::Manifest;
use baton_files::layout::PlantDir;
use baton_model::Line;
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
    report.check_together(&files);
    for dir in plants {
        let (manifest, plant) = (Manifest::load(&dir)?, PlantDir::new(dir));
        let files: Vec<_> = manifest.lines().iter().map(|name| plant.line(name).config()).collect();
        report.check_together(&files);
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
        format.report(&report, format!("{table}\n{traffic}{programs}"))?;
    }
    report.errors.iter().for_each(print::error);
    Ok(if report.errors.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Report {
    /// Checks each file, and that their lines can run side by side.
    fn check_together(&mut self, files: &[PathBuf]) {
        let mut lines = Vec::new();
        for path in files {
            let fits = |line: Line| init::check_edit(path, &line).map(|()| line);
            match Line::load(path).map_err(Into::into).and_then(fits) {
                Ok(line) => lines.push(line),
                Err(error) => self.errors.extend(error.to_string().lines().map(Into::into)),
            }
        }
        match init::check_apart(&lines) {
            Ok(()) => self.lines.extend(lines.iter().map(Summary::of)),
            Err(error) => self.errors.push(error.to_string()),
        }
    }
}

impl Summary {
    fn of(line: &Line) -> Self {
        Self {
            line: line.name.clone(),
            copies: line.copies.len(),
            gateways: line.gateways.len(),
            loops: line.loops.len(),
            actuators: line.actuators.len(),
            points: line.catalog.len(),
            display_bytes_per_s: line.display_traffic(),
            programs: (!line.programs.is_empty()).then(|| Programs {
                count: line.programs.len(),
                instructions: line.programs.iter().map(|it| u64::from(it.budget)).sum(),
                command_bytes: line.sections().map(|it| line.program_bytes(it)).max().unwrap_or(0),
            }),
        }
    }

    fn about_programs(&self) -> Option<String> {
        let Programs { count, instructions, command_bytes } = self.programs.as_ref()?;
        Some(format!(
            "\nThe programs of {} ({count}) take at most {instructions} instructions in a cycle, and add at most {command_bytes} bytes to a command.",
            self.line
        ))
    }
}
