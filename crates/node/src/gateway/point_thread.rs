//! A gateway's point thread, which tells the copies what the sensors read.

use std::os::fd::AsFd;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use baton_files::disk::{KeptFile, PositionsFile};
use baton_model::{LocalTime, NodeId, Now, Roster};
use baton_os::clock::SystemClock;
use baton_os::threads::{AsyncWaiter, Waker};
use baton_points::Publisher;

use super::newsline::News;
use super::outputs::ShownOutputs;
use crate::queue;
use crate::transport::outputs::Question;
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
            let payloads = self.transport.drain_points(clock.now().local);
            let questions = self.hear_copies(clock.now(), payloads);
            let now = self.hear_drive_thread(&mut clock);
            while let Some((to, message)) = self.publisher.poll_effect() {
                self.transport.send_points(now.local, to, message);
            }
            for (from, question) in questions {
                if let Some(answer) = self.outputs.answer(now.local, question) {
                    self.transport.post(now.local, from, Payload::Outputs(answer));
                }
            }
            if let Some(positions) = self.publisher.poll_positions(now) {
                self.positions.save(positions);
            }
            self.send_telemetry(now.local);
            self.transport.send_posted(now.local);
            waiter.wait(self.transport.patience(now.local, now.local + Duration::MAX)).await;
        }
    }

    /// Returns the questions about outputs, which are answered from the scan that has woken us.
    fn hear_copies(
        &mut self,
        now: Now,
        payloads: Vec<(NodeId, Payload)>,
    ) -> Vec<(NodeId, Question)> {
        let mut questions = Vec::new();
        for (from, payload) in payloads {
            match payload {
                Payload::Points(message) => self.publisher.handle_message(now, from, message),
                Payload::AskOutputs(question) => questions.push((from, question)),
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
        questions
    }

    /// Returns the time, which is later than all that news.
    fn hear_drive_thread(&mut self, clock: &mut SystemClock) -> Now {
        let (all_news, mut leftovers, mut question) = (self.scans.drain(), None, None);
        let now = clock.now();
        for news in all_news {
            match news {
                News::Scan(scan, outputs) => {
                    self.publisher.handle_scan(now, &scan);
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
        for payload in leftovers.iter().chain(&question) {
            self.tell_copies(now.local, payload);
        }
        now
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
