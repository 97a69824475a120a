//! Devices as one gateway of a pair has them. The world keeps both gateways' outputs the same.
//!
//! The gateway's side of this is what `baton_devices` promises for a [`Duty`].

use std::time::Duration;

use baton_line::Reach;
use baton_model::{Access, Duty, LocalTime, Proof};

use super::{Device, Devices, Mover};
use crate::ms;

/// How long a paired gateway waits for an answer: its usual `timeout_ms`.
pub(super) const TIMEOUT: Duration = ms(40);
/// How long it takes to read every device once it is called.
const POLL: Duration = ms(3);
/// How long it takes to connect again after a failed request, and to read the outputs back.
const RETRY: Duration = ms(10);
/// A writer that has written nothing for so long reads its outputs back: two cycles and a timeout.
const LONGEST_PAUSE: Duration = ms(240);

pub(super) struct Shared {
    pub duty: Duty,
    pub duty_since: LocalTime,
    fresh_at: LocalTime,
    written_at: LocalTime,
    /// When a write to a device that is out of reach times out.
    busy_until: LocalTime,
    /// By device: when the first of its unanswered requests timed out, or will.
    fails_at: [Option<LocalTime>; 2],
    /// By device: when the second try ends, after a command has failed.
    retried_at: [Option<LocalTime>; 2],
    /// By device: what has come of the last write of this turn that it answered.
    writes: [Proof; 2],
    /// By device: whether a command of this turn has been sent to it.
    is_written: [bool; 2],
    cut_short: u64,
    retreats_until: LocalTime,
    /// Whether its watchdog has been fed since the partner's was last told.
    is_fed: [bool; 2],
}

impl Default for Shared {
    fn default() -> Self {
        let never = LocalTime::default();
        Self {
            duty: Duty::Spare,
            duty_since: never,
            fresh_at: never,
            written_at: never,
            busy_until: never,
            fails_at: [None; 2],
            retried_at: [None; 2],
            writes: [Proof::Untried; 2],
            is_written: [false; 2],
            cut_short: 0,
            retreats_until: never,
            is_fed: [false; 2],
        }
    }
}

impl Devices {
    pub fn set_duty(&mut self, now: LocalTime, duty: Duty) {
        let Some(shared) = &mut self.shared else { return };
        shared.duty_since = now;
        if duty != Duty::Writer {
            (shared.writes, shared.is_written) = ([Proof::Untried; 2], [false; 2]);
        }
        if std::mem::replace(&mut shared.duty, duty) == Duty::Spare || duty == Duty::Called {
            shared.fresh_at = now + POLL;
            for (fails_at, is_lost) in shared.fails_at.iter_mut().zip(self.is_lost) {
                *fails_at = fails_at.or(is_lost.then_some(now + TIMEOUT));
            }
        }
    }

    pub fn limit_retreats(&mut self, until: LocalTime) {
        for shared in self.shared.iter_mut() {
            shared.retreats_until = until;
        }
    }

    pub(super) fn note_written(&mut self, device: Device) {
        if let Some(shared) = &mut self.shared {
            shared.is_written[device as usize] = true;
        }
    }

    /// Whether its outputs may stand as the partner left them.
    pub(super) fn has_inherited(&self, device: Device) -> bool {
        self.shared.as_ref().is_some_and(|shared| !shared.is_written[device as usize])
    }

    pub fn is_spare(&self) -> bool {
        self.shared.as_ref().is_some_and(|shared| shared.duty == Duty::Spare)
    }

    pub fn reach(&self, now: LocalTime) -> Option<Reach> {
        let Shared { duty, fresh_at, fails_at, writes, .. } = self.shared.as_ref()?;
        let access = |device: usize| {
            let has_failed = |at| now >= at && (self.is_lost[device] || now < at + RETRY);
            let reads = Proof::of([fails_at[device].is_some_and(has_failed)].into_iter());
            Access { writes: writes[device].max(reads), reads, ..Access::default() }
        };
        Some(Reach {
            is_fresh: *duty != Duty::Spare
                && now >= *fresh_at
                && fails_at.iter().flatten().all(|&at| now >= at),
            account: Device::BOTH
                .into_iter()
                .map(|it| self.excuse(now, it).unwrap_or_else(|| access(it as usize)))
                .collect(),
            write_time: TIMEOUT,
        })
    }

