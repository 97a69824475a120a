//! The names under which the log keeps a line's points, and the numbers that it has given them.
//!
//! A point's register has the point's name. No point's name has a space in it, and every other register's has.

use baton_log::{Cell, Register, State};
use baton_model::{ActuatorId, GatewayId, Line, PointId, PointKind};

/// One entry declares so many bytes of names, which keeps it far below the largest request.
const MOST_BYTES_DECLARED: usize = 64 << 10;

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
    let points = line.catalog.range_of(PointKind::Written).map(PointId);
    let points = points.map(move |id| (Purpose::Point(id), line.catalog.name(id)));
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
    /// In the order of their purposes.
    numbers: Vec<Run>,
    /// The same in that of their registers. Those of an earlier configuration are in none.
    purposes: Vec<Run>,
    /// How many the state had.
    declared: usize,
    orders: Vec<(PointId, GatewayId)>,
    pub undeclared: Vec<String>,
    /// The purpose of each of those.
    awaited: Vec<Purpose>,
}

/// Points that follow each other, and whose registers do. Until a revision adds any, a line's are one run.
#[derive(Clone, Copy, Debug)]
struct Run {
    first: Purpose,
    register: u32,
    count: u32,
}

impl Run {
    fn purpose_at(self, offset: u32) -> Purpose {
        match self.first {
            Purpose::Point(first) => Purpose::Point(PointId(first.0 + offset)),
            alone => alone,
        }
    }
}

/// It is nearly always the first, which takes no search.
fn last_that(runs: &[Run], has_begun: impl Fn(&Run) -> bool) -> Option<&Run> {
    match runs {
        [first, second, ..] if !has_begun(second) => has_begun(first).then_some(first),
        _ => runs[..runs.partition_point(has_begun)].last(),
    }
}

impl Registers {
    pub fn new(line: &Line, state: &State) -> Self {
        let (numbers, purposes, undeclared, awaited) = Default::default();
        let (declared, orders) = (state.registers(), line.orders());
        let mut all = Self { numbers, purposes, declared, orders, undeclared, awaited };
        for (purpose, name) in named(line) {
            match state.register(&name) {
                Some(register) => all.add(purpose, register),
                None => {
                    all.undeclared.push(name);
                    all.awaited.push(purpose);
                }
            }
        }
        all.sort();
        all
    }

    /// Takes the registers that `state` has gained, at a cost that goes by their number and not by the line's.
    /// It does nothing, and returns false, unless they are the next of the undeclared and leave some.
    pub fn take_next(&mut self, state: &State) -> bool {
        let count = state.registers().saturating_sub(self.declared);
        let next = self.undeclared.iter().take(count).map_while(|name| state.register(name));
        let next = Vec::from_iter(next);
        if count == 0 || next.len() < count || count == self.undeclared.len() {
            return false;
        }
        self.undeclared.drain(..count);
        for (purpose, register) in Vec::from_iter(self.awaited.drain(..count).zip(next)) {
            self.add(purpose, register);
        }
        self.declared = state.registers();
        self.sort();
        true
    }

    /// The first of the undeclared names, for one entry.
    pub fn next_to_declare(&self) -> Vec<String> {
        let mut bytes = 0;
        let has_room = |name: &&String| {
            bytes += name.len() + 1;
            bytes <= MOST_BYTES_DECLARED
        };
        self.undeclared.iter().take_while(has_room).cloned().collect()
    }

    fn add(&mut self, first: Purpose, Register(register): Register) {
        match self.numbers.last_mut() {
            Some(run)
                if register == run.register + run.count && first == run.purpose_at(run.count) =>
            {
                run.count += 1;
            }
            _ => self.numbers.push(Run { first, register, count: 1 }),
        }
    }

    fn sort(&mut self) {
        self.numbers.sort_by_key(|run| run.first);
        self.purposes.clone_from(&self.numbers);
        self.purposes.sort_by_key(|run| run.register);
    }

    pub fn are_all_of(&self, state: &State) -> bool {
        self.declared == state.registers()
    }

    pub fn of(&self, purpose: Purpose) -> Option<Register> {
        let run = last_that(&self.numbers, |it| it.first <= purpose)?;
        let offset = match (run.first, purpose) {
            (Purpose::Point(first), Purpose::Point(point)) => point.0 - first.0,
            _ => (run.first == purpose).then_some(0)?,
        };
        (offset < run.count).then(|| Register(run.register + offset))
    }

    pub fn purpose(&self, Register(register): Register) -> Option<Purpose> {
        let run = last_that(&self.purposes, |it| it.register <= register)?;
        (register - run.register < run.count).then(|| run.purpose_at(register - run.register))
    }

    pub fn point(&self, register: Register) -> Option<PointId> {
        if let Purpose::Point(point) = self.purpose(register)? { Some(point) } else { None }
    }

    /// If a point's writes are dated, the gateway on whose clock they are.
    pub fn dated_by(&self, point: PointId) -> Option<GatewayId> {
        Some(self.orders[self.orders.binary_search_by_key(&point, |it| it.0).ok()?].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn registers_are_found_both_ways_though_some_are_missing_strange_or_out_of_order() {
        let line = baton_model::example(3);
        let mut names = Vec::from_iter(named(&line).map(|it| it.1));
        let missing = names.remove(5);
        names.insert(2, "of an earlier file".into());
        names.rotate_left(1);
        let state = State::first(line.roster(), names.into_iter().map(|it| (it, Cell::default())));
        let registers = Registers::new(&line, &state);
        assert_eq!(registers.undeclared, [missing]);
        for (purpose, name) in named(&line) {
            assert_eq!(registers.of(purpose), state.register(&name), "{name}");
        }
        for register in (0..=state.registers() as u32).map(Register) {
            let its = named(&line).find(|it| state.register(&it.1) == Some(register));
            assert_eq!(registers.purpose(register), its.map(|it| it.0));
        }
    }

    #[test]
    fn registers_that_are_declared_in_parts_are_taken_without_a_look_at_the_rest() {
        let line = baton_model::example(3);
        let names = Vec::from_iter(named(&line).map(|it| it.1));
        let state_with = |places: &[usize]| {
            State::first(
                line.roster(),
                places.iter().map(|&at| (names[at].clone(), Cell::default())),
            )
        };
        let mut registers = Registers::new(&line, &state_with(&[2, 7]));
        assert!(!registers.take_next(&state_with(&[2, 7, 1])), "that is not the next");
        for places in [&[2, 7, 0, 1, 3][..], &[2, 7, 0, 1, 3, 4, 5]] {
            let state = state_with(places);
            assert!(registers.take_next(&state) && registers.are_all_of(&state));
            assert_eq!(registers.undeclared, Registers::new(&line, &state).undeclared);
            for (purpose, name) in named(&line) {
                let register = state.register(&name);
                assert_eq!(registers.of(purpose), register, "{name}");
                assert!(register.is_none_or(|it| registers.purpose(it) == Some(purpose)));
            }
        }
    }
}
