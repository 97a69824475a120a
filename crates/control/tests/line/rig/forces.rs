//! The log's table of forces.

use baton_model::{Force, ForcePhase, Issued};

use super::{Rig, cycles};

impl Rig {
    /// Saves a force or a bypass, and runs one cycle.
    pub fn impose(&mut self, subject: &str, value: f32, for_s: f64) {
        self.impose_issued(subject, value, for_s, 0.0);
    }

    /// The same, for one that was given this many seconds ago.
    pub fn impose_issued(&mut self, subject: &str, value: f32, for_s: f64, ago_s: f64) {
        self.ask_to_force(subject, value, for_s, ago_s);
        self.run(0.1);
    }

    /// Only saves it.
    pub fn ask_to_force(&mut self, subject: &str, value: f32, for_s: f64, ago_s: f64) {
        let found = self.line.forceable(subject).unwrap();
        self.forces.push(Force {
            id: self.counter as u32,
            gateway: found.gateway,
            subject: subject.into(),
            key: found.key,
            value,
            issued: Issued::after(
                self.stamp(found.gateway, self.cycles - u64::from(cycles(ago_s))),
            ),
            unheard_ms: 0,
            span_ms: (for_s * 1000.0) as u32,
            who: "ann".into(),
            unix_ms: 0,
            phase: ForcePhase::Asked,
        });
    }

    /// What control has said of the last one.
    pub fn phase(&self) -> ForcePhase {
        self.forces.last().unwrap().phase
    }

    pub(super) fn note_forces(&mut self, at: usize) {
        for (id, phase) in self.sections[at].news_of(&self.last[at].state, &self.forces) {
            for it in self.forces.iter_mut().filter(|it| it.id == id) {
                it.phase = phase;
            }
        }
    }
}
