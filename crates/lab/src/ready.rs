//! Waiting until a plant is under control.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::{Error, LineClient, State, Status};
use crate::manifest::Manifest;

const POLL: Duration = Duration::from_millis(100);

/// Waits until, on every line, all copies are serving and name the same holder.
pub async fn wait_until_driven(manifest: &Manifest, patience: Duration) -> Result<()> {
    let lines: Vec<_> = manifest.lines().iter().map(|l| LineClient::new(manifest, l)).collect();
    try_join_all(lines.iter().map(|line| wait_for_line(line, patience))).await.map(drop)
}

/// Waits until all of a line's copies are serving and name the same holder, and returns its name.
pub async fn wait_for_line(line: &LineClient, patience: Duration) -> Result<String> {
    let deadline = Instant::now() + patience;
    let mut statuses = Vec::new();
    while let Ok(fresh) = timeout_at(deadline, sleep_then_ask(line)).await {
        statuses = fresh;
        if let Some(holder) = agreed_holder(&statuses) {
            return Ok(holder.into());
        }
    }
    let said = line.copies().iter().zip(statuses).map(|(copy, status)| match status {
        Ok(status) => format!("\n  {}: {}", copy.id(), serde_json::json!(status)),
        Err(error) => format!("\n  {}: {error}", copy.id()),
    });
    bail!("{} is not under control after {patience:?}{}", line.name(), said.collect::<String>())
}

async fn sleep_then_ask(line: &LineClient) -> Vec<Result<Status, Error>> {
    sleep(POLL).await;
    line.statuses().await
}

fn agreed_holder(statuses: &[Result<Status, Error>]) -> Option<&str> {
    let holder = statuses.first()?.as_ref().ok()?.holder.as_deref()?;
    let agrees = |s: &Status| s.state == State::Serving && s.holder.as_deref() == Some(holder);
    statuses.iter().all(|status| status.as_ref().is_ok_and(agrees)).then_some(holder)
}
