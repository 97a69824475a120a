//! The two things that move a device's outputs: the holder's commands, and retreats.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_model::modbus::Channel;
use baton_os::clock::{left_until, moment, since};

use super::Link;
use crate::modbus::channels::{self, Block};
use crate::modbus::connection::Connection;

/// A lease that merely runs out costs a timeout's worth of commands. This many cycles more is a fault.
const MOST_MISSED_CYCLES: u32 = 2;

impl Link {
    pub(super) async fn write_command(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(_writing) = self.mailbox.take_command() else { return Ok(()) };
        let Some(values) = self.prepare_request(connection).await? else { return Ok(()) };
        let device = self.device.clone();
        for block in self.witnesses(&device.outputs, &values) {
            self.look_for_a_trip(connection, &block).await?;
            if self.prepare_request(connection).await?.is_none() {
                return Ok(());
            }
        }
        let outputs = self.due_for_a_write(&values);
        for block in self.soundest_first(&outputs) {
            let Some(values) = self.prepare_request(connection).await? else { return Ok(()) };
            let result = self.write_outputs(connection, &block, |at| values[at], false).await;
            self.owe_refused_stops(&block, |at| values[at]);
            result?;
        }
        (self.has_commanded, self.dropping_since, self.misses_commands) = (true, None, false);
        Ok(())
    }

    /// Does what goes before each request of a command, and gives the outputs if one may leave now.
    ///
    /// It may only if its whole timeout fits in the permit. So by the time a window has expired, each
    /// of its writes has been answered or its connection has been reset.
    async fn prepare_request(&mut self, connection: &mut Connection) -> Result<Option<Vec<f32>>> {
        self.write_retreats(connection).await?;
        self.feed_if_due(connection).await?;
        // A later command takes over from here, so that a slow device's last block is not starved.
        let orders = self.mailbox.orders();
        let Some(command) = &orders.command else { return Ok(None) };
        if command.read_back != self.knowledge.read_backs || !self.knowledge.is_sure() {
            return Ok(None);
        }
        if left_until(command.until) <= self.device.timeout {
            self.note_dropped();
            return Ok(None);
        }
        let mut values = command.outputs.to_vec();
        orders.retreats.iter().for_each(|(&at, retreat)| values[at] = retreat.value);
        Ok(Some(values))
    }

