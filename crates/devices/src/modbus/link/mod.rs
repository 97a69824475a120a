//! The task that serves one device.
//!
//! It makes one *round* for each scan: a poll and a heartbeat, and a read-back if the outputs are in
//! doubt. Between rounds it writes commands. A retreat, which is the end of a dose or a move to the
//! safe state, goes before everything else. While one cannot be delivered the device hears nothing
//! that could feed its watchdog, so that the watchdog does what the gateway could not.

mod access;
mod paired;
mod polling;
mod requests;
mod resets;
mod silence;
mod succession;
mod writing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, bail};
use baton_model::modbus::Device;
use baton_model::{Actuator, Deadline, DeviceFault, SHOWN_WITHIN, Timing};
use baton_os::clock::{deadline_in, left_until, moment, since};

use super::by_position::ByPosition;
use super::connection::{Connection, is_from_bridge};
use super::heartbeat::Beat;
use super::knowledge::Knowledge;
use super::mailbox::{Mailbox, Output, Report, Round};
use super::refusals::Refusals;
use super::{STARVE_FOR_HOLDS, channels};

/// A poll is timed to end this long before the scan that wants it.
const POLL_MARGIN: Duration = Duration::from_millis(10);

/// How far the device's outputs are in the link's hands.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// They have been read back since the last failure.
    Good,
    /// A good connection has failed. One lost request is no loss of the device, if the next one works.
    Retrying,
    /// It answers, but will not finish a read-back, or take its heartbeat or a retreat.
    Refusing,
    Silent,
}

pub struct Link {
    device: Arc<Device>,
    timing: Timing,
    mailbox: Arc<Mailbox>,
    knowledge: Knowledge,
    refusals: Refusals,
    reach: Reach,
    /// That for which it last made a round, and how long its poll took.
    polled_for: Round,
    poll_took: Duration,
    /// For each request for inputs: when its last answer was asked for, if that is good.
    asked_at: Vec<Option<Deadline>>,
    /// When the last round began.
    round_at: Deadline,
    beat: Beat,
    last_beat_taken: Option<Beat>,
    /// Present while its gateway is not confirmed.
    watch: Option<silence::Watch>,
    /// By position: where an output is put when nobody controls it.
    fallbacks: BTreeMap<usize, f32>,
    /// The positions of those that take actions.
    dosed: Vec<usize>,
    /// The retreats that the device has yet to take, and the number of the last that was ordered.
    owed: BTreeMap<usize, f32>,
    last_retreat: u64,
    /// When a round last failed to deliver them, having tried a read-back first.
    starving_since: Option<Deadline>,
    has_commanded: bool,
    /// When the device last took a write of outputs, and how many commands it has been given.
    written_at: Deadline,
    commands: usize,
    /// Until when the device may show its outputs as they were before the last writes of an earlier life.
    may_lag_until: Option<Deadline>,
    /// Whether each output has yet to be read in this survey, and `commands` at its last step.
    unread: ByPosition<bool>,
    surveyed_after: usize,
    /// Since when every command has come too late in its lease, and whether that is now a fault.
    dropping_since: Option<Deadline>,
    misses_commands: bool,
    voided: Option<writing::Voided>,
    /// Since when the device has answered, with none of its outputs controlled.
    uncontrolled_since: Option<Deadline>,
    /// Whether it has told that the device is out of reach.
    is_down: bool,
    /// Whether only its bridge answered in the last round.
    is_cut_off: bool,
    pair: paired::Memory,
}

impl Link {
    /// `actuators` are all the gateway's, by position, with where a stop leaves each. Loops move those that are `modulated`.
    pub fn new(
        device: Arc<Device>,
        (actuators, stops): (&[Actuator], &[f32]),
        modulated: &BTreeSet<usize>,
        (timing, longest_pause): (Timing, Duration),
        mailbox: Arc<Mailbox>,
    ) -> Self {
        let positions = device.outputs.iter().map(|&(position, _)| position);
        Self {
            knowledge: Knowledge::new(&device, (actuators, stops), modulated, longest_pause),
            refusals: Refusals::new(device.name.clone()),
            reach: Reach::Silent,
            polled_for: Round::default(),
            poll_took: Duration::ZERO,
            asked_at: vec![None; mailbox.inputs.len()],
            round_at: moment(),
            beat: Beat::any(),
            last_beat_taken: None,
            watch: None,
            fallbacks: (positions.clone())
                .filter_map(|at| Some((at, actuators[at].fallback()?)))
                .collect(),
            dosed: positions.filter(|&at| actuators[at].actions).collect(),
            owed: BTreeMap::new(),
            last_retreat: 0,
            starving_since: None,
            has_commanded: false,
            written_at: moment(),
            commands: 0,
            may_lag_until: Some(deadline_in(SHOWN_WITHIN)),
            unread: ByPosition::default(),
            surveyed_after: 0,
            dropping_since: None,
            misses_commands: false,
            voided: None,
            uncontrolled_since: None,
            is_down: false,
            is_cut_off: false,
            pair: paired::Memory::default(),
            device,
            timing,
            mailbox,
        }
    }

