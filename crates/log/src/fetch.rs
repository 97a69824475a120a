//! Catching up. Any copy hands out its log, and whoever asked may take the committed part of it from anyone.
//! The rest counts only from a leader, or from the voter whose log an election has chosen.

use baton_model::{CopyId, LocalTime};

use crate::history::Run;
use crate::message::{Body, Entries, News};
use crate::node::{CYCLE, Node};
use crate::timer::Repeat;
use crate::{Mark, View};

/// What a role needs beyond the committed entries: that copy's whole log, for this view.
pub(crate) type Need = (CopyId, View);

#[derive(Clone, Debug, Default)]
pub(crate) struct Fetcher {
    /// Since when we have known of later commits, with ours at this mark.
    stuck: Option<(Mark, LocalTime)>,
    asking: Option<(CopyId, Option<View>, Repeat)>,
}

impl Fetcher {
    /// Unless it `is_urgent`, the leader first gets the time to bring what we lack.
    pub fn advance(&mut self, node: &mut Node, need: Option<Need>, is_urgent: bool) {
        let wanted = match need {
            Some((source, view)) => Some((source, Some(view))),
            None => self.source(node, is_urgent).map(|source| (source, None)),
        };
        self.asking.take_if(|&mut (source, view, _)| wanted != Some((source, view)));
        let Some((source, for_view)) = wanted else { return };
        let (.., repeat) = self.asking.get_or_insert((source, for_view, Repeat::default()));
        if repeat.poll(&node.timer, node.peers.timeout(source)).is_some() {
            node.peers.ask(source, Body::Fetch { tip: node.history.tip(), for_view });
        }
    }

    fn source(&mut self, node: &Node, is_urgent: bool) -> Option<CopyId> {
        let ours = node.history.committed();
        let is_ahead = |&copy: &CopyId| {
            let News { committed, open } = node.peers.news(copy);
            open.branch() == node.branch() && committed.index() > ours.index()
        };
        let ahead = node.peers.others().filter(is_ahead);
        let present = self.asking.map(|(source, ..)| source);
        // A change of source would waste a snapshot that is half here.
        let source = ahead.max_by_key(|&copy| {
            let is_heard = !node.peers.is_lost(&node.timer, copy);
            (is_heard, present == Some(copy), node.peers.news(copy).committed.index())
        });
        self.stuck.take_if(|&mut (mark, _)| mark != ours || source.is_none());
        let patience = node.peers.timeout(source?) * 2 + CYCLE;
        let (_, since) = *self.stuck.get_or_insert((ours, node.now()));
        source.filter(|_| is_urgent || node.timer.has_come(since + patience))
    }
}

/// Answers a [`Body::Fetch`], given the asker's tip and last commit. With `for_view`, ours is the log that it must take.
pub(crate) fn serve(node: &mut Node, to: CopyId, theirs: (Mark, Mark), for_view: Option<View>) {
    let (history, (tip, committed)) = (&node.history, theirs);
    let shared = [tip, committed].into_iter().find(|&mark| history.contains(mark));
    let is_ahead = history.committed().index() > committed.index();
    if shared.is_none() && !is_ahead && for_view.is_none() {
        return;
    }
    let after = shared.unwrap_or(history.committed());
    let entries = Entries {
        for_view,
        snapshot: shared.is_none().then(|| (committed, history.state().clone())),
        after,
        entries: history.after(after.index()).map(|it| it.entry.clone()).collect(),
    };
    node.peers.send(to, Body::Entries(entries));
}

/// Takes the committed part. Returns the author's whole log too, if that `is_needed`.
pub(crate) fn take(node: &mut Node, news: News, entries: Entries, is_needed: bool) -> Option<Run> {
    if !is_needed && news.open.branch() != node.branch() {
        return None;
    }
    let ours = node.history.committed();
    if let Some((lacked, state)) = entries.snapshot
        && state.fits(node.roster())
    {
        // An empty disk does not even know what the line began with.
        let is_blank = ours.index() == 0 && node.label.loss.is_some();
        let is_later = state.mark().index() > ours.index() || is_blank;
        let is_fork = match is_later {
            true => state.has_given_up(ours.position),
            false => is_needed && lacked == ours,
        };
        if is_fork {
            node.set_aside();
        }
        if is_fork || is_later && !node.history.contains(state.mark()) {
            node.replace(state);
        }
    }
    let run = Run::new(entries.after, entries.entries);
    if let Some(committed) = run.until(news.committed) {
        node.history.splice(committed);
    }
    node.learn(news);
    is_needed.then_some(run)
}
