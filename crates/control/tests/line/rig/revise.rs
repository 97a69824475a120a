//! A rig that changes its line between two cycles.

use baton_control::{Carry, Section};
use baton_model::{Halts, Io, Keeping, Line, Renumbering};
use baton_plant::Simulator;

use super::Rig;

impl Rig {
    /// Why `baton apply` would refuse this line now, if it would.
    pub fn refusal_of(&self, line: &Line) -> Option<String> {
        let verdict = Keeping(&self.line, line).check(|id| Some(self.value(id)), &[]);
        verdict.err().map(|refusal| refusal.to_string())
    }

    /// The gateways must be the same. The simulated process starts afresh, so [feed](Self::run_beside) the sensors.
    pub fn revise(&mut self, line: Line) {
        let ids = Renumbering::between(&self.line, &line);
        for id in line.roster().gateway_ids() {
            let (at, carry) = (id.index(), Carry::between(&self.line, &line, &ids, id).unwrap());
            self.sections[at] = Section::new(&line, id);
            self.last[at].state = carry.apply(&self.last[at].state);
            self.gateways[at].process = Simulator::new(&line, id, 0);
            self.gateways[at]
                .process
                .write(&self.last[at].state.outputs(self.sections[at].actuators()));
        }
        self.saved =
            self.saved.iter().filter_map(|(&id, &it)| Some((ids.point(id)?, it))).collect();
        self.forced =
            self.forced.iter().filter_map(|(&id, &it)| Some((ids.point(id)?, it))).collect();
        self.halted =
            self.halted.iter().filter_map(|(&id, &it)| Some((ids.point(id)?, it))).collect();
        self.halts = Halts::new(&line);
        self.readings = vec![f32::NAN; line.catalog.len()];
        self.line = line;
        self.take_over();
        let shown =
            self.sections.iter().zip(&self.last).flat_map(|(it, last)| it.shown(&last.state));
        self.computed = shown.map(|it| (it.point, it.value.unwrap_or(f32::NAN))).collect();
    }

    /// Runs one cycle of each. Our sensors read what the twin's of the same names do.
    pub fn run_beside(&mut self, twin: &mut Self) {
        (self.cycles, twin.cycles) = (self.cycles + 1, twin.cycles + 1);
        for gateway in self.line.roster().gateway_ids() {
            twin.cycle(gateway);
            for &id in &self.line.gateways[gateway.index()].inputs {
                let theirs = twin.line.catalog.find(self.line.catalog.point(id).name);
                self.forced.insert(id, theirs.map_or(50.0, |it| twin.value(it) as f32));
            }
            self.cycle(gateway);
        }
    }
}
