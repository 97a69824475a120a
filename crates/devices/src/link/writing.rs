//! Every write that a link makes, and what lets it leave.

use anyhow::{Context, Result};
use baton_model::Deadline;

use super::{IDLE_POLLS, Link};
use crate::blocks::Words;
use crate::connection::Connection;
use crate::mailbox::{Command, Report};
use crate::protocols::Request;

impl Link {
    pub(super) async fn write_what_waits(&mut self, connection: &mut Connection) -> Result<()> {
        self.run_errand(connection).await?;
        self.write_command(connection).await?;
        if self.mailbox.orders().retreats_ordered != self.retreats_made {
            self.write_retreats(connection).await?;
        }
        Ok(())
    }

    /// A gateway without a partner feeds the watchdog. And while no commands come it repeats the safe
    /// state, which a write that timed out could otherwise undo by landing late.
    pub(super) async fn keep_up(&mut self, connection: &mut Connection) -> Result<()> {
        self.idle_polls = self.idle_polls.saturating_add(1);
        if self.plan.is_shared {
            if self.idle_polls > IDLE_POLLS {
                // It will never learn that the device has relented.
                self.refusals.writes.clear();
            }
            return Ok(());
        }
        if self.idle_polls > 1 || !self.has_written {
            self.write_retreats(connection).await?;
        }
        if let Some(block) = self.plan.heartbeat {
            self.beat = self.beat.wrapping_add(1);
            self.write(connection, &[Words { block, words: vec![self.beat] }], None).await?;
        }
        Ok(())
    }

    /// Each request leaves only if its whole timeout fits in the permit. So by the time a window has
    /// expired, each of its writes has been answered or its connection has been reset.
    async fn write_command(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(_writing) = self.mailbox.take_command() else { return Ok(()) };
        let (at_once, timeout) = (self.plan.device.requests_at_once, self.plan.device.timeout);
        for nth in 0.. {
            // A later command takes over from here, so that a slow device's last block is not starved.
            let orders = self.mailbox.orders();
            let is_for_us = |command: &&Command| command.connection == self.connections;
            let Some(command) = orders.command.as_ref().filter(is_for_us) else { return Ok(()) };
            let Some(writes) = command.writes.chunks(at_once).nth(nth) else { break };
            if !self.write(connection, writes, Some(command.until - timeout)).await? {
                return Ok(());
            }
        }
        self.idle_polls = 0;
        Ok(())
    }

    async fn run_errand(&mut self, connection: &mut Connection) -> Result<()> {
        let orders = self.mailbox.orders();
        let Some(errand) = self.mailbox.errand(&orders) else { return Ok(()) };
        for writes in errand.writes.chunks(self.plan.device.requests_at_once) {
            self.write(connection, writes, Some(errand.leave_by)).await?;
        }
        self.mailbox.end_errand(errand);
        Ok(())
    }

    pub(super) fn drop_errand(&self) {
        self.mailbox.errand(&self.mailbox.orders()).inspect(|it| self.mailbox.end_errand(it));
    }

    async fn write_retreats(&mut self, connection: &mut Connection) -> Result<()> {
        let orders = self.mailbox.orders();
        self.retreats_made = orders.retreats_ordered;
        for writes in orders.retreats.chunks(self.plan.device.requests_at_once) {
            self.write(connection, writes, None).await?;
        }
        Ok(())
    }

    /// Says whether they left.
    async fn write(
        &mut self,
        connection: &mut Connection,
        writes: &[Words],
        leave_by: Option<Deadline>,
    ) -> Result<bool> {
        let (plan, requests) =
            (self.plan.clone(), Vec::from_iter(writes.iter().map(Request::Write)));
        let answers = connection.exchange(&requests, plan.device.timeout, leave_by).await;
        let answers = answers.with_context(|| format!("{} may yet be written", writes[0].block))?;
        for (write, answer) in writes.iter().zip(&answers) {
            self.refusals.note(&plan.device.name, Request::Write(write), answer);
            if answer.is_ok() {
                self.note_taken(write);
            }
        }
        self.has_written |= !answers.is_empty();
        Ok(!answers.is_empty())
    }

    /// A shared device's report is corrected too, or the next scan would tell of outputs that we have since overwritten.
    fn note_taken(&mut self, write: &Words) {
        self.mailbox.note_acknowledged(write);
        if self.plan.is_shared {
            self.outputs.iter_mut().for_each(|outputs| outputs.overlay(write));
            let corrected = |report| Report { outputs: self.outputs.clone(), ..report };
            self.mailbox.file(self.mailbox.report().as_deref().cloned().map(corrected));
        }
    }
}
