//! The steps that need the network: fetching a petition, and delivering its token.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_api::{TOKEN_IS_SPENT, TokenRequest};
use baton_lease::{Terms, Token, TokenError};
use baton_model::Epoch;
use tokio::time::{Instant, sleep};

use super::Request;
use crate::client::{CopyClient, Error, LineClient, Link, State, Status, token_remedy};

/// Covers a last lease running out, or a node's silent start, with time to spare.
const SETTLING: Duration = Duration::from_secs(5);
/// Covers the wait for old promises and the syncs that come before a survivor's first command.
const TAKING_OVER: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);
const REFUSALS_SHOW_WITHIN: Duration = Duration::from_millis(1500);

/// Asks `survivor` for a petition, once the line's majority has stopped driving.
///
/// A gateway refuses a token if it has obeyed a majority since its stamp. A petition fetched in the
/// last second of a dying majority's lease would therefore be signed in vain. The gateways'
/// windows count, since a holder gives up its lease a little before they close.
pub async fn request(
    line: &LineClient,
    survivor: &str,
    isolated: &[String],
    accepts_lost_disk: bool,
) -> Result<Request> {
    let copy = line.copy(survivor)?;
    let deadline = Instant::now() + SETTLING;
    loop {
        let status = copy.status().await;
        let settled = status.as_ref().is_ok_and(|status| {
            let mut needed = status.gateways.iter().filter(|g| !isolated.contains(&g.name));
            let is_dark = majority_holder(status).is_none() && status.driven.is_empty();
            (is_dark || is_under_token(status)) && needed.all(|gateway| gateway.link == Link::Up)
        });
        if settled || Instant::now() >= deadline {
            let status = status.map_err(|error| unreachable(copy, &error))?;
            if let Some(holder) = majority_holder(&status) {
                bail!(
                    "{holder} is driving {}, so it needs no token; to move it, use `baton handover`",
                    line.name()
                );
            }
            if !accepts_lost_disk {
                check_disk(&status)?;
            }
            let TokenRequest { petition, applied } =
                copy.petition().await.map_err(|error| unreachable(copy, &error))?;
            let gateways = status.gateways.into_iter().map(|it| it.name);
            return Ok(Request {
                petition,
                applied,
                revision: Some(status.revision),
                names: [status.copy].into_iter().chain(gateways).collect(),
            });
        }
        sleep(POLL).await;
    }
}

/// Such a survivor could move valves back to settings that it has itself shown to be replaced. One that
/// drives already has been accepted.
fn check_disk(status: &Status) -> Result<()> {
    ensure!(
        !status.lost_disk || status.state == State::Survivor,
        "{}'s disk has lost data, or its files were put back, so it would drive on settings that \
         may be old, or on the configured ones. Choose a copy with a sound disk; or give \
         --accept-lost-disk, and restore the setpoints at once",
        status.copy
    );
    Ok(())
}

/// Hands a token to its survivor, and returns that copy's status once it is really driving.
pub async fn deliver(line: &LineClient, token: &Token) -> Result<Status> {
    let epoch = token.terms.epoch;
    let copy = line.owner_of(epoch);
    let copy = copy.context("the token is for no copy of this line")?;
    // If no gateway obeys the token, only the majority that it reseeds can drive.
    let Terms { stamps, blank, .. } = &token.terms;
    let needed = if blank.len() < stamps.len() { stamps.len() - blank.len() } else { stamps.len() };
    let is_driving = |status: &Status| {
        status.holder.is_some() && status.epoch >= epoch.0 && status.driven.len() >= needed
    };
    let deadline = Instant::now() + TAKING_OVER;
    let (mut is_taken, mut may_be_taken) = (false, false);
    loop {
        // Offered again after a quick return of the majority, it would be refused as a replay.
        let answer = if is_taken { copy.status().await } else { copy.offer_token(token).await };
        is_taken |= answer.is_ok();
        let why_not = match answer {
            Ok(status) if is_driving(&status) => return check_devices(line, status).await,
            Ok(status) => {
                status.waiting.iter().map(|wait| format!("\n  {}", wait.reason)).collect()
            }
            // Our own earlier offer, whose answer we lack, has used it.
            Err(error) if may_be_taken && error.to_string().contains(TOKEN_IS_SPENT) => {
                is_taken = true;
                continue;
            }
            Err(error) if error.is_final() => bail!("{} refused the token: {error}", copy.id()),
            Err(error) => {
                may_be_taken = true;
                format!("\n  {error}")
            }
        };
        if Instant::now() >= deadline {
            bail!("{} is NOT driving, though it may yet: watch `baton status`{why_not}", copy.id());
        }
        sleep(POLL).await;
    }
}

/// Whether [`deliver`] failed because a majority has driven since the token was asked for.
pub fn has_met_a_majority(error: &anyhow::Error) -> bool {
    error.to_string().contains(&TokenError::MajorityDrives.to_string())
}

/// A pair's device may refuse a token whose epoch is below one that it has seen. Its gateway takes a while to tell.
async fn check_devices(line: &LineClient, status: Status) -> Result<Status> {
    let deadline = Instant::now() + REFUSALS_SHOW_WITHIN;
    while status.gateways.iter().any(|it| it.partner_of.is_some()) && Instant::now() < deadline {
        sleep(POLL).await;
        let gateways =
            line.copy(&status.copy)?.status().await.into_iter().flat_map(|it| it.gateways);
        let mut faults = gateways.flat_map(|it| it.faulty_devices);
        if let Some((device, _)) = faults.find(|it| it.1 == baton_model::DeviceFault::RefusesWrites)
        {
            bail!(
                "{} holds the line, but device {device} refuses its writes. If that has `turn`, it may have seen a \
                 later epoch: once the isolated gateway is surely off, clear the highest number that it keeps",
                status.copy
            );
        }
    }
    Ok(status)
}

/// Waits until `gateway` is driven, which takes nothing but a majority. Returns the status that shows it.
pub async fn await_gateway(line: &LineClient, gateway: &str) -> Result<Status> {
    let deadline = Instant::now() + SETTLING;
    loop {
        for status in line.statuses().await.into_iter().flatten() {
            let names: Vec<_> = status.gateways.iter().map(|node| node.name.as_str()).collect();
            let (line, choices) = (line.name(), names.join(", "));
            ensure!(
                names.contains(&gateway),
                "{line} has no gateway {gateway}: choose from {choices}"
            );
            if status.driven.iter().any(|driven| driven == gateway) {
                return Ok(status);
            }
        }
        ensure!(
            Instant::now() < deadline,
            "{gateway} is NOT driven. It needs no admission, only a majority of copies: see `baton status`"
        );
        sleep(POLL).await;
    }
}

fn majority_holder(status: &Status) -> Option<&str> {
    if is_under_token(status) { None } else { status.holder.as_deref() }
}

fn is_under_token(status: &Status) -> bool {
    Epoch(status.epoch).is_token()
}

fn unreachable(copy: &CopyClient, error: &Error) -> anyhow::Error {
    let remedy = token_remedy(error).unwrap_or("start it, or choose another");
    anyhow::anyhow!("{} cannot be the survivor ({error}): {remedy}", copy.id())
}
