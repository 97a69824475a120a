//! What a copy has in every role.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, LocalTime, Roster, SanityLimit};

use crate::history::History;
use crate::message::{News, Promise, Rank};
use crate::peers::{Life, Peers};
use crate::quorum::{Standing, Voter};
use crate::saver::Saver;
use crate::store::Label;
use crate::timer::Timer;
use crate::writes::{Large, Moment};
use crate::{Effect, Event, InSync, Loss, Mark, State, Trust, View};

/// A control cycle. Copies that no quorum waits for get their entries this often.
pub(crate) const CYCLE: Duration = Duration::from_millis(100);

/// For how long a leader goes on without a quorum, a follower without its leader, and a voter at first with its candidate.
pub(crate) const TERM_OF_GRACE: Duration = Duration::from_secs(1);

/// What all of a line's copies are set to do.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The line's copies.
    pub roster: Roster,
    /// For how long a copy must be silent before restarts cease to wait for it. Until it is back, the line cannot
    /// lose another.
    pub removes_after: Option<Duration>,
}

#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub me: Life,
    pub options: Options,
    pub timer: Timer,
    /// As it is in memory. The disk follows.
    pub label: Label,
    pub history: History,
    /// As in [`News`].
    pub open: View,
    /// The first view that this life joined.
    pub life: Option<View>,
    pub trust: Trust,
    /// The copies that an election must count, unless it is strict.
    pub present: Copies,
    /// How many views have been promised since one opened.
    pub elections: u32,
    /// Whether it is to lead only if no other copy does.
    pub is_drained: bool,
    /// The copy that drives, and so needs every commit at once.
    pub holder: Option<CopyId>,
    /// The last word of any leader, even one that is lost.
    pub last_moment: Option<Moment>,
    /// The copy that said it drives when it last fetched from us.
    pub fetching_holder: Option<CopyId>,
    pub large: Large,
    pub saver: Saver,
    pub peers: Peers,
    pub effects: VecDeque<Effect>,
}

impl Node {
    pub fn now(&self) -> LocalTime {
        self.timer.now.local
    }

    pub fn roster(&self) -> Roster {
        self.options.roster
    }

    pub fn report(&mut self, event: Event) {
        self.effects.push_back(Effect::Event(event));
    }

    pub fn news(&self) -> News {
        News { committed: self.history.committed(), open: self.open }
    }

    /// Whether it has every entry that was committed before it started, or before the last branch that it knows of.
    pub fn is_serving(&self) -> bool {
        self.life.is_some_and(|life| self.open >= life)
            && self.open.branch() == self.label.promised.branch()
    }

    /// The branch that our log is on. What was committed on a lower one counts for nothing.
    pub fn branch(&self) -> u64 {
        self.open.branch().max(self.label.joined.branch())
    }

    /// Whether this life has joined that view, and may still acknowledge its entries.
    pub fn is_in(&self, view: View) -> bool {
        self.life.is_some() && self.label.joined == view && self.label.promised == view
    }

    /// A new branch makes every voter in-sync, before its first entry says so. A reseed may have lost who those are.
    pub fn in_sync(&self) -> InSync {
        match self.is_newly_branched() {
            true => InSync::of(
                self.history.in_sync().voters(self.roster()).unwrap_or(self.roster().voters),
            ),
            false => self.history.in_sync(),
        }
    }

    /// A reseed may have lost the ceiling, so it opens the generation of its token's number. A number that
    /// a stolen key has made up must leave room for later epochs.
    pub fn ceiling(&self) -> Epoch {
        let reseeded = Epoch::of_generation(self.open.reseed()).min(SanityLimit::HALFWAY);
        self.history.state().ceiling().max(reseeded.past_tokens())
    }

    /// Whether these are a majority of the voters as of our last committed entry, as "saved" and a survey need.
    pub fn is_majority(&self, copies: impl Iterator<Item = CopyId>) -> bool {
        let in_sync =
            if self.is_newly_branched() { self.in_sync() } else { self.history.state().in_sync() };
        in_sync.voters(self.roster()).is_some_and(|it| it.is_majority(copies.collect()))
    }

    /// A copy that is on its way in or out does not.
    pub fn may_lead(&self) -> bool {
        self.roster().voters.new.contains(self.me.copy)
    }

