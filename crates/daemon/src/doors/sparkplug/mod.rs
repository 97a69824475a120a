//! Publishes the line's points as one Sparkplug B edge node. `docs/mqtt.md` is its manual.
//!
//! The copy that holds the lease publishes, so the line has one publisher without any agreement of
//! its own. Nothing is queued for the broker: what is sent is how the points differ from what was
//! sent before, and every connection begins with a birth.

mod broker;
mod edge_node;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use baton_model::{CopyId, Epoch, Mqtt, PointId};
use baton_points::Reading;
use tokio::time::{sleep, timeout};

use self::broker::{Connection, Dialler};
use self::edge_node::EdgeNode;
use super::{RemoteService, ticks};
use crate::api::State;
use crate::node::Node;

/// How often a copy looks whether it holds the lease.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A birth is megabytes, so the requests for one that come within this time share the next.
const BIRTHS_APART: Duration = Duration::from_secs(2);
/// A point thread that takes this long to answer is stalled, and the node must be seen to die.
const STALLED_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Door {
    me: CopyId,
    config: Mqtt,
    dialler: Dialler,
    service: RemoteService,
}

impl Door {
    pub fn open(node: &Node, me: CopyId, config: &Mqtt, service: RemoteService) -> Result<Self> {
        let dialler = Dialler::new(node, me, &config.broker)?;
        Ok(Self { me, config: config.clone(), dialler, service })
    }

    pub async fn serve(&self) -> Result<()> {
        let mut node = EdgeNode::new(self.service.line().clone(), self.me, &self.config.group);
        let mut complaint = String::new();
        loop {
            if self.held_epoch().await.is_none() {
                sleep(LOOK_EVERY).await;
            } else if let Err(error) = self.publish(&mut node, &mut complaint).await {
                let before = std::mem::replace(&mut complaint, format!("{error:#}"));
                if before != complaint {
                    tracing::warn!("nothing is published to the MQTT broker: {complaint}");
                }
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// One connection, until it fails or the lease is gone. Either way it is dropped without a
    /// farewell, so the broker publishes our death certificate.
    async fn publish(&self, node: &mut EdgeNode, complaint: &mut String) -> Result<()> {
        let mut broker = self.dialler.dial().await?;
        // Signing in displaces the line's last publisher, and dialling may have taken long.
        if self.held_epoch().await.is_none() {
            return Ok(());
        }
        broker.sign_in(node.client_id(), node.next_death(), node.commands_topic()).await?;
        tracing::info!("publishes to the MQTT broker");
        complaint.clear();
        self.keep_publishing(node, &mut broker).await
    }

    async fn keep_publishing(&self, node: &mut EdgeNode, broker: &mut Connection) -> Result<()> {
        let mut ticks = ticks(self.config.interval.min(LOOK_EVERY));
        let (mut born, mut owes_birth, mut data_due) = (None, false, Instant::now());
        loop {
            let now = tokio::select! {
                biased;
                now = ticks.tick() => now.into_std(),
                command = broker.receive() => {
                    owes_birth |= edge_node::asks_for_rebirth(&command?);
                    continue;
                }
            };
            broker.keep_alive().await?;
            let Some(epoch) = self.held_epoch().await else { return Ok(()) };
            let is_birth = born.is_none_or(|(at, under)| {
                (owes_birth || under != epoch) && now >= at + BIRTHS_APART
            });
            if !is_birth && now < data_due {
                continue;
            }
            let readings = self.read_all().await?;
            let message = match is_birth {
                true => Some(node.birth(epoch, &readings)),
                false => node.data(&readings),
            };
            if is_birth {
                (born, owes_birth) = (Some((now, epoch)), false);
            }
            data_due = now + self.config.interval;
            if let Some(message) = message {
                broker.publish(message).await?;
            }
        }
    }

    async fn held_epoch(&self) -> Option<Epoch> {
        let footing = timeout(STALLED_AFTER, self.service.footing()).await.ok()?;
        footing.holds.filter(|_| footing.state != State::CatchingUp)
    }

    async fn read_all(&self) -> Result<Vec<Reading>> {
        let points: Vec<PointId> = self.service.line().catalog.ids().collect();
        let readings = timeout(STALLED_AFTER, self.service.read(&points)).await.ok().flatten();
        readings.context("the copy's points cannot be read")
    }
}
