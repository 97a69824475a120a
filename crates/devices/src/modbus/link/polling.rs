//! The reading of a device's sensors.

use std::sync::Arc;

use anyhow::Result;
use baton_os::clock::{moment, since};

use super::Link;
use crate::modbus::connection::Connection;
use crate::modbus::mailbox::{Inputs, Readings};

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
        let (mailbox, asked_at) = (self.mailbox.clone(), moment());
        let blocks: Vec<_> = which.iter().map(|&at| mailbox.inputs[at].request()).collect();
        let answers = self.read_together(connection, &blocks).await?;
        for ((&at, block), answer) in which.iter().zip(&blocks).zip(answers) {
            self.refusals.note_read(block, &answer);
            let inputs = &mailbox.inputs[at];
            let readings =
                |words: Vec<_>| Readings { values: inputs.decode(&words), words, asked_at };
            inputs.readings.store(answer.ok().map(readings).map(Arc::new));
        }
        Ok(())
    }

    /// Keeps a command of many requests from letting the sensors go bad.
    pub(super) async fn renew_the_oldest_readings(
        &mut self,
        connection: &mut Connection,
    ) -> Result<()> {
        let ages = self.mailbox.inputs.iter().map(Inputs::age);
        let oldest = ages.enumerate().max_by_key(|&(_, age)| age);
        match oldest.filter(|&(_, age)| age > Some(self.timing.cycle)) {
            Some((at, _)) => self.read_inputs(connection, &[at]).await,
            None => Ok(()),
        }
    }
}
