//! A stopped program's code names a line, or an input by its position. A revision may move either.

use baton_model::{Line, PointId, Program, Stop};
use similar::{Algorithm, capture_diff_slices};

use super::Present;

/// The codes that must change to go on naming the same cause.
pub fn renumbered(old: &Line, new: &Line, present: &Present) -> Vec<(PointId, f64)> {
    let renumber = |program: &Program| {
        let was = old.programs.iter().find(|it| it.name == program.name)?;
        let before = Stop::of(present.value(old, was.fault)?)?;
        let mut stop = before;
        match &mut stop {
            Stop::Fault(fault) => {
                fault.line = follow(&text(old, was), &text(new, program), fault.line)
            }
            Stop::BadInput(position) => {
                let tag = was.code.externals().get(*position as usize)?.tag();
                *position = program.code.externals().iter().position(|it| it.tag() == tag)? as u32;
            }
            Stop::ByHand | Stop::SafeState | Stop::MemoryLost => {}
        }
        (stop != before).then(|| (program.fault, stop.value()))
    };
    new.programs.iter().filter_map(renumber).collect()
}

/// The lines of all of a program's files, as faults count them.
fn text<'a>(line: &'a Line, program: &Program) -> Vec<&'a str> {
    let places = (1..).map(|number| program.code.locate(number));
    let places = places.map_while(|(file, number)| Some((line.sources.get(file)?, number)));
    let mut lines = "".lines();
    Vec::from_iter(places.map(|(source, number)| {
        if number == 1 {
            lines = source.lines();
        }
        lines.next().unwrap_or_default().trim()
    }))
}

/// The number of a line afterwards, or of what has taken its place. The standard library's come after all the text.
fn follow(old: &[&str], new: &[&str], number: u32) -> u32 {
    let at = number as usize - 1;
    let edits = capture_diff_slices(Algorithm::Patience, old, new);
    let now = match edits.iter().find(|it| it.old_range().contains(&at)) {
        Some(edit) => {
            let (from, to) = (edit.old_range(), edit.new_range());
            to.start + (at - from.start).min(to.len().saturating_sub(1))
        }
        None => at - old.len() + new.len(),
    };
    now as u32 + 1
}