    /// Each try takes a scan, the first too: a gateway that never scans must not feed a watchdog.
    pub async fn run(mut self, mut connection: Connection) {
        let mut tried_for = Round::default();
        loop {
            while (self.mailbox.orders().round() == tried_for || self.keeps_away())
                && !self.mailbox.is_relieved()
            {
                self.await_news(&mut connection, None, None).await;
            }
            if self.mailbox.is_relieved() {
                let Some(heir) = self.mailbox.take_heir() else { return };
                (self, connection) = self.give_way(connection, heir);
                tried_for = Round::default();
                continue;
            }
            tried_for = self.mailbox.orders().round();
            self.polled_for = tried_for;
            if let Err(error) = self.serve(&mut connection).await {
                self.note_failure(&error, std::mem::take(&mut connection.has_answered));
                // A gateway that has been called puts off its scan until the second try has ended.
                if self.pair.call != self.polled_for.call {
                    tried_for = Round::default();
                }
            }
            if self.keeps_away() {
                self.step_away(&mut connection).await;
            }
        }
    }

    /// Returns once a revision has relieved it, or it is to keep away.
    async fn serve(&mut self, connection: &mut Connection) -> Result<()> {
        if !self.leaves_the_device_alone() {
            connection.open().await.inspect_err(|_| self.lose_sight())?;
        }
        while !self.mailbox.is_relieved() && !self.keeps_away() {
            (self.polled_for, self.round_at) = (self.mailbox.orders().round(), moment());
            connection.has_answered = false;
            self.make_round(connection).await?;
            self.is_cut_off = connection.is_unreached();
            self.end_round(connection.has_answered);
            self.write_until_a_round_is_due(connection).await?;
        }
        Ok(())
    }

    async fn make_round(&mut self, connection: &mut Connection) -> Result<()> {
        self.take_retreats();
        self.pair.is_returning |= self.pair.has_left;
        self.pair.has_left = self.leaves_the_device_alone();
        if self.is_out_of_turn() || self.pair.has_left {
            return self.make_round_out_of_turn(connection).await;
        }
        self.look_for_another_writer(connection).await;
        if self.keeps_away() {
            return Ok(());
        }
        if self.knowledge.is_sure() {
            self.poll(connection).await?;
            self.look_for_an_earlier_lifes_writes(connection).await?;
            if !std::mem::take(&mut self.has_commanded) {
                self.tend_outputs(connection).await?;
            }
            return self.feed(connection).await;
        }
        let is_back = self.regain(connection).await?;
        // The failure has broken off a command, or the read-back has voided it.
        self.pair.cut_short += u64::from(is_back && self.reach == Reach::Retrying);
        self.reach = if is_back { Reach::Good } else { Reach::Refusing };
        Ok(())
    }

    /// Learns where the outputs stand, and returns whether that can be relied on from now.
    async fn regain(&mut self, connection: &mut Connection) -> Result<bool> {
        // Reads feed some watchdogs, and the read-back may be the very request that fails.
        self.starving_since.take_if(|began| since(*began) > self.timing.hold * STARVE_FOR_HOLDS);
        if self.starving_since.is_some() && !self.write_owed_blindly(connection).await? {
            return Ok(false);
        }
        if let Err(error) = self.read_back(connection).await {
            // Its sensors are worth having, unless reading them would feed a watchdog that should starve.
            if self.refusals.is_unreadable && self.owed.is_empty() {
                self.poll(connection).await?;
            }
            return Err(error);
        }
        if !self.write_owed(connection).await? {
            return Ok(false);
        }
        self.poll(connection).await?;
        if !self.write_owed(connection).await? {
            return Ok(false);
        }
        self.feed(connection).await?;
        // A watchdog that was already hungry may have tripped between the read-back and that feed.
        if !self.knowledge.is_unbroken() && self.knowledge.is_fed() {
            self.read_back(connection).await?;
        }
        Ok(self.knowledge.end_read_back())
    }

