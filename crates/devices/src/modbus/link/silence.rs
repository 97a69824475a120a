//! What a gateway with no partner may write when it cannot be sure that the device is still its own.
//!
//! It may have been replaced, or its addresses put to other uses. So it reads, and writes only what is not at rest.
//! It leaves the device, until it is confirmed, on two signs that no device gives by itself: see [`pulse`] and [`tries`].

mod pulse;
mod tries;

use std::collections::BTreeMap;

use anyhow::Result;
use baton_model::Deadline;
use baton_model::modbus::{Channel, FEED_WITHIN_CYCLES, Table};
use baton_os::clock::{deadline_in, left_until, moment};

use self::pulse::Pulse;
use self::tries::Tries;
use super::{Link, Reach};
use crate::modbus::channels::{self, Block};
use crate::modbus::connection::{Connection, is_from_bridge};
use crate::modbus::mailbox::Warrant;
use crate::modbus::revision::Places;
use crate::modbus::server::Answer;

/// A heartbeat register is taken to be write-only once this many reads of it in a row go unanswered.
const MOST_IGNORED_READS: u32 = 2;

/// What the link has seen since its gateway was last confirmed.
pub(super) struct Watch {
    /// By position: where an output was last read, unless it has been written since.
    found: BTreeMap<usize, f32>,
    tries: BTreeMap<usize, Tries>,
    pulse: Pulse,
    ignored_reads: u32,
    /// The rounds for which it has looked without a break.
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
    fn new() -> Self {
        let (found, tries, pulse) = Default::default();
        let (sight, until) = (Sight::Unclear, moment());
        Self { found, tries, pulse, ignored_reads: 0, readings: 0, sight, until }
    }

    pub fn renumbered(self, places: &Places) -> Self {
        Self { found: places.keys(self.found), tries: places.keys(self.tries), ..self }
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
        self.is_confirmed()
            || self.sight() == Sight::OnlyUs
            || self.sight() == Sight::Nobody && self.needs_a_try(position)
    }