    pub fn is_newly_branched(&self) -> bool {
        self.label.joined.branch() > self.history.tip().position.view.branch()
    }

    /// Whether this life has joined a view, and has not set that aside.
    pub fn has_joined(&self) -> bool {
        self.life.is_some() && self.label.joined != View::default()
    }

    pub fn standing(&self) -> Standing {
        match self.label.loss {
            _ if self.has_joined() => Standing::Running,
            Some(_) => Standing::Bad,
            None => Standing::Restarted,
        }
    }

    pub fn rank(&self) -> Rank {
        self.promise().rank()
    }

    /// Our answer to the candidate that has our promise.
    pub fn promise(&self) -> Promise {
        Promise {
            is_synced: self.saver.has_promised(self.label.promised),
            standing: self.standing(),
            joined: self.label.joined,
            tip: self.history.tip(),
            in_sync: self.in_sync(),
            ending: self.label.ending,
        }
    }

    /// Promises a view, and returns until when its candidate is left undisturbed.
    pub fn back(&mut self, view: View) -> LocalTime {
        assert!(view > self.label.promised, "a view is promised once");
        self.label.promised = view;
        self.elections += 1;
        self.grace_from_now()
    }

    /// It doubles with each election that fails, so that one can end even on a very slow network.
    pub fn grace_from_now(&self) -> LocalTime {
        self.now() + TERM_OF_GRACE * (1 << self.elections.saturating_sub(1).min(3))
    }

    /// Makes the log, as far as `end`, that of this view. The next save takes both at once.
    pub fn join(&mut self, view: View, end: Mark) {
        assert!(view >= self.label.promised, "a promise is kept");
        assert!(self.history.contains(end), "a copy joins only with the view's whole log");
        self.history.truncate(end.index());
        self.label = Label { promised: view, joined: view, loss: None, ..self.label };
        self.life.get_or_insert(view);
    }

    /// Takes what another copy knows, as far as our log agrees with it.
    pub fn learn(&mut self, news: News) {
        self.label.promised = self.label.promised.max(news.open);
        self.forget_reseed_before(news.open);
        // Our own commits may be no part of a later branch, unless its commits include them.
        let is_news = match news.open.branch().cmp(&self.open.branch()) {
            _ if news.open.branch() < self.branch() => false,
            Ordering::Less | Ordering::Equal => true,
            Ordering::Greater => news.committed.index() >= self.history.committed().index(),
        };
        if is_news && self.history.contains(news.committed) {
            self.commit(news.committed.index(), news.open);
        }
    }

    /// A token allows one reseed, and this view has opened.
    pub fn forget_reseed_before(&mut self, open: View) {
        if matches!(self.trust, Trust::Reseed(number) if number <= open.reseed()) {
            self.trust = Trust::Strict;
        }
    }

    /// Applies the entries up to this index, which that view or an earlier one has committed.
    pub fn commit(&mut self, index: u64, open: View) {
        while let Some(change) = self.history.commit_toward(index) {
            self.effects.push_back(Effect::Applied(change));
        }
        if open > self.open {
            (self.open, self.elections) = (open, 0);
        }
    }

    /// Frees the entries that no copy should need again.
    pub fn release_entries(&mut self) {
        let applied = self.peers.others().map(|it| self.peers.news(it).committed.index()).min();
        self.history.release(applied.unwrap_or(u64::MAX));
    }

    /// Takes a committed state that our log does not lead to.
    pub fn replace(&mut self, state: Arc<State>) {
        self.history = History::new(state);
        self.effects.push_back(Effect::Replaced);
    }

    /// Gives up a history that is not the line's. Until we join a view again, we can vouch for nothing.
    pub fn set_aside(&mut self) {
        self.label =
            Label { promised: self.label.promised, loss: Some(Loss::Old), ..Label::default() };
        self.saver.set_aside();
        self.report(Event::Forked);
    }
}

impl Promise {
    pub fn rank(&self) -> Rank {
        let is_sound = self.standing != Standing::Bad;
        Rank { is_sound, joined: self.joined, length: self.tip.index() }
    }

    pub fn of(&self, copy: CopyId) -> Voter {
        Voter { copy, standing: self.standing, is_synced: self.is_synced }
    }
}
