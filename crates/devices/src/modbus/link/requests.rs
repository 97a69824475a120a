//! Single requests, and what their answers teach the link.

use anyhow::Result;
use baton_model::Deadline;
use baton_model::modbus::{FEED_WITHIN_CYCLES, Table};
use baton_os::clock::{left_until, moment};
use tokio_modbus::bytes::Bytes;

use super::Link;
use crate::modbus::channels::Block;
use crate::modbus::connection::{Connection, is_from_bridge};
use crate::modbus::server::Answer;

/// What a write is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// The holder's, whose permit lasts until then.
    Command(Deadline),
    /// The gateway's own: a retreat, or food for the watchdog.
    Own,
    /// A retreat that is made though the outputs are not known.
    Blind,
    /// To see whether the heartbeat register keeps a number. A gateway that may have been replaced makes it once.
    Test,
}

/// What came of a write.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Written {
    Taken,
    Refused,
    /// When its turn came, it could no longer leave.
    Withheld,
}

impl Link {
    pub(super) async fn read<T>(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, T>,
    ) -> Result<Answer<Vec<u16>>> {
        let answer = self.read_together(connection, std::slice::from_ref(block)).await?.remove(0);
        Ok(answer.map(|data| block.words(&data)))
    }

    pub(super) async fn read_together<T>(
        &mut self,
        connection: &mut Connection,
        blocks: &[Block<'_, T>],
    ) -> Result<Vec<Answer<Bytes>>> {
        let mut sent = moment();
        let answers =
            connection.read_data(blocks, || sent = self.knowledge.begin_request()).await?;
        self.knowledge.note_answer();
        if answers.iter().any(Result::is_ok) {
            self.note_served(sent);
        }
        if answers.iter().any(is_from_bridge) {
            self.knowledge.doubt();
        }
        Ok(answers)
    }

    /// Where the outputs of a block stand, by an answer to its read.
    pub(super) fn positions(
        &self,
        block: &Block<'_, usize>,
        words: &[u16],
    ) -> Vec<(usize, Option<f32>)> {
        let positions: Vec<_> = block.positions(words).collect();
        let is_news = |&(at, found): &(usize, Option<f32>)| {
            found.is_none() && !self.knowledge.stuck.gives_no_position(at)
        };
        if let Some(first) = positions.iter().position(is_news) {
            let (name, channel) = (&self.device.name, &block.channels[first].1);
            tracing::warn!(
                "device {name} reads back {:#06x} at {} {}, which is no position; control goes on \
                 from the safe value of each such output",
                words[usize::from(channel.address - block.first)],
                channel.table,
                channel.address,
            );
        }
        positions
    }

    pub(super) async fn write_outputs(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, usize>,
        value_at: impl Fn(usize) -> f32,
        purpose: Purpose,
    ) -> Result<Written> {
        let (sent, result) = self.write(connection, block, &block.encode(&value_at), purpose).await;
        let Some(sent) = sent else { return result };
        let is_blind = purpose == Purpose::Blind;
        for &(at, _) in block.channels {
            let value = value_at(at);
            if self.knowledge.is_a_dose(at, value) {
                self.pair.doses.insert(at);
            }
            match result {
                Ok(Written::Taken) => {
                    self.knowledge.note_written(at, value, sent, is_blind);
                    self.note_try(at, value);
                }
                _ => self.knowledge.note_failed(at, value),
            }
        }
        if let Ok(Written::Taken) = result {
            self.written_at = sent;
            self.note_served(sent);
        }
        self.report();
        result
    }

    /// Feeds the watchdog on the gateway's own account, which one with a partner never does.
    pub(super) async fn feed(&mut self, connection: &mut Connection) -> Result<()> {
        if self.pairing().is_some() || !self.has_the_device() {
            Ok(())
        } else {
            self.beat(connection, Purpose::Own).await
        }
    }

    /// Writes the heartbeat, unless the device owes its watchdog a retreat.
    pub(super) async fn beat(
        &mut self,
        connection: &mut Connection,
        purpose: Purpose,
    ) -> Result<()> {
        if !self.owed.is_empty() {
            return Ok(());
        }
        let Some(first) = self.device.heartbeat else {
            return Ok(());
        };
        self.beat = self.beat.next();
        let (sent, result) =
            self.write_registers(connection, first, &[self.beat.word()], purpose).await;
        if let (Some(sent), Written::Taken) = (sent, result?) {
            self.last_beat_taken = Some(self.beat);
            self.knowledge.note_watchdog_fed(sent);
            self.knowledge.note_fed(sent);
        }
        Ok(())
    }

    /// Writes holding registers that are no outputs.
    pub(super) async fn write_registers(
        &mut self,
        connection: &mut Connection,
        first: u16,
        words: &[u16],
        purpose: Purpose,
    ) -> (Option<Deadline>, Result<Written>) {
        let block =
            Block { table: Table::Holding, first, count: words.len() as u16, channels: &[] };
        self.write(connection, &block, words, purpose).await
    }

    /// Keeps a run of slow requests from bringing the outputs into doubt.
    pub(super) async fn feed_if_due(&mut self, connection: &mut Connection) -> Result<()> {
        let is_due = self.knowledge.unfed_for() > self.timing.cycle * FEED_WITHIN_CYCLES;
        if is_due && self.knowledge.is_unbroken() { self.feed(connection).await } else { Ok(()) }
    }

    /// Also says when it left, unless the device cannot have carried it out.
    ///
    /// A command's leaves only if its whole timeout fits in the permit. So by the time a window has
    /// expired, each of its writes has been answered or its connection has been reset.
    async fn write(
        &mut self,
        connection: &mut Connection,
        block: &Block<'_, usize>,
        words: &[u16],
        purpose: Purpose,
    ) -> (Option<Deadline>, Result<Written>) {
        let (mut sent, was_unbroken) = (None, self.knowledge.is_unbroken());
        let permit = match purpose {
            Purpose::Command(until) => Some(until),
            Purpose::Own | Purpose::Blind => self.pairing().map(|pairing| pairing.retreats_until),
            Purpose::Test => None,
        };
        let may_leave = || {
            let now = self.knowledge.begin_request();
            let may_leave = match purpose {
                Purpose::Command(_) => {
                    self.knowledge.is_sure()
                        && self.mailbox.orders().command.is_some()
                        && !self.has_another_turn()
                }
                Purpose::Own => !was_unbroken || self.knowledge.is_unbroken(),
                Purpose::Blind | Purpose::Test => true,
            } && match permit {
                Some(until) => left_until(until) > self.device.timeout,
                None if block.channels.is_empty() => {
                    purpose == Purpose::Test || self.has_the_device() || !self.due().is_empty()
                }
                None => block.channels.iter().all(|&(at, _)| self.may_retreat(at)),
            };
            sent = may_leave.then_some(now);
            may_leave
        };
        let result = match connection.write(block, words, permit, may_leave).await.transpose() {
            None => return (None, Ok(Written::Withheld)),
            Some(Err(error)) if sent.is_none() => return (None, Err(error)),
            Some(result) => result,
        };
        self.knowledge.note_answer();
        self.refusals.note_write(block, &result, matches!(purpose, Purpose::Command(_)));
        if !matches!(result, Ok(Ok(()))) {
            self.knowledge.doubt();
        }
        (sent, result.map(|answer| answer.map_or(Written::Refused, |()| Written::Taken)))
    }

    /// With no heartbeat, any request that the device serves feeds whatever watchdog it has. A pair's
    /// watchdog goes unfed between commands, but each command feeds it first, and then looks for a trip.
    /// Nor does a link that is [silent](super::silence) feed it.
    pub(super) fn is_kept_sure_by_reads(&self) -> bool {
        self.device.heartbeat.is_none()
            || self.pairing().is_some()
            || self.watch.is_some() && !self.has_the_device()
    }

    fn note_served(&mut self, sent: Deadline) {
        if self.device.heartbeat.is_none() {
            self.knowledge.note_watchdog_fed(sent);
        }
        if self.is_kept_sure_by_reads() {
            self.knowledge.note_fed(sent);
        }
    }
}
