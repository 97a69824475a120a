//! What a gateway with no partner may write when it cannot be sure that the device is still its own.
//!
//! It may have been replaced, or its addresses put to other uses. So it reads, and writes only what is not at rest.
//!
//! | The device has | The gateway |
//! |---|---|
//! | a heartbeat that can be read | leaves it alone once that shows another gateway: see [`pulse`] |
//! | none, but a stated watchdog | leaves it to that watchdog |
//! | neither, or a heartbeat that it overwrites | cannot see a successor, and so writes for a minute at most |
//!
//! A register that stands still may be one that the device holds at a number of its own. So before the gateway
//! writes more than it would to such a device, it puts one number there, and sees whether that stays.
//!
//! See `journal/decisions/a-gateway-keeps-silent.md`.

mod pulse;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use baton_model::modbus::{FEED_WITHIN_CYCLES, Table};
use baton_model::{Deadline, SHOWN_WITHIN};
use baton_os::clock::{deadline_in, left_until, moment, since};
use tokio_modbus::ExceptionCode;

use self::pulse::Pulse;
use super::requests::Purpose;
use super::{Link, Reach};
use crate::modbus::channels::Block;
use crate::modbus::connection::{Connection, is_from_bridge};
use crate::modbus::heartbeat::Beat;
use crate::modbus::mailbox::Warrant;
use crate::modbus::revision::Places;
use crate::modbus::server::Answer;

/// A heartbeat register is taken to be write-only once this many reads of it in a row go unanswered.
const MOST_IGNORED_READS: u32 = 2;
/// A write that does not show is repeated after so many cycles. That doubles with each, if a successor could not be seen.
const FIRST_PAUSE_CYCLES: u32 = 5;
/// For so many times `hold_ms` it writes though it could not see a successor. At the usual hold, that is the longest.
const BLIND_FOR_HOLDS: u32 = 20;
const LONGEST_BLIND: Duration = Duration::from_secs(60);

/// What the link has seen since its gateway was last confirmed.
pub(super) struct Watch {
    /// By position: where an output was last read, unless it has been written since.
    found: BTreeMap<usize, f32>,
    tries: BTreeMap<usize, Tries>,
    pulse: Pulse,
    ignored_reads: u32,
    /// Whether a successor might not show in the heartbeat.
    is_blind: bool,
    register: Register,
    /// When it first read the outputs, and when it last looked for a writer.
    first_read_at: Option<Deadline>,
    looked_at: Deadline,
    /// The rounds for which it has looked without a break.
    readings: u32,
    sight: Sight,
    /// Until when that holds.
    until: Deadline,
}

/// The writes of one value to an output.
struct Tries {
    value: f32,
    made: u32,
    last_at: Deadline,
}

/// What is known of whether the heartbeat register keeps what is written.
#[derive(Clone, Copy, PartialEq)]
enum Register {
    Untested,
    /// It does for as long as it reads as this.
    Given(Beat),
    /// It has read as no gateway writes it.
    Overwritten,
}

/// Who writes the device.
#[derive(Clone, Copy, PartialEq)]
enum Sight {
    Unclear,
    /// The heartbeat reads as this link left it.
    OnlyUs,
    Nobody,
    Stranger,
    /// There is no telling, but its watchdog brings it to rest if nobody does.
    LeftToTheWatchdog,
}

impl Watch {
    fn new() -> Self {
        Self {
            found: BTreeMap::new(),
            tries: BTreeMap::new(),
            pulse: Pulse::default(),
            ignored_reads: 0,
            is_blind: true,
            register: Register::Untested,
            first_read_at: None,
            looked_at: moment(),
            readings: 0,
            sight: Sight::Unclear,
            until: moment(),
        }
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
        match watch {
            Some(watch) if !self.keeps_away() => watch.sight,
            _ => Sight::Unclear,
        }
    }

    /// Whether it may feed the watchdog, and keep any output in its safe state.
    pub(super) fn has_the_device(&self) -> bool {
        self.watch.is_none() && self.is_confirmed() || self.sight() == Sight::OnlyUs
    }

