//! Devices that take time to answer, and come and go.

mod habits;
mod requests;
mod shared;
mod ticks;
mod watchdog;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_model::{Finding, Found, GatewayId, Line, LocalTime, Move};

use self::requests::{Request, TIMEOUT};
use self::shared::Shared;
pub(crate) use self::ticks::TICK;
use self::watchdog::Watchdog;
use crate::setup::PUMP;

/// One of the two devices behind each gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Device {
    /// The loop's valve and its flow meter, and the hand station's valve.
    Valves,
    /// The dosing pump, and any actuators that a story adds after it.
    Pump,
}

impl Device {
    pub(crate) const BOTH: [Self; 2] = [Self::Valves, Self::Pump];

    fn of(position: usize) -> Self {
        if position < PUMP { Self::Valves } else { Self::Pump }
    }
}

/// What changed an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mover {
    Gateway,
    Watchdog,
    /// A write that its gateway had given up. Nothing can call one back.
    LateWrite,
}

pub(crate) struct Devices {
    /// Where the actuators stand, by position.
    pub outputs: Vec<f32>,
    /// Where the gateway last put them or found them.
    pub known: Vec<f32>,
    /// The last that the gateway has seen of each. That of a device which it has never reached is NaN.
    pub last_moves: Vec<Move<LocalTime>>,
    /// The changes to the outputs, until the judge has seen them.
    pub unjudged: Vec<(usize, f32, Mover)>,
    /// Whether a write that opens the pump has left since the judge last looked.
    has_sent_an_opening: bool,
    /// Whether its time is being kept. It is only once it has a watchdog, or a write is delayed.
    pub is_ticking: bool,
    /// Until when the holder's writes may leave, on the gateway's clock.
    pub permit: Option<LocalTime>,
    /// Whether a write is in flight and unanswered. The holder's later ones never leave.
    pub is_stalled: bool,
    pub habits: habits::Habits,
    safe: Vec<Option<f32>>,
    /// By device, as are the other pairs.
    is_lost: [bool; 2],
    is_known_lost: [bool; 2],
    /// Whether it has been out of reach since it was last read back.
    was_away: [bool; 2],
    watchdogs: [Option<Watchdog>; 2],
    /// Whether the watchdog has tripped since the device was last read back.
    has_tripped: [bool; 2],
    /// Whether a write has been given up since then.
    has_given_up: [bool; 2],
    /// How long the next write is to take.
    delays: [Option<Duration>; 2],
    /// The write whose answer the gateway waits for. It sends no other meanwhile.
    awaited: [Option<Request>; 2],
    /// Those that it has given up, and that the device has yet to apply.
    strays: [Vec<Request>; 2],
    /// By position: the changes that those would make, and when they left, until the next read-back.
    attempted: BTreeMap<usize, (f32, LocalTime)>,
    /// The gateway's own moves, which wait for a device that is away or busy.
    retreats: Vec<(usize, f32)>,
    /// By position: those that no command has overruled. Writing them again changes something only
    /// after a late write, so only then is it done.
    standing_retreats: BTreeMap<usize, f32>,
    repeats_retreats: bool,
    /// Present if the gateway has a partner.
    shared: Option<Shared>,
}

impl Devices {
    pub fn new(line: &Line, gateway: GatewayId) -> Self {
        let actuators = line.actuators_of(line.section_of(gateway));
        let outputs: Vec<_> = actuators.iter().map(|actuator| actuator.rest).collect();
        Self {
            known: outputs.clone(),
            last_moves: outputs.iter().map(|&value| moved(value, LocalTime::default())).collect(),
            outputs,
            unjudged: Vec::new(),
            has_sent_an_opening: false,
            is_ticking: false,
            permit: None,
            is_stalled: false,
            habits: habits::Habits::default(),
            safe: actuators.iter().map(|actuator| actuator.safe).collect(),
            is_lost: [false; 2],
            is_known_lost: [false; 2],
            was_away: [false; 2],
            watchdogs: [None; 2],
            has_tripped: [false; 2],
            has_given_up: [false; 2],
            delays: [None; 2],
            awaited: [None, None],
            strays: Default::default(),
            attempted: BTreeMap::new(),
            retreats: Vec::new(),
            standing_retreats: BTreeMap::new(),
            repeats_retreats: false,
            shared: line.partner(gateway).map(|_| Shared::default()),
        }
    }

    pub fn is_lost(&self, device: Device) -> bool {
        self.is_lost[device as usize]
    }

