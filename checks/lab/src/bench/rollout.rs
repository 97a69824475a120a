//! One `baton apply` for the whole plant.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use baton_admin::init::LineFile;
use baton_audit::Time;

use super::stage::{Phase, Stage};
use super::strikes::Strike;
use crate::clock;
use crate::revising::with_unit;

impl Stage<'_> {
    /// Rounds add a unit to every line and take it away in turn.
    pub(super) fn apply_to_the_plant(&self, phase: &mut Phase) -> Result<()> {
        let (dir, manifest) = (&self.rig.dir, self.rig.manifest());
        let path = |line: &str, name| dir.join("lines").join(line).join(name);
        let files = manifest.lines().into_iter().map(|it| LineFile::load(&path(it, "line.toml")));
        let files = files.collect::<Result<Vec<_>, _>>()?;
        for round in 0..self.options.rounds {
            let mut apply = Command::new(&manifest.processes[0].argv[0]);
            apply.args(["apply", "--yes"]).arg(dir);
            for file in &files {
                let text = if round % 2 == 0 { with_unit(file, "ALL") } else { file.text.clone() };
                let edited = path(&file.line.name, "edited.toml");
                fs::write(&edited, text)?;
                apply.arg(edited);
            }
            let (first, last) = (clock::now(), run(&mut apply)?);
            for line in manifest.lines() {
                let strike = Strike::new(line, self.holder(line)?, first);
                phase.strikes.push(Strike { last, applied_in: Some(last - first), ..strike });
            }
        }
        Ok(())
    }
}

/// Runs a command that must succeed, and says when it ended.
pub(super) fn run(command: &mut Command) -> Result<Time> {
    let ended = command.output()?;
    ensure!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    Ok(clock::now())
}
