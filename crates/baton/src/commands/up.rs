//! `baton up`.

mod follow;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{env, future, io};

use anyhow::{Context, Result, bail, ensure};
use baton_admin::client::LineClient;
use baton_admin::credentials::Credentials;
use baton_admin::init::PlantOptions;
use baton_admin::manifest::{Manifest, Process, ProcessId};
use baton_admin::supervisor::{Exit, Supervisor};
use baton_admin::{init, ready};
use baton_node::HAS_LEFT;
use baton_os::output::Spool;
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use serde_json::Value;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{interval, sleep, sleep_until, timeout};

use self::follow::{Follower, LOOK_EVERY};
use super::init::{load_lines, only_for_generated_lines, summary};
use crate::block_on;
use crate::plant_flags::PlantFlags;
use crate::print::{self, GOOD, styled};
use crate::target::DEFAULT_PLANT;

/// The folder for what the processes print.
const OUTPUT: &str = "output";

/// How long a start may take before we say what it is waiting for.
const SLOW_START: Duration = Duration::from_secs(20);
/// How long a line that is driven may take to become healthy. What lasts longer, such as a faulty device, is told.
const SETTLING: Duration = Duration::from_secs(5);

/// How long the console's link waits for its copy to start, and how often that is asked.
const LINK_PATIENCE: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_millis(50);
/// A process that fails this soon after `up` never started: its port is taken, for example.
const FAILED_START: Duration = Duration::from_secs(10);
/// How long the nodes have to end by themselves.
const GRACE: Duration = Duration::from_secs(3);
/// Keeps a process that cannot start from spinning.
const RESPAWN_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The plant's directory, which is made if need be, or one host's share
    #[arg(default_value = DEFAULT_PLANT, env = "BATON_PLANT")]
    dir: PathBuf,
    /// Make the plant of these line files, unless it has been made
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = only_for_generated_lines())]
    from: Vec<PathBuf>,
    /// Start a node again a second after it ends, as an adapter or a killed gateway of a pair always is [default: leave it down, and say so]
    #[arg(long)]
    respawn: bool,
    /// For a share's very first start: the new disks that `init` made for it, which this uses up
    #[arg(long, value_name = "DISKS")]
    first_start: Option<PathBuf>,
    #[command(flatten)]
    flags: PlantFlags,
}

/// A plant must not stop, nor go unwatched, because nobody reads our output any more.
struct Output {
    results: Spool,
    remarks: Spool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let output = Output::new()?;
    let _finish_at_exit = [&output.results, &output.remarks].map(Spool::finish_on_drop);
    let (dir, binary) = (&args.dir, env::current_exe()?);
    ensure!(
        !dir.is_file(),
        "{0} is a file, not a plant: if it describes a line, run `baton init plant --from {0}` first",
        dir.display()
    );
    let lines = load_lines(&args.from, &args.flags.options)?;
    if Manifest::exists_in(dir) || args.first_start.is_some() {
        Manifest::load(dir)?;
        args.flags.check_against(dir)?;
        lines.iter().try_for_each(|file| file.check_against(dir))?;
    } else {
        // Sixty lines' history would fill the disk of someone who only wants to see them run.
        let options = args.flags.options.clone();
        let options = PlantOptions { history: options.history || options.lines == 1, ..options };
        match lines.is_empty() {
            true => init::init(dir, &options, &binary)?,
            false => init::init_lines(dir, &lines, false, &binary)?,
        };
        output.say(format!("Wrote a new plant to {}.", dir.display()));
    }
    ensure!(
        !init::is_split(dir),
        "this plant runs on several hosts: on each, run `baton up` on its share from {}",
        dir.join("hosts").display()
    );
    let _lock = match (lock(dir), &args.first_start) {
        (Err(_), Some(disks)) => {
            init::install_first_disks(&Manifest::load(dir)?.located(dir, &binary)?, disks)?;
            output.say(
                "The new disks are in place. The `baton up` that is running starts their nodes.",
            );
            return Ok(ExitCode::SUCCESS);
        }
        (lock, _) => lock?,
    };
    // What is wrong with a line's file is for its nodes to say, and a share's adapters come with it.
    drop(Credentials::try_open(dir, None).and_then(|mut plant| plant.provide_adapters(&binary)));
    let mut manifest = Manifest::load_to_run(dir, &binary)?;
    // The last link may have been used. A copy whose key cannot be read will say so itself.
    if !manifest.is_share() && manifest.renew_console_link(dir).is_ok() {
        keep_link(dir, &manifest.console);
    }
    if let Some(disks) = &args.first_start {
        init::install_first_disks(&manifest, disks)?;
    }

