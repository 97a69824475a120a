//! Two gateways in front of the same devices.

use std::time::Duration;

use baton_audit::Time;
use baton_line::{GatewayEffect, Record};
use baton_model::{CopyId, GatewayId, Stamp};

use super::host::Host;
use super::{World, trace};
use crate::Plane;
use crate::field::{Device, Mover};
use crate::thread::Input;

impl World {
    /// Has a copy ask a pair's writer to make way for its partner.
    pub fn ask_to_yield(&mut self, copy: CopyId, writer: GatewayId) {
        self.ask_to_yield_within(copy, writer, self.line().timing.lease * 2);
    }

    /// The same, with a deadline.
    pub fn ask_to_yield_within(&mut self, copy: CopyId, writer: GatewayId, within: Duration) {
        trace!(self, Story, Some(copy.into()), "asks {writer:?} to yield");
        self.ask(copy, Plane::Lease, Input::AskToYield(writer, within));
    }

    /// Drains a copy, and has it drain the paired gateways of its machine.
    pub fn drain_machine(&mut self, copy: CopyId) {
        trace!(self, Story, Some(copy.into()), "drains its machine");
        let line = self.line.clone();
        self.ask(copy, Plane::Lease, Input::Drain);
        self.ask(copy, Plane::Points, Input::Drain);
        for gateway in line.pairs().flatten().filter(|&it| line.host_of(it) == line.host_of(copy)) {
            self.ask(copy, Plane::Lease, Input::AskToDrain(gateway));
        }
    }

    /// Has a device answer a paired gateway's reads and refuse its writes, or relent.
    pub fn refuse_writes(&mut self, gateway: GatewayId, device: Device, refuses: bool) {
        self.field(gateway).devices.habits.refuses_writes[device as usize] = refuses;
    }

    /// From now on a device takes only one connection, which this writer has.
    pub fn allow_one_connection(&mut self, writer: GatewayId, device: Device) {
        for gateway in self.line.partner(writer).into_iter().chain([writer]) {
            let habits = &mut self.field(gateway).devices.habits;
            habits.has_one_connection[device as usize] = true;
            habits.is_connected[device as usize] = gateway == writer;
        }
    }

    /// Whether a paired gateway would soon be killed, if it froze with a device's only connection.
    pub fn would_be_killed_if_frozen(&mut self, gateway: GatewayId) -> bool {
        !self.field(gateway).devices.habits.sharing.is_irreplaceable
    }

    /// How many commands a device has taken from either gateway of a pair.
    pub fn commands_taken(&mut self, gateway: GatewayId, device: Device) -> u64 {
        let both = self.line.partner(gateway).into_iter().chain([gateway]);
        both.map(|it| self.field(it).devices.habits.commands_taken[device as usize]).sum()
    }

    pub(super) fn perform_for_partner(&mut self, gateway: GatewayId, effect: &GatewayEffect) {
        let Some(partner) = self.line.partner(gateway) else { return };
        let (at, theirs) = (self.position(gateway), &self.hosts[self.position(partner)]);
        let their_time = theirs.process.is_some().then(|| theirs.drive_time(self.now));
        let now = self.hosts[at].drive_time(self.now);
        let stamp = Stamp::new(self.hosts[at].boot().expect("it runs"), now);
        match *effect {
            GatewayEffect::Duty(duty) => {
                trace!(self, Story, Some(gateway.into()), "is {duty:?}");
                self.field(gateway).devices.set_duty(now, duty);
                // Its turn may have ended before any command of it was obeyed.
                if duty == baton_model::Duty::Spare {
                    self.judge.stood_down(gateway, stamp);
                }
            }
            GatewayEffect::LimitRetreats(until) => {
                self.field(gateway).devices.limit_retreats(until)
            }
            GatewayEffect::Log(Record::StoodDown { .. }) => self.judge.stood_down(gateway, stamp),
            GatewayEffect::Move(..) => {
                if self.field(gateway).devices.may_write(Some(now))
                    && self.field(partner).devices.may_write(their_time)
                {
                    self.judge.both_may_write(self.now, gateway);
                }
                // As real I/O does when the write has ended.
                self.wake_after(at, Plane::Lease, Duration::ZERO);
            }
            GatewayEffect::KeepConnections(until) => {
                self.field(gateway).devices.habits.connects_until = until
            }
            GatewayEffect::ShareConnections(ref sharing) => {
                self.field(gateway).devices.habits.sharing = sharing.clone()
            }
            _ => {}
        }
        let ours = self.field(gateway).devices.habits.is_connected;
        let theirs = self.field(partner).devices.connect(their_time, ours);
        self.field(gateway).devices.connect(Some(now), theirs);
    }

    /// What has happened to the devices behind a gateway has happened behind its partner.
    pub(super) fn share_changes(&mut self, gateway: GatewayId, changes: &[(usize, f32, Mover)]) {
        let Some(partner) = self.line.partner(gateway) else { return };
        let (fed, section) =
            (self.field(gateway).devices.take_feeds(), self.line.section_of(gateway));
        self.field(partner).devices.follow(changes, fed);
        self.history
            .moves
            .extend(changes.iter().map(|&(at, value, _)| (self.now, section, at, value)));
        self.history.heartbeats.extend((fed == [true; 2]).then_some((self.now, gateway)));
    }
}

impl Host {
    /// How long until a paired gateway's devices wake its drive thread.
    pub(super) fn news_of_devices(&self, t: Time, plane: Plane) -> Option<Duration> {
        let field = self.field.as_ref().filter(|_| plane == Plane::Lease)?;
        field.devices.next_news(self.drive_time(t))
    }
}
