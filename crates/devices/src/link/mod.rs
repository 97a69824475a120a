//! The task that serves one device.

mod writing;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use baton_model::devices::{Admits, Device};
use baton_model::{Deadline, LocalTime};
use baton_os::clock::{SystemClock, deadline_in, left_until};
use baton_os::threads::{Timer, Wakeups};

use crate::blocks::{Block, Words};
use crate::connection::Connection;
use crate::mailbox::{Mailbox, Plan, Report};
use crate::protocols::{Answer, Request};
use crate::refusals::Refusals;

/// A poll is timed to end this long before the scan that wants it.
const POLL_MARGIN: Duration = Duration::from_millis(10);
/// A gateway of a pair that has had no command for this many cycles is not the writer. It is longer than a takeover.
const IDLE_POLLS: u32 = 5;
/// Long enough for a partner that tries at each of its scans to get in.
const SCANS_AWAY: u32 = 4;
/// A silent device on a serial line keeps the others waiting for its timeout. And its answer, which
/// has no number, must not be taken for the next one's if it comes late.
const SCANS_OFF_THE_BUS: u32 = 10;

pub struct Link {
    plan: Arc<Plan>,
    mailbox: Arc<Mailbox>,
    waker: Wakeups,
    timer: Timer,
    connections: u64,
    /// The scan for which it last polled, and how long that took.
    polled_for: Option<Deadline>,
    poll_took: Duration,
    retreats_made: u64,
    /// The polls since the last command was written.
    idle_polls: u32,
    /// Whether anything has been written over this connection.
    has_written: bool,
    /// What the next report will say of the outputs.
    outputs: Vec<Words>,
    surprises: u64,
    beat: u16,
    /// Whether it has told that the device is out of reach.
    is_down: bool,
    refusals: Refusals,
}

impl Link {
    pub fn new(mailbox: Arc<Mailbox>) -> io::Result<Self> {
        Ok(Self {
            plan: mailbox.orders().plan.clone(),
            waker: Wakeups::new(mailbox.link_waker.clone())?,
            timer: Timer::new()?,
            refusals: Refusals::default(),
            mailbox,
            connections: 0,
            polled_for: None,
            poll_took: Duration::ZERO,
            retreats_made: 0,
            idle_polls: 0,
            has_written: false,
            outputs: Vec::new(),
            surprises: 0,
            beat: 0,
            is_down: false,
        })
    }

    /// It connects again after any failure, since a late answer would be taken for the next one's.
    pub async fn run(mut self) {
        while !self.mailbox.orders().is_retired {
            let mut tried_for = self.mailbox.orders().next_scan;
            let outcome = self.serve().await;
            self.mailbox.file(None);
            let scans = outcome.unwrap_or_else(|error| {
                self.complain(&error);
                if self.plan.bus.is_some() { SCANS_OFF_THE_BUS } else { 1 }
            });
            for _ in 0..scans {
                tried_for = self.wait_for_scan_after(tried_for).await;
            }
        }
        self.drop_errand();
    }

    fn complain(&mut self, error: &anyhow::Error) {
        let Device { name, route, .. } = &self.plan.device;
        if !std::mem::replace(&mut self.is_down, true) {
            tracing::error!("device {name}, {route}, is out of reach: {error:#}");
        }
    }

    async fn wait_for_scan_after(&self, scan: Option<Deadline>) -> Option<Deadline> {
        loop {
            self.drop_errand();
            let orders = self.mailbox.orders();
            if orders.next_scan != scan || orders.is_retired {
                return orders.next_scan;
            }
            self.waker.wait().await;
        }
    }

