//! Elections that cannot be sure of every committed entry: reseeds.
//!
//! A reseed is a *break* in the line's history.
//! Only a break gives a committed entry up. What it gave up never comes back, and what is committed after it is kept.

use super::{Entries, Label, Log, Rule, Side, State, View};
use crate::specification::require;
use crate::{Guarantee, Observer};

pub(super) const OPENS: &str = "a new branch commits an entry of its own";
pub(super) const GIVES_UP: &str = "a committed entry is given up";

/// A view's number is made of its reseed, its branch since that, and its round.
const BRANCH: u8 = 16;
const RESEED: u8 = 4 * BRANCH;

/// How far an election trusts the disks of restarted copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Trust {
    /// Any minority may be old images.
    #[default]
    Strict,
    /// Any majority may elect.
    Reseed,
}

impl Log {
    /// The number that a relaxed election stands above. Each reseed has a new token.
    pub(super) fn branch_off(&self, state: &mut State, copy: usize) -> Option<u8> {
        require(state.branches < self.branches)?;
        state.branches += 1;
        let promised = state.nodes[copy].memory.promised;
        Some(match self.trust {
            Trust::Reseed if self.has(Rule::ReseedOutranks) => state.branches * RESEED,
            _ => (promised / BRANCH + 1) * BRANCH,
        })
    }

    /// The in-sync sets of a copy that has so much of this view's log. A new branch makes every copy in-sync.
    pub(super) fn in_sync(&self, state: &State, view: usize, length: u8) -> [Side; 2] {
        let (View { number, log, .. }, views) = (state.views[view], &state.views);
        let log = log.until(length);
        let last = log.all().last().map_or(0, |it| views[usize::from(it.view)].number);
        self.sets(&if number / BRANCH > last / BRANCH { Entries::default() } else { log })
    }

    /// Until the last reseed, any number of disks may go bad, if all of them know it.
    pub(super) fn may_lose_most(&self, state: &State) -> bool {
        self.trust == Trust::Reseed
            && state.branches < self.branches
            && state.nodes.iter().all(|it| !it.is_bad || it.memory.is_lost)
    }

    /// A view has just been won from the log of `best`.
    pub(super) fn trace_descent(state: &mut State, view: usize, best: Label, seen: &mut Observer) {
        let (source, won) = (state.views[usize::from(best.joined)], state.views[view]);
        let is_break = won.trust == Trust::Reseed;
        let descent = if is_break { view as u8 } else { source.descent };
        state.views[view].descent = descent;
        seen.check(Guarantee::GivenUpStaysGone, descent >= won.descent);

        let chosen = source.log.until(best.length);
        for committed in state.views.iter().filter_map(|it| Some(it.log.until(it.committed?))) {
            let kept = committed.shared_with(&won.log);
            seen.reach(GIVES_UP, is_break && kept < committed.all().len());
            seen.check(
                Guarantee::SavedIsNeverLost,
                won.trust != Trust::Reseed || kept == committed.shared_with(&chosen),
            );
        }
    }
}

impl State {
    /// The last break whose history has opened.
    pub(super) fn last_break(&self) -> u8 {
        self.views.iter().filter_map(|it| it.committed.and(Some(it.descent))).max().unwrap_or(0)
    }
}

impl Entries {
    fn shared_with(&self, other: &Self) -> usize {
        self.all().iter().zip(other.all()).take_while(|(ours, theirs)| ours == theirs).count()
    }
}
