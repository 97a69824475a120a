//! A trial that starts from a running line's state, and one that goes on under another revision.

use std::collections::BTreeMap;

use baton_api::ControlState;
use baton_control::{Carry, Readback};
use baton_model::{
    ActuatorId, Binding, Io, Keeping, Line, PointId, PointKind, Release, Renumbering, Whereabouts,
    Writer, Writes,
};

use super::{Part, Trial};

impl<'a> Trial<'a> {
    /// Goes on from a running line's state, and its points' values. The sensors keep their readings. A section of
    /// which there is no state starts from nothing.
    pub(crate) fn resumed(
        line: &'a Line,
        control: &ControlState,
        value: impl Fn(PointId) -> Option<f64>,
    ) -> Self {
        let (books, forces) = (control.books.clone(), control.forces.as_slice().into());
        let mut trial = Self { books, forces, ..Self::new(line) };
        let known = line.catalog.ids().filter_map(|id| Some((id, value(id)?)));
        let (saved, others): (Vec<_>, _) =
            known.partition(|&(id, _)| line.catalog.kind(id) == PointKind::Written);
        trial.values.extend(others);
        trial.tell(&Writes::of_entry(trial.position(), Writer::Client(None), saved));
        trial.freeze(value);
        for at in 0..trial.parts.len() {
            let step = trial.step(&trial.parts[at]);
            let Part { gateway, process, section, state, .. } = &mut trial.parts[at];
            *state =
                match control.sections.get(line.name_of(*gateway)).and_then(|it| state.patched(it))
                {
                    Some(running) => section.transplanted(running, &step.sample),
                    None => section.step(state, &step).state,
                };
            process.write(&state.outputs(section.actuators()));
        }
        Self { cycles: 1, ..trial }
    }

    /// What a holder would say of it.
    pub fn control_state(&self) -> ControlState {
        let names = self.parts.iter().map(|it| self.line.name_of(it.gateway).to_owned());
        ControlState {
            release: Release::THIS.to_string(),
            protocol: self.line.protocol,
            revision: self.line.revision.number,
            sections: names.zip(self.snapshots()).collect(),
            forces: self.forces.to_vec(),
            books: self.books.clone(),
        }
    }

    /// Holds every sensor that control reads at this reading.
    pub(crate) fn freeze(&mut self, reading: impl Fn(PointId) -> Option<f64>) {
        let inputs = self.line.gateways.iter().flat_map(|it| &it.inputs);
        self.forced = inputs.map(|&id| (id, reading(id).unwrap_or(f64::NAN))).collect();
    }

    /// The same run under the next revision, which saves the `settled` values. The simulated process starts afresh.
    pub fn revised<'b>(&self, line: &'b Line, settled: &[(PointId, f64)]) -> Trial<'b> {
        let (ids, &Self { cycles, writes, life, born, .. }) =
            (Renumbering::between(self.line, line), self);
        let mut next = Trial {
            cycles,
            writes,
            life,
            born,
            books: self.books.clone(),
            forces: self.forces.clone(),
            ..Trial::new(line)
        };
        let position = |id| self.read(Binding::Actuator(id)).unwrap_or_default() as f32;
        let found = Keeping(self.line, line).found(position);
        for old in &self.parts {
            let carry = Carry::between(self.line, line, &ids, old.gateway);
            let part =
                next.parts.iter_mut().find(|it| Some(it.gateway) == ids.gateway(old.gateway));
            if let Some((carry, part)) = carry.zip(part) {
                part.state = carry.apply(&old.state);
                part.upsets = old.upsets + 1;
                part.read_back(line, &found);
            }
        }
        let renumber = |(&id, &value)| Some((ids.point(id)?, value));
        next.values = self.values.iter().filter_map(renumber).collect();
        next.forced = self.forced.iter().filter_map(renumber).collect();
        let saved = self.saved.iter().filter_map(|(&id, &it)| Some((ids.point(id)?, it)));
        next.tell(&Writes::new(self.position(), saved.collect()));
        // They have no date, so none is an order.
        next.save(Writer::Client(None), settled.into());
        next
    }

    /// Whether any section's state has this value of a point, saved or not.
    pub(crate) fn runs_on(&self, id: PointId, value: f64) -> bool {
        self.parts.iter().any(|it| it.section.read(&it.state, id) == Some(value))
    }

    /// Whether anyone, control included, has written this point.
    pub fn is_saved(&self, id: PointId) -> bool {
        self.saved.contains_key(&id)
    }
}

