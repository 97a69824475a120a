//! What a gateway with no partner may write when it cannot be sure that the device is still its own.
//!
//! It may have been replaced, or its addresses put to other uses. So it reads, and writes nothing but the end of what it
//! may have left on, once. At any sign of another writer it leaves the device altogether, until it is confirmed.

use std::collections::BTreeSet;

use anyhow::Result;
use baton_model::Deadline;
use baton_model::modbus::{FEED_WITHIN_CYCLES, Table};
use baton_os::clock::{deadline_in, left_until, moment};

use super::{Link, Reach};
use crate::modbus::channels::Block;
use crate::modbus::connection::{Connection, is_from_bridge};
use crate::modbus::mailbox::Warrant;
use crate::modbus::revision::Places;

/// One change of the heartbeat may be a late write of our own, or a reset.
const BEATS_OF_A_STRANGER: u32 = 2;

/// What the link has seen since its gateway was last confirmed.
pub(super) struct Watch {
    /// The outputs that are known not to have been left on.
    at_rest: BTreeSet<usize>,
    /// The heartbeat as it was last read, how often that has changed, and in how many readings since it has not.
    beat: Option<u16>,
    changes: u32,
    readings: u32,
    sight: Sight,
    /// Until when that holds.
    until: Deadline,
}

/// Who writes the device.
#[derive(Clone, Copy, PartialEq)]
enum Sight {
    Unclear,
    /// The heartbeat reads as this link left it.
    OnlyUs,
    Nobody,
    Stranger,
}

impl Watch {
    pub fn renumbered(self, places: &Places) -> Self {
        Self { at_rest: places.of(self.at_rest), ..self }
    }
}

impl Link {
    fn is_confirmed(&self) -> bool {
        match self.mailbox.orders().warrant {
            Warrant::None => false,
            // A pair writes only under permits.
            _ if self.pairing().is_some() || !self.device.is_written() => true,
            Warrant::Unconfirmed { .. } => false,
            Warrant::Until(end) => !left_until(end).is_zero(),
        }
    }

    fn sight(&self) -> Sight {
        let watch = self.watch.as_ref().filter(|it| !left_until(it.until).is_zero());
        watch.filter(|_| !self.keeps_away()).map_or(Sight::Unclear, |it| it.sight)
    }

    /// Whether it may feed the watchdog, and keep any output in its safe state.
    pub(super) fn has_the_device(&self) -> bool {
        self.watch.is_none() && self.is_confirmed() || self.sight() == Sight::OnlyUs
    }

    /// Whether it may write this output with no command.
    pub(super) fn may_retreat(&self, position: usize) -> bool {
        let may_be_on = |watch: &Watch| !watch.at_rest.contains(&position);
        self.is_confirmed()
            || self.sight() == Sight::OnlyUs
            || self.sight() == Sight::Nobody && self.watch.as_ref().is_some_and(may_be_on)
    }

    /// Whether the device is to hear nothing at all. Even reads may feed a watchdog, or take its only connection.
    pub(super) fn keeps_away(&self) -> bool {
        self.mailbox.orders().warrant == Warrant::None
            || self.watch.as_ref().is_some_and(|it| it.sight == Sight::Stranger)
                && !self.is_confirmed()
    }

    pub(super) async fn step_away(&mut self, connection: &mut Connection) {
        tracing::error!(
            "device {} may have another writer, and is left alone until the copies confirm this gateway",
            self.device.name
        );
        connection.close().await;
        self.knowledge.doubt();
        self.mailbox.inputs.iter().for_each(|block| block.readings.store(None));
        (self.reach, self.is_down) = (Reach::Silent, true);
        self.report();
    }

