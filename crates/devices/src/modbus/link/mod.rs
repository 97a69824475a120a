//! The task that serves one device.
//!
//! It makes one *round* for each scan: a poll and a heartbeat, and a read-back if the outputs are in
//! doubt. Between rounds it writes commands. A retreat, which is the end of a dose or a move to the
//! safe state, goes before everything else. While one cannot be delivered the device hears nothing
//! that could feed its watchdog, so that the watchdog does what the gateway could not.

mod requests;
mod writing;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_model::modbus::Device;
use baton_model::{Actuator, Deadline, DeviceFault, PointId, Timing};
use baton_os::clock::{left_until, moment, since};
use baton_os::threads::{Timer, Wakeups};

use super::channels::{self, Block};
use super::connection::Connection;
use super::knowledge::Knowledge;
use super::mailbox::{Mailbox, Output, Readings, Report};
use super::refusals::Refusals;

/// A poll is timed to end this long before the scan that wants it.
const POLL_MARGIN: Duration = Duration::from_millis(10);
/// Each round feeds the watchdog. A device so slow that this many cycles pass is fed in between.
const FEED_WITHIN_CYCLES: u32 = 2;
/// For how many times `hold_ms` a watchdog is left to starve, which is ample for one of about `hold_ms`.
const STARVE_FOR_HOLDS: u32 = 2;

/// How far the device's outputs are in the link's hands.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// They have been read back on this connection.
    Good,
    /// A good connection has failed. One lost request is no loss of the device, if the next one works.
    Retrying,
    /// It answers, but will not take its heartbeat or a retreat.
    Refusing,
    Silent,
}

pub struct Link {
    device: Arc<Device>,
    timing: Timing,
    mailbox: Arc<Mailbox>,
    waker: Wakeups,
    timer: Timer,
    knowledge: Knowledge,
    refusals: Refusals,
    reach: Reach,
    /// The scan for which it last made a round, and how long its poll took.
    polled_for: Option<Deadline>,
    poll_took: Duration,
    beat: u16,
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
    /// The outputs that have yet to be read in this survey, and `commands` at its last step.
    unread: BTreeSet<usize>,
    surveyed_after: usize,
    /// Since when every command has come too late in its lease, and whether that is now a fault.
    dropping_since: Option<Deadline>,
    misses_commands: bool,
    voided: Option<writing::Voided>,
    /// Since when the device has answered, with none of its outputs controlled.
    uncontrolled_since: Option<Deadline>,
    /// Whether it has told that the device is out of reach.
    is_down: bool,
}

impl Link {
    /// `actuators` are all the gateway's, by position. Loops move those that are `modulated`.
    pub fn new(
        device: Arc<Device>,
        actuators: &[Actuator],
        modulated: &BTreeSet<usize>,
        timing: Timing,
        mailbox: Arc<Mailbox>,
    ) -> io::Result<Self> {
        let positions = device.outputs.iter().map(|&(position, _)| position);
        let feed_within = timing.cycle * FEED_WITHIN_CYCLES;
        Ok(Self {
            waker: Wakeups::new(mailbox.link_waker.clone())?,
            timer: Timer::new()?,
            knowledge: Knowledge::new(&device, actuators, modulated, feed_within),
            refusals: Refusals::new(device.name.clone()),
            reach: Reach::Silent,
            polled_for: None,
            poll_took: Duration::ZERO,
            beat: 0,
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
            unread: BTreeSet::new(),
            surveyed_after: 0,
            dropping_since: None,
            misses_commands: false,
            voided: None,
            uncontrolled_since: None,
            is_down: false,
            device,
            timing,
            mailbox,
        })
    }

    /// It connects again after any failure, since a late answer would be taken for the next one's.
    /// Each try takes a scan, the first too: a gateway that never scans must not feed a watchdog.
    pub async fn run(mut self) {
        let mut tried_for = None;
        loop {
            while self.mailbox.orders().next_scan == tried_for {
                self.waker.wait().await;
            }
            tried_for = self.mailbox.orders().next_scan;
            match Connection::open(&self.device).await {
                Ok(mut connection) => {
                    let Err(error) = self.serve(&mut connection).await;
                    self.note_failure(&error, connection.has_answered);
                }
                Err(error) => self.note_failure(&error, false),
            }
        }
    }

