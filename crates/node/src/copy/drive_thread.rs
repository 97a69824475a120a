//! A copy's drive thread. Nothing here may block: no disk, no lock, not even a line of diagnostics.

use baton_lease as lease;
use baton_line::{Courier, Driver, DriverEffect, DriverRevision, HolderHistory, Message};
use baton_model::{BootId, GatewayId, LocalTime, Now, Stamp, Writes};
use baton_os::clock::SystemClock;
use baton_os::systemd::Heartbeat;
use baton_os::threads::Waker;
use baton_points::{Notice, Request};

use super::records;
use crate::queue::{self, Merge};
use crate::revisions::{Offer, run_courier};
use crate::transport::{Silences, Transport};

/// An operator's order, to be run on the drive thread.
pub type Order = Box<dyn FnOnce(&mut Driver, Now) -> Reply + Send>;

/// Passes on an order's result. It is run on the point thread, because waking a task takes a lock.
pub type Reply = Box<dyn FnOnce() + Send>;

pub enum ToDrive {
    Notice(Notice),
    Order(Order),
    Revision(Box<(Offer, DriverRevision)>),
}

pub enum FromDrive {
    Request(Request),
    Event(lease::Event),
    HolderHistory(GatewayId, HolderHistory),
    View(View),
    Reply(Reply),
    Offer(Offer),
}

/// How things stood when the drive thread last went to sleep.
pub struct View {
    pub lease: lease::Status,
    pub may_stop: bool,
    pub silences: Silences,
}

impl View {
    pub fn of(driver: &Driver, now: Now) -> Self {
        let elector = driver.elector();
        Self { lease: elector.status(now), may_stop: elector.may_stop(now), silences: Vec::new() }
    }
}

impl Merge for ToDrive {
    fn merge(&mut self, next: Self) -> Option<Self> {
        match (self, next) {
            (Self::Notice(Notice::Settings(ours)), Self::Notice(Notice::Settings(next))) => {
                ours.merge(next).map(|next| Self::Notice(Notice::Settings(next)))
            }
            // Only a receiver that is stuck merges, and to that one this would be old news.
            (_, Self::Notice(Notice::InTouch | Notice::TablePending)) => None,
            (_, next) => Some(next),
        }
    }
}

/// A point's later write replaces its earlier.
impl Merge for Writes {
    fn merge(&mut self, next: Self) -> Option<Self> {
        self.through = next.through;
        self.at_orders.extend(next.at_orders);
        if next.has_all_marks {
            (self.marks, self.has_all_marks) = (next.marks, true);
        } else {
            self.marks.extend(next.marks);
        }
        self.halts.extend(next.halts);
        queue::merge_by_key(&mut self.settings, next.settings, |it| it.0);
        self.settings.sort_by_key(|it| it.1.position);
        None
    }
}

impl Merge for FromDrive {
    fn merge(&mut self, next: Self) -> Option<Self> {
        match (self, next) {
            (Self::View(ours), Self::View(next)) => {
                *ours = next;
                None
            }
            (_, next) => Some(next),
        }
    }
}

pub struct DriveThread {
    pub driver: Driver,
    pub courier: Courier,
    pub transport: Transport,
    pub clock: SystemClock,
    pub host_boot: Option<BootId>,
    pub waker: Waker,
    pub heartbeat: Heartbeat,
    pub inbox: queue::Receiver<ToDrive>,
    pub outbox: queue::Sender<FromDrive>,
}

impl DriveThread {
    pub fn run(mut self) {
        loop {
            let replies = self.take_inputs();
            let now = self.clock.now();
            if let Some(host) = self.host_boot {
                let uptime = LocalTime::default() + self.clock.uptime();
                self.driver.set_host_time(now, Stamp::new(host, uptime));
            }
            if self.driver.deadline() <= now.local {
                self.driver.set_time_of_day(now.local, records::time_of_day());
                self.driver.handle_timeout(now);
            }
            self.perform_effects(now);
            let offer = |offer| self.outbox.send(FromDrive::Offer(offer));
            run_courier(&mut self.courier, now.local, &mut self.transport, offer);

            // Whoever gets a reply finds a view that already shows the order's effect.
            let view = View::of(&self.driver, now);
            let silences = self.transport.silences(now.local);
            self.outbox.post(FromDrive::View(View { silences, ..view }));
            for reply in replies {
                self.outbox.send(FromDrive::Reply(reply));
            }
            self.outbox.flush();
            self.heartbeat.beat();

            let deadline = self.courier.deadline_or(self.driver.deadline());
            let patience = self.transport.patience(self.clock.now().local, deadline);
            self.transport.wait(&self.waker, patience);
        }
    }

    /// Takes all that has arrived, so that after a pause we act on the present and not the past.
    fn take_inputs(&mut self) -> Vec<Reply> {
        for (from, message) in self.transport.drain(self.clock.now().local) {
            match message {
                Message::Parcel(parcel) => self.courier.handle_parcel(from, parcel),
                message => self.driver.handle_message(self.clock.now(), from, message),
            }
        }
        let mut replies = Vec::new();
        for input in self.inbox.drain() {
            let now = self.clock.now();
            match input {
                ToDrive::Notice(notice) => self.driver.handle_notice(now, notice),
                ToDrive::Revision(both) => {
                    let (Offer { signed, .. }, revision) = *both;
                    self.courier.handle_taken(revision.transition.new.revision.number, signed);
                    self.courier.handle_roster(revision.transition.new.roster());
                    self.transport.handle_revised(revision.transition.new.clone());
                    self.driver.handle_revision(revision);
                }
                ToDrive::Order(order) => replies.push(order(&mut self.driver, now)),
            }
        }
        replies
    }

    fn perform_effects(&mut self, now: Now) {
        while let Some(effect) = self.driver.poll_effect() {
            match effect {
                DriverEffect::Send(to, message) => self.transport.send(now.local, to, &message),
                // The point thread publishes these on its own tick.
                DriverEffect::Points(request @ Request::Computed { .. }) => {
                    self.outbox.post(FromDrive::Request(request));
                }
                DriverEffect::Points(request) => self.outbox.send(FromDrive::Request(request)),
                DriverEffect::HolderHistory(gateway, history) => {
                    self.outbox.post(FromDrive::HolderHistory(gateway, history));
                }
                DriverEffect::Trace(_) => {}
                DriverEffect::Event(event) => self.outbox.send(FromDrive::Event(event)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{LogPosition, OverrideMarks, PointId};

    use super::*;

    #[test]
    fn writes_that_wait_for_a_stalled_drive_thread_keep_each_points_last_marks() {
        let marks = |index| {
            let client_entry = Some(LogPosition { view: 1, index });
            OverrideMarks { client_entry, ..OverrideMarks::default() }
        };
        let writes = |index, points: [u32; 2]| Writes {
            marks: points.map(|point| (PointId(point), marks(index))).into(),
            ..Writes::default()
        };
        let mut waiting = writes(1, [0, 1]);
        assert_eq!(waiting.merge(writes(2, [1, 2])), None);
        assert_eq!(Vec::from_iter(waiting.marks.into_values()), [1, 2, 2].map(marks));

        let (mut waiting, snapshot) =
            (writes(1, [0, 1]), Writes { has_all_marks: true, ..writes(2, [1, 2]) });
        assert_eq!(waiting.merge(snapshot.clone()), None);
        assert_eq!(waiting, snapshot);
    }
}