    /// Whether it may write this output with no command.
    pub(super) fn may_retreat(&self, position: usize) -> bool {
        self.is_confirmed()
            || self.sight() == Sight::OnlyUs
            || self.sight() == Sight::Nobody && self.needs_a_try(position, self.is_blind())
    }

    fn is_blind(&self) -> bool {
        self.watch.as_ref().is_some_and(|watch| watch.is_blind)
    }

    fn needs_a_try(&self, at: usize, is_blind: bool) -> bool {
        let ordered = || self.mailbox.orders().retreats.get(&at).map(|it| it.value);
        let wanted = self.owed.get(&at).copied().or_else(ordered);
        let Some((watch, wanted)) = self.watch.as_ref().zip(wanted) else { return false };
        if watch.found.get(&at).is_some_and(|&it| self.knowledge.explains(at, wanted, it)) {
            return false;
        }
        if is_blind && watch.first_read_at.is_some_and(|at| since(at) > self.blind_for()) {
            return false;
        }
        let Some(tries) = watch.tries.get(&at).filter(|it| it.value == wanted) else { return true };
        let doublings = if is_blind { tries.made - 1 } else { 0 };
        let cycles = FIRST_PAUSE_CYCLES.saturating_mul(2_u32.saturating_pow(doublings));
        since(tries.last_at) >= self.timing.cycle * cycles
    }

    /// However long the hold, the safe state that follows it must be in time.
    fn blind_for(&self) -> Duration {
        (self.timing.hold * BLIND_FOR_HOLDS).min(LONGEST_BLIND).max(self.timing.hold * 2)
    }

    /// Whether the device is to hear nothing at all. Even reads may feed a watchdog, or take its only connection.
    pub(super) fn keeps_away(&self) -> bool {
        let has_left = |it: &Watch| matches!(it.sight, Sight::Stranger | Sight::LeftToTheWatchdog);
        self.mailbox.orders().warrant == Warrant::None
            || self.watch.as_ref().is_some_and(has_left) && !self.is_confirmed()
    }

    pub(super) async fn step_away(&mut self, connection: &mut Connection) {
        let why = match &self.watch {
            Some(watch) if watch.sight == Sight::LeftToTheWatchdog => {
                "has no heartbeat that could show another writer, and is left to its watchdog"
            }
            _ => "may have another writer, and is left alone",
        };
        tracing::error!("device {} {why} until the copies confirm this gateway", self.device.name);
        connection.close().await;
        self.knowledge.doubt();
        self.lose_the_readings();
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
        let answer = match self.device.heartbeat {
            Some(address) if ignored_reads < MOST_IGNORED_READS => {
                self.read_the_heartbeat(connection, address).await
            }
            _ => None,
        };
        let (word, enough) = (answer.and_then(Result::ok), self.readings_needed());
        let may_have_a_successor = !self.has_just_been_commanded();
        // The last may have landed unanswered, and the device may be slow to show those before it.
        let unshown_beats = SHOWN_WITHIN.div_duration_f64(self.timing.cycle) as u32 + 2;
        let watch = self.watch.as_mut().expect("it has begun");
        watch.ignored_reads = if answer.is_some() { 0 } else { ignored_reads.saturating_add(1) };
        let beat = word.and_then(Beat::of);
        if word.is_some() && beat.is_none() {
            watch.register = Register::Overwritten;
        }
        watch.is_blind = beat.is_none_or(|beat| watch.register != Register::Given(beat));
        if left_until(watch.until).is_zero() {
            watch.readings = 0;
        }
        watch.readings = watch.readings.saturating_add(1);
        // A stranger's sequence passes ours, but has been seen on its way.
        let is_ours = self.last_beat_taken.is_some()
            && beat.is_some_and(|beat| u32::from(self.beat.steps_since(beat)) <= unshown_beats);
        if is_ours {
            watch.pulse = Pulse::default();
        } else {
            watch.pulse.note(word, since(watch.looked_at), enough);
            if word.is_some() {
                self.last_beat_taken = None;
            }
        }
        (watch.looked_at, watch.until) = (moment(), deadline_in(self.timing.hold));
        // A device that is only out of reach has had no chance to show its heartbeat.
        let has_none_to_read = self.device.heartbeat.is_none()
            || answer
                .is_some_and(|it| it.is_err_and(|code| code != ExceptionCode::ServerDeviceBusy))
            || ignored_reads >= MOST_IGNORED_READS && self.reach != Reach::Silent;
        // A successor's next beat may have yet to show. A watchdog makes it safe to wait for that.
        let awaits_a_beat = may_have_a_successor
            && self.device.watchdog.is_some()
            && beat.is_some()
            && watch.register == Register::Untested
            && !watch.pulse.has_stood_still(1);
        watch.sight = if is_ours {
            Sight::OnlyUs
        } else if watch.pulse.is_a_gateways() {
            Sight::Stranger
        } else if has_none_to_read && may_have_a_successor && self.device.watchdog.is_some() {
            Sight::LeftToTheWatchdog
        } else if watch.readings >= enough && !watch.pulse.may_be_a_gateways() && !awaits_a_beat {
            Sight::Nobody
        } else {
            Sight::Unclear
        };
        if watch.sight == Sight::Nobody && watch.register == Register::Untested && beat.is_some() {
            self.test_the_heartbeat(connection).await;
        }
    }

