//! From a signed revision to a line that runs it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use baton_api::SignedRevision;
use futures_util::future::join_all;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use crate::client::{CopyClient, LineClient};
use crate::manifest::Manifest;
use crate::survey::{Health, health_of, survey};

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(40);
/// It outlasts an election, a takeover and a node's restart.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);
const PATIENCE_FOR_A_MAJORITY: Duration = Duration::from_secs(4);
/// Every running node speaks three times a second.
const PATIENCE_FOR_A_WORD: Duration = Duration::from_millis(1500);
const PATIENCE_FOR_HEALTH: Duration = Duration::from_secs(3);
/// A copy that is getting ready is waited for this long in any case, and then for as long as it answers a probe.
const PATIENCE_FOR_SILENCE: Duration = Duration::from_millis(300);
/// Lines share machines, and each of a line's nodes works for a while on a revision.
const LINES_CHANGING: usize = 8;

/// Waits until few enough of this process's lines are changing. The caller's counts until the result is dropped.
pub async fn take_turn() -> SemaphorePermit<'static> {
    static TURNS: Semaphore = Semaphore::const_new(LINES_CHANGING);
    TURNS.acquire().await.expect("it is never closed")
}

/// A copy takes no write between a revision's saving and its being ready for it. Any that fails here is merely late.
async fn get_ready(copy: &CopyClient, revision: &SignedRevision) {
    let copy = copy.clone().with_timeout(PATIENCE);
    tokio::select! {
        _ = copy.foresee(revision) => {}
        () = async { sleep(PATIENCE_FOR_SILENCE).await; copy.way().falls_silent().await } => {}
    }
}

/// Any copy takes a repeat for what it is.
pub(super) async fn save(line: &LineClient, revision: &SignedRevision) -> Result<()> {
    join_all(line.copies().iter().map(|copy| get_ready(copy, revision))).await;
    let began = Instant::now();
    loop {
        match line.any(async |copy| copy.apply(revision).await).await {
            Ok(_) => return Ok(()),
            Err(error) if error.is::<crate::client::Error>() => return Err(error),
            Err(_) if began.elapsed() < PATIENCE_FOR_A_MAJORITY => sleep(LOOK_EVERY).await,
            Err(error) => {
                return Err(error)
                    .context("the revision may or may not have been saved: see `baton revisions` before you run this again");
            }
        }
    }
}

/// Waits until every node that is heard runs this revision or a later one, and names those that are not heard.
/// `tell` is given the nodes that do, whenever there are more.
pub async fn await_nodes(
    line: &LineClient,
    number: u64,
    tell: impl Fn(&[String]),
) -> Result<Vec<String>> {
    let (began, mut told) = (Instant::now(), 0);
    loop {
        let answer = line.any(async |copy| copy.revisions().await).await;
        let (nodes, hears_majority) =
            answer.map(|it| (it.nodes, it.hears_majority)).unwrap_or_default();
        let done = those(&nodes, |it| it >= Some(number));
        if done.len() > told {
            told = done.len();
            tell(&done);
        }
        let behind = those(&nodes, |it| it.is_some_and(|it| it < number));
        if behind.is_empty() {
            if hears_majority {
                return Ok(those(&nodes, |it| it.is_none()));
            }
            // That copy is cut off, or has just started.
            line.choose_copy().await;
        }
        if began.elapsed() > PATIENCE {
            let who = if behind.is_empty() {
                "a majority of the copies".into()
            } else {
                behind.join(", ")
            };
            bail!(
                "revision {number} is saved, but {who} of {} has yet to run it; `baton status` and the nodes' diagnostics say more",
                line.name()
            );
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Those of these nodes that say nothing from now on. What a copy has heard before may have been last words.
pub(crate) async fn silent(line: &LineClient, mut nodes: BTreeSet<String>) -> BTreeSet<String> {
    let began = Instant::now();
    while !nodes.is_empty() {
        let waited = began.elapsed();
        for status in line.statuses().await.into_iter().flatten() {
            let others = status.peers.iter().chain(&status.gateways);
            let heard = others
                .filter(|it| it.silent_ms.is_some_and(|ms| u128::from(ms) < waited.as_millis()));
            for it in heard.map(|it| &it.name).chain([&status.copy]) {
                nodes.remove(it);
            }
        }
        if waited > PATIENCE_FOR_A_WORD {
            break;
        }
        sleep(LOOK_EVERY).await;
    }
    nodes
}

/// Waits a while for a line to be healthy. The error has what its copies find amiss, if they say.
pub async fn await_health(manifest: &Manifest, line: &str) -> Result<(), Vec<String>> {
    let began = Instant::now();
    while health_of(manifest, line).await != Health::Healthy {
        if began.elapsed() > PATIENCE_FOR_HEALTH {
            let surveys = survey(manifest, &[line]).await;
            let waits = surveys.iter().flat_map(|it| it.waits());
            return Err(waits.map(|(wait, _)| wait.reason.clone()).collect());
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

fn those(nodes: &BTreeMap<String, Option<u64>>, test: impl Fn(Option<u64>) -> bool) -> Vec<String> {
    nodes.iter().filter(|it| test(*it.1)).map(|it| it.0.clone()).collect()
}
