//! Outputs that an earlier map had, and this one has not.
//!
//! Nothing would ever move them again, and the heartbeat keeps their device's watchdog quiet. So
//! each is given its safe value once, which takes no lease. A paired gateway does need a command's permit:
//! out of its turn, a revision that it has not heard of may have given the output back to its partner.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use arc_swap::ArcSwap;
use baton_model::modbus::{Channel, Device, Format, Manners, Place, Table};
use baton_model::{DeviceFault, GatewayId, Line, Timing, words};
use baton_os::clock::{left_until, moment, since};
use serde::{Deserialize, Serialize};
use tokio_modbus::ExceptionCode::{IllegalDataAddress, IllegalFunction};

use super::channels::Block;
use super::connection::Connection;
use super::mailbox::Mailbox;
use super::server::Answer;

/// A device that has left the map gets no heartbeat, so its watchdog has tripped after this many times `hold_ms`.
const TRY_FOR_HOLDS: u32 = 2;

/// All that it takes to leave a device's outputs safe, in a form that outlasts the line's file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrivenDevice {
    name: String,
    pub(super) address: Place,
    #[serde(default)]
    second_address: Option<IpAddr>,
    pub(super) unit_id: u8,
    #[serde(default)]
    turn: Option<u16>,
    #[serde(default)]
    lap: u16,
    network: Option<String>,
    timeout: Duration,
    manners: Manners,
    outputs: Vec<DrivenOutput>,
    /// The number of the revision that had them.
    #[serde(default)]
    pub revision: u64,
    /// The digest of the revision under which they were given up, and left to a person.
    #[serde(default)]
    pub abandoned_under: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DrivenOutput {
    actuator: String,
    table: Table,
    address: u16,
    safe_words: Vec<u16>,
    #[serde(default)]
    seen: Seen,
}

/// What a gateway has seen of an output, in all its lives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seen {
    /// Its device has never shown it, so its address may be a mistake.
    Never,
    /// It may be on.
    #[default]
    InUse,
}

/// The devices whose outputs a gateway drives.
pub fn driven_devices(line: &Line, gateway: GatewayId) -> Vec<DrivenDevice> {
    let output = |(position, channel): &(usize, Channel)| {
        let actuator = &line.actuators_of(gateway)[*position];
        let safe = actuator.when_retired();
        let (table, address) = (channel.table, channel.address);
        let safe_words = words::encode(channel, safe).collect();
        DrivenOutput {
            actuator: actuator.name.clone(),
            table,
            address,
            safe_words,
            seen: Seen::InUse,
        }
    };
    let driven = |device: &Device| DrivenDevice {
        name: device.name.clone(),
        address: device.address.clone(),
        second_address: device.second_address,
        unit_id: device.unit_id,
        turn: device.turn,
        lap: device.lap,
        network: device.network.clone(),
        timeout: device.timeout,
        manners: device.manners,
        outputs: device.outputs.iter().map(output).collect(),
        revision: line.revision.number,
        abandoned_under: None,
    };
    let devices = line.gateways[gateway.index()].devices.iter();
    devices.filter(|device| !device.outputs.is_empty()).map(driven).collect()
}

impl DrivenDevice {
    /// What the line's file called it.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Notes what has been seen of each of its actuators.
    pub fn note(&mut self, seen: &BTreeMap<String, Seen>) {
        for output in &mut self.outputs {
            output.seen = seen.get(&output.actuator).copied().unwrap_or_default();
        }
    }

    /// For each of its actuators, what an `earlier` list says of that address.
    pub fn seen_in(&self, earlier: &[Self]) -> Vec<(&str, Seen)> {
        let same =
            earlier.iter().filter(|it| (&it.address, it.unit_id) == (&self.address, self.unit_id));
        let listed = BTreeMap::from_iter(
            same.flat_map(|it| &it.outputs).map(|it| ((it.table, it.address), it)),
        );
        let seen = |output: &DrivenOutput| {
            listed.get(&(output.table, output.address)).map_or(Seen::Never, |it| it.seen)
        };
        self.outputs.iter().map(|it| (&*it.actuator, seen(it))).collect()
    }

    /// Those of its addresses that none of these devices writes, if there are any.
    pub fn without(mut self, devices: &[Device]) -> Option<Self> {
        let written = self.written_by(devices);
        self.outputs = self.outputs.iter().flat_map(|output| output.without(&written)).collect();
        (!self.outputs.is_empty()).then_some(self)
    }

    fn written_by(&self, devices: &[Device]) -> BTreeSet<(Table, u16)> {
        let ours = self.device();
        let same =
            devices.iter().filter(|it| it.address == ours.address && it.may_be_unit_of(&ours));
        same.flat_map(Device::written_addresses).collect()
    }

    fn place_of(&self, DrivenOutput { actuator, table, address, .. }: &DrivenOutput) -> String {
        format!("{table} {address} of device {}, where {actuator} was,", self.name)
    }

