//! The task that serves one device.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_model::modbus::{Channel, Device, Table};
use baton_model::{Deadline, LocalTime, Timing};
use baton_os::clock::{SystemClock, deadline_in, left_until};
use baton_os::threads::{Timer, Wakeups};

use super::channels::{self, Block};
use super::connection::{Answer, Connection};
use super::mailbox::{Mailbox, Report};
use super::refusals::Refusals;

/// A poll is timed to end this long before the scan that wants it.
const POLL_MARGIN: Duration = Duration::from_millis(10);

pub struct Link {
    device: Device,
    timing: Timing,
    mailbox: Arc<Mailbox>,
    waker: Wakeups,
    timer: Timer,
    connections: u64,
    /// The scan for which it last polled, and how long that took.
    polled_for: Option<Deadline>,
    poll_took: Duration,
    retreats_made: u64,
    has_commanded: bool,
    beat: u16,
    /// Whether it has told that the device is out of reach.
    is_down: bool,
    refusals: Refusals,
}

impl Link {
    pub fn new(device: Device, timing: Timing, mailbox: Arc<Mailbox>) -> io::Result<Self> {
        Ok(Self {
            waker: Wakeups::new(mailbox.link_waker.clone())?,
            timer: Timer::new()?,
            refusals: Refusals::new(device.name.clone()),
            device,
            timing,
            mailbox,
            connections: 0,
            polled_for: None,
            poll_took: Duration::ZERO,
            retreats_made: 0,
            has_commanded: false,
            beat: 0,
            is_down: false,
        })
    }

    /// It connects again after any failure, since a late answer would be taken for the next one's.
    pub async fn run(mut self) {
        loop {
            let tried_for = self.mailbox.orders().next_scan;
            let Err(error) = self.serve().await;
            self.mailbox.file(None);
            if !std::mem::replace(&mut self.is_down, true) {
                let Device { name, address, .. } = &self.device;
                tracing::error!("device {name} at {address} is out of reach: {error:#}");
            }
            while self.mailbox.orders().next_scan == tried_for {
                self.waker.wait().await;
            }
        }
    }

    async fn serve(&mut self) -> Result<Infallible> {
        let connection = &mut Connection::open(&self.device).await?;
        self.connections += 1;
        let found = self.read_back(connection).await?;
        self.poll(connection, &found).await?;
        self.is_down = false;
        tracing::info!("device {} is in reach", self.device.name);
        loop {
            self.write_command(connection).await?;
            let orders = self.mailbox.orders();
            if orders.retreats_ordered != self.retreats_made {
                self.write_retreats(connection).await?;
            }
            let lead = self.poll_took * 3 / 2 + POLL_MARGIN;
            let scan = orders.next_scan.filter(|&scan| Some(scan) != self.polled_for);
            match scan.map(|scan| left_until(scan).saturating_sub(lead)) {
                Some(Duration::ZERO) => {
                    self.polled_for = scan;
                    self.poll(connection, &found).await?;
                    self.keep_up(connection).await?;
                }
                Some(wait) => tokio::select! {
                    () = self.waker.wait() => {}
                    () = self.timer.sleep(wait) => {}
                },
                None => self.waker.wait().await,
            }
        }
    }

    async fn read_back(&mut self, connection: &mut Connection) -> Result<Arc<[f32]>> {
        let mut found = Vec::new();
        for block in channels::blocks(&self.device.outputs) {
            let words = connection.read(&block).await?;
            let words = words.with_context(|| format!("it will not read back {block}"))?;
            // Nonsense in an output is a reason to write it, not to leave the device alone.
            let percent = |value: f32| if value.is_nan() { 0.0 } else { value.clamp(0.0, 100.0) };
            found.extend(block.decode(&words).map(|(_, value)| percent(value)));
        }
        Ok(found.into())
    }

    async fn poll(&mut self, connection: &mut Connection, found: &Arc<[f32]>) -> Result<()> {
        let mut stopwatch = SystemClock::start();
        let fresh_until = deadline_in(self.timing.max_input_age);
        let mut readings = Vec::with_capacity(self.device.inputs.len());
        for block in channels::blocks(&self.device.inputs) {
            match self.refusals.note_read(&block, connection.read(&block).await?) {
                Some(words) => readings.extend(block.decode(&words).map(channels::checked)),
                None => readings.extend(block.channels.iter().map(|_| f32::NAN)),
            }
        }
        self.poll_took = stopwatch.now().local - LocalTime::default();
        let (connection, found) = (self.connections, found.clone());
        let (refused, fault) = (self.refusals.outputs(&self.device), self.refusals.fault());
        self.mailbox.file(Some(Report {
            connection,
            found,
            readings,
            fresh_until,
            refused,
            fault,
        }));
        Ok(())
    }

    /// Feeds the watchdog. And while no commands come it repeats the safe state, which a write that
    /// timed out could otherwise undo by landing late.
    async fn keep_up(&mut self, connection: &mut Connection) -> Result<()> {
        if !std::mem::take(&mut self.has_commanded) {
            self.write_retreats(connection).await?;
        }
        if let Some(address) = self.device.heartbeat {
            self.beat = self.beat.wrapping_add(1);
            let block =
                Block::<usize> { table: Table::Holding, first: address, count: 1, channels: &[] };
            self.refusals.note_write(&block, connection.write(&block, vec![self.beat]).await?);
        }
        Ok(())
    }

    /// Each request leaves only if its whole timeout fits in the permit. So by the time a window has
    /// expired, each of its writes has been answered or its connection has been reset.
    async fn write_command(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(_writing) = self.mailbox.take_command() else { return Ok(()) };
        for block in channels::blocks(&self.device.outputs) {
            // A later command takes over from here, so that a slow device's last block is not starved.
            let orders = self.mailbox.orders();
            let Some(command) = orders.command.as_ref().filter(|command| {
                command.connection == self.connections
                    && left_until(command.until) > self.device.timeout
            }) else {
                return Ok(());
            };
            let value_at = |at| *orders.retreats.get(&at).unwrap_or(&command.outputs[at]);
            let answer = self.write_outputs(connection, &block, value_at).await?;
            self.refusals.note_write(&block, answer);
        }
        self.has_commanded = true;
        Ok(())
    }

    async fn write_retreats(&mut self, connection: &mut Connection) -> Result<()> {
        let orders = self.mailbox.orders();
        self.retreats_made = orders.retreats_ordered;
        let retreats =
            |&&(position, _): &&(usize, Channel)| orders.retreats.contains_key(&position);
        let outputs: Vec<_> = self.device.outputs.iter().filter(retreats).copied().collect();
        for block in channels::blocks(&outputs) {
            let answer = self.write_outputs(connection, &block, |at| orders.retreats[&at]).await?;
            self.refusals.note_write(&block, answer);
        }
        Ok(())
    }

    async fn write_outputs(
        &self,
        connection: &mut Connection,
        block: &Block<'_, usize>,
        value_at: impl Fn(usize) -> f32,
    ) -> Result<Answer<()>> {
        let answer = connection.write(block, block.encode(&value_at)).await?;
        if answer.is_ok() {
            block
                .channels
                .iter()
                .for_each(|&(at, _)| self.mailbox.note_acknowledged(at, value_at(at)));
        }
        Ok(answer)
    }
}
