//! `baton upgrade migrate`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use baton_admin::apply::plants_key;
use baton_admin::client::{Error, LineClient};
use baton_admin::init::is_split;
use baton_admin::manifest::{Manifest, ProcessId};
use baton_api::AdapterKind;
use baton_files::layout::{LineDir, PlantDir};
use baton_migrate::{Edit, Plan, Request, Signer, Step, Summary, Verdict};
use baton_model::{Deed, Line, NodeId};
use serde_json::json;

use crate::commands::apply::Author;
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
    /// An edited copy of a line's file, if this release refuses what the line runs
    #[arg(long, value_name = "FILE", num_args = 1..)]
    from: Vec<PathBuf>,
    /// Put the old files back, unless the line has run since
    #[arg(long, conflicts_with_all = ["from", "own"])]
    undo: bool,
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
    author: Author,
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
    if args.undo {
        return args.undo(&manifest, &lines);
    }
    let edited = args.edited_files(&lines)?;
    // Every line is read before any is changed, so that a refusal leaves the plant as it was.
    let mut plans = Vec::new();
    for &line in &lines {
        plans.push(args.plan(&manifest, line, edited.get(line).copied())?);
    }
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
    /// By the names of their lines.
    fn edited_files(&self, lines: &[&str]) -> Result<BTreeMap<String, &Path>> {
        let mut files = BTreeMap::new();
        for path in &self.from {
            let name = Line::load(path)?.name;
            ensure!(
                lines.contains(&&*name),
                "{} is a file of {name}, which is not among the lines to migrate",
                path.display()
            );
            ensure!(!files.contains_key(&name), "two of the files are of {name}; give one");
            files.insert(name, path.as_path());
        }
        Ok(files)
    }

    fn undo(&self, manifest: &Manifest, lines: &[&str]) -> Result<ExitCode> {
        let mut due = Vec::new();
        for &line in lines {
            let (mut copies, mut gateways) = (Vec::new(), Vec::new());
            for node in manifest.nodes().filter(|it| it.line == line) {
                let is_a_copy = manifest.copies(line).any(|it| it.id == node.id);
                let disk = self.data(manifest, line, &node.id)?;
                if is_a_copy { &mut copies } else { &mut gateways }.push(disk);
            }
            let dirs = Vec::from_iter(self.dirs(manifest, line).iter().map(|it| it.path().into()));
            let plan = Plan::undoing(line, [&copies, &gateways], &dirs)?;
            if !plan.steps.is_empty() {
                self.check_stopped(manifest, line)?;
                due.push(plan);
            }
        }
        let names = Vec::from_iter(due.iter().map(|plan| &*plan.summary.line));
        let undoes = !due.is_empty() && !self.dry_run;
        let text = if undoes {
            let question = format!("Put back the old files of {}?", names.join(", "));
            print::confirm(self.yes, &question, "nothing was changed")?;
            due.iter().flat_map(|plan| &plan.steps).try_for_each(Step::perform)?;
            format!(
                "The old files are back. {}Start the nodes with the old release.",
                self.copying(true)
            )
        } else if due.is_empty() {
            "There is no migration to undo.".into()
        } else {
            format!("The old files of {} can be put back. Nothing was changed.", names.join(", "))
        };
        self.format.report(&json!({ "undone": undoes, "lines": names }), text)?;
        Ok(ExitCode::SUCCESS)
    }

    fn plan(&self, manifest: &Manifest, name: &str, edited: Option<&Path>) -> Result<Plan> {
        let dirs = self.dirs(manifest, name);
        let sign = |deed: &Deed| {
            let key = plants_key(&self.dir)?;
            Ok(deed.signed(|text| key.sign(text)))
        };
        let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let signer = Signer { author: &self.author.name()?, unix_ms, sign: &sign };
        let edit = Edit::of(&dirs[0], edited, &signer)?;
        let line = &edit.line;
        let has_adapters = manifest.adapters().any(|it| it.line == name);
        if AdapterKind::all_of(line).next().is_some() && !has_adapters {
            print::warning(format!(
                "OPC UA and MQTT are programs of their own now; once {name} is migrated, run `baton adapters`"
            ));
        }
        let nodes = || line.roster().node_ids();
        let mut data = BTreeMap::new();
        for node in nodes() {
            data.insert(node, self.data(manifest, name, line.name_of(node))?);
        }
        let own = Vec::from_iter(nodes().filter(|&it| self.own.contains(&unit_name(line, it))));
        let plan = Plan::make(&Request {
            edit: &edit,
            dirs: &dirs,
            data: &|node| data[&node].clone(),
            are_gathered: self.disks.is_some(),
            own: &own,
        })?;
        if !plan.steps.is_empty() && !plan.summary.has_moved_on {
            self.check_stopped(manifest, name)?;
        } else if let Some(path) = edited {
            print::warning(format!(
                "{name} has been migrated, so {} is not used; `baton apply` changes a line",
                path.display()
            ));
        }
        Ok(plan)
    }

    /// The plant's own directory of a line, and then those in the hosts' shares.
    fn dirs(&self, manifest: &Manifest, line: &str) -> Vec<LineDir> {
        let mut dirs = vec![PlantDir::new(&self.dir).line(line)];
        for node in manifest.nodes().filter(|it| it.line == line) {
            let share = node.line_dir(&self.dir);
            let place = share.config().canonicalize().ok();
            if place.is_some() && dirs.iter().all(|it| it.config().canonicalize().ok() != place) {
                dirs.push(share);
            }
        }
        dirs
    }

    fn data(&self, manifest: &Manifest, line: &str, node: &str) -> Result<PathBuf> {
        if let Some(disks) = &self.disks {
            let path = disks.join(format!("{line}.{node}"));
            ensure!(
                path.is_dir(),
                "there is no {}; copy it from its host, or make it empty if that disk is lost for good",
                path.display()
            );
            return Ok(path);
        }
        let id = ProcessId::new(line, node);
        let process = manifest.process(&id).with_context(|| {
            format!("{id} is on another host; bring every node's data directory to one machine, and give --disks")
        })?;
        Ok(process.data_in(&self.dir))
    }

    /// No node holds a lock on a disk that was gathered, and whatever the line saved since would be lost when that goes back.
    fn check_stopped(&self, manifest: &Manifest, line: &str) -> Result<()> {
        if self.disks.is_none() {
            return Ok(());
        }
        crate::block_on(check_silent(&LineClient::new(manifest, line)))
    }

    /// What is left to carry to the hosts.
    fn copying(&self, has_edits: bool) -> String {
        let mut text = String::new();
        if has_edits && is_split(&self.dir) {
            text += "Copy the shares to their hosts. ";
        }
        if self.disks.is_some() {
            text += "Move each data directory back to its host. ";
        }
        text
    }

    fn conclusion(&self, due: &[&Summary]) -> String {
        if due.is_empty() {
            return "Nothing needs migrating.".into();
        }
        if self.dry_run {
            return "Nothing was changed.".into();
        }
        let way_back = match due.iter().all(|it| it.keeps_logs) {
            true => " Until you do, `--undo` puts the old files back.",
            false => "",
        };
        format!(
            "Migrated {}. {}Start the nodes with this release.{way_back}",
            count(due.len(), "line", "lines"),
            self.copying(due.iter().any(|it| !it.edited.is_empty())),
        )
    }
}

async fn check_silent(line: &LineClient) -> Result<()> {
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
    text.extend(summary.edited.iter().map(|path| format!("{} will be replaced.", path.display())));
    text.extend(summary.differences.iter().map(|change| format!("The edit {change}.")));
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