    let mut supervisor = Supervisor::new(manifest, &dir.join(OUTPUT));
    let outcome =
        block_on(run_until_stopped(&mut supervisor, Follower::new(binary), &args, &output));
    supervisor.stop_all(GRACE);
    outcome?;
    output.say("Stopped every process.");
    Ok(ExitCode::SUCCESS)
}

fn lock(dir: &Path) -> Result<File> {
    let shown = dir.display();
    let file = File::open(dir).with_context(|| format!("cannot open {shown}"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!(
                "the plant in {shown} is already up: see `baton status {shown}`, or stop it first"
            )
        }
        locked => locked.map(|()| file).with_context(|| format!("cannot lock {shown}")),
    }
}

async fn run_until_stopped(
    supervisor: &mut Supervisor,
    mut follower: Follower,
    args: &Args,
    output: &Output,
) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut child_ended = signal(SignalKind::child())?;

    let manifest = &supervisor.manifest().clone();
    output.say(format!("Starting {}.", summary(manifest)));
    // A plant that has never run controls nothing yet, so its owner had better hear of a mistake at once.
    let false_start = args.dir.join(OUTPUT).join(".false-start");
    let is_new = !args.dir.join(OUTPUT).exists() || fs::remove_file(&false_start).is_ok();
    let mut is_on_trial = is_new && !args.respawn && !manifest.is_share();
    supervisor.start_all()?;
    let started = Instant::now();
    let mut announcement = pin!(announce(manifest.clone(), &args.dir, output).fuse());
    let mut looks = interval(LOOK_EVERY);
    let mut respawns = BTreeMap::<ProcessId, Instant>::new();
    loop {
        let next = respawns.iter().min_by_key(|&(_, at)| at).map(|(id, &at)| (id.clone(), at));
        tokio::select! {
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            () = &mut announcement => is_on_trial = false,
            _ = child_ended.recv() => for exit in supervisor.reap() {
                let is_adapter = supervisor.manifest().adapters().any(|it| it.process_id() == exit.id);
                let has_failed = !is_adapter && exit.status.code().is_some_and(|code| code != 0);
                let runs = |it: &Process| supervisor.pid(&it.process_id()).is_some();
                let is_hopeless = !args.respawn && !supervisor.manifest().nodes().any(runs);
                if has_failed && started.elapsed() < FAILED_START && (is_on_trial || is_hopeless) {
                    is_on_trial.then(|| fs::write(&false_start, "")).transpose()?;
                    bail!("{} could not start: {}", exit.id, exit_message(supervisor, &exit.id));
                }
                let has_left = has_failed && exit_message(supervisor, &exit.id).ends_with(HAS_LEFT);
                let respawn = args.respawn && !has_left || is_adapter || exit.may_be_a_fence(supervisor.manifest());
                output.warn(describe_exit(supervisor, &exit, respawn));
                respawns.extend(respawn.then(|| (exit.id, Instant::now() + RESPAWN_DELAY)));
            },
            _ = looks.tick() => if follower.look(&args.dir, supervisor, output) {
                // A newcomer that cannot start must not stop the others.
                is_on_trial = false;
                respawns.retain(|id, _| supervisor.manifest().process(id).is_some());
                if !announcement.is_terminated() {
                    announcement.set(announce(supervisor.manifest().clone(), &args.dir, output).fuse());
                }
            },
            id = when_due(next) => {
                respawns.remove(&id);
                match supervisor.start(&id) {
                    Ok(()) => output.say(format!("Started {id} again.")),
                    Err(error) => {
                        output.warn(format!("{error:#}"));
                        respawns.insert(id, Instant::now() + RESPAWN_DELAY);
                    }
                }
            }
        }
    }
}