    /// The device, with a plain channel for each address of those outputs.
    pub fn device(&self) -> Device {
        let channels = |it: &DrivenOutput| {
            let (table, addresses) = (it.table, (it.address..=u16::MAX).take(it.safe_words.len()));
            addresses.map(move |at| Channel::new(table, at, Format::U16, [0.0, 1.0]))
        };
        Device {
            second_address: self.second_address,
            unit_id: self.unit_id,
            turn: self.turn,
            lap: self.lap,
            network: self.network.clone(),
            manners: self.manners,
            outputs: self.outputs.iter().flat_map(channels).enumerate().collect(),
            ..Device::new(&self.name, self.address.clone(), self.timeout)
        }
    }
}

impl DrivenOutput {
    fn block(&self) -> Block<'static, ()> {
        let count = self.safe_words.len() as u16;
        Block { table: self.table, first: self.address, count, channels: &[] }
    }

    /// A value of several registers may have left only some of them.
    fn without(&self, written: &BTreeSet<(Table, u16)>) -> Vec<Self> {
        let words = (self.address..=u16::MAX).zip(self.safe_words.iter().copied());
        let left: Vec<_> = words.filter(|&(at, _)| !written.contains(&(self.table, at))).collect();
        let run = |words: &[(u16, u16)]| Self {
            address: words[0].0,
            safe_words: words.iter().map(|&(_, word)| word).collect(),
            ..self.clone()
        };
        left.chunk_by(|one, next| one.0 + 1 == next.0).map(run).collect()
    }
}

/// The safe values that one device is owed, until somebody has seen it take them or has given up.
pub struct Debt {
    /// The outputs that have left the map.
    pub left: DrivenDevice,
    outcome: OnceLock<bool>,
    is_ours: AtomicBool,
}

impl Debt {
    /// Nothing is written while it is not [ours](Self::set_ours).
    pub fn new(left: DrivenDevice, is_ours: bool) -> Arc<Self> {
        let outcome = left.abandoned_under.map_or_else(OnceLock::new, |_| false.into());
        Arc::new(Self { left, outcome, is_ours: is_ours.into() })
    }

    /// Says whether this gateway is the one to write them.
    pub fn set_ours(&self, is_ours: bool) {
        self.is_ours.store(is_ours, Relaxed);
    }

    /// Whether this gateway is to write them now.
    pub fn is_due(&self) -> bool {
        self.is_ours.load(Relaxed) && self.outcome().is_none()
    }

    /// In the end, whether the device has taken them all.
    pub fn outcome(&self) -> Option<bool> {
        self.outcome.get().copied()
    }

    /// Ends it with no further write. If they are not known to be safe, it says what a person must do.
    pub fn end(&self, are_safe: bool) {
        let is_abandoned = self.outcome.set(are_safe).is_ok() && !are_safe;
        if is_abandoned {
            for output in self.left.outputs.iter() {
                tracing::error!(
                    "{} has left the map, and may still be on; give it its safe value at the device",
                    self.left.place_of(output)
                );
            }
        }
    }
}

/// The writing of one debt.
pub struct Retirement {
    debt: Arc<Debt>,
    /// The first of the registers in which a pair names its turn.
    turn: Option<u16>,
    is_in_the_map: bool,
    timing: Timing,
    is_failing: AtomicBool,
    /// The addresses that a later revision has taken into the map again.
    spared: ArcSwap<BTreeSet<(Table, u16)>>,
    /// Where a paired gateway leaves each command, for the sake of its permit.
    pub permits: Option<Arc<Mailbox>>,
}

/// What came of one try.
#[derive(Clone, Copy, PartialEq)]
enum Try {
    /// The device has taken it, or has no such address.
    Done,
    GivenUp,
    Failed,
    Withheld,
}

impl Retirement {
    pub fn new(
        debt: Arc<Debt>,
        turn: Option<u16>,
        is_in_the_map: bool,
        timing: Timing,
        permits: Option<Arc<Mailbox>>,
    ) -> Self {
        Self {
            debt,
            turn,
            is_in_the_map,
            timing,
            is_failing: AtomicBool::new(false),
            spared: ArcSwap::default(),
            permits,
        }
    }

    /// Leaves alone whatever these devices write.
    pub fn spare(&self, devices: &[Device]) {
        self.spared.store(self.debt.left.written_by(devices).into());
    }

    pub fn fault(&self) -> Option<(String, DeviceFault)> {
        let is_failing = self.is_failing.load(Relaxed) && self.debt.is_due();
        is_failing.then(|| (self.debt.left.name.clone(), DeviceFault::RefusesWrites))
    }

    /// How much of a permit its next write needs, if any is owed.
    pub fn write_time(&self) -> Option<Duration> {
        self.debt.outcome().is_none().then_some(self.debt.left.timeout)
    }