    /// How many commands have run out of their permits, or met a failure that the next try has overcome.
    pub fn cut_short(&mut self, now: LocalTime) -> u64 {
        let Some(shared) = &mut self.shared else { return 0 };
        for (retried_at, is_lost) in shared.retried_at.iter_mut().zip(self.is_lost) {
            shared.cut_short +=
                u64::from(retried_at.take_if(|at| now >= *at).is_some() && !is_lost);
        }
        shared.cut_short
    }

    pub(super) fn note_dropped_command(&mut self) {
        for shared in self.shared.iter_mut() {
            shared.cut_short += 1;
        }
    }

    pub fn is_busy(&self, now: LocalTime) -> bool {
        self.shared.as_ref().is_some_and(|shared| now < shared.busy_until)
    }

    /// How long until the gateway would be woken with news of them.
    pub fn next_news(&self, now: LocalTime) -> Option<Duration> {
        let Shared { fresh_at, busy_until, fails_at, .. } = self.shared.as_ref()?;
        let failures = fails_at.iter().flatten().flat_map(|&at| [at, at + RETRY]);
        failures.chain([*fresh_at, *busy_until]).filter(|&at| at > now).map(|at| at - now).min()
    }

    /// Whether a write of the holder's could leave now, or may still land within its timeout.
    pub fn may_write(&self, now: Option<LocalTime>) -> bool {
        let mut sent = self.awaited.iter().flatten().chain(self.strays.iter().flatten());
        now.zip(self.permit).is_some_and(|(now, until)| now < until)
            || sent.any(|it| !it.is_retreat && it.age < TIMEOUT && it.takes < TIMEOUT)
    }

    /// Takes what has happened through the partner.
    pub fn follow(&mut self, changes: &[(usize, f32, Mover)], fed: [bool; 2]) {
        for &(position, value, mover) in changes {
            self.outputs[position] = value;
            self.was_away[Device::of(position) as usize] |= mover != Mover::Gateway;
        }
        for it in Device::BOTH.into_iter().filter(|&it| fed[it as usize]) {
            self.feed_watchdog(it);
        }
    }

    pub fn take_feeds(&mut self) -> [bool; 2] {
        self.shared.as_mut().map(|shared| std::mem::take(&mut shared.is_fed)).unwrap_or_default()
    }

    /// A command leaves. It brings the heartbeat, if the device is in reach.
    pub(super) fn note_command(&mut self, now: LocalTime, device: Device) {
        let (at, Some(shared)) = (device as usize, &mut self.shared) else { return };
        if self.is_lost[at] {
            let fails_at = *shared.fails_at[at].get_or_insert(now + TIMEOUT);
            shared.retried_at[at] = (now < fails_at).then_some(fails_at + RETRY);
            shared.busy_until = shared.busy_until.max(fails_at);
        } else {
            (shared.written_at, shared.is_fed[at], shared.writes[at]) = (now, true, Proof::Proven);
            self.habits.commands_taken[at] += 1;
            self.feed_watchdog(device);
        }
    }

    /// A scan begins. Returns whether it tells the gateway of this device.
    pub(super) fn poll(&mut self, now: LocalTime, device: Device) -> bool {
        let (at, Some(shared)) = (device as usize, &mut self.shared) else { return true };
        let fails_at = &mut shared.fails_at[at];
        *fails_at = self.is_lost[at].then(|| fails_at.unwrap_or(now + TIMEOUT));
        self.was_away[at] |= shared.duty != Duty::Writer || now - shared.written_at > LONGEST_PAUSE;
        shared.duty != Duty::Spare && fails_at.is_none_or(|at| now >= at)
    }

    /// Whether its readings are bad. A paired gateway finds that out only by a timeout.
    pub fn is_unread(&self, now: LocalTime, device: Device) -> bool {
        let has_failed = |it: &Shared| it.fails_at[device as usize].is_some_and(|at| now >= at);
        self.is_lost(device) && self.shared.as_ref().is_none_or(has_failed)
    }

    pub(super) fn drop_late_retreats(&mut self, now: LocalTime) {
        let Some(shared) = &self.shared else { return };
        self.standing_retreats.clear();
        if now + TIMEOUT >= shared.retreats_until {
            self.retreats.clear();
        }
    }
}
