//! Publishes the line's points as one Sparkplug B edge node. `docs/mqtt.md` is its manual.
//!
//! The copy that holds the lease publishes, so the line has one publisher without any agreement of
//! its own. Nothing is queued for the broker: what is sent is how the points differ from what was
//! sent before, and every connection begins with a birth.

pub mod edge_node;
pub mod inbox;

mod birth_numbers;
mod broker;
mod echo;

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use baton_adapter::{Adapter, ticks};
use baton_api::client::Watch;
use baton_api::{CopyState, State, WatchRequest};
use baton_model::Mqtt;
use tokio::time::sleep;

use self::birth_numbers::BirthNumbers;
use self::broker::Connection;
use self::echo::Echo;
use self::edge_node::EdgeNode;

/// How often the adapter looks whether its copy holds the lease.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Signing in ends the last holder's session, so its adapter is given this long to end it itself.
const COURTESY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A birth is megabytes, so the requests for one that come within this time share the next.
const BIRTHS_APART: Duration = Duration::from_secs(2);
/// The longest that a copy's watch may wait between two looks.
const SLOWEST_WATCH: Duration = Duration::from_secs(10);

const UNREAD: &str = "the copy's points cannot be read";

/// Publishes whenever the copy holds the lease, until the adapter is stopped.
pub async fn serve(adapter: Arc<Adapter>) -> Result<()> {
    let config = adapter.settings.mqtt.as_ref().context("the line's file has no [mqtt]")?;
    let mut numbers = BirthNumbers::open(&adapter.settings, &adapter.state);
    let mut stopping = pin!(adapter.stopping());
    adapter.report(None);
    loop {
        let dialled = tokio::select! {
            biased;
            () = &mut stopping => return Ok(()),
            dialled = dial_as_holder(&adapter, config) => dialled,
        };
        let mut node = EdgeNode::new(&adapter.settings, &config.group, adapter.catalog());
        let session =
            async { publish(&adapter, config, &mut node, dialled?, numbers.take()).await };
        if let Err(error) = session.await {
            adapter.report(Some(format!("nothing is published to the MQTT broker: {error:#}")));
            tokio::select! {
                () = &mut stopping => return Ok(()),
                () = sleep(RETRY_AFTER) => {}
            }
        }
    }
}

async fn dial_as_holder(adapter: &Adapter, config: &Mqtt) -> Result<Connection> {
    loop {
        while held_epoch(adapter.copy_state()).is_none() {
            adapter.report(None);
            sleep(LOOK_EVERY).await;
        }
        sleep(COURTESY).await;
        let broker = Connection::dial(adapter, &config.broker).await?;
        // Signing in displaces the line's last publisher, and dialling may have taken long.
        if held_epoch(adapter.fresh_copy_state().await).is_some() {
            return Ok(broker);
        }
    }
}

/// One session. If its farewell cannot be said, the broker publishes the will.
async fn publish(
    adapter: &Adapter,
    config: &Mqtt,
    node: &mut EdgeNode<'_>,
    mut broker: Connection,
    birth_number: u8,
) -> Result<()> {
    broker.sign_in(node.client_id(), node.next_will(birth_number), node.topics_to_hear()).await?;
    tracing::info!("publishes to the MQTT broker");
    let result = keep_publishing(adapter, config, node, &mut broker).await;
    // Some brokers hang up on a message that is too large.
    let result = match broker.echo.doubt() {
        Some(doubt) if broker.has_hung_up => result.context(doubt),
        _ => result,
    };
    let farewell = broker.sign_out(node.death()).await;
    if result.is_err() && farewell.is_ok() && has_been_revised(adapter, node).await {
        return Ok(());
    }
    result.and(farewell)
}

/// A revision that removes a point ends the watch before its catalog has come. This waits for that catalog.
async fn has_been_revised(adapter: &Adapter, node: &EdgeNode<'_>) -> bool {
    let status = adapter.copy().clone().with_timeout(COURTESY).status().await;
    match status.ok().map(|it| it.revision).filter(|&it| it > node.catalog.revision) {
        Some(revision) => adapter.catalog_of(revision).await.is_ok(),
        None => false,
    }
}