    async fn serve(&mut self, connection: &mut Connection) -> Result<Infallible> {
        loop {
            self.polled_for = self.mailbox.orders().next_scan;
            connection.has_answered = false;
            self.make_round(connection).await?;
            self.end_round(connection.has_answered);
            self.write_until_a_round_is_due(connection).await?;
        }
    }

    async fn make_round(&mut self, connection: &mut Connection) -> Result<()> {
        self.take_retreats();
        if self.knowledge.is_sure() {
            self.poll(connection).await?;
            if !std::mem::take(&mut self.has_commanded) {
                self.tend_outputs(connection).await?;
            }
            return self.feed(connection).await;
        }
        let is_back = self.regain(connection).await?;
        self.reach = if is_back { Reach::Good } else { Reach::Refusing };
        if is_back && std::mem::take(&mut self.is_down) {
            tracing::info!("device {} is in reach", self.device.name);
        }
        Ok(())
    }

    /// Learns where the outputs stand, and returns whether that can be relied on from now.
    async fn regain(&mut self, connection: &mut Connection) -> Result<bool> {
        // Reads feed some watchdogs, and the read-back may be the very request that fails.
        self.starving_since.take_if(|began| since(*began) > self.timing.hold * STARVE_FOR_HOLDS);
        if self.starving_since.is_some() && !self.write_owed_blindly(connection).await? {
            return Ok(false);
        }
        self.read_back(connection).await?;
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
            let scan = self.mailbox.orders().next_scan.filter(|&it| Some(it) != self.polled_for);
            let round = scan.map(|scan| left_until(scan).saturating_sub(lead));
            let is_sure = self.knowledge.is_sure();
            if round.is_some_and(|wait| wait.is_zero() || !is_sure) {
                return Ok(());
            }
            let looks = self.knowledge.looks_due().filter(|_| is_sure).map(|(_, wait)| wait);
            match looks.chain(round).min() {
                Some(wait) => tokio::select! {
                    () = self.waker.wait() => {}
                    () = self.timer.sleep(wait) => {}
                },
                None => self.waker.wait().await,
            }
        }
    }

    async fn read_back(&mut self, connection: &mut Connection) -> Result<()> {
        let (device, began) = (self.device.clone(), self.knowledge.begin_read_back());
        if device.heartbeat.is_none() {
            // The first read feeds it, and shows whatever it had done by then.
            self.knowledge.note_fed(began);
        }
        let mut found = Vec::new();
        for block in channels::blocks(&device.outputs) {
            let words = self.read(connection, &block).await?;
            let words = words.with_context(|| format!("it will not read back {block}"))?;
            found.extend(block.decode_outputs(&words));
            self.feed_if_due(connection).await?;
        }
        self.knowledge.note_read_back(&found, began);
        self.owed.retain(|&position, value| self.knowledge.value(position) != Some(*value));
        self.report();
        Ok(())
    }

    async fn poll(&mut self, connection: &mut Connection) -> Result<()> {
        let (device, began) = (self.device.clone(), moment());
        for (at, block) in channels::blocks(&device.inputs).enumerate() {
            self.feed_if_due(connection).await?;
            self.read_inputs(connection, at, &block).await?;
            // A dose is timed, so neither of its writes waits for the rest of a slow poll.
            self.write_retreats(connection).await?;
            if self.command_moves_a_dose() {
                self.write_command(connection).await?;
            }
            self.look_at_a_dose(connection).await?;
        }
        self.poll_took = since(began);
        Ok(())
    }

    async fn read_inputs(
        &mut self,
        connection: &mut Connection,
        at: usize,
        block: &Block<'_, PointId>,
    ) -> Result<()> {
        let asked_at = moment();
        let answer = self.read(connection, block).await?;
        self.refusals.note_read(block, &answer);
        let values = answer.ok().map(|it| block.decode(&it).map(channels::checked).collect());
        let readings = values.map(|values| Arc::new(Readings { values, asked_at }));
        self.mailbox.readings[at].store(readings);
        Ok(())
    }

    /// Keeps a command of many requests from letting the sensors go bad.
    async fn renew_the_oldest_readings(&mut self, connection: &mut Connection) -> Result<()> {
        let device = self.device.clone();
        let age =
            |at: usize| self.mailbox.readings[at].load().as_ref().map(|it| since(it.asked_at));
        let oldest = channels::blocks(&device.inputs).enumerate().max_by_key(|&(at, _)| age(at));
        match oldest.filter(|&(at, _)| age(at) > Some(self.timing.cycle)) {
            Some((at, block)) => self.read_inputs(connection, at, &block).await,
            None => Ok(()),
        }
    }

    fn note_failure(&mut self, error: &anyhow::Error, has_answered: bool) {
        self.knowledge.doubt();
        self.reach = if self.reach == Reach::Good { Reach::Retrying } else { Reach::Silent };
        if self.reach == Reach::Silent && !has_answered {
            self.mailbox.readings.iter().for_each(|readings| readings.store(None));
        }
        if !std::mem::replace(&mut self.is_down, true) {
            let Device { name, address, .. } = &*self.device;
            tracing::error!("device {name} at {address} is out of reach: {error:#}");
        }
        self.take_retreats();
        self.end_round(has_answered);
    }

    fn end_round(&mut self, has_answered: bool) {
        let is_stuck = !self.owed.is_empty() && self.reach != Reach::Good;
        self.starving_since = is_stuck.then(|| self.starving_since.unwrap_or_else(moment));
        let answers = has_answered || self.reach == Reach::Good;
        let is_uncontrolled = answers && self.lost().len() == self.device.outputs.len();
        self.uncontrolled_since =
            is_uncontrolled.then(|| self.uncontrolled_since.unwrap_or_else(moment));
        if self.uncontrolled_since.take_if(|began| since(*began) >= self.timing.hold).is_some() {
            self.stand_in_for_the_watchdog();
        }
        self.report();
    }

    fn lost(&self) -> Vec<usize> {
        let is_reached =
            matches!(self.reach, Reach::Good | Reach::Retrying) && !self.misses_commands;
        let outputs = self.device.outputs.iter();
        let lost = outputs.filter(|(at, channel)| {
            !is_reached || self.refusals.is_refused(channel) || self.knowledge.ignores_its_stop(*at)
        });
        lost.map(|&(position, _)| position).collect()
    }

    fn fault(&self) -> Option<DeviceFault> {
        let is_ignored = |&(at, _): &(usize, _)| self.knowledge.ignores_its_stop(at);
        match self.reach {
            Reach::Silent => Some(DeviceFault::Silent),
            Reach::Refusing => self.refusals.fault().or(Some(DeviceFault::Silent)),
            _ if self.misses_commands => Some(DeviceFault::MissesCommands),
            _ if self.device.outputs.iter().any(is_ignored) => Some(DeviceFault::RefusesWrites),
            _ if self.knowledge.stuck.any() => Some(DeviceFault::RefusesWrites),
            _ => self.refusals.fault(),
        }
    }

    fn report(&self) {
        let (before, outputs) = (self.mailbox.report(), self.knowledge.outputs.clone());
        let told = |output: &Output| (output.last_move, output.is_stopping);
        let has_moved = |at| before.outputs.get(at).map(told) != outputs.get(at).map(told);
        let concerns_a_dose = self.dosed.iter().any(has_moved);
        let (read_backs, lost, fault) = (self.knowledge.read_backs, self.lost(), self.fault());
        self.mailbox.file(Report { read_backs, outputs, lost, fault });
        // The gateway times a dose from its opening, and gives its verdict at its closing.
        if concerns_a_dose {
            self.mailbox.wake_drive_thread();
        }
    }
}
