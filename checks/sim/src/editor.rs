//! An engineer who edits a line's files at random. The tests of real processes have the same one.

use fastrand::Rng;

/// A text in the files, and what replaces it wherever it stands.
pub type Replacement = [&'static str; 2];

/// One change to a line. It is undone by replacing the other way.
pub type Edit = &'static [Replacement];

/// Knows which of some edits are made.
#[derive(Debug)]
pub struct Editor(Vec<(Edit, bool)>);

impl Editor {
    /// None is made yet.
    pub fn new(edits: &[Edit]) -> Self {
        Self(edits.iter().map(|&it| (it, false)).collect())
    }

    /// Makes the edit at this place, or undoes it.
    pub fn toggle(&mut self, at: usize) -> Vec<Replacement> {
        let (edit, is_made) = &mut self.0[at];
        *is_made = !*is_made;
        edit.iter()
            .map(|&[one, other]| if *is_made { [one, other] } else { [other, one] })
            .collect()
    }

    /// The next revision toggles the first edit half the time, and two of the others.
    pub fn draw(&mut self, random: &mut Rng) -> Vec<Replacement> {
        let mut places = random.choose_multiple(1..self.0.len(), 2);
        places.extend(random.bool().then_some(0));
        places.into_iter().flat_map(|at| self.toggle(at)).collect()
    }
}
