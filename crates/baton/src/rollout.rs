//! What `apply` and `rollback` share: show each line's plan, ask, and change one line after another.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use baton_admin::manifest::Manifest;
use baton_admin::plan::Plan;
use baton_admin::revise::{Progress, Reviser, Terms};
use baton_admin::survey::{Health, survey};
use baton_model::Line;
use serde::Serialize;
use serde_json::json;
use tokio::time::sleep;

use crate::print::{self, BOLD, Format, GOOD, styled};

/// How long a line may take to be healthy, before its turn and after it.
const RECOVERY: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct RolloutFlags {
    /// Do not ask
    #[arg(short, long)]
    yes: bool,
    /// Show the plan, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Why, for the list of revisions
    #[arg(short = 'm', long, value_name = "TEXT")]
    note: Option<String>,
    /// Who, for that list [default: your login]
    #[arg(long, value_name = "NAME", env = "BATON_AUTHOR")]
    author: Option<String>,
    /// Refuse unless the line still runs this revision, as it did when you read the plan
    #[arg(long, value_name = "N")]
    if_revision: Option<u32>,
    /// Gateways that cannot be heard, and that you have cut off from their devices
    #[arg(long, value_name = "GATEWAY,...", value_delimiter = ',')]
    isolated: Vec<String>,
    /// How long to wait for a new node to be started, and to catch up
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// A shell command that copies the shares to their hosts, to be run when nodes come, go or move
    #[arg(long, value_name = "COMMAND", env = "BATON_DISTRIBUTE")]
    distribute: Option<String>,
    #[command(flatten)]
    pub format: Format,
}

impl RolloutFlags {
    pub fn terms(&self, usual_note: &str) -> Terms {
        let usual = Terms::new(self.note.as_deref().unwrap_or(usual_note));
        let author = self.author.clone().unwrap_or(usual.author);
        Terms { author, patience: self.patience, distribute: self.distribute.clone(), ..usual }
    }

    pub fn check_parent(&self, line: &str, runs: u32) -> Result<()> {
        let expected = self.if_revision.unwrap_or(runs);
        ensure!(
            runs == expected,
            "{line} runs revision {runs}, and not {expected}, so nothing has changed; see `baton revisions`"
        );
        Ok(())
    }

    /// Standard output is for the JSON alone, if that is asked for.
    pub fn show(&self, heading: &str, plan: impl std::fmt::Display) {
        let text = format!("{}\n{plan}\n", styled(BOLD, heading));
        match self.format.json {
            false => drop(print::line(text)),
            true if self.yes || self.dry_run => {}
            true => anstream::eprintln!("{text}"),
        }
    }

    /// Whether to go on. Anything but a yes is an error, except in a dry run.
    pub fn confirm(&self) -> Result<bool> {
        if !self.yes && !self.dry_run {
            ensure!(print::ask("Apply this?")?, "nothing has changed; answer yes, or give --yes");
        }
        Ok(!self.dry_run)
    }
}

/// The lines that are to change, in order.
pub struct Rollout<'a> {
    dir: &'a Path,
    manifest: Manifest,
    flags: &'a RolloutFlags,
    began: SystemTime,
    lines: Vec<(Reviser, Line, Outcome)>,
}

/// What is reported of one line.
#[derive(Serialize)]
struct Outcome {
    line: String,
    /// The revision that it ran before.
    from: u32,
    /// The one that it runs now, once it runs the file.
    revision: Option<u32>,
    plan: Plan,
}

impl<'a> Rollout<'a> {
    pub fn new(
        dir: &'a Path,
        manifest: Manifest,
        flags: &'a RolloutFlags,
        began: SystemTime,
    ) -> Self {
        Self { dir, manifest, flags, began, lines: Vec::new() }
    }

    pub async fn open(&self, line: &str) -> Result<Reviser> {
        let reviser = Reviser::open(self.dir, &self.manifest, line).await?;
        self.flags.check_parent(line, reviser.number())?;
        reviser.ensure_unchanged_since(self.began).map(|()| reviser)
    }

