//! `baton upgrade migrate`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use baton_admin::client::{Error, LineClient};
use baton_admin::init::is_split;
use baton_admin::manifest::{Manifest, ProcessId};
use baton_api::AdapterKind;
use baton_files::layout::PlantDir;
use baton_migrate::{Plan, Step, Summary, Verdict, load_line};
use baton_model::{Line, NodeId};
use serde_json::json;

use crate::print::{self, Format, count};
use crate::target::DEFAULT_PLANT;

#[derive(clap::Args)]
pub struct Migrate {
    /// The directory in which `baton init` ran
    #[arg(default_value = DEFAULT_PLANT, env = "BATON_PLANT")]
    dir: PathBuf,
    /// Only this line [default: all]
    #[arg(long)]
    line: Option<String>,
    /// A directory into which every node's data directory has been copied, as LINE.NODE
    #[arg(long, value_name = "DIR")]
    disks: Option<PathBuf>,
    /// Take this copy's disk to be this plant's, though nothing on it shows that
    #[arg(long, value_name = "LINE.NODE")]
    own: Vec<String>,
    /// Show what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Migrate) -> Result<ExitCode> {
    let manifest = Manifest::load(&args.dir)?;
    let mut lines = manifest.lines();
    if let Some(line) = &args.line {
        ensure!(lines.contains(&&**line), "there is no {line}; the lines are {}", lines.join(", "));
        lines = vec![line];
    }
    // Every line is read before any is changed, so that a refusal leaves the plant as it was.
    let plans = lines.iter().map(|line| args.plan(&manifest, line)).collect::<Result<Vec<_>>>()?;
    let due = Vec::from_iter(plans.iter().filter(|plan| !plan.steps.is_empty()));
    if !args.format.json {
        due.iter().try_for_each(|plan| print::line(describe(&plan.summary)))?;
    }
    let migrates = !due.is_empty() && !args.dry_run;
    if migrates {
        print::confirm(args.yes, "Migrate?", "nothing was changed")?;
        due.iter().flat_map(|plan| &plan.steps).try_for_each(Step::perform)?;
    }
    let summaries = Vec::from_iter(due.iter().map(|plan| &plan.summary));
    let report = json!({ "migrated": migrates, "lines": summaries });
    args.format.report(&report, args.conclusion(&summaries))?;
    Ok(ExitCode::SUCCESS)
}

impl Migrate {
    fn plan(&self, manifest: &Manifest, name: &str) -> Result<Plan> {
        let dir = PlantDir::new(&self.dir).line(name);
        let line = load_line(&dir)?;
        let has_adapters = manifest.adapters().any(|it| it.line == name);
        if AdapterKind::all_of(&line).next().is_some() && !has_adapters {
            print::warning(format!(
                "OPC UA and MQTT are programs of their own now; once {name} is migrated, run `baton adapters`"
            ));
        }
        let nodes = || line.roster().node_ids();
        let data = nodes().map(|node| Ok((node, self.data(manifest, &line, node)?)));
        let data = data.collect::<Result<BTreeMap<_, _>>>()?;
        let shares = manifest.nodes().filter(|it| it.line == name).map(|it| it.line_dir(&self.dir));
        let mut dirs = Vec::from_iter(shares.filter(|it| it.config().exists()).chain([dir]));
        dirs.sort_by(|a, b| a.path().cmp(b.path()));
        dirs.dedup_by(|a, b| a.path() == b.path());
        let own = Vec::from_iter(nodes().filter(|&it| self.own.contains(&unit_name(&line, it))));
        let plan = Plan::make(&line, &dirs, &|node| data[&node].clone(), &own)?;
        if self.disks.is_some() && !plan.steps.is_empty() && !plan.summary.has_moved_on {
            crate::block_on(check_stopped(&LineClient::new(manifest, name)))?;
        }
        Ok(plan)
    }

    fn data(&self, manifest: &Manifest, line: &Line, node: NodeId) -> Result<PathBuf> {
        if let Some(disks) = &self.disks {
            let path = disks.join(unit_name(line, node));
            ensure!(
                path.is_dir(),
                "there is no {}; copy it from its host, or make it empty if that disk is lost for good",
                path.display()
            );
            return Ok(path);
        }
        let id = ProcessId::new(&line.name, line.name_of(node));
        let process = manifest.process(&id).with_context(|| {
            format!("{id} is on another host; bring every node's data directory to one machine, and give --disks")
        })?;
        Ok(process.data_in(&self.dir))
    }

    fn conclusion(&self, due: &[&Summary]) -> String {
        if due.is_empty() {
            return "Nothing needs migrating.".into();
        }
        if self.dry_run {
            return "Nothing was changed.".into();
        }
        let has_edits = is_split(&self.dir) && due.iter().any(|it| !it.edited.is_empty());
        format!(
            "Migrated {}. Each old file is kept beside the new, as NAME.before-upgrade. {}{}Start the nodes with this release.",
            count(due.len(), "line", "lines"),
            if has_edits { "Copy the shares to their hosts. " } else { "" },
            if self.disks.is_some() { "Move each data directory back to its host. " } else { "" },
        )
    }
}

/// No node holds a lock on a disk that was gathered, and whatever the line saved since would be lost when that goes back.
async fn check_stopped(line: &LineClient) -> Result<()> {
    for (copy, answer) in line.copies().iter().zip(line.statuses().await) {
        let (line, copy) = (line.name(), copy.id());
        ensure!(
            matches!(answer, Err(Error::NotSent(_))),
            "{line}/{copy} is running; stop every copy and gateway of {line}, and gather the disks again"
        );
    }
    Ok(())
}

fn unit_name(line: &Line, node: NodeId) -> String {
    format!("{}.{}", line.name, line.name_of(node))
}

fn describe(summary: &Summary) -> String {
    let line = &summary.line;
    let rows = summary.disks.iter().map(|disk| {
        let found = match disk.found {
            Verdict::Sound => "sound",
            Verdict::Empty => "empty",
            Verdict::Corrupt => "damaged",
            Verdict::Old => "an old image",
            Verdict::Unrelated => "unrelated to the others; not used",
            Verdict::Current => "migrated",
        };
        format!("{line}/{}\t{found}\t{}", disk.node, disk.data.display())
    });
    let mut text = vec![print::table("NODE\tDISK\tDATA", rows), outcome(summary)];
    text.extend(summary.edited.iter().map(|path| {
        format!(
            "{} will say `simulate = true` of the gateways that have no devices.",
            path.display()
        )
    }));
    if summary.needs_reseed {
        text.push(print::as_warning(format!(
            "most disks of {line} have lost data, so saved writes may be missing, and it will wait \
             for `baton arbiter grant --reseed`. If you have better disks, put them back first"
        )));
    }
    text.join("\n") + "\n"
}

fn outcome(summary: &Summary) -> String {
    if summary.keeps_logs {
        return "Every copy keeps all that its log holds.".into();
    }
    if summary.has_moved_on {
        return "The line has gone on without the old disks. Their copies will catch up from the others.".into();
    }
    format!(
        "Every copy will begin with {} ({} from a survivor) and {}. Failed writes that are left out: {}.",
        count(summary.values, "value", "values"),
        summary.unsaved_values,
        count(summary.actions, "action", "actions"),
        summary.failed_writes,
    )
}
