//! All that a gateway reads in a state besides its outputs. It runs no block, so it need not keep any.

use std::time::Duration;

use baton_model::PointId;

use super::Section;
use crate::alarm::AlarmBlock;
use crate::layout::Slot;
use crate::motor::MotorBlock;
use crate::scan::Millis;
use crate::state::Cell;
use crate::{Latches, State, Trip};

/// Where one section's states have their orders' dates and their latches.
#[derive(Clone, Debug)]
pub struct Readout {
    words: usize,
    clock: Cell<Millis>,
    orders: Box<[Cell<Millis>]>,
    /// Each with its actuator's position.
    trips: Box<[(u16, Slot)]>,
    /// Each with its position among the line's alarms, and in that order.
    alarms: Box<[(u16, Slot)]>,
}

impl Section {
    /// For each motor, in the order in which they run: its `.CMD`, the value of its `.TRIP`, and how often it has tripped.
    pub(crate) fn trips(&self, state: &State) -> impl Iterator<Item = (PointId, f64, u64)> {
        self.motors().map(|motor| motor.trips(state))
    }

    /// What its gateway keeps of it.
    pub fn readout(&self) -> Readout {
        let mut alarms: Box<[_]> = self.alarm_blocks().map(AlarmBlock::latch_to_log).collect();
        alarms.sort_by_key(|&(number, _)| number);
        Readout {
            words: self.words,
            clock: self.header.clock,
            orders: self.orders.clone(),
            trips: self.motors().filter_map(MotorBlock::trip_to_log).collect(),
            alarms,
        }
    }
}

impl Readout {
    /// How many words each state has.
    pub fn words(&self) -> usize {
        self.words
    }

    /// The positions of the actuators that an order has put where they are, and how old that is in `state`.
    pub fn order_ages(&self, state: &State) -> impl Iterator<Item = (usize, Duration)> {
        let now = state.get(self.clock);
        let dates = self.orders.iter().map(|&cell| state.get(cell)).enumerate();
        let age = move |(position, at)| (position, Duration::from_millis(now.saturating_sub(at)));
        dates.filter(|&(_, at)| at != 0).map(age)
    }

    /// What the gateway is to log of `state`, for an approximate start.
    pub fn latches(&self, state: &State) -> Latches {
        let trip = |&(at, slot): &(_, Slot)| Some((at, Trip::of(slot.value(state))?.value() as u8));
        let taken = self.alarms.iter().map(|&(number, slot)| (number, slot.value(state)));
        Latches {
            trips: self.trips.iter().filter_map(trip).collect(),
            alarms: Some(taken.filter(|it| it.1 != 0.0).map(|it| (it.0, it.1 as f32)).collect()),
        }
    }
}
