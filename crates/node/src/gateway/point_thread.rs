//! A gateway's point thread, which tells the copies what the sensors read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use baton_files::disk::PositionsFile;
use baton_model::{Line, PointId};
use baton_os::clock::SystemClock;
use baton_os::threads::{AsyncWaiter, Waker};
use baton_points::Publisher;

use super::standing::Standing;
use crate::node::{Live, Reviser};
use crate::queue;
use crate::transport::{Payload, Telemetry, Transport};

/// The readings that changed in one scan.
pub type Changed = Vec<(PointId, f32)>;

pub struct PointThread {
    pub standing: Standing,
    pub publisher: Publisher,
    pub positions: PositionsFile,
    pub transport: Transport,
    pub scans: queue::Receiver<Changed>,
    pub needs_room: Arc<AtomicBool>,
    pub lines: Live<Line>,
    pub reviser: Reviser,
    pub drive_waker: Waker,
    pub telemetry: queue::Receiver<Box<Telemetry>>,
    pub waker: Waker,
}

impl PointThread {
    pub async fn run(mut self) -> Result<()> {
        let mut waiter = AsyncWaiter::new(self.waker.clone(), self.transport.sockets())?;
        let mut clock = SystemClock::start();
        loop {
            for (from, payload) in self.transport.drain(clock.now().local) {
                if let Payload::Points(message) = payload {
                    self.publisher.handle_message(clock.now(), from, message);
                }
            }
            let scans: Vec<_> = self.scans.drain().collect();
            self.take_revisions();
            if self.standing.is_writer() {
                self.publisher.handle_writing();
            }
            for scan in scans {
                self.publisher.make_room(self.needs_room.load(Ordering::Relaxed));
                self.publisher.handle_scan(clock.now(), &scan);
            }
            let now = clock.now().local;
            while let Some((to, message)) = self.publisher.poll_effect() {
                self.transport.send_points(now, to, message);
            }
            if let Some(positions) = self.publisher.poll_positions(clock.now()) {
                self.positions.save(positions);
            }
            if let Some(mut telemetry) = self.telemetry.drain().last() {
                telemetry.silences.extend(self.transport.silences(now));
                let payload = Payload::Telemetry(telemetry);
                self.lines
                    .load()
                    .roster()
                    .copy_ids()
                    .for_each(|to| self.transport.post(now, to.into(), &payload));
            }
            waiter.wait(self.transport.patience(now, now + Duration::MAX)).await;
        }
    }

    /// A scan that has come is of no later revision than the one that this finds.
    fn take_revisions(&mut self) {
        if let Some(revision) = self.publisher.poll_revision() {
            self.reviser.prepare(revision, true);
        }
        self.reviser.publish();
        let line = self.lines.load();
        if self.publisher.handle_revision(&line) {
            self.positions.revise(&line);
            self.transport.handle_revision(line.clone());
            self.drive_waker.wake();
        }
    }
}