    fn needs_a_try(&self, at: usize) -> bool {
        let ordered = || self.mailbox.orders().retreats.get(&at).map(|it| it.value);
        let wanted = self.owed.get(&at).copied().or_else(ordered);
        let Some((watch, wanted)) = self.watch.as_ref().zip(wanted) else { return false };
        let tries = watch.tries.get(&at).filter(|it| it.value == wanted);
        !watch.found.get(&at).is_some_and(|&it| self.knowledge.explains(at, wanted, it))
            && tries.is_none_or(|it| it.is_another_due(self.timing.cycle))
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
    pub(super) async fn look_for_another_writer(&mut self, connection: &mut Connection) {
        if self.is_confirmed() {
            if self.watch.take().is_some_and(|it| it.sight != Sight::OnlyUs)
                && self.device.heartbeat.is_some()
            {
                // Its watchdog has gone unfed.
                self.knowledge.doubt();
            }
            return;
        }
        let ignored_reads = self.watch.get_or_insert_with(Watch::new).ignored_reads;
        // Reads feed some watchdogs.
        if self.starving_since.is_some() && self.sight() != Sight::Unclear {
            return;
        }
        let answer = match self.device.heartbeat.filter(|_| ignored_reads < MOST_IGNORED_READS) {
            Some(address) => self.read_the_heartbeat(connection, address).await,
            None => None,
        };
        let (beat, enough) = (answer.and_then(Result::ok), self.readings_needed());
        let (timing, watch) = (self.timing, self.watch.as_mut().expect("it has begun"));
        watch.ignored_reads = if answer.is_some() { 0 } else { ignored_reads.saturating_add(1) };
        if left_until(watch.until).is_zero() {
            watch.readings = 0;
        }
        watch.readings = watch.readings.saturating_add(1);
        // The last may have landed unanswered. A stranger's count passes ours, but has been seen on its way.
        let is_ours =
            self.last_beat_taken.is_some_and(|taken| [taken, self.beat].map(Some).contains(&beat));
        self.last_beat_taken.take_if(|_| !is_ours && beat.is_some());
        watch.pulse.note(beat.filter(|_| !is_ours), timing.cycle, enough);
        watch.until = deadline_in(timing.hold);
        watch.sight = if is_ours {
            Sight::OnlyUs
        } else if watch.pulse.is_a_gateways() {
            Sight::Stranger
        } else if watch.readings >= enough && !watch.pulse.may_be_a_gateways() {
            Sight::Nobody
        } else {
            Sight::Unclear
        };
    }

    /// So many rounds without a rise show that nobody drives the device.
    fn readings_needed(&self) -> u32 {
        match self.mailbox.orders().warrant {
            Warrant::Unconfirmed { runs_until, .. } if !left_until(runs_until).is_zero() => 1,
            // A gateway that keeps crashing has no time for more. Any other goes on looking until its hold ends.
            Warrant::Unconfirmed { .. } => FEED_WITHIN_CYCLES + 1,
            // After a pause its safe state is due at once, and the copies must have time to speak.
            _ => (FEED_WITHIN_CYCLES + 1) * 2,
        }
    }

    /// Gives the device's own answer, if any. The round goes on without one, and shows whether the device is there.
    async fn read_the_heartbeat(
        &mut self,
        connection: &mut Connection,
        first: u16,
    ) -> Option<Answer<u16>> {
        let block = Block::<()> { table: Table::Holding, first, count: 1, channels: &[] };
        let answer = self.read(connection, &block).await.inspect_err(|_| self.knowledge.doubt());
        Some(answer.ok().filter(|it| !is_from_bridge(it))?.map(|words| words[0]))
    }

    /// Takes readings of outputs.
    pub(super) fn weigh_the_outputs(&mut self, readings: &[(usize, Option<f32>)]) {
        let Some(watch) = &mut self.watch else { return };
        for &(at, found) in readings {
            watch.found.remove(&at);
            watch.found.extend(found.map(|it| (at, it)));
            if let Some((tries, found)) = watch.tries.get_mut(&at).zip(found) {
                let distance = (found - self.knowledge.rounded(at, tries.value)).abs();
                tries.note_read(distance, self.timing.hold);
            }
        }
        // A fight over a dose must not cost the other outputs their safe state, which is due later.
        let has_had_its_turn = |(at, &safe): (&usize, &f32)| {
            watch.tries.get(at).is_some_and(|it| it.value == safe)
                || watch.found.get(at).is_some_and(|&it| self.knowledge.explains(*at, safe, it))
        };
        if watch.tries.values().any(Tries::show_a_writer)
            && self.fallbacks.iter().all(has_had_its_turn)
        {
            watch.sight = Sight::Stranger;
        }
    }

    /// Reads what has just been written, before a successor can undo it.
    pub(super) async fn look_at_the_tries(
        &mut self,
        connection: &mut Connection,
        outputs: &[(usize, Channel)],
    ) -> Result<()> {
        let device = self.device.clone();
        for block in channels::reads(&device, outputs) {
            if self.sight() == Sight::Nobody
                && self.knowledge.is_unbroken()
                && let Ok(words) = self.read(connection, &block).await?
            {
                self.weigh_the_outputs(&self.positions(&block, &words));
            }
        }
        Ok(())
    }

    /// Finds the retreats that need repeating.
    pub(super) async fn look_for_moves(&mut self, connection: &mut Connection) -> Result<()> {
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

    /// The device has taken a write of this output.
    pub(super) fn note_try(&mut self, position: usize, value: f32) {
        let Some(watch) = &mut self.watch else { return };
        watch.found.remove(&position);
        let earlier = watch.tries.remove(&position).filter(|it| it.value == value);
        if watch.sight != Sight::OnlyUs {
            let tries = earlier.unwrap_or_else(|| Tries::new(value));
            watch.tries.entry(position).or_insert(tries).note_written(self.timing.hold);
        }
    }

    /// A whole round has gone unanswered. That explains an ignored read, and a write that is undone.
    pub(super) fn note_absence(&mut self) {
        let Some(watch) = &mut self.watch else { return };
        watch.ignored_reads = 0;
        watch.tries.values_mut().for_each(Tries::excuse);
    }

    /// The device may have been out of reach for long enough to change hands.
    pub(super) fn lose_sight(&mut self) {
        self.watch.iter_mut().for_each(|watch| watch.until = moment());
    }
}
