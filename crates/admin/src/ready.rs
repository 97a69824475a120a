//! Waiting until a plant is under control.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Error, LINES_AT_ONCE, LineClient, State, Status};
use crate::manifest::Manifest;
use crate::survey::{Health, survey};

const POLL: Duration = Duration::from_millis(100);

/// Waits until, on every line, all copies are serving and one of them drives every gateway.
pub async fn wait_until_driven(manifest: &Manifest, patience: Duration) -> Result<()> {
    let started = Instant::now();
    let wait = async |line| {
        let left = patience.saturating_sub(started.elapsed());
        wait_for_line(&LineClient::new(manifest, line), left).await.map(drop)
    };
    stream::iter(manifest.lines()).map(wait).buffer_unordered(LINES_AT_ONCE).try_collect().await
}

/// Waits until all of a line's copies are serving and one drives every gateway. Returns its name.
pub async fn wait_for_line(line: &LineClient, patience: Duration) -> Result<String> {
    let deadline = Instant::now() + patience;
    loop {
        let statuses = line.statuses().await;
        if let Some(holder) = agreed_holder(&statuses) {
            return Ok(holder.into());
        }
        if Instant::now() >= deadline {
            let said = line.copies().iter().zip(&statuses);
            let said =
                said.map(|(copy, status)| format!("\n  {}: {}", copy.id(), describe(status)));
            bail!("{} is not yet under control:{}", line.name(), said.collect::<String>());
        }
        sleep(POLL).await;
    }
}

/// Waits for a while until every adapter is open, and says whether they are.
pub async fn wait_for_adapters(manifest: &Manifest, patience: Duration) -> bool {
    let are_open = async |line| {
        let statuses = LineClient::new(manifest, line).statuses().await;
        statuses.iter().flatten().flat_map(|status| &status.adapters).all(|adapter| adapter.up)
    };
    let wait = async {
        for line in manifest.lines() {
            while !are_open(line).await {
                sleep(POLL).await;
            }
        }
    };
    manifest.adapters().next().is_none() || timeout(patience, wait).await.is_ok()
}

/// Waits for a while until every line is healthy, and returns those that are not.
///
/// A node that started late counts as unreachable until it has answered the next ping, which may be
/// after its line is driven.
pub async fn wait_for_health(manifest: &Manifest, patience: Duration) -> Vec<String> {
    let deadline = Instant::now() + patience;
    let mut lines = Vec::from_iter(manifest.lines().into_iter().map(String::from));
    loop {
        let surveys = survey(manifest, &Vec::from_iter(lines.iter().map(String::as_str))).await;
        let unwell = surveys.into_iter().filter(|survey| survey.health != Health::Healthy);
        lines = unwell.map(|survey| survey.line).collect();
        if lines.is_empty() || Instant::now() >= deadline {
            return lines;
        }
        sleep(POLL).await;
    }
}

fn describe(status: &Result<Status, Error>) -> String {
    match status {
        Ok(Status { state, holder, waiting, .. }) => {
            let waits: String = waiting.iter().map(|wait| format!("; {}", wait.reason)).collect();
            format!("{state:?}, holder {}{waits}", holder.as_deref().unwrap_or("unknown"))
        }
        Err(error) => error.to_string(),
    }
}

fn agreed_holder(statuses: &[Result<Status, Error>]) -> Option<&str> {
    let holder = statuses.first()?.as_ref().ok()?.holder.as_deref()?;
    let agrees = |status: &Status| {
        let all_driven = status.driven.len() == status.gateways.len();
        status.state == State::Serving && status.holder.as_deref() == Some(holder) && all_driven
    };
    statuses.iter().all(|status| status.as_ref().is_ok_and(agrees)).then_some(holder)
}
