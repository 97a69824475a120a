//! A snapshot that comes as an outline: once filled it is what its source would have sent, and it does get filled.
//!
//! One copy pulls from two peers. A recipe writes two points, and a later write replaces the first of them, so
//! one version can have two contents. The first peer also has a write that is too small to be named, and
//! which a reseed may give up. A request is for one slice.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const PEERS: usize = 2;

/// The peer that has the small write, and misses the reseed.
const ABSENTEE: usize = 0;

/// The slices: all of the recipe, what the later write leaves of it, and that write.
const RECIPE: usize = 0;
const REST: usize = 1;
const LATER: usize = 2;
const SLICES: usize = 3;

/// Enough for an outline that has lost its offer to be given up, sent again and filled.
const QUIET_ROUNDS: usize = 6;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Outlines {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes an outline no more than a slow snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A slice is named by its contents, and not by its version alone.
    NameIsOfTheContents,
    /// A slice is kept for as long as an outline names it.
    NamedSlicesAreKept,
    /// An outline is taken only if it answers the latest pull.
    AnswersTheLatestPull,
    /// A new pull ends the outline of the last.
    NewPullEndsIt,
    /// So does a reseed.
    ReseedEndsIt,
    /// So does an answer that lacks its slice, and the pull is then repeated.
    ShortAnswerEndsIt,
    /// A slice that is overdue is asked of another peer that has named it.
    OverdueIsAskedAgain,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// This peer comes to show the recipe.
    ShowRecipe(usize),
    /// Or the later write.
    ShowLater(usize),
    /// We pull from it, or meet its next life and do so.
    Pull(usize),
    /// It answers with an outline, and offers its slices.
    Outline(usize),
    /// It lets go of those.
    EndOffer(usize),
    /// Its last outline arrives, perhaps again.
    Take(usize),
    /// We ask it for this slice.
    Ask(usize, usize),
    /// Its answer arrives.
    Serve(usize),
    /// We give up its outline.
    GiveUp(usize),
    /// We let go of this slice.
    Expire(usize),
    /// A reseed is done without the first peer, which is ignored from then on.
    Reseed,
    /// From now on this peer answers everything, and the other nothing.
    Settle(usize),
}

/// The version that a copy shows for each point: 1 is the recipe, and 2 the later write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shown([u8; 2]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    shown: Shown,
    /// What it showed when our open pull began.
    owed: Option<Shown>,
    /// The names in its last outline, and whether that is for the open pull.
    sent: Option<(Set, bool)>,
    offer: Set,
    unfilled: Option<Unfilled>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Unfilled {
    names: Set,
    missing: Set,
    asked: Option<usize>,
}

/// The asker and its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    shown: Shown,
    has_small: bool,
    is_reseeded: bool,
    /// The slices that we have fetched or copied.
    slices: Set,
    peers: [Peer; PEERS],
}

const SHARED: &str = "a slice from one peer fills the other's outline";
const OUR_OWN: &str = "an outline is filled from what the asker shows";

impl Shown {
    fn slices(self) -> Set {
        let slices =
            [(RECIPE, self.0 == [1, 1]), (REST, self.0 == [2, 1]), (LATER, self.0[0] == 2)];
        slices.into_iter().filter_map(|(slice, has)| has.then_some(slice)).collect()
    }

    fn merge(&mut self, slice: usize) {
        let theirs = [[1, 1], [0, 1], [2, 0]][slice];
        self.0 = [0, 1].map(|point| self.0[point].max(theirs[point]));
    }

    fn covers(self, other: Self) -> bool {
        self.0[0] >= other.0[0] && self.0[1] >= other.0[1]
    }

    fn has_the_recipe_whole(self) -> bool {
        ![[0, 1], [1, 0]].contains(&self.0)
    }
}

impl State {
    fn unfilled(&self) -> impl Iterator<Item = Unfilled> {
        self.peers.iter().filter_map(|peer| peer.unfilled)
    }

    fn hears(&self, peer: usize) -> bool {
        !self.is_reseeded || peer != ABSENTEE
    }
}

