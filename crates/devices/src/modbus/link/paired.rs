//! What differs when the gateway has a partner, which reaches the same device.
//!
//! Every write then takes a permit, the heartbeat too, except the one that ends a dose of its own. So the
//! device's watchdog gives the safe state. And out of its turn, the outputs move without its orders.
//!
//! See `journal/decisions/a-pairs-devices.md` and `journal/decisions/a-new-writer-reads-first.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use baton_model::{Deadline, Duty, Epoch};
use baton_os::clock::{left_until, moment, since};

use super::requests::{Purpose, Written};
use super::resets::Witness;
use super::{Link, Reach};
use crate::modbus::channels::Block;
use crate::modbus::connection::Connection;
use crate::modbus::mailbox::{Orders, Pairing};
use crate::modbus::revision::Places;

/// The share of a slow command's time that is remembered at the next.
const REMEMBERED: f32 = 0.75;

#[derive(Default)]
pub(super) struct Memory {
    /// The last call for which the device has been read, or has failed its second try.
    pub call: u64,
    /// When the last reading of all its outputs began.
    pub outputs_read_at: Option<Deadline>,
    pub command_takes: Duration,
    pub cut_short: u64,
    /// Whether a command has lost the connection, until the end of that round.
    pub has_just_failed: bool,
    /// The positions of the doses that it may have opened, and has not seen to end.
    pub doses: BTreeSet<usize>,
    /// The turn of its last command, and how often it had been dismissed by then.
    pub turn: Option<((Epoch, u32), u64)>,
    /// How often it had been dismissed when it last carried out a whole command.
    pub written_in: Option<u64>,
    /// Whether a revision has added the device or changed its map, and its first round has yet to end.
    pub is_new: bool,
    /// Whether it has left the device's only connection to its partner.
    pub has_left: bool,
    /// Whether it has taken that again, and has yet to end a round.
    pub is_returning: bool,
    /// Whether the device last refused its turn only for want of a new lap, which it is about to begin.
    pub awaits_a_lap: bool,
    pub witness: Witness,
    stage: Stage,
    /// The outputs that it has found running since it was called, or that may have run until a reset.
    ran: BTreeSet<usize>,
    /// Whether it has seen since then what no partner's write explains: a reset, or a switch that has gone off.
    has_seen_a_stop: bool,
}

/// How far the link has come in its turn.
#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// The partner's last write may still be waiting in the device.
    #[default]
    Begun,
    /// The device has answered a request of this turn.
    Cleared,
    /// It has seen where the partner left the outputs.
    TakenOver,
}

impl Memory {
    pub fn renumbered(self, places: &Places) -> Self {
        Self { doses: places.of(self.doses), ran: places.of(self.ran), ..self }
    }
}

impl Link {
    pub(super) fn pairing(&self) -> Option<Pairing> {
        self.mailbox.orders().pairing
    }

    /// Whether the partner may have written since this link last did, or is the one to read a device that neither writes.
    pub(super) fn is_out_of_turn(&self) -> bool {
        let last = self.pair.turn.map(|(_, dismissals)| dismissals);
        self.pairing().is_some_and(|pairing| match self.device.is_written() {
            true => Some(pairing.dismissals) != last,
            false => pairing.duty == Duty::Spare,
        })
    }

    /// Whether the outputs may stand as the partner or an earlier life left them, for all that this link has written or seen.
    pub(super) fn has_inherited_the_outputs(&self) -> bool {
        match self.pairing() {
            Some(pairing) => {
                self.pair.written_in != Some(pairing.dismissals) && !self.pair.has_seen_a_stop
            }
            None => self.commands == 0,
        }
    }

    /// Whether the command in hand is of an earlier turn than the gateway's.
    pub(super) fn has_another_turn(&self) -> bool {
        self.pairing().map(Pairing::tenure) != self.pair.turn
    }

    /// A writer that is cut off from the copies is never dismissed, and must not keep its partner out.
    pub(super) fn leaves_the_device_alone(&self) -> bool {
        self.pairing().is_some()
            && self.device.has_one_connection
            && self.owed.is_empty()
            && self.keeps_the_only_connection_for().is_none()
    }

