//! What a running gateway keeps of its line. It runs no block and names no point.

use std::mem::take;

use crate::{GatewayId, Line, Loop, PointKind, Target};

impl Line {
    /// Keeps the nodes, the actuators, the alarms, and what this gateway's devices or simulated process are made from:
    /// its sensors, their responses, and the loops and motors that move its actuators.
    ///
    /// What is left can make no section, digest or transition. Those need the whole line.
    pub fn keep_only_the_part_of(&mut self, gateway: GatewayId) {
        let ours = self.behind(gateway);
        let (sensors, actuators) = (ours.sensors.clone(), ours.actuators.clone());
        let catalog = self.catalog.with_only(PointKind::Measured(self.section_of(gateway)));
        let is_anothers = |it: &mut Loop| !matches!(&it.target, Target::Legs(legs) if legs.iter().any(|leg| actuators.contains(&leg.actuator.0)));
        let responses = &mut self.simulation.responses;
        // All this is freed only after the rest has been copied, which thus lies together and not among holes.
        let _unwanted = (
            take(&mut self.catalog),
            Vec::from_iter(self.loops.extract_if(.., is_anothers)),
            Vec::from_iter(responses.extract_if(.., |it| !sensors.contains(&it.sensor.0))),
            Vec::from_iter(self.motors.extract_if(.., |it| !actuators.contains(&it.actuator.0))),
            (take(&mut self.calculations), take(&mut self.programs)),
            (take(&mut self.batch_units), take(&mut self.sources), take(&mut self.graphics)),
            (take(&mut self.renewals), take(&mut self.renumbered_trips)),
        );
        *self = Self { catalog, ..self.clone() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_keeps_every_id_and_its_own_sensors_and_forgets_the_other_points() {
        let whole = crate::example(3);
        for gateway in whole.roster().gateway_ids() {
            let mut part = whole.clone();
            part.keep_only_the_part_of(gateway);
            assert_eq!(part.catalog.len(), whole.catalog.len());
            for id in whole.catalog.ids() {
                let point = whole.catalog.point(id);
                let is_ours = point.kind == PointKind::Measured(gateway);
                assert_eq!(part.catalog.kind(id), point.kind);
                assert_eq!(part.catalog.point(id) == point, is_ours, "{}", point.name);
            }
        }
    }
}
