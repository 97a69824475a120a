//! The two things that move a device's outputs: the holder's commands, and retreats.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::Deadline;
use baton_model::modbus::{Channel, FEED_WITHIN_CYCLES};
use baton_os::clock::{left_until, moment, since};

use super::Link;
use super::requests::{Purpose, Written};
use crate::modbus::channels::{self, Block};
use crate::modbus::connection::Connection;
use crate::modbus::mailbox::{Command, Orders};

/// A lease that merely runs out costs a timeout's worth of commands. This many cycles more is a fault.
const MOST_MISSED_CYCLES: u32 = 2;
/// A lost request breaks off a command, and the read-back that follows voids those made before it.
/// To miss commands at more read-backs than this, for longer than that, with none carried out, is a fault.
const MOST_VOIDING_READ_BACKS: usize = 3;
const LONGEST_VOIDING: Duration = Duration::from_secs(1);
/// To repeat an output that no loop moves only shows that it still takes writes. Beside other writes, it uses one turn in so many.
const REPEAT_EVERY_TURNS: usize = 5;
/// About once a second, at the usual cycle.
const SURVEY_EVERY_COMMANDS: usize = 10;
/// On a device with no time to spare, that adds under one request in a hundred.
const SURVEY_AT_LEAST_EVERY_COMMANDS: usize = 50;

/// The commands that doubt has voided or broken off, since the last that was carried out.
pub(super) struct Voided {
    began: Deadline,
    /// The read-backs that the device had had at each.
    read_backs: BTreeSet<u64>,
}

impl Link {
    pub(super) async fn write_command(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(_writing) = self.mailbox.take_command() else { return Ok(()) };
        let given_at = self.mailbox.orders().command.as_ref().map(|command| command.given_at);
        self.carry_out_command(connection).await.inspect_err(|_| {
            self.note_voided();
            // Once the command has settled, a pair's holder is told whether it reached its devices.
            self.pair.has_just_failed = true;
            self.report();
        })?;
        self.note_time_of_command(given_at.map(since).unwrap_or_default());
        Ok(())
    }

    async fn carry_out_command(&mut self, connection: &mut Connection) -> Result<()> {
        if self.pairing().is_some() && !self.open_command(connection).await? {
            return Ok(());
        }
        let Some((orders, _)) = self.prepare_request(connection).await? else { return Ok(()) };
        let (device, began) = (self.device.clone(), moment());
        let seen = self.witnesses(&device.outputs, |at| self.stays_on(at, orders.wanted(at)));
        for block in &seen {
            self.look_for_a_trip(connection, block).await?;
            if self.prepare_request(connection).await?.is_none() {
                return Ok(());
            }
        }
        self.commands = self.commands.wrapping_add(1);
        let outputs = self.due_for_a_write(&orders, &seen);
        for (number, block) in self.soundest_first(&outputs).into_iter().enumerate() {
            if number > 0 && since(began) > self.timing.cycle {
                if self.prepare_request(connection).await?.is_none() {
                    return Ok(());
                }
                self.renew_the_oldest_readings(connection).await?;
            }
            let Some((orders, until)) = self.prepare_request(connection).await? else {
                return Ok(());
            };
            let (wanted, purpose) = (|at| orders.wanted(at), Purpose::Command(until));
            let result = self.write_outputs(connection, &block, wanted, purpose).await;
            if matches!(result, Ok(Written::Withheld)) {
                self.note_hindrance(&orders);
                return Ok(());
            }
            self.owe_refused_stops(&block, wanted);
            if !matches!(result, Ok(Written::Taken)) {
                // That read-back is no fault of the other outputs, which go first from now on.
                self.voided = None;
                if block.channels.iter().any(|(_, channel)| self.refusals.is_refused(channel)) {
                    // Such outputs go last, so the command has come in time for the others.
                    self.dropping_since = None;
                }
                self.misses_commands &= self.dropping_since.is_some();
            }
            result?;
        }
        (self.has_commanded, self.dropping_since, self.misses_commands) = (true, None, false);
        (self.voided, self.pair.written_in) = (None, self.pair.turn.map(|(_, it)| it));
        Ok(())
    }