    pub(super) fn keeps_the_only_connection_for(&self) -> Option<Duration> {
        if !self.device.has_one_connection {
            return None;
        }
        let until = self.pairing()?.connects_until;
        let left = if self.is_idle() {
            let orders = self.mailbox.orders();
            if !orders.is_retried {
                return None;
            }
            let asked_for = orders.next_scan?;
            self.timing.connection_kept_for().saturating_sub(since(asked_for))
        } else {
            left_until(until)
        };
        Some(left).filter(|left| !left.is_zero())
    }

    /// Whether it scans with no holder's call, and so must do without the device.
    pub(super) fn is_called_in_vain(&self) -> bool {
        self.pair.has_left && self.pairing().is_some_and(|it| it.duty == Duty::Called)
    }

    pub(super) async fn leave_the_device(&mut self, connection: &mut Connection) {
        connection.close().await;
        self.knowledge.leave_to_another();
        self.refusals.forget_reads();
        (self.reach, self.pair.has_left) = (Reach::Good, true);
    }

    fn is_idle(&self) -> bool {
        self.pairing().is_some_and(|it| it.duty == Duty::Spare) && self.pair.doses.is_empty()
    }

    pub(super) async fn make_round_out_of_turn(
        &mut self,
        connection: &mut Connection,
    ) -> Result<()> {
        self.knowledge.leave_the_feeding_to_another();
        if self.pairing().is_some_and(|pairing| pairing.duty != Duty::Writer) {
            // Only a command could show that these are over.
            (self.misses_commands, self.dropping_since, self.voided) = (false, None, None);
            self.refusals.forget_writes();
        }
        if self.pair.has_left {
            self.leave_the_device(connection).await;
            return Ok(());
        }
        // One value shows that a sound device is still there. After a failure, only every request shows that it is back.
        let is_retried = self.is_idle() && self.device.has_one_connection;
        let is_sound = !self.is_down && !is_retried && !self.refusals.refuses_any_read();
        if is_retried {
            self.reach = Reach::Silent;
        }
        if self.is_idle() {
            self.knowledge.leave_to_another();
            if is_sound {
                self.read_one_value(connection).await?;
                self.reach = Reach::Good;
                self.study_the_heartbeat(connection).await;
                return Ok(());
            }
        }
        let began = moment();
        let is_followed = self.follow_the_partner(connection).await?;
        self.write_retreats(connection).await?;
        if is_sound && self.pairing().is_some_and(|pairing| pairing.duty == Duty::Spare) {
            return Ok(());
        }
        self.poll_some(connection, |block| block.is_used).await?;
        if is_followed && self.reach == Reach::Good {
            self.end_round(true);
        }
        self.poll_some(connection, |block| !block.is_used).await?;
        self.reach = if is_followed { Reach::Good } else { Reach::Refusing };
        self.poll_took = since(began);
        Ok(())
    }

    pub(super) async fn read_one_value(&self, connection: &mut Connection) -> Result<()> {
        let outputs = self.device.outputs.iter().map(|(_, channel)| channel);
        let any = outputs.chain(self.device.inputs.runs().iter().map(|run| &run.first)).next();
        let Some(channel) = any else { return Ok(()) };
        let (table, first, count) = (channel.table, channel.address, channel.format.width());
        let block = Block { table, first, count, channels: &[] };
        if let Err(why) = connection.probe(&block).await? {
            bail!("it will not give {block}: {why}");
        }
        Ok(())
    }

    /// Only the first look is a read-back, since each would void a command that is on its way. Returns whether it can be relied on.
    async fn follow_the_partner(&mut self, connection: &mut Connection) -> Result<bool> {
        let device = self.device.clone();
        let positions = device.outputs.iter().map(|&(at, _)| at);
        if self.knowledge.is_sure() {
            let found = self.read_outputs(connection).await?;
            self.pair.ran.extend(self.knowledge.follow(&found));
            return Ok(true);
        }
        // What this link last knew of them says nothing of where control wants them.
        for at in positions {
            self.knowledge.note_upset(at);
        }
        self.pair.ran.clear();
        self.pair.has_seen_a_stop = false;
        if self.pair.call != self.polled_for.call {
            connection.follow_another_client();
        }
        self.read_back(connection).await?;
        Ok(self.knowledge.end_read_back())
    }