impl Outlines {
    /// What CI checks.
    pub const BASE: Self = Self { without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The slice among these that has this name.
    fn find(&self, among: Set, name: usize) -> Option<usize> {
        let by_version =
            |slice: usize| !self.keeps(Rule::NameIsOfTheContents) && slice.max(name) < LATER;
        among.iter().find(|&slice: &usize| slice == name || by_version(slice))
    }

    fn take_outline(&self, state: &mut State, from: usize, seen: &mut Observer) -> Option<()> {
        let (names, is_latest) = state.peers[from].sent?;
        require(state.hears(from) && state.peers[from].owed.is_some())?;
        require(is_latest || !self.keeps(Rule::AnswersTheLatestPull))?;
        let missing: Set =
            names.iter().filter(|&it| self.find(state.slices, it).is_none()).collect();
        state.peers[from].unfilled = Some(Unfilled { names, missing, asked: None });
        state.shown.slices().iter().for_each(|slice| self.keep(state, slice));
        self.fill(state, seen);
        seen.reach(OUR_OWN, !missing.is_empty() && state.peers[from].owed.is_none());
        Some(())
    }

    fn keep(&self, state: &mut State, slice: usize) {
        for unfilled in state.peers.iter_mut().filter_map(|peer| peer.unfilled.as_mut()) {
            if let Some(name) = self.find(unfilled.missing, slice) {
                unfilled.missing.remove(name);
                unfilled.asked.take_if(|asked| *asked == name);
                state.slices.insert(slice);
            }
        }
    }

    fn ask(&self, state: &mut State, peer: usize, name: usize) -> Option<()> {
        let is_asked = state.unfilled().any(|it| it.asked == Some(name));
        let unfilled = state.peers[peer].unfilled.as_mut()?;
        require(unfilled.asked.is_none() && unfilled.missing.contains(name))?;
        require(!is_asked || self.keeps(Rule::OverdueIsAskedAgain))?;
        unfilled.asked = Some(name);
        Some(())
    }

    fn serve(&self, state: &mut State, from: usize, seen: &mut Observer) -> Option<()> {
        require(state.hears(from))?;
        let name = state.peers[from].unfilled?.asked?;
        match self.find(state.peers[from].offer, name) {
            Some(slice) => self.keep(state, slice),
            None => _ = state.peers[from].unfilled.take_if(|_| self.keeps(Rule::ShortAnswerEndsIt)),
        }
        seen.reach(SHARED, state.peers[1 - from].unfilled.is_some_and(|it| it.missing.is_empty()));
        self.fill(state, seen);
        Some(())
    }

    /// Merges each outline that misses nothing, which ends its pull.
    fn fill(&self, state: &mut State, seen: &mut Observer) {
        for (from, peer) in state.peers.iter_mut().enumerate() {
            let Some(filled) = peer.unfilled.take_if(|it| it.missing.is_empty()) else { continue };
            let slices = filled.names.iter().filter_map(|name| self.find(state.slices, name));
            slices.for_each(|slice| state.shown.merge(slice));
            state.has_small |= from == ABSENTEE;
            let owed = peer.owed.take().unwrap_or_default();
            peer.sent.iter_mut().for_each(|(_, is_latest)| *is_latest = false);
            seen.check(Guarantee::SavedIsNeverLost, state.shown.covers(owed));
            seen.check(Guarantee::BatchIsSeenWhole, state.shown.has_the_recipe_whole());
            seen.check(Guarantee::GivenUpStaysGone, !(state.is_reseeded && state.has_small));
        }
    }

    /// Whether the pull ends with no wait for the silent peer. A pull is repeated only while it has no outline.
    fn settles(&self, mut state: State, peer: usize) -> bool {
        let unseen = &mut Observer::default();
        for _ in 0..QUIET_ROUNDS {
            if state.peers[peer].unfilled.is_none() {
                self.take(&mut state, Step::Outline(peer), unseen);
                self.take_outline(&mut state, peer, unseen);
            }
            (0..SLICES).for_each(|name| _ = self.ask(&mut state, peer, name));
            self.serve(&mut state, peer, unseen);
        }
        state.peers[peer].owed.is_none()
    }
}

impl Specification for Outlines {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::{EndOffer, GiveUp, Outline, Pull, Serve, Settle, ShowLater, ShowRecipe, Take};
        let mut steps = vec![Step::Reseed];
        steps.extend((0..SLICES).map(Step::Expire));
        for peer in 0..PEERS {
            let own = [ShowRecipe, ShowLater, Pull, Outline, EndOffer, Take, Serve, GiveUp, Settle];
            steps.extend(own.map(|step| step(peer)));
            steps.extend((0..SLICES).map(|name| Step::Ask(peer, name)));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::ShowRecipe(peer) => state.peers[peer].shown.merge(RECIPE),
            Step::ShowLater(peer) => state.peers[peer].shown.merge(LATER),
            Step::Pull(from) => {
                let peer = &mut state.peers[from];
                peer.owed = Some(peer.shown);
                peer.sent.iter_mut().for_each(|(_, is_latest)| *is_latest = false);
                peer.unfilled.take_if(|_| self.keeps(Rule::NewPullEndsIt));
            }
            Step::Outline(from) => {
                let peer = &mut state.peers[from];
                require(peer.owed.is_some())?;
                (peer.sent, peer.offer) = (Some((peer.shown.slices(), true)), peer.shown.slices());
            }
            Step::EndOffer(peer) => state.peers[peer].offer = Set::default(),
            Step::Take(peer) => self.take_outline(state, peer, seen)?,
            Step::Ask(peer, name) => self.ask(state, peer, name)?,
            Step::Serve(peer) => self.serve(state, peer, seen)?,
            Step::GiveUp(peer) => state.peers[peer].unfilled = None,
            Step::Expire(slice) => {
                let is_named = state.unfilled().any(|it| self.find(it.names, slice).is_some());
                require(!is_named || !self.keeps(Rule::NamedSlicesAreKept))?;
                state.slices.remove(slice);
            }
            Step::Reseed => {
                require(!state.is_reseeded && !state.has_small)?;
                state.is_reseeded = true;
                for peer in &mut state.peers {
                    peer.unfilled.take_if(|_| self.keeps(Rule::ReseedEndsIt));
                }
            }
            Step::Settle(peer) => {
                require(state.hears(peer))?;
                seen.check(Guarantee::OutputReturns, self.settles(*state, peer));
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![SHARED, OUR_OWN]
    }
}
