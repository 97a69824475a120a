//! The devices that two gateways share. Their writes take time to land, and a watchdog waits for commands.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{CopyId, GatewayId, LocalTime};

use super::{Event, World, trace};
use crate::judge::Landing;
use crate::network::up_to;
use crate::thread::Input;
use crate::{Device, Path, Plane, ms};

/// Longer than the line's `hold` on the slowest clock, as the guide asks.
const WATCHDOG: Duration = ms(3_500);
/// A healthy device has carried a write out by then.
const USUAL_LANDING: Duration = ms(2);
/// One that is stalled takes this share of its timeout, which is all of it on the fastest clock.
const SLOWEST_LANDING: f64 = 0.9;

impl World {
    /// Asks a copy to have the holder make this gateway its pair's writer.
    pub fn switch_to(&mut self, asked: CopyId, gateway: GatewayId) {
        trace!(self, Story, Some(asked.into()), "is asked to switch to {gateway:?}");
        self.ask(asked, Plane::Lease, Input::Prefer(gateway));
    }

    /// When each command reached a pair's devices, and from which gateway.
    pub fn commands_at_devices(&self, section: GatewayId) -> &[(Time, GatewayId)] {
        self.judge.commands_landed(section)
    }

    /// For how long each dose has had a pair's pump open, in order.
    pub fn doses_at_devices(&self, section: GatewayId) -> Vec<Duration> {
        self.judge.doses_landed(section)
    }

    pub(super) fn is_paired(&self, gateway: GatewayId) -> bool {
        self.line.partner(gateway).is_some()
    }

    /// As in a real gateway, a command leaves only if its whole timeout fits in the permit.
    pub(super) fn send_command(&mut self, gateway: GatewayId, outputs: Vec<f32>) {
        let leaves_by = self.clock_of(gateway) + self.line.write_timeout(gateway);
        if self.field(gateway).devices.permit.is_some_and(|until| leaves_by < until) {
            self.send_write(gateway, outputs.into_iter().enumerate().collect(), true);
        }
    }

    pub(super) fn send_retreat(
        &mut self,
        gateway: GatewayId,
        moves: Vec<(usize, f32)>,
        by: LocalTime,
    ) {
        if self.clock_of(gateway) < by {
            self.send_write(gateway, moves, false);
        }
    }

    /// A write that has left lands even if its sender has died since.
    pub(super) fn land(&mut self, landing: Landing) {
        let gateway = landing.from;
        self.run_watchdogs(gateway);
        let (now, ours) = (self.now, self.position(gateway));
        let is_same_life = self.hosts[ours].boot() == Some(landing.life);
        let devices = &mut self.field(gateway).devices;
        let before = devices.outputs.clone();
        let fed = devices.land(&landing.moves, is_same_life);
        self.share_outputs(gateway);
        for device in fed.into_iter().filter(|_| landing.command.is_some()) {
            self.each_partner(gateway, |world, it| {
                world.field(it).devices.fed_at[device as usize] = Some(now)
            });
        }
        let after = self.field(gateway).devices.outputs.clone();
        let last = self.commands_at_devices(self.line.section_of(gateway)).last();
        if landing.command.is_some() && last.is_some_and(|&(_, last)| last != gateway) {
            self.reach(Path::PartnerWrote, gateway.into());
        }
        self.judge.landed(now, &landing, &before, &after);
        self.wake_after(ours, Plane::Lease, Duration::ZERO);
    }

    /// They are looked at only when somebody could notice.
    pub(super) fn run_watchdogs(&mut self, gateway: GatewayId) {
        for device in Device::BOTH {
            let (now, devices) = (self.now, &mut self.field(gateway).devices);
            let Some(fed_at) = devices.fed_at[device as usize].filter(|&at| now - at >= WATCHDOG)
            else {
                continue;
            };
            self.trip_watchdog(gateway, device);
            self.share_outputs(gateway);
            self.each_partner(gateway, |world, it| {
                world.field(it).devices.fed_at[device as usize] = None
            });
            self.judge.watchdog_tripped(fed_at + WATCHDOG, gateway, device);
        }
    }

    pub(super) fn each_partner(
        &mut self,
        gateway: GatewayId,
        mut act: impl FnMut(&mut Self, GatewayId),
    ) {
        [gateway].into_iter().chain(self.line.partner(gateway)).for_each(|it| act(self, it));
    }

    /// Each partner has its own model of the devices, and these must agree on where the actuators stand.
    pub(super) fn share_outputs(&mut self, from: GatewayId) {
        let outputs = self.field(from).devices.outputs.clone();
        self.each_partner(from, |world, it| {
            world.field(it).devices.outputs.iter_mut().zip(&outputs).for_each(|(to, it)| *to = *it);
        });
    }

    fn send_write(&mut self, from: GatewayId, mut moves: Vec<(usize, f32)>, is_command: bool) {
        let (now, timeout) = (self.now, self.line.write_timeout(from));
        let Some(life) = self.hosts[self.position(from)].boot() else { return };
        let usual = up_to(USUAL_LANDING, &mut self.rng);
        let devices = &mut self.field(from).devices;
        moves.retain(|&(position, _)| !devices.is_away(position));
        if !moves.is_empty() {
            let takes = if devices.is_stalled { timeout.mul_f64(SLOWEST_LANDING) } else { usual };
            devices.last_lands_at = devices.last_lands_at.max(now + takes);
            devices.in_flight += 1;
            let lands_at = devices.last_lands_at;
            let landing = self.judge.write_left(now, from, life, moves, is_command);
            self.agenda.push(lands_at, Event::Land(landing.into()));
        }
    }

    fn clock_of(&mut self, gateway: GatewayId) -> LocalTime {
        let at = self.position(gateway);
        let readings = self.hosts[at].clock.read(self.now);
        let thread = self.hosts[at].thread(Plane::Lease).expect("it has just asked for something");
        thread.clock.advance(readings).local
    }
}
