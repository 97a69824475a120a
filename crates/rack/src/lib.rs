//! A simulated I/O rack: a Modbus TCP device, behind which runs the process that its gateway would
//! otherwise simulate itself.
//!
//! Like real hardware it knows nothing of epochs or pairs, and obeys whoever writes. It has a
//! watchdog, and logs every write with its sender, so that the audit can see what reached it.

mod log;
mod rack;
mod registers;
mod server;

use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, Result};
use baton_files::layout::LineDir;
use baton_model::Line;
use baton_os::{memory, threads};

use self::log::Log;
use self::rack::Rack;
use self::server::Server;

/// Serves the device whose directory this is, which lies in its line's, until it fails or is killed.
pub fn run(dir: &Path) -> Result<()> {
    let dir = std::path::absolute(dir)?;
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    let line_dir = LineDir::new(dir.parent().unwrap_or(&dir));
    let line = Line::load(line_dir.config())?;
    let devices = line.sections().flat_map(|gateway| {
        line.gateways[gateway.index()].devices.iter().map(move |device| (gateway, device))
    });
    let found = { devices }.find(|(_, device)| device.is_simulated && device.name == name);
    let (gateway, device) = found.with_context(|| {
        format!("{} has no device `{name}` that says `simulate = true`", line.name)
    })?;

    let log = Log::start(line_dir.node(&name).log(), &line, gateway, device);
    let rack = Rack::new(&line, gateway, device, log.context("cannot write the log")?);
    let server = Server::bind(device, line.timing.cycle, rack)
        .with_context(|| format!("cannot listen as {}", device.route))?;
    drop(line);
    memory::release_free_pages();
    // Hardware does not wait for a core.
    let (report, failure) = mpsc::channel();
    threads::spawn_urgent("rack", None, move || _ = report.send(server.run()))?;
    let Err(error) = failure.recv()?;
    Err(error).context("cannot write the log")
}