    /// The clock does not show every trip: the watchdog may be very quick, the device may have been reset
    /// behind a bridge, or the gateway frozen together with its clock. One running output shows them all.
    /// Those that the command leaves as they are must be read too, since no write will mend them.
    fn witnesses<'a>(
        &self,
        outputs: &'a [(usize, Channel)],
        values: &[f32],
    ) -> Vec<Block<'a, usize>> {
        let runs = |&(at, _): &(usize, _)| self.knowledge.is_running(at);
        let runs_on = |&(at, _): &(usize, _)| self.stays_on(at, values[at]);
        let running = channels::blocks(outputs).filter(|block| block.channels.iter().any(runs));
        let needed =
            running.enumerate().filter(|(n, it)| *n == 0 || it.channels.iter().any(runs_on));
        needed.map(|(_, block)| block).collect()
    }

    /// One that stays on is left out, unless only a write can put it right or show that it is in reach.
    /// With no heartbeat the watchdog may be one that only writes feed, so one output is written all the same.
    /// It must have been seen running: one that has yet to show its start may have been stopped again.
    fn due_for_a_write(&self, values: &[f32]) -> Vec<(usize, Channel)> {
        let outputs = self.device.outputs.iter().copied();
        let is_due = |&(at, channel): &(usize, Channel)| {
            !self.stays_on(at, values[at])
                || self.knowledge.is_astray(at)
                || self.refusals.is_refused(&channel)
        };
        let mut due: Vec<_> = outputs.clone().filter(is_due).collect();
        if due.is_empty() && self.device.heartbeat.is_none() {
            let running = outputs.filter(|&(at, _)| self.knowledge.is_seen_running(at));
            due.extend(running.min_by_key(|(at, _)| self.dosed.contains(at)));
        }
        due
    }

    /// A watchdog may trip after the last look, and a write may land long after it was given up. Either
    /// way it would start again what has been stopped, so a motor or a dose is switched on only once.
    /// An output that modulates is always written: only that shows that its device still takes writes.
    fn stays_on(&self, position: usize, value: f32) -> bool {
        let is_switch = self.dosed.contains(&position) || [0.0, 100.0].contains(&value);
        is_switch && self.knowledge.runs_at(position, value)
    }

    async fn look_for_a_trip(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, usize>,
    ) -> Result<()> {
        match self.read(connection, block).await? {
            Ok(words) => {
                for (&(at, _), (_, found)) in block.channels.iter().zip(block.decode(&words)) {
                    self.knowledge.note_glimpse(at, found);
                }
            }
            Err(_) => self.knowledge.doubt(),
        }
        Ok(())
    }

    pub(super) fn command_moves_a_dose(&self) -> bool {
        self.mailbox.orders().command.as_ref().is_some_and(|command| {
            self.dosed.iter().any(|&at| self.knowledge.value(at) != Some(command.outputs[at]))
        })
    }

    /// Makes the retreats that have been ordered, unless the outputs must be read back first.
    pub(super) async fn write_retreats(&mut self, connection: &mut Connection) -> Result<()> {
        self.take_retreats();
        if self.knowledge.is_unbroken() {
            self.write_owed(connection).await?;
        }
        Ok(())
    }

    /// While no commands come it repeats them, since a write that timed out could undo one by landing late.
    pub(super) async fn repeat_retreats(&mut self, connection: &mut Connection) -> Result<()> {
        if std::mem::take(&mut self.has_commanded) || !self.knowledge.is_sure() {
            return Ok(());
        }
        let orders = self.mailbox.orders();
        let retreats = orders.retreats.iter().map(|(&at, retreat)| (at, retreat.value));
        // If the output has been found elsewhere since, it is for the gateway to say where it goes.
        let standing = retreats.filter(|&(at, value)| self.knowledge.value(at) == Some(value));
        self.write_some(connection, &standing.collect(), false).await
    }

    pub(super) fn take_retreats(&mut self) {
        let (orders, taken) = (self.mailbox.orders(), self.last_retreat);
        for (&position, retreat) in orders.retreats.iter().filter(|(_, it)| it.number > taken) {
            self.owed.insert(position, retreat.value);
            self.last_retreat = self.last_retreat.max(retreat.number);
        }
    }

    /// Returns whether the device has now taken every retreat.
    pub(super) async fn write_owed(&mut self, connection: &mut Connection) -> Result<bool> {
        self.take_retreats();
        self.write_some(connection, &self.owed.clone(), false).await?;
        Ok(self.owed.is_empty())
    }

    /// The same without a read-back. The watchdog may have tripped, so only safe values are written.
    pub(super) async fn write_owed_blindly(&mut self, connection: &mut Connection) -> Result<bool> {
        let safe =
            self.owed.iter().map(|(&at, &value)| (at, self.knowledge.safe(at).unwrap_or(value)));
        self.write_some(connection, &safe.collect(), true).await?;
        Ok(self.owed.is_empty())
    }

    /// The link's own requests have kept the device's watchdog from tripping, so it does that job.
    pub(super) fn stand_in_for_the_watchdog(&mut self) {
        let mut unsafe_outputs = self.fallbacks.clone();
        unsafe_outputs.retain(|&position, value| self.knowledge.value(position) != Some(*value));
        if unsafe_outputs.is_empty() {
            return;
        }
        let name = &self.device.name;
        tracing::error!("no command reaches device {name}, so its outputs go to their safe state");
        unsafe_outputs.keys().for_each(|&position| self.knowledge.note_upset(position));
        self.owed.append(&mut unsafe_outputs);
        self.knowledge.doubt();
    }

    async fn write_some(
        &mut self,
        connection: &mut Connection,
        values: &BTreeMap<usize, f32>,
        is_blind: bool,
    ) -> Result<()> {
        let mut outputs = self.device.outputs.clone();
        outputs.retain(|(position, _)| values.contains_key(position));
        for block in self.soundest_first(&outputs) {
            if self.write_outputs(connection, &block, |at| values[&at], is_blind).await? {
                block.channels.iter().for_each(|(position, _)| _ = self.owed.remove(position));
            }
        }
        Ok(())
    }

    /// A write that fails ends the run of them, and must not keep the others from ever being tried.
    fn soundest_first<'a>(&self, outputs: &'a [(usize, Channel)]) -> Vec<Block<'a, usize>> {
        let mut blocks: Vec<_> = channels::blocks(outputs).collect();
        blocks.sort_by_key(|block| self.refusals.failures(&block.channels[0].1));
        blocks
    }

    /// A stop that the device will not take becomes a retreat, so that its watchdog gets to make it.
    fn owe_refused_stops(&mut self, block: &Block<'_, usize>, value_at: impl Fn(usize) -> f32) {
        for &(at, channel) in block.channels {
            let wanted = Some(value_at(at));
            let is_stop = wanted == self.knowledge.safe(at) && wanted != self.knowledge.value(at);
            if is_stop && self.refusals.is_refused(&channel) {
                self.owed.insert(at, value_at(at));
            }
        }
    }

    fn note_dropped(&mut self) {
        let began = *self.dropping_since.get_or_insert_with(moment);
        let longest = self.device.timeout + self.timing.cycle * MOST_MISSED_CYCLES;
        self.misses_commands |= since(began) > longest;
    }
}
