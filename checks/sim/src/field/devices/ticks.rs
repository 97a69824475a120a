//! What devices do as time passes: watchdogs run out, and requests land or are given up.
//!
//! The gateway's side of this is what `baton_devices` promises for a real device.

use std::time::Duration;

use baton_model::{Found, LocalTime, Move};

use super::requests::Request;
use super::watchdog::Watchdog;
use super::{Device, Devices, Mover};
use crate::ms;

/// A device looks at its timers this often.
pub(crate) const TICK: Duration = ms(10);

impl Devices {
    pub fn fit_watchdogs(&mut self, time: Duration) {
        self.watchdogs = [Some(Watchdog::new(time)); 2];
    }

    pub fn watchdog_time(&self) -> Option<Duration> {
        self.watchdogs[0].map(|watchdog| watchdog.time)
    }

    pub fn delay_next_write(&mut self, device: Device, by: Duration) {
        self.delays[device as usize] = Some(by);
    }

    /// Whether a write is yet to be delayed, to land, or to be followed by its read-back. A spare neither writes nor reads back.
    pub fn has_late_writes(&self) -> bool {
        let is_calm = |device| {
            let at = device as usize;
            (self.is_spare() || self.is_ready(device) && self.delays[at].is_none())
                && self.strays[at].is_empty()
        };
        self.is_ticking && !Device::BOTH.into_iter().all(is_calm)
    }

    /// `now` is the gateway's time, if it runs. Returns whether a write that it awaited has ended.
    pub fn tick(&mut self, now: Option<LocalTime>) -> bool {
        let mut has_ended = false;
        for device in Device::BOTH {
            self.starve_watchdog(device);
            has_ended |= self.await_answer(now, device);
            self.land_strays(device);
        }
        has_ended
    }

    pub(super) fn feed_watchdog(&mut self, device: Device) {
        self.watchdogs[device as usize].iter_mut().for_each(Watchdog::feed);
    }

    /// The device may still apply the write, so the gateway reads back before it writes another.
    pub(super) fn give_up(&mut self, device: Device) {
        let Some(request) = self.awaited[device as usize].take() else { return };
        (self.was_away[device as usize], self.has_given_up[device as usize]) = (true, true);
        for &(position, value) in &request.moves {
            if self.last_moves[position].value != value {
                self.attempted.insert(position, (value, request.sent));
            }
        }
        if request.is_retreat {
            self.retreats.splice(..0, request.moves.iter().copied());
        }
        self.strays[device as usize].extend((request.takes < Duration::MAX).then_some(request));
    }

    /// A gateway hears of a read-back only once the retreats that waited for it have been made.
    pub(super) fn make_owed_retreats(&mut self, now: LocalTime, found: &mut [Found]) {
        for (position, value) in std::mem::take(&mut self.retreats) {
            if let Some(found) = found.iter_mut().find(|found| found.position == position) {
                (found.value, self.known[position]) = (value, value);
                self.put(now, position, value);
            } else {
                self.retreats.push((position, value));
            }
        }
    }

    fn starve_watchdog(&mut self, device: Device) {
        let Some(watchdog) = &mut self.watchdogs[device as usize] else { return };
        let trips = watchdog.starve(TICK);
        self.was_away[device as usize] |= (watchdog.is_hungry() || trips) && self.shared.is_none();
        if trips {
            self.trip_watchdog(device);
        }
    }

    fn await_answer(&mut self, now: Option<LocalTime>, device: Device) -> bool {
        let at = device as usize;
        let Some(request) = &mut self.awaited[at] else { return false };
        request.age += TICK;
        match now.filter(|_| !self.was_away[at]) {
            Some(now) if request.has_landed() => self.acknowledge(now, device),
            Some(_) if !request.has_timed_out() => return false,
            _ => self.give_up(device),
        }
        true
    }

    fn acknowledge(&mut self, now: LocalTime, device: Device) {
        let Some(Request { moves, sent, .. }) = self.awaited[device as usize].take() else {
            return;
        };
        for (position, value) in moves {
            self.set(position, value, Mover::Gateway);
            if self.last_moves[position].value != value {
                self.last_moves[position] =
                    Move { value, earliest: sent, latest: now, stray: None };
            }
        }
        self.send_waiting_retreats(now);
    }

    fn land_strays(&mut self, device: Device) {
        let strays = &mut self.strays[device as usize];
        for stray in strays.iter_mut() {
            stray.age += TICK;
        }
        for stray in strays.extract_if(.., |stray| stray.has_landed()).collect::<Vec<_>>() {
            for (position, value) in stray.moves {
                self.land_astray(device, position, value);
            }
        }
    }

    /// A gateway sees a running output stop, since it looks before each command. It sees nothing
    /// else, but it writes its commands, or else its retreats, again in each cycle.
    fn land_astray(&mut self, device: Device, position: usize, value: f32) {
        self.set(position, value, Mover::LateWrite);
        let believed = self.last_moves[position].value;
        self.was_away[device as usize] |= believed != value && self.safe[position] == Some(value);
        self.repeats_retreats = true;
    }
}
