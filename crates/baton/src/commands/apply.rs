//! `baton apply`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use baton_admin::init;
use baton_admin::manifest::Manifest;
use baton_admin::revise::Stopped;
use baton_files::layout::PlantDir;
use baton_model::Line;
use serde_json::json;

use crate::rollout::{Rollout, RolloutFlags};
use crate::target::{find_line, manifest_in};
use crate::{block_on, print};

#[derive(clap::Args)]
pub struct Args {
    /// The plant's directory, which must hold its revision key
    dir: PathBuf,
    /// The new file of a line, or of several [default: each line's own, in DIR/lines]
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Refuse a file for any other line than this, by name or number
    #[arg(short, long)]
    line: Option<String>,
    /// With several lines: how long the first must stay healthy before the rest follow
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = humantime::parse_duration)]
    watch: Duration,
    /// Every node of the line is stopped: leave the revision where they will find it. Only so can timing change
    #[arg(long)]
    stopped: bool,
    #[command(flatten)]
    flags: RolloutFlags,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let began = SystemTime::now();
    ensure!(
        !args.dir.is_file(),
        "{0} is a file: name the plant's directory first, as in `baton apply plant {0}`",
        args.dir.display()
    );
    let manifest = manifest_in(&args.dir)?;
    let targets = load(&args, &manifest)?;
    if args.stopped {
        return apply_to_stopped(&args, &manifest, &targets);
    }
    block_on(async {
        let mut rollout = Rollout::new(&args.dir, manifest, &args.flags, began);
        for target in targets {
            let reviser = rollout.open(&target.name).await?;
            rollout.plan(reviser, target).await?;
        }
        rollout.carry_out(args.flags.terms(""), args.watch).await
    })
}

/// Every file is checked before any line is touched.
fn load(args: &Args, manifest: &Manifest) -> Result<Vec<Line>> {
    let only = args.line.as_deref().map(|line| find_line(manifest, Some(line))).transpose()?;
    let lines = only.map_or(manifest.lines(), |only| vec![only]);
    let own = || lines.iter().map(|line| PlantDir::new(&args.dir).line(line).config()).collect();
    let paths = if args.files.is_empty() { own() } else { args.files.clone() };
    let mut targets: Vec<Line> = Vec::new();
    for path in &paths {
        let (target, shown) = (Line::load(path)?, path.display());
        let name = &target.name;
        let expected = only.map_or("any line of this plant".into(), String::from);
        ensure!(
            lines.contains(&&**name),
            "{shown} is for {name}, and not for {expected}; nothing has changed: correct its `name`, or name the right plant"
        );
        init::check_edit(path, &target)?;
        ensure!(
            targets.iter().all(|other| other.name != *name),
            "two files are for {name}: give one"
        );
        targets.push(target);
    }
    Ok(targets)
}

fn apply_to_stopped(args: &Args, manifest: &Manifest, targets: &[Line]) -> Result<ExitCode> {
    let [target] = targets else { anyhow::bail!("--stopped takes one line's file") };
    let line = block_on(Stopped::open(&args.dir, manifest, &target.name))?;
    let (plan, flags) = (line.plan(target)?, &args.flags);
    let from = line.last().revision.id().number;
    flags.check_parent(&target.name, from)?;
    flags.show(&format!("{}, stopped at revision {from}", target.name), plan.summary().join("\n"));
    if !line.has_seen_a_disk {
        print::warning(format!(
            "no node's disk is on this machine. Go on only if revision {from} is the last that the line had: \
             two different revisions of one number must never meet"
        ));
    }
    let revision =
        flags.confirm()?.then(|| line.apply(target, &plan, &flags.terms(""))).transpose();
    let revision = revision.with_context(|| format!("cannot revise {}", target.name))?;
    let report = json!({ "lines": [{ "line": target.name, "from": from, "revision": revision, "plan": plan }] });
    let text =
        revision.map_or("Nothing has changed.".into(), |number| next_steps(&args.dir, number));
    flags.format.report(&report, text)?;
    Ok(ExitCode::SUCCESS)
}

fn next_steps(dir: &Path, number: u32) -> String {
    let copy = if init::is_split(dir) {
        "Copy every share to its host, and only then start"
    } else {
        "Start"
    };
    format!("Revision {number} is ready. {copy} the line.")
}
