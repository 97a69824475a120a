//! A gateway's point thread, which tells the copies what the sensors read.

use std::os::fd::AsFd;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use baton_files::disk::{KeptFile, PositionsFile};
use baton_model::{LocalTime, NodeId, Roster};
use baton_os::clock::SystemClock;
use baton_os::threads::{AsyncWaiter, Waker};
use baton_points::Publisher;

use super::newsline::News;
use super::outputs::ShownOutputs;
use crate::queue;
use crate::transport::{Payload, Telemetry, Transport};

pub struct PointThread {
    pub publisher: Publisher,
    pub positions: PositionsFile,
    pub log_probe: Option<KeptFile>,
    pub transport: Transport,
    pub scans: queue::Receiver<News>,
    pub answers: mpsc::SyncSender<super::leftovers::Answer>,
    pub roster: Roster,
    pub telemetry: queue::Receiver<Box<Telemetry>>,
    /// The drive thread's last telemetry, and whether the copies were told that a probe of a disk was failing.
    pub told: Option<(Box<Telemetry>, bool)>,
    pub outputs: ShownOutputs,
    pub waker: Waker,
}

impl PointThread {
    pub async fn run(mut self) -> Result<()> {
        let mut waiter = AsyncWaiter::new(self.waker.clone(), self.transport.as_fd())?;
        let mut clock = SystemClock::start();
        loop {
            for (from, payload) in self.transport.drain_points(clock.now().local) {
                match payload {
                    Payload::Points(it) => self.publisher.handle_message(clock.now(), from, it),
                    Payload::AskOutputs(question) => {
                        let now = clock.now().local;
                        if let Some(answer) = self.outputs.answer(now, question) {
                            self.transport.post(now, from, Payload::Outputs(answer));
                        }
                    }
                    Payload::LastLeftovers(number, word) => {
                        if let NodeId::Copy(from) = from {
                            _ = self.answers.try_send((from, number, word));
                        }
                    }
                    Payload::Outputs(_)
                    | Payload::AskLeftovers(_)
                    | Payload::Leftovers(_)
                    | Payload::Ailments(_)
                    | Payload::Telemetry(_)
                    | Payload::Presence(..)
                    | Payload::Tokens(_)
                    | Payload::Records(_) => {}
                }
            }
            let (mut leftovers, mut question) = (None, None);
            for news in self.scans.drain() {
                match news {
                    News::Scan(scan, outputs) => {
                        self.publisher.handle_scan(clock.now(), &scan);
                        self.outputs.take(&scan, outputs);
                    }
                    News::Leftovers(it) => leftovers = Some(Payload::Leftovers(it)),
                    News::AskLeftovers(it) => question = Some(Payload::AskLeftovers(it)),
                    News::Revised(transition) => {
                        self.publisher.handle_revision(&transition);
                        self.transport.handle_revised(transition.new.clone());
                        self.roster = transition.new.roster();
                    }
                }
            }
            let now = clock.now().local;
            while let Some((to, message)) = self.publisher.poll_effect() {
                self.transport.send_points(now, to, message);
            }
            if let Some(positions) = self.publisher.poll_positions(clock.now()) {
                self.positions.save(positions);
            }
            leftovers.iter().chain(&question).for_each(|it| self.tell_copies(now, it));
            self.send_telemetry(now);
            self.transport.send_posted(now);
            waiter.wait(self.transport.patience(now, now + Duration::MAX)).await;
        }
    }

    /// News of the disk does not wait for the drive thread's next telemetry.
    fn send_telemetry(&mut self, now: LocalTime) {
        let is_disk_failing = self.positions.is_failing()
            || self.log_probe.as_ref().is_some_and(KeptFile::is_failing);
        let outdated = self.told.take_if(|told| told.1 != is_disk_failing).map(|told| told.0);
        let Some(telemetry) = self.telemetry.drain().last().or(outdated) else { return };
        let mut with_ours = telemetry.clone();
        with_ours.is_disk_failing |= is_disk_failing;
        with_ours.silences.extend(self.transport.silences(now));
        self.tell_copies(now, &Payload::Telemetry(with_ours));
        self.told = Some((telemetry, is_disk_failing));
    }

    fn tell_copies(&mut self, now: LocalTime, payload: &Payload) {
        for copy in self.roster.copy_ids() {
            self.transport.post(now, copy.into(), payload.clone());
        }
    }
}