    async fn write_until_a_round_is_due(&mut self, connection: &mut Connection) -> Result<()> {
        loop {
            self.write_retreats(connection).await?;
            self.write_command(connection).await?;
            self.look_at_a_dose(connection).await?;
            self.survey(connection).await?;
            let lead = self.poll_took * 3 / 2 + POLL_MARGIN;
            let next = self.mailbox.orders().round();
            let scan = next.scan.filter(|&it| Some(it) != self.polled_for.scan);
            let is_sure = self.knowledge.is_sure();
            let round = scan.map(|scan| match self.device.poll {
                Some(poll) => poll.saturating_sub(since(self.round_at)),
                None if is_sure => left_until(scan).saturating_sub(lead),
                None => Duration::ZERO,
            });
            if round.is_some_and(|wait| wait.is_zero())
                || next.call != self.polled_for.call
                || self.mailbox.is_relieved()
            {
                return Ok(());
            }
            let looks = self.knowledge.looks_due().filter(|_| is_sure).map(|(_, wait)| wait);
            let wait = looks.chain(round).min();
            // The next scan has yet to be announced. That need not wake the link, which knows when to expect it.
            let expected = match next.scan {
                Some(last) if round.is_none() && is_sure && self.device.poll.is_none() => {
                    left_until(last.later_by(self.timing.cycle)).saturating_sub(lead)
                }
                _ => Duration::ZERO,
            };
            self.await_news(connection, wait, (!expected.is_zero()).then_some(expected)).await;
        }
    }

    /// Waits for so long at most. A drive thread that hangs sends none, so a pair's link hangs up by its own timer.
    /// If it waits only until a round is `expected`, a command will probably come first.
    async fn await_news(
        &mut self,
        connection: &mut Connection,
        longest: Option<Duration>,
        expected: Option<Duration>,
    ) {
        let kept_for = self.keeps_the_only_connection_for();
        if self.leaves_the_device_alone() && !self.pair.has_left {
            self.leave_the_device(connection).await;
            return self.report();
        }
        let longest = longest.into_iter().chain(kept_for).min();
        let sleep = async {
            match (longest, expected) {
                (Some(wait), _) => connection.timer.sleep(wait.min(expected.unwrap_or(wait))).await,
                (None, Some(wait)) => connection.timer.time_out(wait).await,
                (None, None) => std::future::pending().await,
            }
        };
        self.mailbox.keeps_time.store(expected.is_some(), SeqCst);
        tokio::select! {
            biased;
            () = self.mailbox.news.notified() => {}
            () = sleep => {}
        }
        self.mailbox.keeps_time.store(false, SeqCst);
    }

    /// The first read-back may not have shown them yet, and control would then undo them.
    async fn look_for_an_earlier_lifes_writes(
        &mut self,
        connection: &mut Connection,
    ) -> Result<()> {
        if self.commands != 0 {
            return Ok(());
        }
        let Some(until) = self.may_lag_until else { return Ok(()) };
        self.may_lag_until.take_if(|_| left_until(until).is_zero());
        let stands = |&(at, found): &(usize, Option<f32>), knowledge: &Knowledge| {
            found.is_none_or(|found| knowledge.stands_as_put(at, found))
        };
        let mut found = self.read_outputs(connection).await?;
        found.retain(|(at, _)| !self.mailbox.orders().retreats.contains_key(at));
        if !found.iter().all(|it| stands(it, &self.knowledge)) {
            self.knowledge.doubt();
        }
        Ok(())
    }

    async fn read_back(&mut self, connection: &mut Connection) -> Result<()> {
        let began = self.knowledge.begin_read_back();
        if self.is_kept_sure_by_reads() {
            // The first read shows whatever a watchdog had done by then.
            self.knowledge.note_fed(began);
        }
        let found = self.read_outputs(connection).await?;
        self.knowledge.note_read_back(&found, began);
        let is_there =
            |at, value| self.knowledge.value(at) == Some(value) && !self.knowledge.is_astray(at);
        self.owed.retain(|&position, value| !is_there(position, *value));
        self.report();
        Ok(())
    }

    async fn read_outputs(
        &mut self,
        connection: &mut Connection,
    ) -> Result<Vec<(usize, Option<f32>)>> {
        let device = self.device.clone();
        let (mut found, began) = (Vec::new(), moment());
        self.refusals.is_unreadable = false;
        for block in channels::outputs(&device) {
            let answer = self.read(connection, &block).await?;
            match &answer {
                Ok(words) => found.extend(self.positions(&block, words)),
                Err(why) => {
                    self.knowledge.doubt();
                    self.refusals.is_unreadable = !is_from_bridge(&answer);
                    bail!("it will not read back {block}: {why}");
                }
            }
            self.feed_if_due(connection).await?;
        }
        self.pair.outputs_read_at = Some(began);
        self.weigh_the_outputs(&found);
        Ok(found)
    }

