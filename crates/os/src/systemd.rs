//! Tells a service manager that the node is ready, how it is, and that it still runs.
//!
//! The watchdog is fed while the drive thread finishes its turns and the point thread runs. It does
//! not ask whether the node drives, serves or has a majority: a restart would mend none of those,
//! and would take away a vote or end a survivor's token.

use std::convert::Infallible;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, future, io};

use anyhow::{Context, Result};

use crate::threads::Timer;

const EVERY: Duration = Duration::from_secs(1);
/// How often to look for the drive thread's first turn.
const EVERY_AT_FIRST: Duration = Duration::from_millis(20);

/// A drive thread's sign of life.
#[derive(Clone, Default)]
pub struct Heartbeat(Arc<AtomicBool>);

impl Heartbeat {
    /// To be called when all that was due has been done.
    pub fn beat(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn has_beaten(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

/// The service manager, if one started us.
pub struct Manager(Option<(UnixDatagram, SocketAddr)>);

impl Manager {
    /// Looks for it in the environment.
    pub fn find() -> Result<Self> {
        let open = |path: std::ffi::OsString| -> io::Result<_> {
            let address = match path.as_bytes() {
                [b'@', name @ ..] => SocketAddr::from_abstract_name(name)?,
                _ => SocketAddr::from_pathname(path)?,
            };
            let socket = UnixDatagram::unbound()?;
            socket.set_nonblocking(true)?;
            Ok((socket, address))
        };
        let found = env::var_os("NOTIFY_SOCKET").map(open).transpose();
        Ok(Self(found.context("cannot use NOTIFY_SOCKET")?))
    }

    /// Must run on the point thread, so that it falls silent if that does.
    pub async fn keep_told(
        &self,
        heartbeat: &Heartbeat,
        status: impl Fn() -> String,
    ) -> Result<Infallible> {
        if self.0.is_none() {
            return future::pending().await;
        }
        let (mut timer, mut pause) = (Timer::new()?, EVERY_AT_FIRST);
        loop {
            timer.sleep(pause).await;
            if heartbeat.has_beaten() {
                let ready = if pause == EVERY { "" } else { "READY=1\n" };
                let status = status().replace('\n', " ");
                if self.tell(&format!("{ready}WATCHDOG=1\nSTATUS={status}")) {
                    pause = EVERY;
                }
            }
        }
    }

    /// Says that the node has begun to stop.
    pub fn tell_of_stopping(&self) {
        self.tell("STOPPING=1");
    }

    /// A manager that is too busy to listen must not hold the node up, so this may fail.
    fn tell(&self, news: &str) -> bool {
        self.0.as_ref().is_some_and(|(socket, to)| socket.send_to_addr(news.as_bytes(), to).is_ok())
    }
}
