//! The revisions of a line that is edited at random.

use std::sync::Arc;

use baton_model::{Line, Meanings, RevisionId};
use fastrand::Rng;

use crate::{Edit, Editor, Setup};

/// One that finds no text, as on a line without logic, changes nothing.
const EDITS: &[Edit] = &[
    // Every id moves.
    &[
        ["points = [", "points = [{ name = 'AA', span = [0, 10], initial = 1 }, "],
        ["sensors = [", "sensors = [{ name = 'AT', span = [0, 1] }, "],
        [
            "actuators = [",
            "calculations = [{ name = 'AY', value = 'FT + AA', span = [0, 110] }]\nactuators = [",
        ],
    ],
    // Numbers change their meaning.
    &[[r#"name = "HS","#, r#"name = "HS", unit = "pct","#]],
    &[[r#"name = "RCP"#, r#"unit = "kg", name = "RCP"#]],
    &[[r#"name = "FT","#, r#"name = "FT", unit = "L/min","#]],
    &[[r#"name = "TE","#, r#"name = "TE", unit = "K","#]],
    // Blocks and actuators go and come back, with their saved values.
    &[[r#""LIC""#, r#""LJC""#]],
    &[[r#""TAH""#, r#""TAX""#]],
    &[[r#""LV""#, r#""LW""#]],
    // The file's values and spans change.
    &[["gain = 1, integral_s = 10", "gain = 1, integral_s = 12"]],
    &[["gain = 2, latch", "gain = 3, setpoint_limits = [20, 70], latch"]],
    // So does what blocks do and remember.
    &[["derivative_s = 1, ramp_per_min = 60", "ramp_per_min = 30"]],
    &[["interlocks = [", "interlocks = ['FT < 1', "]],
    &[["TE > 60", "TE > 40"]],
    &[["T#700ms", "T#500ms"]],
    &[["VAR Now : Phase;", "VAR Added : LREAL; Now : Phase;"]],
    &[["Mean : LREAL", "Mean : REAL"]],
    &[["(Idle, Dosing", "(Idle, Rinsing, Dosing"]],
    &[[r#"name = "sim""#, "name = 'sim'\ntiming = { max_settings_age_ms = 29000 }"]],
];

pub(super) struct Editions {
    editor: Editor,
    random: Rng,
    /// Those of the last revision.
    text: String,
    meanings: Meanings,
    /// From revision 1.
    lines: Vec<Arc<Line>>,
}

impl Editions {
    pub fn new(setup: &Setup, seed: u64) -> Self {
        let (text, line) = setup.file(&Vec::from_iter((0..setup.copies).map(|it| (it, 0))), false);
        Self {
            editor: Editor::new(EDITS),
            random: Rng::with_seed(seed),
            text,
            meanings: Meanings::default(),
            lines: vec![setup.finish(line).into()],
        }
    }

    pub fn line(&self, revision: u64) -> &Arc<Line> {
        &self.lines[revision as usize - 1]
    }

    /// Makes the revision after this one, unless that has been made.
    pub fn follow(&mut self, setup: &Setup, revision: u64) {
        let [old] = &self.lines[revision as usize - 1..] else { return };
        let mut sources = old.sources.clone();
        for [from, to] in self.editor.draw(&mut self.random) {
            for it in sources.values_mut().chain([&mut self.text]) {
                *it = it.replace(from, to);
            }
        }
        let new = Line::parse_with("edited line", &self.text, &sources);
        let new = setup.finish(new.unwrap_or_else(|error| panic!("{error}")));
        self.meanings = self.meanings.after(old, &new);
        let (revision, renewals) =
            (RevisionId { number: revision + 1, ..new.revision }, self.meanings.renewals(&new));
        self.lines.push(Line { revision, renewals, ..new }.into());
    }
}