    /// Adds a line and shows its plan. It fails if that cannot be carried out.
    pub async fn plan(&mut self, reviser: Reviser, target: Line) -> Result<()> {
        let plan = reviser.plan(&target, &self.flags.isolated).await?;
        let (line, from) = (target.name.clone(), reviser.number());
        let heading = format!("{line}, now at revision {from}");
        match self
            .lines
            .iter()
            .find(|(.., earlier)| earlier.plan == plan && !plan.changes.is_empty())
        {
            Some((.., earlier)) => {
                self.flags.show(&heading, format!("The same as for {}.", earlier.line))
            }
            None => self.flags.show(&heading, &plan),
        }
        plan.ensure_possible().with_context(|| format!("{line} has not changed"))?;
        self.lines.push((reviser, target, Outcome { line, from, revision: None, plan }));
        Ok(())
    }

    pub async fn carry_out(mut self, terms: Terms, watch: Duration) -> Result<ExitCode> {
        let mut is_needed = Vec::new();
        for (reviser, target, _) in &self.lines {
            is_needed.push(!reviser.runs(target)?);
        }
        let goes_on =
            if is_needed.contains(&true) { self.flags.confirm()? } else { !self.flags.dry_run };
        let outcome = if goes_on { self.in_turn(&is_needed, &terms, watch).await } else { Ok(()) };
        let lines: Vec<_> = self.lines.iter().map(|(.., outcome)| outcome).collect();
        if self.flags.format.json {
            print::line(json!({ "lines": lines }))?;
        }
        outcome.map(|()| ExitCode::SUCCESS)
    }

    /// One line that is unwell may be the very reason for a change. Among several, it stops the rest.
    async fn in_turn(
        &mut self,
        is_needed: &[bool],
        terms: &Terms,
        mut watch: Duration,
    ) -> Result<()> {
        let (total, is_quiet) = (self.lines.len(), self.flags.format.json);
        for (done, (reviser, target, outcome)) in self.lines.iter_mut().enumerate() {
            let (began, line, is_watched) =
                (Instant::now(), &target.name, total > 1 && is_needed[done]);
            let stopped = |done| {
                format!("stopped at {line}, and {} of {total} lines are untouched", total - done)
            };
            if is_watched {
                stay_healthy(self.dir, &self.manifest, line, Duration::ZERO)
                    .await
                    .context(stopped(done))?;
            }
            let tell = |progress| say(line, progress, began, is_quiet);
            match reviser.apply(target, &outcome.plan, terms, &tell).await {
                Err(error) if total > 1 => return Err(error.context(stopped(done + 1))),
                applied => applied?,
            }
            outcome.revision = Some(reviser.number());
            if is_watched {
                let healthy =
                    stay_healthy(self.dir, &self.manifest, line, std::mem::take(&mut watch)).await;
                healthy.with_context(|| {
                    format!("{}; `baton rollback --line {line}` undoes it", stopped(done + 1))
                })?;
            }
        }
        Ok(())
    }
}

/// Waits a little for a line to be healthy, and then sees that it stays so for `span`.
async fn stay_healthy(dir: &Path, given: &Manifest, line: &str, span: Duration) -> Result<()> {
    let manifest = Manifest { token: given.token.clone(), ..Manifest::load(dir)? };
    let (began, mut healthy_since) = (Instant::now(), None);
    loop {
        if survey(&manifest, &[line]).await[0].health != Health::Healthy {
            let is_patient = healthy_since.is_none() && began.elapsed() < RECOVERY;
            ensure!(is_patient, "it is not healthy: see `baton status --line {line}`");
        } else if healthy_since.get_or_insert_with(Instant::now).elapsed() >= span {
            return Ok(());
        }
        sleep(POLL).await;
    }
}

/// The change goes on even if nobody reads this any more.
fn say(line: &str, progress: Progress, began: Instant, is_quiet: bool) {
    let text = match progress {
        Progress::Saved(number) => format!("{line}: a majority has saved revision {number}"),
        Progress::Waiting(reason) => format!("{line}: waiting: {reason}"),
        Progress::Running { number, absent } => {
            if !absent.is_empty() {
                let who = absent.join(", ");
                print::warning(format!(
                    "{line}: {who} cannot be heard, and will fetch it before doing anything"
                ));
            }
            let took = began.elapsed().as_secs_f64();
            format!("{line}: {} after {took:.1} s", styled(GOOD, format!("runs revision {number}")))
        }
    };
    drop(if is_quiet { writeln!(anstream::stderr(), "{text}") } else { print::line(text) });
}
