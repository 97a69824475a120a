//! Single requests, and what their answers teach the link.

use anyhow::Result;
use baton_model::Deadline;
use baton_model::modbus::Table;

use super::{FEED_WITHIN_CYCLES, Link};
use crate::modbus::channels::Block;
use crate::modbus::connection::{Answer, Connection, is_from_bridge};

/// What a write is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Command,
    /// The gateway's own: a retreat, or food for the watchdog.
    Own,
    /// A retreat that is made though the outputs are not known.
    Blind,
}

impl Link {
    pub(super) async fn read<T>(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, T>,
    ) -> Result<Answer<Vec<u16>>> {
        let sent = self.knowledge.begin_request();
        let answer = connection.read(block).await?;
        if answer.is_ok() {
            self.note_served(sent);
        } else if is_from_bridge(&answer) {
            self.knowledge.doubt();
        }
        Ok(answer)
    }

    /// Returns whether the device took it.
    pub(super) async fn write_outputs(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, usize>,
        value_at: impl Fn(usize) -> f32,
        purpose: Purpose,
    ) -> Result<bool> {
        let sent = self.knowledge.begin_request();
        let result = self.write(connection, block, block.encode(&value_at), purpose).await;
        let is_blind = purpose == Purpose::Blind;
        for &(at, _) in block.channels {
            match result {
                Ok(true) => self.knowledge.note_written(at, value_at(at), sent, is_blind),
                _ => self.knowledge.note_failed(at, value_at(at)),
            }
        }
        if let Ok(true) = result {
            self.written_at = sent;
            self.note_served(sent);
        }
        self.report();
        result
    }

    /// Writes the heartbeat, unless the device owes its watchdog a retreat.
    pub(super) async fn feed(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(first) = self.device.heartbeat.filter(|_| self.owed.is_empty()) else {
            return Ok(());
        };
        self.beat = self.beat.wrapping_add(1);
        let block = Block::<usize> { table: Table::Holding, first, count: 1, channels: &[] };
        let sent = self.knowledge.begin_request();
        if self.write(connection, &block, vec![self.beat], Purpose::Own).await? {
            self.knowledge.note_fed(sent);
        }
        Ok(())
    }

    /// Keeps a run of slow requests from bringing the outputs into doubt.
    pub(super) async fn feed_if_due(&mut self, connection: &mut Connection) -> Result<()> {
        let is_due = self.knowledge.unfed_for() > self.timing.cycle * FEED_WITHIN_CYCLES;
        if is_due && self.knowledge.is_unbroken() { self.feed(connection).await } else { Ok(()) }
    }

    async fn write(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, usize>,
        words: Vec<u16>,
        purpose: Purpose,
    ) -> Result<bool> {
        let result = connection.write(block, words).await;
        self.refusals.note_write(block, &result, purpose == Purpose::Command);
        let is_taken = result?.is_ok();
        if !is_taken {
            self.knowledge.doubt();
        }
        Ok(is_taken)
    }

    /// With no heartbeat, any request that the device serves feeds whatever watchdog it has.
    fn note_served(&mut self, sent: Deadline) {
        if self.device.heartbeat.is_none() {
            self.knowledge.note_fed(sent);
        }
    }
}
