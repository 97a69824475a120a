//! The optional doors of a copy: OPC UA for SCADA, and Sparkplug B for historians.
//!
//! Each has a thread of its own, which shares no lock with the planes and yields the processor to
//! them. It reaches the copy only through a [`RemoteService`]. A line without a door has no thread
//! for it.

pub mod opc_ua;
mod remote_service;
mod sparkplug;

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use baton_model::CopyId;
use tokio::time::{Interval, MissedTickBehavior};

use self::remote_service::RemoteService;
use crate::copy::Service;
use crate::node::Node;
use crate::os::threads;

const NICENESS: i32 = 5;
/// A thread that has panicked keeps its memory, so a door gets only so many.
const LIVES: u32 = 8;

thread_local! {
    /// On a door's thread: what starts the next one.
    static SUCCESSION: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) };
}

/// Opens the doors that the line has. It must be called on the point thread.
pub fn open(node: &Node, me: CopyId, service: &Service) -> Result<()> {
    if let Some(config) = node.line.copies[me.index()].opcua {
        let door = opc_ua::Door::open(node, me, config, RemoteService::new(service))?;
        spawn("opc-ua", Arc::new(async move || door.serve().await), LIVES)?;
    }
    if let Some(config) = &node.line.mqtt {
        let door = sparkplug::Door::open(node, me, config, RemoteService::new(service))?;
        spawn("sparkplug", Arc::new(async move || door.serve().await), LIVES)?;
    }
    Ok(())
}

/// For the panic hook. If this is a door's thread, another takes its place and this never returns.
///
/// A door runs a library's decoders on what strangers send. If a packet that makes one panic ended
/// the process, then three such packets would end the line.
pub fn contain_panic() {
    if let Some(start_successor) = SUCCESSION.take() {
        start_successor();
        loop {
            thread::park();
        }
    }
}

fn spawn<S>(name: &'static str, serve: Arc<S>, lives: u32) -> io::Result<()>
where
    S: AsyncFn() -> Result<()> + Send + Sync + 'static,
{
    let run = move || {
        let again = serve.clone();
        SUCCESSION.set(Some(Box::new(move || {
            if lives > 1 && spawn(name, again, lives - 1).is_ok() {
                tracing::error!("{name} has failed and starts afresh; please report the panic");
            } else {
                tracing::error!("{name} has failed too often, and is shut until the copy restarts");
            }
        })));
        make_way();
        let Err(error) = keep_serving(&*serve);
        tracing::error!("{name} is shut until the copy restarts: {error:#}");
    };
    threads::spawn(name, run).map(drop)
}

/// A door returns in order to start afresh. All that it has spawned ends with its runtime.
fn keep_serving(serve: impl AsyncFn() -> Result<()>) -> Result<Infallible> {
    loop {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve())?;
    }
}

/// A beat that does not make up for ticks that were missed.
fn ticks(period: Duration) -> Interval {
    let mut ticks = tokio::time::interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

#[allow(unsafe_code)]
fn make_way() {
    // SAFETY: it takes no pointer. On Linux it applies to the calling thread alone.
    unsafe { libc::nice(NICENESS) };
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn a_door_that_panics_starts_afresh_until_its_lives_are_spent() {
        let (started, starts) = channel();
        let serve = async move || {
            started.send(thread::current().id()).unwrap();
            // As the hook does. A real one that never returned would hang the test harness.
            contain_panic();
            unreachable!("the thread has outlived its panic");
        };
        spawn("frail", Arc::new(serve), 3).unwrap();
        assert_eq!(starts.iter().take(3).collect::<HashSet<_>>().len(), 3);
        assert!(starts.recv_timeout(Duration::from_millis(100)).is_err());
    }
}