    /// Does what goes before a command's own requests, and says whether to make them.
    ///
    /// The heartbeat is the first write, so that the watchdog cannot trip between the look at the outputs and their write.
    pub(super) async fn open_command(&mut self, connection: &mut Connection) -> Result<bool> {
        let Some((orders, until)) = self.prepare_request(connection).await? else {
            return Ok(false);
        };
        let turn = orders.pairing.map(Pairing::tenure);
        if std::mem::replace(&mut self.pair.turn, turn) != turn {
            self.pair.stage = Stage::Begun;
        }
        // A device that has stalled may turn to our connection before the partner's, but not twice.
        if self.pair.stage == Stage::Begun {
            if self.begin_with_a_read(connection).await? {
                self.pair.ran.extend(self.device.outputs.iter().map(|&(at, _)| at));
                self.pair.has_seen_a_stop = true;
            }
            self.pair.stage = Stage::Cleared;
        }
        if !self.name_the_turn(connection, Purpose::Command(until)).await? {
            self.follow_the_lap(connection, &orders).await;
            return Ok(false);
        }
        (connection.laps.is_newcomer, self.pair.awaits_a_lap) = (false, false);
        if !self.should_starve(&orders) {
            self.beat(connection, Purpose::Command(until)).await?;
        }
        if self.pair.stage == Stage::Cleared {
            self.take_over(connection, &orders).await?;
        }
        Ok(true)
    }

    /// Tells a device that can refuse a replaced writer whose writes follow. Returns whether they may.
    pub(super) async fn name_the_turn(
        &mut self,
        connection: &mut Connection,
        purpose: Purpose,
    ) -> Result<bool> {
        let Some((first, (turn, _))) = self.device.turn.zip(self.pair.turn) else {
            return Ok(true);
        };
        let words = connection.laps.words(turn);
        Ok(self.write_registers(connection, first, &words, purpose).await.1? == Written::Taken)
    }

    /// Whether the watchdog must do what commands cannot.
    fn should_starve(&self, orders: &Orders) -> bool {
        let outputs = &self.device.outputs;
        !outputs.is_empty() && self.lost().len() == outputs.len()
            || outputs
                .iter()
                .any(|(at, channel)| self.is_a_refused_stop(*at, channel, orders.wanted(*at)))
    }

    /// A refusal that another lap will mend is no failure of this gateway's.
    async fn follow_the_lap(&mut self, connection: &mut Connection, orders: &Orders) {
        let Some(((turn, _), command)) = self.pair.turn.zip(orders.command.as_ref()) else {
            return;
        };
        if self.device.turn.is_some_and(|it| self.refusals.refuses_register(it)) {
            let refused = connection.laps.words(turn);
            self.pair.awaits_a_lap =
                connection.learn_the_lap(turn, command.given_at, &self.timing).await;
            if connection.laps.words(turn) != refused {
                self.refusals.forget_writes();
            }
        }
    }

    /// The partner's last command may have landed since the scan that ours was computed from, which is no
    /// harm. But what has stopped since then must not be started again.
    async fn take_over(&mut self, connection: &mut Connection, orders: &Orders) -> Result<()> {
        let found = self.read_outputs(connection).await?;
        self.pair.ran.extend(self.knowledge.follow(&found));
        self.pair.stage = Stage::TakenOver;
        for at in std::mem::take(&mut self.pair.ran) {
            if self.knowledge.would_restart(at, orders.wanted(at)) {
                // A loop's valve comes and goes, and the partner's dose may hold one at its safe value.
                let ends_a_dose =
                    self.dosed.contains(&at) && !self.knowledge.is_a_dose(at, orders.wanted(at));
                self.pair.has_seen_a_stop |= !self.knowledge.modulates(at) && !ends_a_dose;
                self.knowledge.note_upset(at);
                self.knowledge.doubt();
            }
        }
        self.report();
        Ok(())
    }

    pub(super) fn drop_retreats_that_a_pair_forbids(&mut self) {
        let Some(pairing) = self.pairing() else { return };
        self.pair.doses.retain(|&at| self.knowledge.may_be_dosing(at));
        let has_time = left_until(pairing.retreats_until) > self.device.timeout;
        self.owed.retain(|position, _| has_time && self.pair.doses.contains(position));
    }

    pub(super) fn note_time_of_command(&mut self, took: Duration) {
        if self.pairing().is_some() {
            let remembered = self.pair.command_takes.mul_f32(REMEMBERED);
            self.pair.command_takes = took.min(self.timing.max_input_age).max(remembered);
            self.report();
        }
    }
}