    /// Does what goes before each request of a command. If one may leave, gives the orders and the end of their permit.
    pub(super) async fn prepare_request(
        &mut self,
        connection: &mut Connection,
    ) -> Result<Option<(Arc<Orders>, Deadline)>> {
        self.write_retreats(connection).await?;
        self.feed_if_due(connection).await?;
        // A later command takes over from here, so that a slow device's last block is not starved.
        let orders = self.mailbox.orders();
        let until = orders.command.as_ref().map(|command| command.until);
        match until {
            Some(until) if !self.note_hindrance(&orders) => Ok(Some((orders, until))),
            _ => Ok(None),
        }
    }

    /// Returns whether anything keeps the command of these orders from being written.
    fn note_hindrance(&mut self, orders: &Orders) -> bool {
        let Some(command) = &orders.command else { return true };
        let is_void = command.read_back != self.knowledge.read_backs || !self.knowledge.is_sure();
        let is_late = left_until(command.until) <= self.device.timeout;
        if is_void {
            self.note_voided();
        } else if is_late {
            self.note_dropped();
        }
        is_void || is_late
    }

    /// The clock does not show every trip: the watchdog may be very quick, the device may have been reset
    /// behind a bridge, or the gateway frozen together with its clock. One running output shows them all.
    /// Those that `stay_on` must be read too, since no write will mend them, and so must a stop or a dose.
    fn witnesses<'a>(
        &self,
        outputs: &'a [(usize, Channel)],
        stay_on: impl Fn(usize) -> bool,
    ) -> Vec<Block<'a, usize>> {
        let can_trip = |at| self.knowledge.is_running(at) && self.knowledge.safe(at).is_some();
        let first = outputs.iter().map(|&(at, _)| at).find(|&at| can_trip(at));
        let is_needed = |&(at, _): &(usize, _)| {
            Some(at) == first
                || stay_on(at)
                || self.knowledge.is_stopping(at)
                || self.knowledge.is_dosing(at)
        };
        channels::reads(&self.device, outputs)
            .filter(|block| block.channels.iter().any(is_needed))
            .collect()
    }

    /// One that stays on is left out, unless only a write can put it right or show that it is in reach.
    /// That splits its neighbours' request. So a loop's output is written with those on both its sides,
    /// and requests that only repeat what has just been `seen` take turns, one to a command at most.
    ///
    /// With no heartbeat the watchdog may be one that only writes feed, so one output is written all the same.
    /// It must have been seen running: one that has yet to show its start may have been stopped again.
    fn due_for_a_write(&self, orders: &Orders, seen: &[Block<'_, usize>]) -> Vec<(usize, Channel)> {
        let outputs = self.device.outputs.iter();
        let is_due = |&(at, ref channel): &(usize, Channel)| {
            // What its device has done to a dose must stand. The safe state is no dose.
            let can_mend = !self.knowledge.is_dosing(at) || self.standing_retreat(at).is_some();
            !self.stays_on(at, orders.wanted(at))
                || self.knowledge.is_astray(at) && can_mend
                || self.refusals.is_refused(channel)
        };
        let is_repeat = |&(at, ref channel): &(usize, Channel)| {
            self.knowledge.value(at) == Some(orders.wanted(at))
                && seen.iter().any(|block| block.covers(channel))
                && !self.knowledge.is_astray(at)
                && self.refusals.failures(channel) == 0
        };
        let writable: Vec<_> = outputs
            .clone()
            .filter(|it| self.knowledge.modulates(it.0) || is_due(it))
            .cloned()
            .collect();
        let trimmed =
            channels::writes(&self.device, &writable).filter_map(|Block { channels, .. }| {
                Some(
                    &channels
                        [channels.iter().position(is_due)?..=channels.iter().rposition(is_due)?],
                )
            });
        let (repeats, mut requests): (Vec<_>, Vec<_>) =
            trimmed.partition(|request| request.iter().all(is_repeat));
        let earlier = self.commands.wrapping_sub(1);
        if let Some(turn) = earlier.checked_rem(repeats.len()) {
            let has_a_loop = repeats[turn].iter().any(|&(at, _)| self.knowledge.modulates(at));
            let is_its_turn = (earlier / repeats.len()).is_multiple_of(REPEAT_EVERY_TURNS);
            if has_a_loop || is_its_turn || requests.is_empty() {
                requests.push(repeats[turn]);
            }
        }
        let mut due = requests.concat();
        due.sort_by_key(|(_, channel)| (channel.table, channel.address));
        if due.is_empty() && self.device.heartbeat.is_none() {
            let running = outputs.filter(|&&(at, _)| self.knowledge.is_seen_running(at));
            due.extend(running.min_by_key(|(at, _)| self.dosed.contains(at)).cloned());
        }
        due
    }

    /// A watchdog may trip after the last look, and a write may land long after it was given up. Either
    /// way it would start again what has been stopped, so a motor or a dose is switched on only once.
    /// An output that modulates is written again and again: only that shows that its device still takes writes.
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
                for (at, found) in self.positions(block, &words) {
                    self.knowledge.note_glimpse(at, found);
                    self.unread.modify(at, |it| *it = false);
                }
                self.report();
            }
            Err(_) => self.knowledge.doubt(),
        }
        Ok(())
    }

    /// Makes one request for a dose whose move is due to be looked for.
    pub(super) async fn look_at_a_dose(&mut self, connection: &mut Connection) -> Result<()> {
        let Some((due, _)) = self.knowledge.looks_due().find(|(_, wait)| wait.is_zero()) else {
            return Ok(());
        };
        self.feed_if_due(connection).await?;
        let device = self.device.clone();
        let block = channels::outputs(&device).find(|it| it.channels.iter().any(|it| it.0 == due));
        match block {
            Some(block) if self.knowledge.is_sure() => {
                self.look_for_a_trip(connection, &block).await?
            }
            _ => return Ok(()),
        }
        self.write_retreats(connection).await
    }

    /// Now and then reads a block of outputs that no command has, to see that they follow their writes.
    /// Where commands make reads of their own, it waits for a time that keeps the sensors good.
    pub(super) async fn survey(&mut self, connection: &mut Connection) -> Result<()> {
        let commands = self.commands.wrapping_sub(self.surveyed_after);
        if commands < SURVEY_EVERY_COMMANDS {
            return Ok(());
        }
        let device = self.device.clone();
        let age = self.oldest_readings().map_or(Duration::ZERO, |(_, age)| age);
        let renewed_at_age = age + since(self.written_at) * 2 + self.poll_took;
        let is_idle = !device.outputs.iter().any(|&(at, _)| self.knowledge.is_running(at));
        let has_time = is_idle || renewed_at_age <= device.good_for(self.timing.max_input_age);
        if !has_time && commands < SURVEY_AT_LEAST_EVERY_COMMANDS {
            return Ok(());
        }
        self.surveyed_after = self.commands;
        let is_unread = |&(at, _): &(usize, _)| self.unread.get(at) == Some(&true);
        let block = channels::outputs(&device).find(|it| it.channels.iter().any(is_unread));
        if let Some(block) = block
            && self.knowledge.is_sure()
        {
            self.feed_if_due(connection).await?;
            // A refusal is left for the next read-back to meet.
            let words = self.read(connection, &block).await?;
            for (at, found) in words.map(|words| self.positions(&block, &words)).unwrap_or_default()
            {
                self.knowledge.note_standing(at, found);
            }
            for &(at, _) in block.channels {
                self.unread.modify(at, |it| *it = false);
            }
            self.write_retreats(connection).await?;
        }
        if !self.unread.iter().any(|&(_, is_unread)| is_unread) {
            self.unread = device.outputs.iter().map(|&(at, _)| (at, true)).collect();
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
        // A dose's verdict waits until its end has been seen.
        while !self.due().is_empty() && self.knowledge.is_unbroken() {
            let mut ends = self.device.outputs.clone();
            ends.retain(|(at, _)| self.dosed.contains(at) && self.owed.contains_key(at));
            if !self.write_owed(connection).await? {
                break;
            }
            ends.retain(|&(at, _)| self.knowledge.is_stopping(at));
            for block in channels::reads(&self.device, &ends) {
                // The next dose's end cannot wait, and this look is made up for within a cycle.
                self.take_retreats();
                if !self.owed.is_empty() {
                    break;
                }
                self.feed_if_due(connection).await?;
                self.look_for_a_trip(connection, &block).await?;
            }
            self.take_retreats();
        }
        Ok(())
    }

    /// Does what commands would have done, in a round that has had none.
    pub(super) async fn tend_outputs(&mut self, connection: &mut Connection) -> Result<()> {
        let device = self.device.clone();
        let stays_on = |at| self.knowledge.value(at).is_some_and(|value| self.stays_on(at, value));
        let witnesses = self.witnesses(&device.outputs, stays_on);
        for block in &witnesses {
            if !self.prepare_to_tend(connection).await? {
                return Ok(());
            }
            self.look_for_a_trip(connection, block).await?;
        }
        if self.pairing().is_some() {
            return Ok(());
        }
        if !self.has_the_device() {
            self.repeat_retreats(connection).await?;
            return self.look_for_moves(connection).await;
        }
        self.repeat_retreats(connection).await?;
        if witnesses.is_empty() { Ok(()) } else { self.feed_by_a_write(connection).await }
    }

    /// Does what goes before each request of such a round, and says whether to make it. A pause in the
    /// heartbeat would void the next command, and so bring another such round.
    async fn prepare_to_tend(&mut self, connection: &mut Connection) -> Result<bool> {
        self.write_retreats(connection).await?;
        self.feed_if_due(connection).await?;
        let orders = self.mailbox.orders();
        let can_leave = |command: &Command| {
            command.read_back == self.knowledge.read_backs
                && left_until(command.until) > self.device.timeout
        };
        let is_command_ready =
            !self.mailbox.is_settled(&orders) && orders.command.as_ref().is_some_and(can_leave);
        Ok(!is_command_ready && self.knowledge.is_sure())
    }

    /// With no heartbeat the watchdog may be one that only writes feed. Without a lease none but a
    /// safe value may be written, so it takes an output that stands at its own.
    async fn feed_by_a_write(&mut self, connection: &mut Connection) -> Result<()> {
        let is_due = since(self.written_at) > self.timing.cycle * FEED_WITHIN_CYCLES;
        if !is_due || self.device.heartbeat.is_some() || !self.knowledge.is_sure() {
            return Ok(());
        }
        let idle = self.device.outputs.iter().filter_map(|&(at, ref channel)| {
            if !self.refusals.takes_a_write(channel) {
                return None;
            }
            let safe = self.knowledge.safe(at)?;
            (self.knowledge.value(at) == Some(safe)).then_some((at, safe))
        });
        let idle = idle.min_by_key(|&(at, _)| self.knowledge.is_dosing(at));
        self.write_some(connection, &idle.into_iter().collect(), Purpose::Own).await
    }

    /// It repeats them, since a write that timed out could undo one by landing late.
    async fn repeat_retreats(&mut self, connection: &mut Connection) -> Result<()> {
        let mut outputs = self.device.outputs.clone();
        outputs.retain(|&(at, _)| self.standing_retreat(at).is_some());
        for block in self.soundest_first(&outputs) {
            if !self.prepare_to_tend(connection).await? {
                break;
            }
            let standing = |&(at, _): &(usize, _)| Some((at, self.standing_retreat(at)?));
            let values = block.channels.iter().filter_map(standing).collect();
            self.write_some(connection, &values, Purpose::Own).await?;
        }
        Ok(())
    }

    /// If the output has been found elsewhere since, it is for the gateway to say where it goes.
    fn standing_retreat(&self, position: usize) -> Option<f32> {
        let value = self.mailbox.orders().retreats.get(&position)?.value;
        (self.knowledge.value(position) == Some(value)).then_some(value)
    }

    pub(super) fn take_retreats(&mut self) {
        let (orders, taken) = (self.mailbox.orders(), self.last_retreat);
        for (&position, retreat) in orders.retreats.iter().filter(|(_, it)| it.number > taken) {
            self.owed.insert(position, retreat.value);
            self.last_retreat = self.last_retreat.max(retreat.number);
        }
        self.drop_retreats_that_a_pair_forbids();
    }

    /// The retreats that are owed, and may be made.
    pub(super) fn due(&self) -> BTreeMap<usize, f32> {
        self.owed.iter().filter(|it| self.may_retreat(*it.0)).map(|(&at, &it)| (at, it)).collect()
    }

    /// Returns whether the device has now taken every retreat that is due.
    pub(super) async fn write_owed(&mut self, connection: &mut Connection) -> Result<bool> {
        self.take_retreats();
        self.write_some(connection, &self.owed.clone(), Purpose::Own).await?;
        Ok(self.due().is_empty())
    }

    /// The same without a read-back. The watchdog may have tripped, so only safe values are written.
    pub(super) async fn write_owed_blindly(&mut self, connection: &mut Connection) -> Result<bool> {
        let safe =
            self.owed.iter().map(|(&at, &value)| (at, self.knowledge.safe(at).unwrap_or(value)));
        self.write_some(connection, &safe.collect(), Purpose::Blind).await?;
        Ok(self.due().is_empty())
    }

    /// The link's own requests have kept the device's watchdog from tripping, so it does that job.
    /// A pair's have not.
    pub(super) fn stand_in_for_the_watchdog(&mut self) {
        let mut unsafe_outputs = self.fallbacks.clone();
        unsafe_outputs.retain(|&position, value| self.knowledge.value(position) != Some(*value));
        if unsafe_outputs.is_empty() || self.pairing().is_some() {
            return;
        }
        let name = &self.device.name;
        tracing::error!("no command reaches device {name}, so its outputs go to their safe state");
        for &position in unsafe_outputs.keys() {
            self.knowledge.note_upset(position);
        }
        self.owed.append(&mut unsafe_outputs);
        self.knowledge.doubt();
    }

    async fn write_some(
        &mut self,
        connection: &mut Connection,
        values: &BTreeMap<usize, f32>,
        purpose: Purpose,
    ) -> Result<()> {
        let mut outputs = self.device.outputs.clone();
        outputs
            .retain(|(position, _)| values.contains_key(position) && self.may_retreat(*position));
        if !outputs.is_empty() && !self.name_the_turn(connection, purpose).await? {
            return Ok(());
        }
        for block in self.soundest_first(&outputs) {
            match self.write_outputs(connection, &block, |at| values[&at], purpose).await? {
                Written::Taken => {
                    for (at, _) in block.channels.iter() {
                        self.owed.remove(at);
                    }
                }
                Written::Refused => {}
                Written::Withheld => break,
            }
        }
        Ok(())
    }

    /// A write that fails ends the run of them, and must not keep the others from ever being tried.
    fn soundest_first<'a>(&self, outputs: &'a [(usize, Channel)]) -> Vec<Block<'a, usize>> {
        let mut blocks: Vec<_> = channels::writes(&self.device, outputs).collect();
        if self.refusals.has_failed_writes() {
            let failures = |(_, channel): &(usize, Channel)| self.refusals.failures(channel);
            blocks.sort_by_cached_key(|block| block.channels.iter().map(failures).max());
        }
        blocks
    }

    /// A stop that the device will not take becomes a retreat, so that its watchdog gets to make it.
    fn owe_refused_stops(&mut self, block: &Block<'_, usize>, value_at: impl Fn(usize) -> f32) {
        for &(at, ref channel) in block.channels {
            if self.is_a_refused_stop(at, channel, value_at(at)) {
                self.owed.insert(at, value_at(at));
            }
        }
        self.drop_retreats_that_a_pair_forbids();
    }

    pub(super) fn is_a_refused_stop(
        &self,
        position: usize,
        channel: &Channel,
        wanted: f32,
    ) -> bool {
        self.refusals.is_refused(channel)
            && Some(wanted) == self.knowledge.safe(position)
            && Some(wanted) != self.knowledge.value(position)
            && !self.knowledge.is_a_dose(position, wanted)
    }

    /// Whatever the cause of the doubt, a stop must not wait behind it for ever on a line that looks healthy.
    fn note_voided(&mut self) {
        let first = || Voided { began: moment(), read_backs: BTreeSet::new() };
        let Voided { began, read_backs } = self.voided.get_or_insert_with(first);
        if read_backs.len() <= MOST_VOIDING_READ_BACKS {
            read_backs.insert(self.knowledge.read_backs);
        } else {
            self.misses_commands |= since(*began) > LONGEST_VOIDING;
        }
    }

    fn note_dropped(&mut self) {
        self.pair.cut_short += u64::from(self.pairing().is_some());
        let began = *self.dropping_since.get_or_insert_with(moment);
        let longest = self.device.timeout + self.timing.cycle * MOST_MISSED_CYCLES;
        self.misses_commands |= since(began) > longest;
    }
}
