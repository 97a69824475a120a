//! A dose as it was just before its logic ended a feed, until the feed's device has confirmed that end.
//!
//! A device is dead for a while before anyone can know, and the logic counts that time as fed. If a person then says
//! that it was not, a feed that is still asked for makes it up. One that has ended can only do so if its logic goes back.

use baton_logic::Role;
use baton_model::fingerprint_of_bytes;

use super::checkpoint::{Saved, saved};
use super::clock::FED;
use super::phase::PhaseBlock;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::program::Memory;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// A checkpoint has room for so many more words. A phase with more cannot go back after a blackout.
const MOST_SAVED_WORDS: usize = 512;

#[derive(Debug)]
pub struct Rewind {
    words: Box<[Twin]>,
    /// Tells their layout from another revision's.
    digest: u64,
    /// That digest, while the earlier words are kept. They are zero otherwise, which costs a snapshot nothing.
    kept_for: Cell<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Twin {
    present: Cell<u64>,
    earlier: Cell<u64>,
}

impl Rewind {
    /// `own` are control's words about the phase. Its inputs do not go back, since a person may set them meanwhile.
    pub fn new(layout: &mut Layout<'_>, memory: &Memory, own: &[Saved]) -> Self {
        let _named = layout.name(Scope::Item("(before its end)"));
        let variables = memory.code.variables();
        let is_an_input = |offset: usize| {
            variables.iter().any(|it| it.role == Role::Input && it.offset as usize == offset)
        };
        let mut present = Vec::from_iter(own.iter().map(|&(_, cell)| cell));
        for (offset, cell) in memory.cells().enumerate() {
            if !is_an_input(offset) {
                present.push(cell);
            }
        }
        let places = Vec::from_iter(variables.iter().map(|it| (it.identity(), it.offset)));
        let keys = Vec::from_iter(own.iter().map(|&(key, _)| key));
        let form = postcard::to_stdvec(&(places, keys, memory.code.initial()));
        Self {
            digest: fingerprint_of_bytes(&form.expect("names are plain data")) | 1,
            kept_for: layout.cell(),
            words: present
                .into_iter()
                .map(|present| Twin { present, earlier: layout.cell() })
                .collect(),
        }
    }

    /// Those that a checkpoint has.
    pub fn words(&self) -> Vec<Saved> {
        if self.words.len() > MOST_SAVED_WORDS {
            return Vec::new();
        }
        let mut words = vec![saved("before its end", self.kept_for)];
        for (position, twin) in self.words.iter().enumerate() {
            words.push(saved(&format!("before its end {position}"), twin.earlier));
        }
        words
    }

    /// Call this in a step that has ended a feed. A device that has missed one end has missed those after it too.
    pub fn keep(&self, scan: &mut Scan<'_>) {
        if scan.get(self.kept_for) == self.digest {
            return;
        }
        for &Twin { present, earlier } in &self.words {
            scan.set(earlier, scan.before.get(present));
        }
        scan.set(self.kept_for, self.digest);
    }

    pub fn forget(&self, scan: &mut Scan<'_>) {
        if scan.get(self.kept_for) == 0 {
            return;
        }
        for twin in &self.words {
            scan.set(twin.earlier, 0);
        }
        scan.set(self.kept_for, 0);
    }

    /// What this word was, if that is kept.
    fn earlier(&self, scan: &Scan<'_>, word: Cell<u64>) -> Option<u64> {
        if scan.get(self.kept_for) != self.digest {
            return None;
        }
        let twin = self.words.iter().find(|twin| twin.present.0 == word.0)?;
        Some(scan.get(twin.earlier))
    }

    fn go_back(&self, scan: &mut Scan<'_>) {
        for &Twin { present, earlier } in &self.words {
            scan.set(present, scan.get(earlier));
        }
    }
}

impl PhaseBlock {
    /// A person answers control's question of this name.
    pub fn settle_dose(&self, scan: &mut Scan<'_>, prompt: &str, fed_s: f64) {
        let fed = (fed_s * 1000.0).round() as Millis;
        if let Some(rewind) = &self.rewind {
            if prompt == FED
                && let Some(surely) = rewind.earlier(scan, self.clock.fed)
                && let Some(doubt) = rewind.earlier(scan, self.clock.doubt)
                && fed <= surely.saturating_add(doubt)
            {
                let unsure = scan.get(self.clock.unsure);
                rewind.go_back(scan);
                scan.set(self.clock.unsure, unsure);
                scan.set(self.is_finishing, false);
            }
            rewind.forget(scan);
        }
        self.clock.settle(scan, prompt, fed);
    }
}
