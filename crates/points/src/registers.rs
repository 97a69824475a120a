//! The names under which the log keeps a line's points, and the numbers that it has given them.
//!
//! A point's register has the point's name. No point's name has a space in it, and every other register's has.

use baton_log::{Cell, Register, State};
use baton_model::{ActuatorId, GatewayId, Line, PointId, PointKind};

/// The register with the era of a gateway's sensors. An era is kept as the bits of the value.
pub fn incarnation(gateway: &str) -> String {
    format!("incarnation {gateway}")
}

/// The register with the era of what a gateway's cycles compute.
pub fn epoch(gateway: &str) -> String {
    format!("epoch {gateway}")
}

/// The register by which actions name an actuator.
pub fn actuator(actuator: &str) -> String {
    format!("actuator {actuator}")
}

/// What a new line begins with. `cell` gives each register's first value, by its name.
pub fn first_state(line: &Line, cell: impl Fn(&str) -> Cell) -> State {
    let cells = named(line).map(|(_, name)| (cell(&name), name));
    State::first(line.roster(), cells.map(|(cell, name)| (name, cell)))
}

/// What a register is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    Point(PointId),
    Era(u8),
    Actuator(ActuatorId),
}

/// Every register that the line needs, in the order of their purposes.
fn named(line: &Line) -> impl Iterator<Item = (Purpose, String)> {
    let name = |id| line.catalog.point(id).name;
    let points = line.catalog.range_of(PointKind::Written).map(PointId);
    let points = points.map(move |id| (Purpose::Point(id), name(id).to_owned()));
    let eras = |first: u8, name: fn(&str) -> String| {
        line.roster()
            .gateway_ids()
            .map(move |it| (Purpose::Era(first + it.0), name(line.name_of(it))))
    };
    let eras = eras(0, incarnation).chain(eras(line.gateways.len() as u8, epoch));
    let actuators = line.actuators.iter().zip(0..).filter(|(it, _)| it.actions);
    let actuators =
        actuators.map(|(it, id)| (Purpose::Actuator(ActuatorId(id)), actuator(&it.name)));
    points.chain(eras).chain(actuators)
}

/// The line's registers, as far as the log has declared them.
#[derive(Clone, Debug)]
pub(crate) struct Registers {
    /// In order.
    numbers: Vec<(Purpose, Register)>,
    /// By register. Those of an earlier configuration have none.
    purposes: Vec<Option<Purpose>>,
    orders: Vec<(PointId, GatewayId)>,
    pub undeclared: Vec<String>,
}

impl Registers {
    pub fn new(line: &Line, state: &State) -> Self {
        let (mut numbers, mut undeclared) = (Vec::with_capacity(state.registers()), Vec::new());
        let mut purposes = vec![None; state.registers()];
        for (purpose, name) in named(line) {
            match state.register(&name) {
                Some(register) => {
                    numbers.push((purpose, register));
                    purposes[register.0 as usize] = Some(purpose);
                }
                None => undeclared.push(name),
            }
        }
        Self { numbers, purposes, orders: line.orders(), undeclared }
    }

    pub fn are_all_of(&self, state: &State) -> bool {
        self.purposes.len() == state.registers()
    }

    pub fn of(&self, purpose: Purpose) -> Option<Register> {
        // A point's id is its place, unless an earlier one is undeclared.
        if let Purpose::Point(point) = purpose
            && let Some(&(_, register)) =
                self.numbers.get(point.index()).filter(|it| it.0 == purpose)
        {
            return Some(register);
        }
        Some(self.numbers[self.numbers.binary_search_by_key(&purpose, |it| it.0).ok()?].1)
    }

    pub fn purpose(&self, register: Register) -> Option<Purpose> {
        *self.purposes.get(register.0 as usize)?
    }

    pub fn point(&self, register: Register) -> Option<PointId> {
        if let Purpose::Point(point) = self.purpose(register)? { Some(point) } else { None }
    }

    /// If a point's writes are dated, the gateway on whose clock they are.
    pub fn dated_by(&self, point: PointId) -> Option<GatewayId> {
        Some(self.orders[self.orders.binary_search_by_key(&point, |it| it.0).ok()?].1)
    }
}
