//! A trial that starts from a running line's values, and one that goes on under another revision.

use baton_control::Carry;
use baton_model::{Io, Line, PointId, PointKind, Renumbering, Writer, Writes};

use super::Trial;

impl<'a> Trial<'a> {
    /// As like a running line as its points' values and its actuators' positions can make it. The sensors keep their readings.
    pub(crate) fn like(
        line: &'a Line,
        positions: &[f32],
        value: impl Fn(PointId) -> Option<f64>,
    ) -> Self {
        let mut trial = Self::new(line);
        for part in &mut trial.parts {
            let ids = &line.gateways[part.gateway.index()].actuators;
            let outputs = &positions[ids.start.into()..ids.end.into()];
            part.process.write(outputs);
            part.state = part.section.likeness(outputs, &value);
        }
        let known = line.catalog.ids().filter_map(|id| Some((id, value(id)?)));
        let (saved, others): (Vec<_>, _) =
            known.partition(|&(id, _)| line.catalog.kind(id) == PointKind::Written);
        trial.values.extend(others);
        trial.tell(&Writes::of_entry(trial.position(), Writer::Client(None), saved));
        trial.freeze(value);
        trial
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
        let mut next =
            Trial { cycles, writes, life, born, books: self.books.clone(), ..Trial::new(line) };
        for old in &self.parts {
            let carry = Carry::between(self.line, line, &ids, old.gateway);
            let part =
                next.parts.iter_mut().find(|it| Some(it.gateway) == ids.gateway(old.gateway));
            if let Some((carry, part)) = carry.zip(part) {
                part.state = carry.apply(&old.state);
                part.process.write(&part.state.outputs(part.section.actuators()));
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

    /// Whether anyone, control included, has written this point.
    pub fn is_saved(&self, id: PointId) -> bool {
        self.saved.contains_key(&id)
    }
}