async fn when_due(next: Option<(ProcessId, Instant)>) -> ProcessId {
    let Some((id, at)) = next else { return future::pending().await };
    sleep_until(at.into()).await;
    id
}

/// Says when the plant is under control, and how to look at it.
async fn announce(manifest: Manifest, dir: &Path, output: &Output) {
    let manifest = &manifest;
    if manifest.is_share() {
        return output.say("This host's share is running. Ctrl-C stops it.");
    }
    let started = Instant::now();
    let named = link_that_names_a_list(manifest, dir).await;
    output.say(format!("Console: {}", named.as_ref().unwrap_or(&manifest.console)));
    while let Err(slow) =
        ready::wait_until_driven(manifest, SLOW_START.max(started.elapsed())).await
    {
        output.warn(slow);
    }
    if !ready::wait_for_adapters(manifest, SLOW_START).await {
        output.warn("an adapter is still down: `baton status` says which");
    }
    for line in ready::wait_for_health(manifest, SETTLING).await {
        output.warn(format!("{line} is not healthy: `baton status` says why"));
    }
    let plant = match dir.to_str() {
        Some(DEFAULT_PLANT) => String::new(),
        _ => format!(" --plant {}", dir.display()),
    };
    // After `cargo run` the program is on nobody's path, so it is named as it was called.
    let baton = env::args().next().unwrap_or_default();
    let line = if manifest.lines().len() > 1 { " --line 1" } else { "" };
    output.say(format!(
        "{} after {:.1} s. Ctrl-C stops everything. In another terminal, try:\n  \
         {baton} status{plant}\n  {baton} get{plant}{line}",
        styled(GOOD, "Under control"),
        started.elapsed().as_secs_f64()
    ));
}

/// A copy that has ever lost its list of used links refuses one that was made without asking it.
async fn link_that_names_a_list(manifest: &Manifest, dir: &Path) -> Option<String> {
    let line = *manifest.lines().first()?;
    let client = LineClient::new(manifest, line);
    let asking = async {
        loop {
            match client.copies().first()?.get::<Value>("/sign-in").await {
                Ok(answer) => return answer["list"].as_str().map(String::from),
                Err(_) => sleep(ASK_AGAIN).await,
            }
        }
    };
    let list = timeout(LINK_PATIENCE, asking).await.ok()??;
    let token = Manifest::load(dir).ok()?.token;
    let copy = manifest.copies(line).next()?;
    let root = Some(client.copies().first()?.root());
    let link = copy.console_link(dir, root, &token, None, Some(&list)).ok()?;
    keep_link(dir, &link);
    Some(link)
}

/// Saves a link in the manifest, unless another command is changing that. The link is shown either way.
fn keep_link(dir: &Path, link: &str) {
    drop(Credentials::try_open(dir, None).and_then(|mut it| it.keep_console_link(link.into())));
}

fn describe_exit(supervisor: &Supervisor, Exit { id, status }: &Exit, respawn: bool) -> String {
    let what = match (status.code(), status.signal()) {
        (Some(0), _) => "was stopped".into(),
        (_, Some(9)) => "was killed".into(),
        _ => format!("failed ({status}): {}", exit_message(supervisor, id)),
    };
    let Some(process) = supervisor.manifest().process(id).filter(|_| !respawn) else {
        return format!("{id} {what}");
    };
    format!("{id} {what}\n  It stays down. To start it again: {}", process.argv.join(" "))
}

/// The error with which a process ended, or where to look for it.
fn exit_message(supervisor: &Supervisor, id: &ProcessId) -> String {
    let path = supervisor.output_path(id);
    let output = fs::read_to_string(&path).unwrap_or_default();
    match output.lines().last().and_then(|line| line.strip_prefix("error: ")) {
        Some(error) => error.into(),
        None => format!("see {}", path.display()),
    }
}

impl Output {
    fn new() -> io::Result<Self> {
        let results = Spool::new("results", anstream::stdout())?;
        Ok(Self { results, remarks: Spool::new("remarks", anstream::stderr())? })
    }

    fn say(&self, text: impl Display) {
        self.results.send(format!("{text}\n"));
    }

    fn warn(&self, text: impl Display) {
        self.remarks.send(print::as_warning(text) + "\n");
    }
}