    /// Begins a round.
    pub(super) async fn look_for_another_writer(
        &mut self,
        connection: &mut Connection,
    ) -> Result<()> {
        if self.is_confirmed() {
            if self.watch.take().is_some_and(|it| it.sight != Sight::OnlyUs)
                && self.device.heartbeat.is_some()
            {
                // Its watchdog has gone unfed.
                self.knowledge.doubt();
            }
            return Ok(());
        }
        if self.watch.is_none() {
            self.begin_to_watch();
        }
        // Reads feed some watchdogs.
        if self.starving_since.is_some() && self.sight() != Sight::Unclear {
            return Ok(());
        }
        let beat = self.read_the_heartbeat(connection).await?;
        let enough = self.readings_needed();
        let (timing, watch) = (self.timing, self.watch.as_mut().expect("it has begun"));
        let has_changed =
            std::mem::replace(&mut watch.beat, beat).is_some_and(|it| Some(it) != beat);
        if has_changed || left_until(watch.until).is_zero() {
            watch.readings = 0;
        }
        watch.readings = watch.readings.saturating_add(1);
        // The last may have landed unanswered. A stranger's count passes ours, but has been seen on its way.
        let is_ours =
            self.last_beat_taken.is_some_and(|taken| [taken, self.beat].map(Some).contains(&beat));
        self.last_beat_taken.take_if(|_| !is_ours);
        watch.changes = if is_ours { 0 } else { watch.changes + u32::from(has_changed) };
        watch.until = deadline_in(timing.hold);
        watch.sight = if is_ours {
            Sight::OnlyUs
        } else if watch.changes >= BEATS_OF_A_STRANGER {
            Sight::Stranger
        } else if watch.readings >= enough && !has_changed {
            Sight::Nobody
        } else {
            Sight::Unclear
        };
        Ok(())
    }

    /// So many rounds without a change show that nobody drives the device.
    fn readings_needed(&self) -> u32 {
        match self.mailbox.orders().warrant {
            Warrant::Unconfirmed { runs_until, .. } if !left_until(runs_until).is_zero() => 1,
            // A gateway that keeps crashing has no time for more. Any other goes on looking until its hold ends.
            Warrant::Unconfirmed { .. } => FEED_WITHIN_CYCLES + 1,
            // After a pause its safe state is due at once, and the copies must have time to speak.
            _ => (FEED_WITHIN_CYCLES + 1) * 2,
        }
    }

    fn begin_to_watch(&mut self) {
        let at_rest = match &self.mailbox.orders().warrant {
            Warrant::Unconfirmed { at_rest, .. } => BTreeSet::clone(at_rest),
            _ => BTreeSet::new(),
        };
        let (sight, until) = (Sight::Unclear, moment());
        self.watch = Some(Watch { at_rest, beat: None, changes: 0, readings: 0, sight, until });
        self.weigh_the_outputs();
    }

    /// A device that will not show it is like one that has none.
    async fn read_the_heartbeat(&mut self, connection: &mut Connection) -> Result<Option<u16>> {
        let Some(first) = self.device.heartbeat else { return Ok(None) };
        let block = Block::<()> { table: Table::Holding, first, count: 1, channels: &[] };
        let answer = self.read(connection, &block).await?;
        anyhow::ensure!(!is_from_bridge(&answer), "its bridge does not reach it");
        Ok(answer.ok().map(|words| words[0]))
    }

    /// Call it after a read-back. An output that has left its rest was moved by somebody else.
    pub(super) fn weigh_the_outputs(&mut self) {
        let Some(watch) = &mut self.watch else { return };
        let positions = self.fallbacks.keys().copied();
        // One whose stop never showed may also be stuck, which is for the watchdog.
        let is_ignored =
            |at| self.knowledge.is_astray(at) && self.knowledge.stuck.does_not_follow(at);
        let is_moved =
            |at| watch.at_rest.contains(&at) && (self.knowledge.is_running(at) || is_ignored(at));
        if watch.sight != Sight::OnlyUs && positions.clone().any(is_moved) {
            watch.sight = Sight::Stranger;
        }
        watch.at_rest.extend(positions.filter(|&at| self.knowledge.stays_off(at)));
    }

    /// Does by reading what a confirmed link does by repeating its retreats.
    pub(super) async fn look_for_late_writes(&mut self, connection: &mut Connection) -> Result<()> {
        let found = self.read_outputs(connection).await?;
        let has_moved = |&(at, found): &(usize, Option<f32>)| {
            !self.knowledge.is_running(at)
                && found.is_some_and(|it| !self.knowledge.stands_as_put(at, it))
        };
        if found.iter().any(has_moved) {
            self.knowledge.doubt();
        }
        Ok(())
    }

    /// The device has taken a write of this output. To repeat a retreat would be to fight a successor.
    pub(super) fn note_paid(&mut self, position: usize) {
        let Some(watch) = &mut self.watch else { return };
        match self.knowledge.is_running(position) {
            true => watch.at_rest.remove(&position),
            false => watch.at_rest.insert(position),
        };
    }

    /// The device may have been out of reach for long enough to change hands.
    pub(super) fn lose_sight(&mut self) {
        self.watch.iter_mut().for_each(|watch| watch.until = moment());
    }
}
