//! The reading of a device's sensors.

use std::time::Duration;

use anyhow::Result;
use baton_os::clock::{moment, since};

use super::Link;
use crate::modbus::connection::Connection;
use crate::modbus::readings::{Inputs, Polled};

impl Link {
    pub(super) async fn poll(&mut self, connection: &mut Connection) -> Result<()> {
        let began = moment();
        self.poll_some(connection, |_| true).await?;
        self.poll_took = since(began);
        Ok(())
    }

    pub(super) async fn poll_some(
        &mut self,
        connection: &mut Connection,
        is_wanted: fn(&Inputs) -> bool,
    ) -> Result<()> {
        let all = &self.mailbox.inputs;
        let wanted: Vec<_> = (0..all.len()).filter(|&at| is_wanted(&all[at])).collect();
        for together in wanted.chunks(self.device.reads_at_once) {
            self.feed_if_due(connection).await?;
            self.read_inputs(connection, together).await?;
            // A dose is timed and a pair's permit is short, so neither waits for the rest of a slow poll.
            self.write_retreats(connection).await?;
            if self.command_moves_a_dose() || self.pairing().is_some() {
                self.write_command(connection).await?;
            }
            self.look_at_a_dose(connection).await?;
        }
        Ok(())
    }

    async fn read_inputs(&mut self, connection: &mut Connection, which: &[usize]) -> Result<()> {
        let asked_at = moment();
        let blocks: Vec<_> = which.iter().map(|&at| self.mailbox.inputs[at].request()).collect();
        let answers = self.read_together(connection, &blocks).await?;
        let mut polled = Vec::with_capacity(which.len());
        for ((&at, block), answer) in which.iter().zip(&blocks).zip(answers) {
            self.refusals.note_read(block, &answer);
            self.asked_at[at] = answer.is_ok().then_some(asked_at);
            polled.push((at, answer.ok()));
        }
        self.mailbox.tell(Polled::Answers(asked_at, polled));
        Ok(())
    }

    /// Makes every sensor bad.
    pub(super) fn lose_the_readings(&mut self) {
        self.asked_at.fill(None);
        self.mailbox.tell(Polled::Lost);
    }

    /// Which request for inputs has the oldest good answer, and its age.
    pub(super) fn oldest_readings(&self) -> Option<(usize, Duration)> {
        let now = moment();
        let ages = self.asked_at.iter().enumerate();
        ages.filter_map(|(at, &asked_at)| Some((at, now.after(asked_at?)))).max_by_key(|it| it.1)
    }

    /// Keeps a command of many requests from letting the sensors go bad.
    pub(super) async fn renew_the_oldest_readings(
        &mut self,
        connection: &mut Connection,
    ) -> Result<()> {
        match self.oldest_readings() {
            Some((at, age)) if age > self.timing.cycle => self.read_inputs(connection, &[at]).await,
            _ => Ok(()),
        }
    }
}
