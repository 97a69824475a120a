//! An adapter's process, from its start to its exit.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_api::AdapterKind;
use baton_os::output::{Spool, abort_on_panic, last_words};
use clap::{CommandFactory, FromArgMatches};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::SubscriberExt;

use crate::watchdog::Watchdog;
use crate::{Adapter, Catalog, Link, lock, read_credentials, ticks};

/// How often an adapter reports to its copy, and so how old the state that it shows may be.
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// A history shows no state, and five reports would cost as much as all its work.
const HISTORY_REPORTS_EVERY: Duration = Duration::from_secs(1);
const FEED_EVERY: Duration = Duration::from_millis(500);
/// For an adapter's last words.
const PARTING: Duration = Duration::from_secs(2);
/// Behind the copy's threads, on a host that they share.
const NICENESS: i32 = 5;

/// One kind of adapter.
pub struct Program {
    /// Which.
    pub kind: AdapterKind,
    /// What its `--help` says.
    pub about: &'static str,
    /// The memory, in MiB, past which it ends itself unless it is told otherwise.
    pub memory_mib: u64,
}

/// An adapter's command line.
#[derive(clap::Parser)]
#[command(version)]
pub struct Options {
    /// The adapter's directory, such as PLANT/adapters/line-01.a.opcua
    dir: PathBuf,
    /// Where it may write, if DIR is read-only [default: DIR]
    #[arg(long, value_name = "PATH")]
    state: Option<PathBuf>,
    /// End, to be started again, on growing past this much memory
    #[arg(long, value_name = "MIB", env = "BATON_ADAPTER_MEMORY")]
    memory: u64,
    /// How to write diagnostics to standard error
    #[arg(long, value_parser = ["text", "json"], default_value = "text", env = "BATON_DIAGNOSTICS")]
    diagnostics: String,
}

/// Why an adapter has closed.
enum End {
    Stopped,
    /// What it was opened with is no longer so.
    Outdated,
}

impl Program {
    /// Runs `serve` until SIGTERM or SIGINT, and afresh whenever the adapter's settings change.
    /// It should return only for an error, or after [`Adapter::stopping`].
    pub fn run(self, serve: impl AsyncFn(Arc<Adapter>) -> Result<()>) -> ExitCode {
        let command = Options::command().name(self.kind.program()).about(self.about);
        let matches =
            command.mut_arg("memory", |arg| self.with_usual_memory(arg)).try_get_matches();
        let outcome = match matches.and_then(|matches| Options::from_arg_matches(&matches)) {
            Ok(options) => match baton_os::first_process::step_aside() {
                Ok(()) => self.keep_open(&options, serve),
                Err(error) => Err(error.into()),
            },
            Err(misuse) if misuse.use_stderr() => misuse.exit(),
            // The parser would exit with 0 whether or not it could print this.
            Err(help) => match help.print() {
                Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
                _ => Ok(()),
            },
        };
        match outcome {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                last_words(io::stderr, &format!("error: {error:#}"));
                ExitCode::FAILURE
            }
        }
    }

    /// Gives `--memory` its default.
    pub fn with_usual_memory(&self, arg: clap::Arg) -> clap::Arg {
        arg.required(false).default_value(self.memory_mib.to_string())
    }

    /// The same as [`Self::run`], for a program that has read its command line.
    pub fn keep_open(
        &self,
        options: &Options,
        serve: impl AsyncFn(Arc<Adapter>) -> Result<()>,
    ) -> Result<()> {
        // It fails only if we are further behind already.
        let _ = rustix::process::setpriority_process(None, NICENESS);
        abort_on_panic();
        let _finish_at_exit = start_diagnostics(options.diagnostics == "json")?;
        let (mut watchdog, life) = (Watchdog::new(options.memory)?, fastrand::u32(..));
        loop {
            // All that an adapter has spawned ends with its runtime.
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let link = Link::new(self.kind, life, read_credentials(&options.dir)?);
            let end = runtime.block_on(async {
                tokio::select! {
                    biased;
                    Err(error) = keep_feeding(&mut watchdog) => Err(error),
                    end = open(options, link, &serve) => end,
                }
            });
            runtime.shutdown_background();
            match end? {
                End::Stopped => return Ok(()),
                End::Outdated => {
                    tracing::info!("starts afresh, with new credentials, settings or points")
                }
            }
        }
    }
}

