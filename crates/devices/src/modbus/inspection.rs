//! One look at a device, for a command that has no gateway to ask.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use baton_model::modbus::Device;
use baton_model::words::rounded;
use baton_model::{Actuator, ROUNDING};

use super::channels;
use super::connection::Connection;
use super::server::{Caller, Server};

/// That of the line's file is for a gateway, which is nearer.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Whether each of its outputs that has a safe state is in it. `actuators` are its gateway's. It writes nothing.
pub async fn is_in_its_safe_state(device: &Device, actuators: &[Actuator]) -> Result<bool> {
    let server = Server::new(&[device], Caller::default());
    let mut connection = Connection::new(
        Arc::new(Device { timeout: device.timeout.max(TIMEOUT), ..device.clone() }),
        server,
    )?;
    for block in channels::outputs(device) {
        let answer = connection.read(&block).await?;
        let words = answer.map_err(|why| anyhow!("it will not read back {block}: {why}"))?;
        for ((at, found), (_, channel)) in block.positions(&words).zip(block.channels) {
            let is_at =
                |safe| found.is_some_and(|it| (it - rounded(channel, safe)).abs() <= ROUNDING);
            if !actuators[at].fallback().is_none_or(is_at) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