    pub fn set_lost(&mut self, is_cut_off: [bool; 2]) {
        self.habits.is_cut_off = is_cut_off;
        let is_lost = Device::BOTH.map(|it| is_cut_off[it as usize] || self.is_shut_out(it));
        self.is_lost = is_lost;
        self.was_away = [0, 1].map(|device| self.was_away[device] || is_lost[device]);
    }

    /// Whether the gateway takes the pump for open, or has tried to open it since this was last asked.
    pub fn take_opening(&mut self) -> bool {
        std::mem::take(&mut self.has_sent_an_opening) || self.last_moves[PUMP].value > 0.0
    }

    /// Whether no write is in flight.
    pub fn is_settled(&self) -> bool {
        !self.is_stalled && self.awaited.iter().all(Option::is_none)
    }

    /// The positions of the outputs that are away from their safe values.
    pub fn running(&self) -> impl Iterator<Item = usize> {
        let is_running = |&at: &usize| self.safe[at].is_some_and(|safe| self.outputs[at] != safe);
        (0..self.outputs.len()).filter(is_running)
    }

    /// Does what the device's own watchdog does when it hears no gateway.
    pub fn trip_watchdog(&mut self, device: Device) {
        self.has_tripped[device as usize] = true;
        let changes = self.unjudged.len();
        for position in self.positions(device) {
            let value = self.safe[position].unwrap_or(self.outputs[position]);
            self.set(position, value, Mover::Watchdog);
        }
        // A paired gateway feeds it with its next command, and then looks whether it was too late.
        self.was_away[device as usize] |= self.shared.is_some() && self.unjudged.len() > changes;
    }

    /// Moves the actuators for the holder, while it is permitted. A device that is away or busy misses it.
    pub fn write(&mut self, now: LocalTime, outputs: Vec<f32>) {
        let room = if self.shared.is_some() { shared::TIMEOUT } else { Duration::ZERO };
        if self.is_stalled || self.permit.is_none_or(|until| now + room >= until) {
            return self.note_dropped_command();
        }
        self.standing_retreats.retain(|&position, value| outputs[position] == *value);
        // A retreat that only waits its turn is overruled as well. One that is owed is not.
        let is_busy = |position| self.awaited[Device::of(position) as usize].is_some();
        self.retreats.retain(|&(at, value)| outputs[at] == value || !is_busy(at));
        let has_time = self.permit.is_some_and(|until| now + self.timeout() < until);
        for device in Device::BOTH {
            self.note_command(now, device);
            // A write leaves only if its whole timeout fits in the permit, unless it takes no time.
            if self.is_ready(device) && (has_time || self.delays[device as usize].is_none()) {
                let due = self.positions(device).filter(|&at| !self.stays_on(at, outputs[at]));
                let moves = due.map(|at| (at, outputs[at])).collect();
                self.send(now, device, moves, false);
                self.note_written(device);
            }
        }
        self.known = outputs;
    }

    pub fn retreat(&mut self, now: LocalTime, moves: Vec<(usize, f32)>) {
        self.standing_retreats.extend(moves.iter().copied());
        for &(position, value) in moves.iter() {
            self.known[position] = value;
        }
        self.retreats.extend(moves);
        self.send_waiting_retreats(now);
    }

    /// A device that has returned is read back, and then given the retreats that waited for it.
    pub fn scan(&mut self, now: LocalTime) -> Vec<Finding> {
        let findings =
            Device::BOTH.into_iter().filter_map(|device| self.look_at(now, device)).collect();
        if std::mem::take(&mut self.repeats_retreats) {
            let standing = self.standing_retreats.iter().map(|(&at, &value)| (at, value));
            self.retreats
                .extend(standing.filter(|&(at, value)| self.last_moves[at].value == value));
        }
        for &(position, value) in self.retreats.iter() {
            self.known[position] = value;
        }
        self.send_waiting_retreats(now);
        findings
    }

    pub fn reconnect(&mut self) {
        (self.permit, self.is_known_lost) = (None, [false; 2]);
        self.known.clone_from(&self.outputs);
        for device in Device::BOTH {
            self.give_up(device);
        }
        for shared in self.shared.iter_mut() {
            *shared = Shared::default();
        }
        self.attempted.clear();
        self.retreats.clear();
        self.standing_retreats.clear();
        for position in 0..self.outputs.len() {
            let is_reached = self.is_ready(Device::of(position));
            let value = if is_reached { self.outputs[position] } else { f32::NAN };
            self.last_moves[position] = moved(value, LocalTime::default());
        }
    }

