//! Forced inputs and outputs, and bypassed interlocks.
//!
//! A force has a seat in the state for as long as the log's table lists it, even once it has ended here. So a
//! successor goes on with it before it has heard from the log, and none is taken twice.

use std::collections::BTreeSet;

use baton_model::{
    ActuatorId, Force, ForceKey, ForcePhase, GatewayId, Issued, Line, LogPosition, Target,
};

use crate::layout::Layout;
use crate::scan::{Millis, Scan, Upset};
use crate::state::Cell;
use crate::{State, Step};

#[derive(Debug)]
pub struct Forces {
    gateway: GatewayId,
    seats: [Seat; Force::MOST_IN_A_SECTION],
    /// Each by position.
    inputs: Box<[ForceKey]>,
    actuators: Box<[ForceKey]>,
    /// Whether a loop or a motor drives that actuator, and so goes on from wherever it stands.
    is_followed: Box<[bool]>,
    interlocks: Box<[ForceKey]>,
}

#[derive(Clone, Copy, Debug)]
struct Seat([Cell<u64>; 4]);

/// What a seat holds.
#[derive(Clone, Copy, Debug)]
struct Taken {
    id: u32,
    phase: ForcePhase,
    key: ForceKey,
    ends_at: Millis,
    value: f32,
    /// Where its block would have an actuator, which goes back there. A program need not say so in every scan.
    unforced: f32,
}

impl Seat {
    fn get(self, state: &State) -> Option<Taken> {
        let [head, key, ends_at, values] = self.0;
        let head = Some(state.get(head)).filter(|&head| head != 0)?;
        Some(Taken {
            id: (head >> 8) as u32,
            phase: ForcePhase::from_repr(head as u8 as usize)?,
            key: ForceKey(state.get(key)),
            ends_at: state.get(ends_at),
            value: f32::from_bits((state.get(values) >> 32) as u32),
            unforced: f32::from_bits(state.get(values) as u32),
        })
    }

    fn set(self, scan: &mut Scan<'_>, taken: Option<Taken>) {
        let words = taken.map_or([0; 4], |it| {
            let values = u64::from(it.value.to_bits()) << 32 | u64::from(it.unforced.to_bits());
            [u64::from(it.id) << 8 | it.phase as u64, it.key.0, it.ends_at, values]
        });
        for (cell, word) in self.0.into_iter().zip(words) {
            scan.set(cell, word);
        }
    }

    fn standing(self, state: &State) -> Option<Taken> {
        self.get(state).filter(|it| it.phase == ForcePhase::Standing)
    }
}

impl Taken {
    fn is(&self, force: &Force) -> bool {
        (self.id, self.key) == (force.id, force.key)
    }
}