async fn open(
    options: &Options,
    link: Link,
    serve: impl AsyncFn(Arc<Adapter>) -> Result<()>,
) -> Result<End> {
    let mut stop = pin!(stop_signal()?);
    let met = tokio::select! {
        () = &mut stop => return Ok(End::Stopped),
        met = meet(options, link) => met,
    };
    let Some((adapter, edition)) = met else { return Ok(End::Outdated) };
    tracing::info!("is an adapter of copy {} of {}", adapter.settings.copy, adapter.settings.line);
    let mut serving = pin!(serve(adapter.clone()));
    let end = tokio::select! {
        result = &mut serving => return result.map(|()| End::Stopped),
        () = stop => End::Stopped,
        () = keep_reporting(&adapter, edition) => End::Outdated,
    };
    adapter.stopping.send_replace(true);
    drop(timeout(PARTING, serving).await);
    Ok(end)
}

/// Waits for the copy, unless the adapter gets other credentials meanwhile.
async fn meet(options: &Options, link: Link) -> Option<(Arc<Adapter>, u32)> {
    let mut complaint = String::new();
    loop {
        let ask = async { anyhow::Ok((link.report().await?, link.points().await?)) };
        match ask.await {
            Ok((answer, points)) => {
                let mut catalog = Catalog::new(points);
                catalog.revision = answer.revision;
                let adapter = Adapter {
                    dir: options.dir.clone(),
                    state: options.state.clone().unwrap_or_else(|| options.dir.clone()),
                    settings: answer.settings,
                    revised_settings: Default::default(),
                    catalog: watch::Sender::new(catalog.into()),
                    link,
                    stopping: watch::Sender::new(false),
                };
                return Some((Arc::new(adapter), answer.catalog));
            }
            Err(error) if complaint != error.to_string() => {
                complaint = error.to_string();
                tracing::info!("waits for its copy at {}: {complaint}", link.credentials.http);
            }
            Err(_) => {}
        }
        if read_credentials(&options.dir).is_ok_and(|credentials| credentials != link.credentials) {
            return None;
        }
        sleep(REPORT_EVERY).await;
    }
}

/// Returns when the adapter is out of date. A copy that is only away is waited for.
async fn keep_reporting(adapter: &Adapter, mut edition: u32) {
    let is_history = adapter.link.kind == AdapterKind::History;
    let mut ticks = ticks(if is_history { HISTORY_REPORTS_EVERY } else { REPORT_EVERY });
    loop {
        ticks.tick().await;
        match adapter.link.report().await {
            Ok(answer) if !adapter.outlasts(&answer.settings) => return,
            Ok(answer) if answer.catalog != edition => {
                let Ok(points) = adapter.link.points().await else { continue };
                let Some(next) = adapter.catalog().revised(points, answer.revision) else { return };
                adapter.catalog.send_replace(next.into());
                *lock(&adapter.revised_settings) = Some(answer.settings);
                edition = answer.catalog;
            }
            // One that is not ready may lack the authority for another copy.
            answer
                if (answer.is_err() || !lock(&adapter.link.report).ready)
                    && read_credentials(&adapter.dir)
                        .is_ok_and(|now| now != adapter.link.credentials) =>
            {
                return;
            }
            _ => {}
        }
    }
}

/// It runs on the one thread that does the adapter's work, and so falls silent if that is stuck.
async fn keep_feeding(watchdog: &mut Watchdog) -> Result<Infallible> {
    loop {
        watchdog.feed()?;
        sleep(FEED_EVERY).await;
    }
}

fn start_diagnostics(is_json: bool) -> Result<impl Drop> {
    let stderr = Spool::new("diagnostics", io::stderr())?;
    let diagnostics =
        tracing_subscriber::fmt().with_writer(Arc::new(stderr.clone())).with_target(false);
    // The libraries have a line for every bad packet, and may quote it.
    let ours = Targets::new().with_target("baton", LevelFilter::INFO);
    tracing::dispatcher::set_global_default(match is_json {
        true => diagnostics.json().flatten_event(true).finish().with(ours).into(),
        false => diagnostics.finish().with(ours).into(),
    })?;
    Ok(stderr.finish_on_drop())
}

fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    Ok(async move {
        let [terminate, interrupt] = &mut signals;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
