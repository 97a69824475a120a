//! A simulated I/O rack: a Modbus TCP device, behind which runs the process that its gateway would
//! otherwise simulate itself.
//!
//! Like real hardware it knows nothing of leases or pairs, and obeys whoever writes. It has a
//! watchdog, and logs every write with its sender, so that the audit can see what reached it.
//!
//! It does its own framing. So it shares no mistake with the library that gateways use, can answer
//! many requests with one system call, and can [get an answer wrong](scripted::Reply) for a test.

mod log;
mod registers;
mod request;
pub mod scripted;
mod server;
mod simulated;
mod watchdog;

use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use baton_files::layout::LineDir;

use baton_os::{memory, threads};

use self::log::Log;
pub use self::registers::Registers;
pub use self::request::{Origin, Request};
use self::simulated::Simulated;
pub use self::watchdog::Watchdog;

/// Serves the device whose directory this is, which lies in its line's, until it fails or is killed.
pub fn run(dir: &Path) -> Result<()> {
    let rack = start(&std::path::absolute(dir)?)?;
    memory::release_free_pages();
    loop {
        let next = server::lock(&rack).catch_up(Instant::now()).context("cannot write the log")?;
        thread::sleep(next.saturating_duration_since(Instant::now()));
    }
}

fn start(dir: &Path) -> Result<Arc<Mutex<Simulated>>> {
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    let line_dir = LineDir::new(dir.parent().unwrap_or(dir));
    let line = baton_files::load::line_unverified(&line_dir)?;
    let mut devices = (line.sections())
        .flat_map(|section| line.behind(section).devices.iter().map(move |it| (section, it)));
    let found = devices.find(|(_, device)| device.is_simulated && device.name == name);
    let (section, device) = found.with_context(|| {
        format!("{} has no device `{name}` that says `simulate = true`", line.name)
    })?;

    let bind = |at| TcpListener::bind(at).with_context(|| format!("cannot listen at {at}"));
    let listeners = device
        .sockets()
        .expect("no simulated rack is serial")
        .all()
        .map(bind)
        .collect::<Result<Vec<_>>>()?;
    let log = Log::start(line_dir.node(&name).log(), &line, section, device);
    let rack = Simulated::new(
        &line,
        section,
        device,
        log.context("cannot write the log")?.following(line_dir),
    );
    let rack = Arc::new(Mutex::new(rack));
    let served = rack.clone();
    // Hardware does not wait for a core.
    threads::spawn_urgent("rack", None, move || server::serve_in_turn(&listeners, &served))?;
    Ok(rack)
}