impl Forces {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        let (line, gateway) = (layout.line, layout.gateway);
        let config = &line.gateways[gateway.index()];
        let sensor = |&id| ForceKey::of_sensor(&line.catalog.name(id));
        let actuators = line.actuators_of(gateway).iter();
        Self {
            gateway,
            seats: std::array::from_fn(|_| Seat(std::array::from_fn(|_| layout.cell()))),
            inputs: config.inputs.iter().map(sensor).collect(),
            actuators: actuators.map(|it| ForceKey::of_actuator(&it.name)).collect(),
            is_followed: followed(line, gateway),
            interlocks: std::mem::take(&mut layout.interlocks).into(),
        }
    }

    /// Takes the log's table, ends the forces that are over, and shows the others to the blocks.
    /// `date` says when an order was given, if that was in time. The state has taken the log up to `taken_through`.
    pub fn begin(
        &self,
        scan: &mut Scan<'_>,
        taken_through: Option<LogPosition>,
        has_lost_time: bool,
        date: impl Fn(&Scan<'_>, Issued) -> Option<Millis>,
    ) {
        for &seat in self.seats.iter() {
            self.uncover(scan, seat);
        }
        // The table is as old as the entries that this step takes, unless it leaves some for later.
        // One that is older than the state would end a later force, or bring back one that was released.
        let Step { through, epoch, .. } = *scan.step;
        if through.is_some() && through >= taken_through && !epoch.is_token() {
            self.take_table(scan, date);
        }
        for seat in self.seats {
            let Some(taken) = seat.standing(&scan.next.state) else { continue };
            // An output stands until the next scan, so a force ends at the last one within its time.
            let next_scan = scan.now.saturating_add(scan.timing.cycle.as_millis() as Millis);
            let phase = match () {
                // A survivor runs on none. Its seat stays, or the log's table would bring the force again as new.
                _ if has_lost_time || epoch.is_token() => ForcePhase::Forgotten,
                _ if next_scan > taken.ends_at => ForcePhase::Expired,
                _ => self.apply(scan, taken),
            };
            seat.set(scan, Some(Taken { phase, ..taken }));
        }
    }

    /// Puts the forced outputs in place of the blocks', except where a block has claimed its actuator.
    pub fn finish(&self, scan: &mut Scan<'_>) {
        for seat in self.seats {
            let Some(taken) = seat.standing(&scan.next.state) else { continue };
            let Some(actuator) = self.actuator(taken.key) else { continue };
            if scan.upset(actuator).is_claimed {
                seat.set(scan, Some(Taken { phase: ForcePhase::Overruled, ..taken }));
                continue;
            }
            seat.set(scan, Some(Taken { unforced: scan.get(actuator), ..taken }));
            scan.drive(actuator, taken.value.into());
            scan.force(actuator);
        }
    }

    /// How far `state` has brought a force, if it has taken it.
    pub fn phase_of(&self, state: &State, force: &Force) -> Option<ForcePhase> {
        let mut taken = self.seats.iter().filter_map(|seat| seat.get(state));
        taken.find(|it| it.is(force)).map(|it| it.phase)
    }

    /// What the input at this position is forced to at that time, going by `state`.
    pub fn reading(&self, state: &State, position: usize, now: Millis) -> Option<f32> {
        let mut standing = self.seats.iter().filter_map(|seat| seat.standing(state));
        standing.find(|it| it.key == self.inputs[position] && now < it.ends_at).map(|it| it.value)
    }

    pub fn stands(&self, state: &State, key: ForceKey) -> bool {
        self.seats.iter().filter_map(|seat| seat.standing(state)).any(|it| it.key == key)
    }

    pub fn is_of_input(&self, force: &Force, position: usize) -> bool {
        force.key == self.inputs[position]
    }

    /// A block that does not follow its actuator runs as if that were not forced.
    fn uncover(&self, scan: &mut Scan<'_>, seat: Seat) {
        if let Some(taken) = seat.standing(scan.before)
            && let Some(actuator) = self.actuator(taken.key)
            && !self.is_followed[actuator.0 as usize]
            && !is_displaced(scan.upset(actuator))
        {
            scan.drive(actuator, taken.unforced.into());
        }
    }

    fn take_table(&self, scan: &mut Scan<'_>, date: impl Fn(&Scan<'_>, Issued) -> Option<Millis>) {
        let ours = scan.step.forces.iter().filter(|it| it.gateway == self.gateway);
        let open = ours.filter(|it| it.phase.is_open());
        for seat in self.seats {
            if seat.get(&scan.next.state).is_some_and(|taken| !open.clone().any(|it| taken.is(it)))
            {
                seat.set(scan, None);
            }
        }
        for force @ &Force { id, key, value, .. } in open {
            let state = &scan.next.state;
            let free = self.seats.iter().find(|seat| seat.get(state).is_none());
            let Some(seat) = free else { continue };
            if self.phase_of(state, force).is_some() {
                continue;
            }
            let given = date(scan, force.issued);
            let is_lost = self.actuator(key).is_some_and(|it| scan.upset(it).is_lost);
            let phase = match given {
                _ if force.phase == ForcePhase::Standing => ForcePhase::Forgotten,
                None => ForcePhase::Late,
                // It must not lie in wait, and move something when the device is back.
                Some(_) if is_lost => ForcePhase::Upset,
                Some(_) => ForcePhase::Standing,
            };
            if let Some(actuator) = self.actuator(key) {
                scan.upsets[actuator.0 as usize].forced_at = given;
            }
            // The gateway's clock may have stood still while it was unheard.
            let from =
                given.unwrap_or_default().saturating_add(force.unheard_ms.into()).min(scan.now);
            let ends_at = from.saturating_add(force.span_ms.into());
            seat.set(scan, Some(Taken { id, phase, key, ends_at, value, unforced: 0.0 }));
        }
    }

    fn apply(&self, scan: &mut Scan<'_>, Taken { key, value, .. }: Taken) -> ForcePhase {
        if let Some(position) = self.inputs.iter().position(|&it| it == key) {
            if let Some(input) = scan.inputs.to_mut().get_mut(position) {
                *input = value;
            }
        } else if let Some(actuator) = self.actuator(key) {
            let upset = &mut scan.upsets[actuator.0 as usize];
            // What has stopped must not start again by itself.
            if is_displaced(*upset) {
                return ForcePhase::Upset;
            }
            upset.forced_to = Some(value);
        } else if self.interlocks.contains(&key) {
            scan.bypassed.push(key);
        } else {
            return ForcePhase::Revised;
        }
        ForcePhase::Standing
    }

    fn actuator(&self, key: ForceKey) -> Option<Cell<f32>> {
        let position = self.actuators.iter().position(|&it| it == key)?;
        Some(Cell(position as u32, std::marker::PhantomData))
    }
}

fn is_displaced(upset: Upset) -> bool {
    upset.was_safe || upset.is_moved
}

fn followed(line: &Line, gateway: GatewayId) -> Box<[bool]> {
    let legs = line.loops.iter().flat_map(|it| match &it.target {
        Target::Legs(legs) => &legs[..],
        _ => &[],
    });
    let all = legs.map(|leg| leg.actuator).chain(line.motors.iter().map(|it| it.actuator));
    let all = BTreeSet::from_iter(all);
    line.gateways[gateway.index()]
        .actuators
        .clone()
        .map(|id| all.contains(&ActuatorId(id)))
        .collect()
}