/// Returns when the lease is gone, the line has other points, or the adapter is stopped.
async fn keep_publishing(
    adapter: &Adapter,
    config: &Mqtt,
    node: &mut EdgeNode<'_>,
    broker: &mut Connection,
) -> Result<()> {
    let points = node.catalog.ids().map(|id| node.catalog.point(id).name.clone()).collect();
    let every_ms = Some(config.interval.min(SLOWEST_WATCH).as_millis() as u64);
    let mut watch =
        adapter.copy().watch(&WatchRequest { points, every_ms }).await.context(UNREAD)?;
    node.note(&watch.next().await.context(UNREAD)?, watch.is_behind());
    let (mut ticks, mut stopping) = (ticks(LOOK_EVERY), pin!(adapter.stopping()));
    let (mut born, mut owes_birth, mut data_due) = (None, false, Instant::now());
    loop {
        tokio::select! {
            biased;
            () = &mut stopping => return Ok(()),
            _ = ticks.tick() => keep_noting(&mut watch, node, broker.keep_alive()).await?,
            news = watch.next() => node.note(&news.context(UNREAD)?, watch.is_behind()),
            command = broker.receive() => {
                owes_birth |= edge_node::asks_for_rebirth(&command?);
                continue;
            }
        }
        let (now, Some(epoch)) = (Instant::now(), held_epoch(adapter.copy_state())) else {
            return Ok(());
        };
        let catalog = adapter.catalog();
        if !Arc::ptr_eq(&catalog, &node.catalog) && catalog.ids().ne(node.catalog.ids()) {
            return Ok(());
        }
        node.catalog = catalog;
        // A new revision's values may be in units that hosts have yet to be told.
        if node.revision > node.catalog.revision {
            continue;
        }
        // If we have been held up, newer values are waiting to be read.
        if !broker.has_room() || watch.is_behind() && !node.is_behind {
            continue;
        }
        if born.is_some() {
            report_echo(adapter, &mut broker.echo, now);
        }
        if born.is_none_or(|(at, under)| (owes_birth || under != epoch) && now >= at + BIRTHS_APART)
        {
            (born, owes_birth) = (Some((now, epoch)), false);
            let birth = node.birth(epoch);
            broker.echo.expect(birth.payload.len());
            keep_noting(&mut watch, node, broker.publish(birth)).await?;
        } else if !owes_birth
            && now >= data_due
            && let Some(data) = node.data()
        {
            // A little early, so that news that comes once in an interval never waits for the next.
            data_due = now + config.interval.saturating_sub(LOOK_EVERY);
            keep_noting(&mut watch, node, broker.publish(data)).await?;
        }
    }
}

/// Earlier trouble stands until a birth has come back, or is overdue.
fn report_echo(adapter: &Adapter, echo: &mut Echo, now: Instant) {
    echo.note_delivered(now);
    let doubt = echo.doubt();
    if doubt.is_none() || echo.is_overdue(now) {
        adapter.report(doubt);
    }
}

/// Waits for the broker to take a packet. News that lay unread meanwhile would later pass for fresh.
async fn keep_noting(
    watch: &mut Watch,
    node: &mut EdgeNode<'_>,
    sending: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut sending = pin!(sending);
    loop {
        tokio::select! {
            biased;
            sent = &mut sending => return sent,
            news = watch.next() => match news {
                Ok(news) => node.note(&news, watch.is_behind()),
                // Half a packet would swallow our farewell.
                Err(error) => return sending.await.and(Err(error).context(UNREAD)),
            }
        }
    }
}

fn held_epoch(copy_state: Option<CopyState>) -> Option<u64> {
    copy_state.filter(|copy_state| copy_state.state != State::CatchingUp)?.holds
}