    /// If it gives the connection up of its own accord, it says for how many scans.
    async fn serve(&mut self) -> Result<u32> {
        self.adopt_plan();
        let connection = &mut Connection::open(&self.plan).await?;
        self.connections += 1;
        (self.idle_polls, self.has_written) = (0, false);
        self.outputs = self.read_back(connection).await?;
        self.poll(connection).await?;
        self.is_down = false;
        tracing::info!("device {} is in reach", self.plan.device.name);
        loop {
            let orders = self.mailbox.orders();
            self.write_what_waits(connection).await?;
            if let Some(scans) = self.time_to_leave().or(orders.is_retired.then_some(0)) {
                return Ok(scans);
            }
            if self.adopt_plan() {
                // What was ordered under the old plan goes first.
                self.write_what_waits(connection).await?;
                self.outputs = self.read_back(connection).await?;
                self.poll(connection).await?;
            }
            let lead = self.poll_took * 3 / 2 + POLL_MARGIN;
            let scan = orders.next_scan.filter(|&scan| Some(scan) != self.polled_for);
            match scan.map(|scan| left_until(scan).saturating_sub(lead)) {
                Some(Duration::ZERO) => {
                    self.polled_for = scan;
                    self.poll(connection).await?;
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

    /// An idle gateway must not keep its partner out of a device that has room for only one of them.
    fn time_to_leave(&self) -> Option<u32> {
        let is_idle = self.plan.is_shared && self.idle_polls > IDLE_POLLS;
        match self.plan.device.admits {
            Admits::OneConnection if is_idle => Some(SCANS_AWAY),
            Admits::OneWriter if is_idle && self.has_written => Some(0),
            _ => None,
        }
    }

    /// Says whether there was a new one.
    fn adopt_plan(&mut self) -> bool {
        let old = std::mem::replace(&mut self.plan, self.mailbox.orders().plan.clone());
        let Plan { inputs, outputs, heartbeat, .. } = &*self.plan;
        self.refusals.keep_only(inputs, &[outputs, heartbeat.as_slice()].concat());
        !Arc::ptr_eq(&old, &self.plan)
    }

    async fn read_back(&mut self, connection: &mut Connection) -> Result<Vec<Words>> {
        let (plan, mut outputs) = (self.plan.clone(), Vec::new());
        for blocks in plan.outputs.chunks(plan.device.requests_at_once) {
            for (answer, &block) in self.read(connection, blocks).await?.into_iter().zip(blocks) {
                let words =
                    answer.map_err(|why| anyhow!("it will not read back {block}: {why}"))?;
                outputs.push(Words { block, words });
            }
        }
        Ok(outputs)
    }

    async fn poll(&mut self, connection: &mut Connection) -> Result<()> {
        let mut stopwatch = SystemClock::start();
        let (plan, mut inputs) = (self.plan.clone(), Vec::new());
        let fresh_until = deadline_in(plan.max_input_age);
        for blocks in plan.inputs.chunks(plan.device.requests_at_once) {
            // A pair's permits are too short to wait for the end of a long poll.
            if plan.is_shared {
                self.write_what_waits(connection).await?;
            }
            for (answer, &block) in self.read(connection, blocks).await?.into_iter().zip(blocks) {
                self.refusals.note(&plan.device.name, Request::Read(block), &answer);
                inputs.extend(answer.ok().map(|words| Words { block, words }));
            }
        }
        if plan.is_shared {
            let outputs = self.read_back(connection).await?;
            self.surprises += u64::from(outputs != self.outputs);
            self.outputs = outputs;
        }
        self.poll_took = stopwatch.now().local - LocalTime::default();
        self.mailbox.file(Some(Report {
            connection: self.connections,
            plan,
            outputs: self.outputs.clone(),
            surprises: self.surprises,
            inputs: inputs.into(),
            fresh_until,
            refused: self.refusals.writes.clone(),
            fault: self.refusals.fault(),
        }));
        Ok(())
    }

    async fn read(&self, connection: &mut Connection, blocks: &[Block]) -> Result<Vec<Answer>> {
        let requests: Vec<_> = blocks.iter().copied().map(Request::Read).collect();
        connection.exchange(&requests, self.plan.device.timeout, None).await
    }
}
