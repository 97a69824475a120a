//! Devices that take time to answer, and come and go.

use std::ops::Range;

use baton_model::{Finding, Found, GatewayId, Line, LocalTime, Move};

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
}

pub(crate) struct Devices {
    /// Where the actuators stand, by position.
    pub outputs: Vec<f32>,
    /// Where the gateway last put them or found them.
    pub known: Vec<f32>,
    /// The last that the gateway has seen of each. That of a device which it has never reached is NaN.
    pub last_moves: Vec<Move<LocalTime>>,
    /// The changes that the gateway or a watchdog has made, until the judge has seen them.
    pub unjudged: Vec<(usize, f32)>,
    /// Until when the holder's writes may leave, on the gateway's clock.
    pub permit: Option<LocalTime>,
    /// Whether a write is in flight and unanswered. The holder's later ones never leave.
    pub is_stalled: bool,
    safe: Vec<Option<f32>>,
    /// By device, as are the next two.
    is_lost: [bool; 2],
    is_known_lost: [bool; 2],
    /// Whether it has been out of reach since it was last read back.
    was_away: [bool; 2],
    /// The gateway's own moves, which wait for a device that is away.
    retreats: Vec<(usize, f32)>,
}

impl Devices {
    pub fn new(line: &Line, gateway: GatewayId) -> Self {
        let actuators = line.actuators_of(gateway);
        let outputs: Vec<_> = actuators.iter().map(|actuator| actuator.rest).collect();
        Self {
            known: outputs.clone(),
            last_moves: outputs.iter().map(|&value| moved(value, LocalTime::default())).collect(),
            outputs,
            unjudged: Vec::new(),
            permit: None,
            is_stalled: false,
            safe: actuators.iter().map(|actuator| actuator.safe).collect(),
            is_lost: [false; 2],
            is_known_lost: [false; 2],
            was_away: [false; 2],
            retreats: Vec::new(),
        }
    }

    pub fn is_lost(&self, device: Device) -> bool {
        self.is_lost[device as usize]
    }

    pub fn set_lost(&mut self, is_lost: [bool; 2]) {
        self.is_lost = is_lost;
        self.was_away = [0, 1].map(|device| self.was_away[device] || is_lost[device]);
    }

    /// Does what the device's own watchdog does when it hears no gateway.
    pub fn trip_watchdog(&mut self, device: Device) {
        for position in self.positions(device) {
            self.set(position, self.safe[position].unwrap_or(self.outputs[position]));
        }
    }

    /// Moves the actuators for the holder, while it is permitted. A device that is away misses it.
    pub fn write(&mut self, now: LocalTime, outputs: Vec<f32>) {
        if self.is_stalled || self.permit.is_none_or(|until| now >= until) {
            return;
        }
        for (position, &value) in outputs.iter().enumerate() {
            if !self.is_away(position) {
                self.put(now, position, value);
            }
        }
        self.known = outputs;
    }

    pub fn retreat(&mut self, now: LocalTime, moves: Vec<(usize, f32)>) {
        for (position, value) in moves {
            self.known[position] = value;
            if self.is_away(position) {
                self.retreats.push((position, value));
            } else {
                self.put(now, position, value);
            }
        }
    }

    /// A device that has returned is read back, and then given the retreats that waited for it.
    pub fn scan(&mut self, now: LocalTime) -> Vec<Finding> {
        let findings =
            Device::BOTH.into_iter().filter_map(|device| self.look_at(now, device)).collect();
        let waiting = std::mem::take(&mut self.retreats);
        self.retreat(now, waiting);
        findings
    }

    pub fn reconnect(&mut self) {
        (self.permit, self.is_known_lost) = (None, [false; 2]);
        self.known.clone_from(&self.outputs);
        self.retreats.clear();
        for position in 0..self.outputs.len() {
            let value = if self.is_away(position) { f32::NAN } else { self.outputs[position] };
            self.last_moves[position] = moved(value, LocalTime::default());
        }
    }

    fn set(&mut self, position: usize, value: f32) {
        if std::mem::replace(&mut self.outputs[position], value) != value {
            self.unjudged.push((position, value));
        }
    }

    fn put(&mut self, now: LocalTime, position: usize, value: f32) {
        self.set(position, value);
        if self.last_moves[position].value != value {
            self.last_moves[position] = moved(value, now);
        }
    }

    fn read_back(&mut self, now: LocalTime, position: usize) -> Found {
        let value = self.outputs[position];
        let has_moved = self.last_moves[position].value != value;
        self.known[position] = value;
        self.put(now, position, value);
        Found { position, value, has_moved }
    }

    fn look_at(&mut self, now: LocalTime, device: Device) -> Option<Finding> {
        let (at, positions) = (device as usize, self.positions(device));
        let was_known_lost = std::mem::replace(&mut self.is_known_lost[at], self.is_lost[at]);
        if self.is_lost[at] {
            return (!was_known_lost).then(|| Finding::Lost(positions.collect()));
        }
        std::mem::take(&mut self.was_away[at])
            .then(|| Finding::Found(positions.map(|at| self.read_back(now, at)).collect()))
    }

    /// Whether a write to this position would be missed.
    pub fn is_away(&self, position: usize) -> bool {
        let device = if position < PUMP { Device::Valves } else { Device::Pump };
        self.was_away[device as usize]
    }

    fn positions(&self, device: Device) -> Range<usize> {
        match device {
            Device::Valves => 0..PUMP,
            Device::Pump => PUMP..self.outputs.len(),
        }
    }
}

fn moved(value: f32, at: LocalTime) -> Move<LocalTime> {
    Move { value, earliest: at, latest: at }
}
