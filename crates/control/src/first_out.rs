//! Keeps a motor's first-out true. `.TRIP` names an interlock by its place in the list, which a revision may change.

use baton_model::{Append, BookLine, ForceKey, Motor};

use crate::layout::{Layout, Slot};
use crate::scan::Scan;
use crate::state::Cell;
use crate::{State, Trip};

#[derive(Debug)]
pub struct FirstOut {
    /// What each interlock is known by, wherever it stands.
    interlocks: Box<[ForceKey]>,
    /// The value of `.TRIP` after the last step, if that named an interlock, and the key of that one.
    code: Cell<u64>,
    key: Cell<u64>,
    /// How often it has tripped. One step may reset a motor and trip it again.
    count: Cell<u64>,
    /// If an edit has ever given its numbers to other interlocks.
    numbering: Option<Numbering>,
    /// Whether the log lacks that one's bookmark.
    is_unsaved: Cell<bool>,
}

/// A bookmark says that control has stepped under the last such edit. A state that has lost its past cannot tell otherwise.
#[derive(Debug)]
struct Numbering {
    book: String,
    bookmark: String,
    number: u64,
}

impl Numbering {
    fn is_saved(&self, scan: &Scan<'_>) -> bool {
        let mark = scan.step.books.get(&self.bookmark).and_then(|book| book.last());
        mark.is_some_and(|mark| mark.number >= self.number)
    }
}

impl FirstOut {
    pub fn new(layout: &mut Layout<'_>, motor: &Motor) -> Self {
        let key_of = |interlock| ForceKey::of_interlock(&motor.name, interlock);
        let numbering = layout.line.renumbered_trips.get(&motor.name).map(|&edit| {
            let book = format!("trips/{}", motor.name);
            let number = BookLine::FIRST_BOOKMARK + u64::from(edit);
            Numbering { bookmark: Append::bookmark_of(&book), book, number }
        });
        Self {
            numbering,
            is_unsaved: layout.cell(),
            interlocks: motor.interlocks.iter().map(key_of).collect(),
            code: layout.cell(),
            key: layout.cell(),
            count: layout.cell(),
        }
    }

    /// Gives a standing trip the number that its interlock has now. Call it before anything reads `.TRIP`.
    pub fn renumber(&self, scan: &mut Scan<'_>, trip: Slot) {
        let code = scan.setting(trip);
        let is_unsaved = self.numbering.as_ref().is_some_and(|it| !it.is_saved(scan));
        scan.set(self.is_unsaved, is_unsaved);
        if code == 0.0 {
            return;
        }
        if code as u64 != scan.get(self.code) {
            // Nothing says any more which interlock had that number.
            if is_unsaved && scan.is_start && Trip::of(code).and_then(Trip::interlock).is_some() {
                scan.reply(trip, Trip::FormerInterlock.value());
            }
            return;
        }
        let key = ForceKey(scan.get(self.key));
        let Some(standing) = Trip::of(code) else { return };
        if standing.interlock().and_then(|at| self.interlocks.get(at)) == Some(&key) {
            return;
        }
        let renumbered = match (self.interlocks.iter().position(|&it| it == key), standing) {
            (None, _) => Trip::FormerInterlock,
            (Some(at), Trip::BadReading(_)) => Trip::BadReading(at),
            (Some(at), _) => Trip::Interlock(at),
        };
        scan.reply(trip, renumbered.value());
    }

    /// The bookmark that the log may lack.
    pub fn unsaved(&self, state: &State) -> Option<Append> {
        let Numbering { book, number, .. } = self.numbering.as_ref()?;
        if !state.get(self.is_unsaved) {
            return None;
        }
        let line = BookLine { number: *number, unix_ms: 0, body: Vec::new().into() };
        Some(Append { book: book.clone(), lines: vec![line], keep_from: None })
    }

    pub fn count(&self, state: &State) -> u64 {
        state.get(self.count)
    }

    /// Notes which interlock `.TRIP` names, once this step has had its say.
    pub fn remember(&self, scan: &mut Scan<'_>, trip: Slot, has_just_tripped: bool) {
        scan.set(self.count, scan.get(self.count).wrapping_add(has_just_tripped.into()));
        let code = scan.setting(trip);
        let named = Trip::of(code).and_then(Trip::interlock).and_then(|at| self.interlocks.get(at));
        let (code, key) = named.map_or((0, 0), |key| (code as u64, key.0));
        scan.set(self.code, code);
        scan.set(self.key, key);
    }
}