    /// A motor or a dose that is on is not switched on again.
    fn stays_on(&self, position: usize, value: f32) -> bool {
        let is_on = value == 100.0 && self.safe[position].is_some_and(|safe| safe != value);
        is_on && [self.last_moves[position].value, self.outputs[position]] == [value; 2]
    }

    fn is_ready(&self, device: Device) -> bool {
        !self.was_away[device as usize] && self.awaited[device as usize].is_none()
    }

    fn timeout(&self) -> Duration {
        if self.shared.is_some() { shared::TIMEOUT } else { TIMEOUT }
    }

    fn send_waiting_retreats(&mut self, now: LocalTime) {
        self.drop_late_retreats(now);
        for device in Device::BOTH {
            let is_ready = self.is_ready(device);
            let is_its_own = |&mut (at, _): &mut _| is_ready && Device::of(at) == device;
            let moves: Vec<_> = self.retreats.extract_if(.., is_its_own).collect();
            if !moves.is_empty() {
                self.send(now, device, moves, true);
            }
        }
    }

    fn send(&mut self, now: LocalTime, device: Device, moves: Vec<(usize, f32)>, is_retreat: bool) {
        self.has_sent_an_opening |= moves.iter().any(|&(at, value)| at == PUMP && value > 0.0);
        if let Some(takes) = self.delays[device as usize].take() {
            let request = Request {
                moves,
                is_retreat,
                sent: now,
                age: Duration::ZERO,
                takes,
                timeout: self.timeout(),
            };
            self.awaited[device as usize] = Some(request);
        } else {
            for (position, value) in moves {
                self.put(now, position, value);
            }
        }
    }

    fn set(&mut self, position: usize, value: f32, mover: Mover) {
        if std::mem::replace(&mut self.outputs[position], value) != value {
            self.unjudged.push((position, value, mover));
        }
    }

    fn put(&mut self, now: LocalTime, position: usize, value: f32) {
        self.set(position, value, Mover::Gateway);
        if self.last_moves[position].value != value {
            self.last_moves[position] = moved(value, now);
        }
    }

    fn read_back(&mut self, now: LocalTime, position: usize) -> Found {
        let value = self.outputs[position];
        let attempted = self.attempted.remove(&position);
        let landed = attempted.filter(|&(attempted, _)| attempted == value);
        if let Some((_, earliest)) = landed {
            self.last_moves[position] = Move { value, earliest, latest: now, stray: None };
        }
        // A write that was given up may have started a motor, and the watchdog have stopped it again.
        let may_be_undone = attempted != landed && self.has_tripped[Device::of(position) as usize];
        let has_moved = self.last_moves[position].value != value || may_be_undone;
        // A command that was lost is given again, so control goes on from that.
        if has_moved || !self.has_given_up[Device::of(position) as usize] {
            self.known[position] = value;
        }
        self.put(now, position, value);
        if let Some((value, _)) = attempted.filter(|_| landed.is_none()) {
            self.last_moves[position].stray = Some((value, now));
        }
        Found { position, value, has_moved, is_inherited: self.has_inherited(Device::of(position)) }
    }

    fn look_at(&mut self, now: LocalTime, device: Device) -> Option<Finding> {
        let (at, positions) = (device as usize, self.positions(device));
        if !self.poll(now, device) {
            return None;
        }
        let was_known_lost = std::mem::replace(&mut self.is_known_lost[at], self.is_lost[at]);
        if self.is_lost[at] {
            return (!was_known_lost).then(|| Finding::Lost(positions.collect()));
        }
        if self.shared.is_none() {
            self.feed_watchdog(device);
        }
        if !self.was_away[at] {
            return None;
        }
        self.give_up(device);
        let mut found: Vec<_> = positions.map(|at| self.read_back(now, at)).collect();
        (self.was_away[at], self.has_tripped[at], self.has_given_up[at]) = (false, false, false);
        if self.is_ticking {
            self.make_owed_retreats(now, &mut found);
        }
        Some(Finding::Found(found))
    }

    /// Whether this position is out of reach. One whose write is only late or lost is not.
    pub fn is_away(&self, position: usize) -> bool {
        let at = Device::of(position) as usize;
        self.was_away[at] && (self.is_lost[at] || !self.has_given_up[at])
    }

    fn positions(&self, device: Device) -> Range<usize> {
        match device {
            Device::Valves => 0..PUMP,
            Device::Pump => PUMP..self.outputs.len(),
        }
    }
}

fn moved(value: f32, at: LocalTime) -> Move<LocalTime> {
    Move { value, earliest: at, latest: at, stray: None }
}
