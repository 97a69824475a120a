//! One device, as the drive thread sees it: what its words mean.

use std::sync::Arc;
use std::time::Duration;

use baton_model::devices::Channel;
use baton_model::{Deadline, DeviceFault, Finding, PointId};
use baton_os::clock::{deadline_in, left_until};

use crate::blocks::{self, Words};
use crate::channels;
use crate::mailbox::{Command, Errand, Mailbox, Orders, Plan};

pub struct Remote {
    pub mailbox: Arc<Mailbox>,
    pub orders: Orders,
    /// The connection of which the gateway last had news.
    connection: Option<u64>,
    /// How many of the link's surprises the gateway has been told of.
    surprises: u64,
    /// Until when the last scan's picture of a shared device can be believed.
    known_until: Option<Deadline>,
    /// What the last scan made of each input. Empty until the first under this plan.
    readings: Vec<f32>,
    outputs: Vec<Output>,
    /// What was amiss at the last scan.
    pub fault: Option<DeviceFault>,
}

#[derive(Clone, Copy)]
struct Output {
    position: usize,
    channel: Channel,
    /// The gateway has been told where it stands, over this connection. No command moves it before.
    is_found: bool,
    /// The device was refusing it at the last scan.
    is_refused: bool,
    /// The gateway's own move. It overrules the command, so it is the later word.
    retreat: Option<f32>,
}

impl Remote {
    pub fn new(mailbox: Arc<Mailbox>) -> Self {
        let orders = Orders::clone(&mailbox.orders());
        let outputs = orders.plan.device.outputs.iter().map(Output::unknown).collect();
        let fault = Some(DeviceFault::Silent);
        Self {
            mailbox,
            orders,
            connection: None,
            surprises: 0,
            known_until: None,
            readings: Vec::new(),
            outputs,
            fault,
        }
    }

    /// An output keeps what is known of it if its actuator and its channel are the same as before.
    /// Any other that was told to retreat still gets that write, once.
    pub fn revise(&mut self, plan: Arc<Plan>, old_position: impl Fn(usize) -> Option<usize>) {
        let mut old = std::mem::take(&mut self.outputs);
        for output @ &(position, channel) in &plan.device.outputs {
            let is_same = |old: &mut Output| {
                Some(old.position) == old_position(position) && old.channel == channel
            };
            let same = old.extract_if(.., is_same).next().map(|old| Output { position, ..old });
            self.outputs.push(same.unwrap_or_else(|| Output::unknown(output)));
        }
        self.send_once(retreats_of(&old), plan.max_input_age);
        self.readings.clear();
        self.orders.plan = plan;
        self.orders.retreats = retreats_of(&self.outputs).into();
        self.post();
    }

    pub fn post(&self) {
        self.mailbox.order(&self.orders);
    }

    pub fn command(&mut self, number: u64, outputs: &[f32], until: Deadline) {
        // The command may be withdrawn, and a retreat that it agrees with must not go with it.
        for Output { position, retreat, .. } in &mut self.outputs {
            retreat.take_if(|value| *value != outputs[*position]);
        }
        self.orders.retreats = retreats_of(&self.outputs).into();
        let found = self.outputs.iter().filter(|output| output.is_found);
        let mut writes = blocks::writes(found.map(|at| (at.channel, outputs[at.position])));
        // Only a command feeds a shared device's watchdog, so a pair that nobody commands starves it.
        let heartbeat = self.orders.plan.heartbeat.filter(|_| self.orders.plan.is_shared);
        writes.extend(heartbeat.map(|block| Words { block, words: vec![number as u16] }));
        let command = |connection| Command { number, writes: writes.into(), until, connection };
        self.orders.command = self.connection.map(command);
        self.post();
    }

    /// A single gateway repeats its moves until a command says otherwise. One of a pair would fight its partner.
    pub fn retreat(&mut self, moves: &[(usize, f32)]) {
        let mut moved = self.outputs.clone();
        for (Output { position, retreat, .. }, standing) in moved.iter_mut().zip(&mut self.outputs)
        {
            *retreat = moves.iter().rfind(|(at, _)| at == position).map(|&(_, value)| value);
            standing.retreat = retreat.or(standing.retreat).filter(|_| !self.orders.plan.is_shared);
        }
        let moved = retreats_of(&moved);
        if let Some(command) = &mut self.orders.command {
            for write in Arc::make_mut(&mut command.writes) {
                moved.iter().for_each(|moved| write.overlay(moved));
            }
        }
        if self.orders.plan.is_shared {
            self.send_once(moved, self.orders.plan.device.timeout);
        } else {
            self.orders.retreats = retreats_of(&self.outputs).into();
            self.orders.retreats_ordered += 1;
        }
        self.post();
    }

