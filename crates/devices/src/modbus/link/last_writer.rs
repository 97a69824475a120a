//! When commands stop, the last writer of a pair gives the safe state. Control takes that for the watchdog's doing.
//!
//! No permit covers those writes, so the heartbeat keeps them from the partner's. Each leaves just after a read has
//! shown it as this link left it. And a link whose heartbeat may be the first for a hold waits until such a write has ended.

use std::time::Duration;

use anyhow::Result;
use baton_model::Deadline;
use baton_os::clock::{deadline_in, left_until, moment, since};

use super::Link;
use crate::modbus::channels;
use crate::modbus::connection::Connection;

const LOOKS_IN_A_HOLD: u32 = 6;

/// What a paired link knows of its device's heartbeat.
pub(super) struct Beats {
    /// When it last wrote or read one.
    seen_at: Deadline,
    /// When its own last one was answered, until it has given the safe state.
    ours_at: Option<Deadline>,
    /// Its last reading, and when that was asked for.
    read: Option<(Option<u16>, Deadline)>,
    /// The last, of either gateway, came after this.
    came_after: Option<Deadline>,
}

impl Beats {
    pub fn new() -> Self {
        Self { seen_at: moment(), ours_at: None, read: None, came_after: None }
    }
}

impl Link {
    /// From the asking of a read until the write that follows it has ended.
    fn safe_value_takes(&self) -> Duration {
        self.device.timeout * 2
    }

    /// The device has taken a heartbeat that was `sent` then.
    pub(super) async fn outwait_the_last_writer(
        &mut self,
        connection: &mut Connection,
        sent: Deadline,
    ) {
        let before = self.beats.came_after;
        self.beats = Beats { ours_at: Some(moment()), came_after: Some(sent), ..Beats::new() };
        if before.is_none_or(|it| self.timing.on_another_clock(since(it)) >= self.timing.hold) {
            connection.timer.sleep(self.timing.on_another_clock(self.safe_value_takes())).await;
            // The look at the outputs is yet to come.
            self.knowledge.note_fed(moment());
        }
    }

    /// Ends a round. While the link is being commanded, it does nothing.
    pub(super) async fn mind_the_heartbeat(&mut self, connection: &mut Connection) -> Result<()> {
        let Beats { seen_at, ours_at, read, .. } = self.beats;
        let hold = self.timing.hold;
        let is_due = ours_at.is_some_and(|it| since(it) >= hold);
        let is_recent = since(seen_at) < hold / LOOKS_IN_A_HOLD;
        let is_busy = !self.mailbox.is_settled(&self.mailbox.orders());
        if self.pairing().is_none() || self.pair.has_left || is_busy || is_recent && !is_due {
            return Ok(());
        }
        // One reading could be the partner's count passing ours.
        if self.is_the_last_writer(connection).await? && is_due && read.is_some() {
            self.give_the_safe_state(connection).await?;
        }
        Ok(())
    }

    async fn is_the_last_writer(&mut self, connection: &mut Connection) -> Result<bool> {
        let asked = moment();
        self.beats.seen_at = asked;
        let beat = self.read_the_heartbeat(connection).await?;
        if let Some((Some(before), then)) = self.beats.read.replace((beat, asked))
            && beat.is_some_and(|it| it > before)
        {
            self.beats.came_after = Some(then);
        }
        let is_ours = self.is_our_heartbeat(beat);
        self.beats.ours_at.take_if(|_| !is_ours);
        Ok(self.beats.ours_at.is_some())
    }

    async fn give_the_safe_state(&mut self, connection: &mut Connection) -> Result<()> {
        let (device, mut outputs) = (self.device.clone(), self.device.outputs.clone());
        outputs.retain(|(at, _)| self.fallbacks.contains_key(at));
        self.knowledge.doubt();
        for block in channels::writes(&device, &outputs) {
            let until = deadline_in(self.safe_value_takes());
            if !self.is_the_last_writer(connection).await? {
                return Ok(());
            }
            let (words, may_leave) =
                (block.encode(|at| self.fallbacks[&at]), || left_until(until) > device.timeout);
            // A refusal is left to the watchdog.
            if connection.write(&block, &words, Some(until), may_leave).await?.is_none() {
                return Ok(());
            }
        }
        tracing::error!(
            "no command has come for device {}, so its outputs go to their safe state",
            device.name
        );
        self.beats.ours_at = None;
        Ok(())
    }
}
