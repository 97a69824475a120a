//! A gateway's actuators under a later revision.

use baton_model::{ActuatorId, Cut, GatewayId, Line, LocalTime};

use super::{Actuator, Actuators};

impl Actuators {
    /// Returns the moves back from the doses at these positions, or `None` once each has had its verdict.
    pub fn cut_doses(&mut self, now: LocalTime, positions: &[usize]) -> Option<Vec<(usize, f32)>> {
        let moves = self.end(now, Some(Cut::Revision), |dose| positions.contains(&dose.position));
        self.doses.iter().any(|dose| positions.contains(&dose.position)).then_some(moves)
    }

    /// Each that stays goes to its new position as it is. The others are at rest until they are found.
    /// `is_driven` says whether control has placed them last, and not a partner or an earlier life.
    pub fn revise(
        &mut self,
        (line, section): (&Line, GatewayId),
        positions: &[Option<usize>],
        is_driven: bool,
        now: LocalTime,
    ) {
        let rests = Vec::from_iter(line.actuators_of(section).iter().map(|it| it.rest));
        let Self { mut each, safe_state, stops, timing, tells_lateness, .. } =
            Self::new(line, section, &rests, now);
        for it in each.iter_mut() {
            (it.is_upset, it.is_added) = (!is_driven, is_driven);
        }
        for (old, at) in self.each.drain(..).zip(positions).filter_map(|(it, &at)| Some((it, at?)))
        {
            let Actuator { takes_actions, has_interlocks, has_distant_interlocks, safe, .. } =
                each[at];
            each[at] =
                Actuator { takes_actions, has_interlocks, has_distant_interlocks, safe, ..old };
        }
        (self.each, self.safe_state, self.timing) = (each, safe_state, timing);
        (self.stops, self.tells_lateness) = (stops, tells_lateness);
        for dose in &mut self.doses {
            dose.position = positions[dose.position].expect("the others have been cut");
            let first = line.gateways[section.index()].actuators.start;
            dose.action.actuator = ActuatorId(first + dose.position as u16);
        }
        // No dose begins until control has judged the new interlocks.
        (self.interlocked, self.forced, self.controlled_from) = (Vec::new(), Vec::new(), None);
    }

    /// Forgets where it meant to put them, for none has been moved.
    pub fn take_as_found(
        &mut self,
        (line, section): (&Line, GatewayId),
        found: &[f32],
        now: LocalTime,
    ) {
        for (actuator, fresh) in self.each.iter_mut().zip(Self::new(line, section, found, now).each)
        {
            (actuator.commanded, actuator.stays_safe) = (fresh.commanded, false);
        }
    }

    /// Gives the safe state again if it has been given, since other actuators may now be in it.
    pub fn renew_safe_state(&mut self, now: LocalTime) {
        self.hold_until.get_or_insert(now);
    }
}