    /// They join an errand that is still waiting, unless that one is too late.
    fn send_once(&mut self, writes: Vec<Words>, within: Duration) {
        if writes.is_empty() {
            return;
        }
        let number = self.orders.errand.as_ref().map_or(0, |last| last.number) + 1;
        let waiting =
            self.mailbox.errand(&self.orders).filter(|it| !left_until(it.leave_by).is_zero());
        let leave_by = waiting.map_or_else(|| deadline_in(within), |errand| errand.leave_by);
        let writes =
            waiting.iter().flat_map(|errand| errand.writes.clone()).chain(writes).collect();
        self.orders.errand = Some(Errand { number, writes, leave_by });
    }

    /// Whether it answers, as of now.
    pub fn is_in_reach(&self) -> bool {
        self.mailbox.report().is_some_and(|report| !left_until(report.fresh_until).is_zero())
    }

    pub fn has_delivered(&self, position: usize, value: f32) -> bool {
        let ours = self.outputs.iter().filter(|output| output.position == position);
        let writes = blocks::writes(ours.map(|output| (output.channel, value)));
        writes.iter().any(|write| self.mailbox.has_acknowledged(write))
    }

    /// Brings `outputs` up to date with what it finds. Losses are told at every scan, since the
    /// gateway may have begun a life that has not heard.
    pub fn findings(&mut self, outputs: &mut [f32]) -> Vec<Finding> {
        let (was_settled, report) = (self.mailbox.is_settled(&self.orders), self.mailbox.report());
        let report = report.as_deref();
        let connection = report.map(|report| report.connection);
        let is_news = std::mem::replace(&mut self.connection, connection) != connection;
        self.fault = report.map_or(Some(DeviceFault::Silent), |report| report.fault);
        let current = report.filter(|report| Arc::ptr_eq(&report.plan, &self.orders.plan));
        // While a write is on its way, the report may say what is about to be untrue.
        let surprises = current.filter(|_| was_settled).map_or(self.surprises, |it| it.surprises);
        let is_news = is_news | (std::mem::replace(&mut self.surprises, surprises) != surprises);
        // While we were stalled, its watchdog or our partner may have moved anything.
        let is_over = |until: Deadline| self.orders.plan.is_shared && left_until(until).is_zero();
        let current = current.filter(|report| !is_over(report.fresh_until));
        let is_news = is_news | self.known_until.is_some_and(is_over);
        self.known_until = current.map(|report| report.fresh_until);
        let mut read_back = blocks::look_up(current.map_or(&[], |report| &report.outputs));

        let (mut found, mut lost) = (Vec::new(), Vec::new());
        for output in &mut self.outputs {
            let Output { position, channel, .. } = *output;
            let is_refused =
                report.is_some_and(|r| r.refused.contains(&(channel.table, channel.address)));
            let has_relented = std::mem::replace(&mut output.is_refused, is_refused) && !is_refused;
            output.is_found &= !is_news;
            if output.is_found && has_relented {
                // It has just taken a write, so it stands where it was last told to.
                found.push((position, outputs[position]));
            } else if let Some(words) = read_back(&channel).filter(|_| !output.is_found) {
                let value = channels::output(&channel, words);
                found.push((position, value));
                (outputs[position], output.is_found) = (output.retreat.unwrap_or(value), true);
            }
            lost.extend((is_refused || !output.is_found).then_some(position));
        }
        let found = (!found.is_empty()).then_some(Finding::Found(found));
        found.into_iter().chain((!lost.is_empty()).then_some(Finding::Lost(lost))).collect()
    }

    /// A report from an earlier plan serves as well, for the addresses that it has.
    pub fn read(&mut self, changed: &mut Vec<(PointId, f32)>) {
        let report = self.mailbox.report().filter(|it| !left_until(it.fresh_until).is_zero());
        let mut words_of = blocks::look_up(report.as_ref().map_or(&[], |report| &report.inputs));
        let (inputs, is_first) = (&self.orders.plan.device.inputs, self.readings.is_empty());
        self.readings.resize(inputs.iter().count(), f32::NAN);
        inputs.iter().enumerate().for_each(|(at, (point, channel))| {
            let reading = words_of(&channel).map_or(f32::NAN, |w| channels::reading(&channel, w));
            let last = std::mem::replace(&mut self.readings[at], reading);
            if last.to_bits() != reading.to_bits() || is_first {
                changed.push((point, reading));
            }
        });
    }
}

impl Output {
    fn unknown(&(position, channel): &(usize, Channel)) -> Self {
        Self { position, channel, is_found: false, is_refused: false, retreat: None }
    }
}

fn retreats_of(outputs: &[Output]) -> Vec<Words> {
    blocks::writes(outputs.iter().filter_map(|output| Some((output.channel, output.retreat?))))
}