    /// Returns once the debt has its outcome.
    pub async fn run(&self, mut connection: Connection) {
        let (mut began, mut owed) = (None, Vec::from_iter(&self.debt.left.outputs));
        let (patience, mut are_all_safe) = (self.timing.hold * TRY_FOR_HOLDS, true);
        while !owed.is_empty() && self.debt.outcome().is_none() {
            if !self.await_permit(&mut connection, patience).await || !self.debt.is_due() {
                if began.take().is_some() {
                    connection.close_if_alone().await;
                }
                continue;
            }
            let (began, mut has_failed) = (*began.get_or_insert_with(moment), false);
            for output in std::mem::take(&mut owed) {
                if !self.is_spared(output) {
                    let is_overdue = since(began) > patience;
                    let outcome = self.write(&mut connection, output, is_overdue).await;
                    has_failed |= outcome == Try::Failed;
                    are_all_safe &= outcome != Try::GivenUp;
                    owed.extend(matches!(outcome, Try::Failed | Try::Withheld).then_some(output));
                }
            }
            let is_late = !owed.is_empty() && since(began) > patience;
            self.is_failing.store(has_failed || is_late, Relaxed);
            if has_failed {
                connection.close_if_alone().await;
                // These writes must not keep a watchdog from doing what they cannot.
                connection.timer.sleep(since(began).clamp(self.timing.cycle, patience)).await;
            }
        }
        connection.close_if_alone().await;
        _ = self.debt.outcome.set(are_all_safe);
    }

    fn is_spared(&self, output: &DrivenOutput) -> bool {
        self.spared.load().contains(&(output.table, output.address))
    }

    async fn await_permit(&self, connection: &mut Connection, patience: Duration) -> bool {
        let Some(mailbox) = &self.permits else { return true };
        tokio::select! {
            () = mailbox.next_command() => true,
            () = connection.timer.sleep(patience) => false,
        }
    }

    async fn send(
        &self,
        connection: &mut Connection,
        output: &DrivenOutput,
    ) -> Result<Option<Answer<()>>> {
        let (block, safe_words) = (output.block(), &output.safe_words);
        let is_owed = || self.debt.is_due() && !self.is_spared(output);
        let Some(mailbox) = &self.permits else {
            return connection.write(&block, safe_words, None, is_owed).await;
        };
        let permit = || {
            let orders = mailbox.orders();
            Some((orders.command.as_ref()?.until, orders.pairing?.turn)).filter(|_| is_owed())
        };
        // No permit would outlast the wait for a probe.
        if connection.is_only_probed() && permit().is_some() {
            _ = connection.probe(&block).await?;
        }
        let Some((until, turn)) = permit() else { return Ok(None) };
        let (timeout, mut writing) = (connection.timeout(), None);
        let mut may_leave = || {
            writing.get_or_insert_with(|| mailbox.begin_writing());
            permit().is_some_and(|it| it.1 == turn) && left_until(until) > timeout
        };
        if let Some(first) = self.turn {
            let (table, words) = (Table::Holding, connection.laps.words(turn));
            let block = Block::<()> { table, first, count: words.len() as u16, channels: &[] };
            match connection.write(&block, &words, Some(until), &mut may_leave).await? {
                Some(Ok(())) => {}
                None => return Ok(None),
                refusal => {
                    connection.learn_the_lap(turn, moment(), &self.timing).await;
                    return Ok(refusal);
                }
            }
        }
        connection.write(&block, safe_words, Some(until), may_leave).await
    }

    async fn write(
        &self,
        connection: &mut Connection,
        output: &DrivenOutput,
        is_late: bool,
    ) -> Try {
        let is_last_try = is_late && !self.is_in_the_map;
        let place = self.debt.left.place_of(output);
        let (why, is_illegal) = match self.send(connection, output).await {
            Ok(Some(Ok(()))) => {
                tracing::warn!("{place} has left the map, and has been given its safe value");
                return Try::Done;
            }
            Ok(Some(Err(why))) => {
                (why.to_string(), matches!(why, IllegalFunction | IllegalDataAddress))
            }
            Ok(None) if is_last_try && self.debt.is_due() => {
                ("no permit leaves time for it".into(), false)
            }
            Ok(None) => return Try::Withheld,
            Err(error) => (error.root_cause().to_string(), false),
        };
        if is_illegal && has_nothing_on(connection, output).await {
            tracing::warn!(
                "{place} has left the map, and refuses its safe value, but is not there or has it already"
            );
            return Try::Done;
        }
        let is_over = is_last_try || is_illegal && is_late;
        if is_over || !self.is_failing.load(Relaxed) {
            let next = if is_over { "see to it at the device" } else { "trying again" };
            tracing::error!(
                "{place} has left the map, and does not take its safe value: {why}; {next}"
            );
        }
        if is_over { Try::GivenUp } else { Try::Failed }
    }
}

/// Whether the device has no such address, or the safe value there. One that is locked refuses in the same words.
async fn has_nothing_on(connection: &mut Connection, output: &DrivenOutput) -> bool {
    match connection.read(&output.block()).await {
        Ok(Ok(words)) => words == output.safe_words,
        Ok(Err(IllegalFunction | IllegalDataAddress)) => output.seen == Seen::Never,
        _ => false,
    }
}
