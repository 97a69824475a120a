//! A gateway's point thread, which tells the copies what the sensors read.

use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Result;
use baton_files::disk::PositionsFile;
use baton_model::{PointId, Roster};
use baton_os::clock::SystemClock;
use baton_os::threads::{AsyncWaiter, Doorbell};
use baton_points::Publisher;

use crate::queue;
use crate::transport::{Parcel, Transport, Vitals};

/// The readings that changed in one scan.
pub type Changed = Vec<(PointId, f32)>;

pub struct PointThread {
    pub publisher: Publisher,
    pub positions: PositionsFile,
    pub transport: Transport,
    pub scans: queue::Receiver<Changed>,
    pub roster: Roster,
    pub vitals: queue::Receiver<Vitals>,
    pub doorbell: Doorbell,
}

impl PointThread {
    pub async fn run(mut self) -> Result<()> {
        let mut waiter = AsyncWaiter::new(self.doorbell.clone(), self.transport.as_fd())?;
        let mut clock = SystemClock::start();
        loop {
            for (from, parcel) in self.transport.drain(clock.now().local) {
                if let Parcel::Points(message) = parcel {
                    self.publisher.handle_message(clock.now(), from, message);
                }
            }
            for scan in self.scans.drain() {
                self.publisher.handle_scan(clock.now(), &scan);
            }
            let now = clock.now().local;
            while let Some((to, message)) = self.publisher.poll_effect() {
                self.transport.send_points(now, to, message);
            }
            if let Some(positions) = self.publisher.poll_positions(clock.now()) {
                self.positions.save(positions);
            }
            if let Some(vitals) = self.vitals.drain().last() {
                let parcel = Parcel::Vitals(vitals.into());
                self.roster.copy_ids().for_each(|to| self.transport.post(now, to.into(), &parcel));
            }
            waiter.wait(self.transport.patience(now, now + Duration::MAX)).await;
        }
    }
}
