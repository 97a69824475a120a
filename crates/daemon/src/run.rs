//! A node's process, from its start to its exit.

use std::io;
use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use baton_model::{Fate, NodeId};
use baton_node::access::Access;
use baton_node::{Diagnostics, Node, NodeOptions};
use baton_node::{copy, gateway};
use baton_os::memory;
use baton_os::output::{Spool, abort_on_panic};
use baton_os::systemd::Manager;
use tokio::signal::unix::{SignalKind, signal};

use crate::http;

/// Clients open more connections whenever answers are slow, so a pause to make room for them brings yet more.
const FILES_IN_A_RUSH: u16 = 4_096;

/// Runs a copy until SIGTERM or SIGINT, and then hands the line over if it has it. The process
/// must then exit, which ends its threads.
pub fn run_copy(options: NodeOptions) -> Result<()> {
    memory::keep_heaps_short();
    baton_os::reserve_files(FILES_IN_A_RUSH);
    let mut started = None;
    let result = on_point_thread(options.diagnostics, async {
        let stop = stop_signal()?;
        let (node, manager) = (Node::load(&options)?, Manager::find()?);
        let stop = either(stop, removal(&node));
        let NodeId::Copy(me) = node.id else {
            bail!("{} is a gateway; start it with `baton gateway`", node.name());
        };
        let data = node.open_data(&options)?;
        let access = Access::watch(&node, &node.changes_dir(&options), &data)?;
        let listener = http::Listener::open(&node, node.line.copies[me.index()].http)?;
        let service = &*started.insert(copy::start(&node, me, data, access, &options)?);
        // Or the line that it started on would outlast every revision.
        let heartbeat = node.heartbeat.clone();
        drop(node);
        // A task of its own, so that its many wake-ups do not poll all the rest.
        let turning = tokio::spawn(service.clone().keep_turning());
        tokio::spawn(service.clone().keep_records());
        tokio::spawn(service.clone().finish_changes_of_voters());
        tokio::select! {
            result = turning => result?,
            result = service.keep_beat() => Ok(result?),
            result = listener.serve(service.clone()) => Ok(result?),
            Err(error) = manager.keep_told(&heartbeat, || service.status().summary()) => Err(error),
            () = async { stop.await; manager.tell_of_stopping(); service.leave().await } => Ok(()),
        }
    });
    // Only now have the requests that were under way ended, and left their records.
    if let Some(service) = started {
        service.close();
    }
    result
}

/// Runs a gateway until SIGTERM or SIGINT. The process must then exit, which ends its threads.
pub fn run_gateway(options: NodeOptions) -> Result<()> {
    memory::keep_heaps_short();
    on_point_thread(options.diagnostics, async {
        let stop = stop_signal()?;
        let (node, manager) = (Node::load(&options)?, Manager::find()?);
        let heartbeat = node.heartbeat.clone();
        let (stop, mut fate) = (either(stop, removal(&node)), node.fate.subscribe());
        let (point_thread, leaving) = gateway::start(node, &options)?;
        tokio::select! {
            result = tokio::spawn(point_thread.run()) => result?,
            Ok(_) = fate.wait_for(|&it| it == Fate::Restarts) => start_again(),
            Err(error) = manager.keep_told(&heartbeat, || "running".into()) => Err(error),
            () = async { stop.await; manager.tell_of_stopping(); leaving.leave().await } => Ok(()),
        }
    })
}

/// Makes the calling thread the node's point thread, until `main` returns.
fn on_point_thread(format: Diagnostics, main: impl Future<Output = Result<()>>) -> Result<()> {
    abort_on_panic();
    let stderr = Spool::new("diagnostics", io::stderr())?;
    let diagnostics =
        tracing_subscriber::fmt().with_writer(Arc::new(stderr.clone())).with_target(false);
    let _finish_at_exit = stderr.finish_on_drop();
    // Where several nodes share a process, as under the fuzzer, the first one's serves them all.
    _ = tracing::dispatcher::set_global_default(match format {
        Diagnostics::Text => diagnostics.finish().into(),
        Diagnostics::Json => diagnostics.json().flatten_event(true).finish().into(),
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        tokio::select! {
            result = main => result,
            result = memory::keep_releasing() => Ok(result?),
        }
    });
    // To drop it would be to wait for any of its threads that a disk holds up.
    runtime.shutdown_background();
    result
}

/// Waits until a revision has taken the node off its line, and it has had time to tell the others that it has heard.
fn removal(node: &Node) -> impl Future<Output = ()> + use<> {
    let (mut fate, cycle) = (node.fate.subscribe(), node.line.timing.cycle);
    // A gateway's successor is admitted only on its word, which a busy host must not cut short.
    let least = Duration::from_secs(matches!(node.id, NodeId::Gateway(_)).into());
    async move {
        _ = fate.wait_for(|it| matches!(it, Fate::Dismissed | Fate::Forgotten)).await;
        tracing::info!("this node has been taken off its line, and stops");
        tokio::time::sleep(least.max(cycle * 3)).await;
    }
}

async fn either(one: impl Future<Output = ()>, other: impl Future<Output = ()>) {
    tokio::select! {
        () = one => {}
        () = other => {}
    }
}

/// The process keeps its id, so no supervisor need notice.
fn start_again() -> Result<()> {
    let mut command = std::process::Command::new("/proc/self/exe");
    let mut words = std::env::args_os();
    Err(command.arg0(words.next().unwrap_or_default()).args(words).exec().into())
}

/// Starts to listen for SIGTERM and SIGINT, and gives a future that waits for either.
fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