impl Part {
    /// As a gateway does for the actuators that are new to their terminals. One that nothing has written is taken
    /// to be at rest.
    fn read_back(&mut self, line: &Line, found: &BTreeMap<ActuatorId, Whereabouts>) {
        let ids = line.gateways[self.gateway.index()].actuators.clone().map(ActuatorId);
        let outputs = Vec::from_iter(ids.map(|id| match found.get(&id) {
            None => f32::NAN,
            Some(Whereabouts::At(position)) => position.clamp(0.0, 100.0),
            Some(Whereabouts::Unreadable) => line.actuators[id.index()].when_retired(),
            Some(Whereabouts::Unknown) => line.actuators[id.index()].rest,
        }));
        self.process.write(&self.state.outputs(self.section.actuators()));
        self.found = Some(Readback { outputs, safe: Vec::new(), latches: None });
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{Override, OverrideId, OverrideKind, Refusal, Revision};

    use super::*;
    use crate::init::LineFile;
    use crate::plan::{Plan, Present};

    const LINE: &str = "name = 'l'
        copy = [{ name = 'a', address = '10.0.0.1' }, { name = 'b', address = '10.0.0.2' }, { name = 'c', address = '10.0.0.3' }]
        gateway = [{ name = 'g', address = '10.0.0.4', simulate = true }]
        [[unit]]
        name = 'U'
        gateways = ['g']
        points = [{ name = 'HAND', unit = 'pct', span = [0, 100] }]
        actuators = [{ name = 'VALVE', safe = 0, follows = 'HAND' }]
        programs = [{ name = 'MIX', file = 'mix.st' }]";
    const MIX: &str = "TYPE Stuff : (Nothing, Acid, Base); END_TYPE
        PROGRAM Mix VAR_INPUT Feed : Stuff; END_VAR VAR_OUTPUT Sour : BOOL; END_VAR Sour := Feed = Acid; END_PROGRAM";

    fn file((from, to): (&str, &str)) -> LineFile {
        let (text, sources) = (LINE.replace(from, to), [("mix.st".into(), MIX.replace(from, to))]);
        let line = Line::parse_with("line.toml", &text, &sources.into()).unwrap();
        LineFile { text, line, saved: Vec::new(), books: Vec::new(), batches: Vec::new() }
    }

    /// Control runs on a write that only an absent survivor has.
    fn on_unsaved(line: &Line, tag: &str, value: f64) -> Present {
        let mut trial = Trial::new(line);
        trial.cycle();
        let (id, base) = (OverrideId::default().next(), trial.position());
        let unsaved = Override { id, value, base, kind: OverrideKind::Setting };
        let point = line.catalog.find(tag).unwrap();
        let Part { settings, section, .. } = &mut trial.parts[0];
        settings.set_overrides(section, &line.catalog, [(point, (unsaved, None))]);
        trial.cycle();
        Present { control: trial.control_state(), ..Present::default() }
    }

    #[test]
    fn a_new_unit_keeps_a_survivors_unsaved_write() {
        let [old, new] = [("", ""), ("pct", "percent")].map(file);
        let present = on_unsaved(&old.line, "U-HAND", 40.0);
        let plan = Plan::between((&old.text, &old.line), (&new.text, &new.line), &present);
        assert_eq!(plan.moves, []);
    }

    #[test]
    fn a_choice_that_only_an_absent_survivor_has_is_not_renumbered_under_control() {
        let [old, new] = [("", ""), ("Acid, Base", "Water, Acid, Base")].map(file);
        let running = Revision::first(&old.text, &old.line);
        let plan = |feed| {
            let present = on_unsaved(&old.line, "U-MIX.Feed", feed);
            Plan::of_revision(&running, &new, &present, &["a", "b"]).map(drop)
        };
        assert!(matches!([0.0, 2.0].map(plan), [Ok(()), Err(Refusal::Choice { number: 2, .. })]));
    }
}