    /// That feeds the watchdog once, so it is put off until a write waits for it.
    async fn test_the_heartbeat(&mut self, connection: &mut Connection) {
        let Some(first) = self.device.heartbeat else { return };
        let waits = |at: usize| self.needs_a_try(at, false) && !self.needs_a_try(at, true);
        if !self.device.outputs.iter().any(|&(at, _)| waits(at)) {
            return;
        }
        let beat = Beat::any();
        // If that fails, the register never reads as this. The round goes on, and shows whether the device is there.
        _ = self.write_registers(connection, first, &[beat.word()], Purpose::Test).await;
        if let Some(watch) = &mut self.watch {
            watch.register = Register::Given(beat);
        }
    }

    /// Whether its last life was commanded so lately that there has been no time to replace it.
    fn has_just_been_commanded(&self) -> bool {
        match self.mailbox.orders().warrant {
            Warrant::Unconfirmed { runs_until } => !left_until(runs_until).is_zero(),
            Warrant::None | Warrant::Until(_) => false,
        }
    }

    /// So many rounds without a step show that nobody drives the device.
    fn readings_needed(&self) -> u32 {
        match self.mailbox.orders().warrant {
            _ if self.has_just_been_commanded() => 1,
            // A gateway that keeps crashing has no time for more. Any other goes on looking until its hold ends.
            Warrant::Unconfirmed { .. } => FEED_WITHIN_CYCLES + 1,
            // After a pause its safe state is due at once, and the copies must have time to speak.
            _ => (FEED_WITHIN_CYCLES + 1) * 2,
        }
    }

    /// Gives the device's own answer, if any. The round goes on without one, and shows whether the device is there.
    pub(super) async fn read_the_heartbeat(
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
        watch.first_read_at.get_or_insert_with(moment);
        for &(at, found) in readings {
            watch.found.remove(&at);
            watch.found.extend(found.map(|it| (at, it)));
        }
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
            let made = earlier.map_or(1, |it| it.made.saturating_add(1));
            watch.tries.insert(position, Tries { value, made, last_at: moment() });
        }
    }

    /// A whole round has gone unanswered. That explains an ignored read, and the device may have lost power, and its last write.
    pub(super) fn note_absence(&mut self) {
        let Some(watch) = &mut self.watch else { return };
        watch.ignored_reads = 0;
        watch.tries.clear();
    }

    /// The device may have been out of reach for long enough to change hands.
    pub(super) fn lose_sight(&mut self) {
        for watch in self.watch.iter_mut() {
            watch.until = moment();
        }
    }
}