    fn note_failure(&mut self, error: &anyhow::Error, has_answered: bool) {
        self.knowledge.doubt();
        self.reach = match self.reach {
            Reach::Good => Reach::Retrying,
            _ if self.refusals.is_unreadable && has_answered => Reach::Refusing,
            _ => Reach::Silent,
        };
        if self.reach == Reach::Silent && !has_answered {
            self.note_absence();
            self.lose_the_readings();
        }
        if !std::mem::replace(&mut self.is_down, true) {
            let Device { name, address, .. } = &*self.device;
            tracing::error!("device {name} at {address} is out of reach: {error:#}");
        }
        self.take_retreats();
        self.end_round(has_answered);
        if self.pairing().is_some() {
            // The read-back would void it, and the holder waits to hear that it has settled.
            drop(self.mailbox.take_command());
        }
    }

    fn end_round(&mut self, has_answered: bool) {
        self.is_cut_off &= !has_answered;
        // One whose every write fails is back after each read-back, which is no news.
        if self.is_down && self.reach == Reach::Good && self.lost().is_empty() {
            self.is_down = false;
            tracing::info!("device {} is in reach", self.device.name);
        }
        let is_stuck = !self.due().is_empty() && self.reach != Reach::Good;
        self.starving_since = is_stuck.then(|| self.starving_since.unwrap_or_else(moment));
        let answers = has_answered || self.reach == Reach::Good;
        let is_uncontrolled = answers && self.lost().len() == self.device.outputs.len();
        self.uncontrolled_since =
            is_uncontrolled.then(|| self.uncontrolled_since.unwrap_or_else(moment));
        if self.uncontrolled_since.take_if(|began| since(*began) >= self.timing.hold).is_some() {
            self.stand_in_for_the_watchdog();
        }
        if self.reach != Reach::Retrying {
            self.pair.call = self.polled_for.call;
        }
        (self.pair.has_just_failed, self.pair.is_new, self.pair.is_returning) =
            (false, false, false);
        self.report();
    }

    fn lost(&self) -> BTreeSet<usize> {
        let is_reached = matches!(self.reach, Reach::Good | Reach::Retrying)
            && !self.misses_commands
            && !self.is_called_in_vain();
        if is_reached && !self.refusals.has_failed_writes() && !self.knowledge.ignores_any_stop() {
            return BTreeSet::new();
        }
        let outputs = self.device.outputs.iter();
        let lost = outputs.filter(|(at, channel)| {
            !is_reached || self.refusals.is_refused(channel) || self.knowledge.ignores_its_stop(*at)
        });
        lost.map(|&(position, _)| position).collect()
    }

    fn fault(&self) -> Option<DeviceFault> {
        match self.reach {
            Reach::Silent => Some(DeviceFault::Silent),
            _ if self.is_cut_off => Some(DeviceFault::Silent),
            Reach::Refusing => self.refusals.fault().or(Some(DeviceFault::Silent)),
            _ if self.misses_commands => Some(DeviceFault::MissesCommands),
            _ if self.knowledge.ignores_any_stop() => Some(DeviceFault::RefusesWrites),
            _ => self.knowledge.stuck.fault().or(self.refusals.fault()),
        }
    }

    fn report(&self) {
        let (before, outputs) = (self.mailbox.report(), self.knowledge.outputs.clone());
        let told = |output: &Output| (output.last_move, output.is_stopping);
        let has_moved = |&at: &usize| before.outputs.get(at).map(told) != outputs.get(at).map(told);
        let concerns_a_dose = self.dosed.iter().any(has_moved);
        let (read_backs, lost, fault) = (self.knowledge.read_backs, self.lost(), self.fault());
        let paired::Memory {
            call, outputs_read_at, command_takes, cut_short, has_just_failed, ..
        } = self.pair;
        let is_reached = matches!(self.reach, Reach::Good | Reach::Refusing)
            && !self.is_cut_off
            && !has_just_failed;
        let access = self.pairing().map_or(before.access, |it| self.access(it, is_reached, &lost));
        let concerns_the_pair = self.pairing().is_some()
            && (is_reached, call, access) != (before.is_reached, before.call, before.access);
        self.mailbox.file(Report {
            read_backs,
            outputs,
            is_inherited: self.has_inherited_the_outputs(),
            lost,
            fault,
            is_reached,
            access,
            keeps_a_partner_out: is_reached
                && self.device.has_one_connection
                && !self.pair.has_left,
            call,
            outputs_read_at,
            command_takes,
            cut_short,
        });
        // The gateway times a dose from its opening, and gives its verdict at its closing.
        if concerns_a_dose || concerns_the_pair {
            self.mailbox.wake_drive_thread();
        }
    }
}
