//! Catching up. Any copy hands out its log, and whoever asked may take the committed part of it from anyone.
//! The rest counts only from a leader, or from the voter whose log an election has chosen.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use crate::history::Run;
use crate::message::{Body, Entries, Fetch, News};
use crate::node::{CYCLE, Node};
use crate::timer::{Repeat, Timer};
use crate::{Mark, Request, View};

/// What a role needs beyond the committed entries: that copy's whole log, for this view.
pub(crate) type Need = (CopyId, View);

/// A source that has sent nothing for so long is given up for another. Its link may carry only short datagrams.
const STALLED_AFTER: Duration = Duration::from_millis(1_000);

#[derive(Clone, Debug, Default)]
pub(crate) struct Fetcher {
    /// Since when we have known of later commits, with ours at this mark.
    stuck: Option<(Mark, LocalTime)>,
    asking: Option<Asking>,
}

#[derive(Clone, Copy, Debug)]
struct Asking {
    source: CopyId,
    for_view: Option<View>,
    /// Our tip when we began.
    tip: Mark,
    /// When we began, or last had a piece from it.
    advanced_at: LocalTime,
    has_begun: bool,
    /// Whether we drove when we began.
    was_holder: bool,
    repeat: Repeat,
}

impl Fetcher {
    pub fn note_piece(&mut self, timer: &Timer, from: CopyId) {
        if let Some(it) = self.asking.as_mut().filter(|it| it.source == from) {
            (it.advanced_at, it.has_begun) = (timer.now.local, true);
        }
    }

    /// Unless it `is_urgent`, the leader first gets the time to bring what we lack.
    pub fn advance(&mut self, node: &mut Node, need: Option<Need>, is_urgent: bool) {
        // An answer has come, so the source is chosen afresh. Under load it would otherwise stay ahead of us for ever.
        self.asking.take_if(|it| {
            it.tip != node.history.tip()
                && (it.has_begun || need.is_some_and(|need| need.0 != it.source))
        });
        // What is committed need not take a detour, or a link that does not carry it.
        let best = self.source(node, need.map(|it| it.0), is_urgent || need.is_some());
        let wanted = match need {
            Some((source, view)) if best.is_none_or(|it| it == source) => {
                Some((source, Some(view)))
            }
            _ => best.map(|source| (source, None)),
        };
        let (tip, advanced_at) = (node.history.tip(), node.now());
        self.asking.take_if(|it| wanted != Some((it.source, it.for_view)));
        let Some((source, for_view)) = wanted else { return };
        let is_holder = node.holder == Some(node.me.copy);
        let asking = self.asking.get_or_insert(Asking {
            source,
            for_view,
            tip,
            advanced_at,
            has_begun: false,
            was_holder: is_holder,
            repeat: Repeat::default(),
        });
        if std::mem::replace(&mut asking.tip, tip) != tip {
            asking.advanced_at = advanced_at;
        }
        // The transport sees to the rest of an answer that has begun. But the source must hear if output now waits for it.
        let is_in_hand = asking.has_begun && (asking.was_holder || !is_holder);
        let timeout =
            node.peers.timeout(source) + if is_in_hand { CYCLE * 2 } else { Duration::ZERO };
        if asking.repeat.poll(&node.timer, timeout).is_some() {
            // Only that copy can let us join, and the wait for a stall begins anew whenever we lose it.
            let is_cut = for_view.is_some_and(|it| !node.is_in(it))
                && node.peers.links().lateness(source) >= STALLED_AFTER;
            let held = node.large.newest(node.now());
            node.peers.ask(
                source,
                Body::Fetch(Fetch {
                    tip,
                    for_view,
                    held,
                    is_holder,
                    is_stalled: is_cut || node.now() >= asking.advanced_at + STALLED_AFTER,
                }),
            );
        }
    }

    fn source(&mut self, node: &Node, needed: Option<CopyId>, is_urgent: bool) -> Option<CopyId> {
        let ours = node.history.committed();
        let is_ahead = |&copy: &CopyId| {
            let News { committed, open } = node.peers.news(copy);
            open.branch() == node.branch() && committed.index() > ours.index()
                || needed == Some(copy)
        };
        // A change of source would waste a snapshot that is half here.
        let source = node.peers.others().filter(is_ahead).max_by_key(|&copy| {
            let present = self.asking.filter(|it| it.source == copy);
            let is_stalled =
                present.is_some_and(|it| node.timer.has_come(it.advanced_at + STALLED_AFTER));
            let is_heard = !node.peers.is_lost(&node.timer, copy);
            let is_direct = !node.peers.is_suspect(node.now(), copy);
            let index = node.peers.news(copy).committed.index();
            // One that has only just been asked is about to begin, however its link looks.
            let grace = (node.peers.timeout(copy) * 2).min(CYCLE * 2);
            let has_begun = present
                .is_some_and(|it| it.has_begun || !node.timer.has_come(it.advanced_at + grace));
            (
                is_heard,
                !is_stalled,
                has_begun,
                is_direct,
                present.is_some(),
                needed == Some(copy),
                index,
            )
        });
        self.stuck.take_if(|&mut (mark, _)| mark != ours || source.is_none());
        let patience = node.peers.timeout(source?) * 2 + CYCLE;
        let (_, since) = *self.stuck.get_or_insert((ours, node.now()));
        if is_urgent || node.timer.has_come(since + patience) { source } else { None }
    }
}

/// Answers a [`Body::Fetch`], given the asker's last commit. With a view, ours is the log that it must take.
pub(crate) fn serve(node: &mut Node, to: CopyId, committed: Mark, fetch: &Fetch) {
    node.fetching_holder =
        fetch.is_holder.then_some(to).or(node.fetching_holder.filter(|&it| it != to));
    let (history, &Fetch { tip, for_view, ref held, .. }) = (&node.history, fetch);
    let shared = [tip, committed].into_iter().find(|&mark| history.contains(mark));
    let shared = shared.filter(|it| !history.is_far_behind(it.index()));
    let is_ahead = history.committed().index() > committed.index();
    if shared.is_none() && !is_ahead && for_view.is_none() {
        return;
    }
    let after = shared.unwrap_or(history.committed());
    // An answer counts only when it is whole, so what is saved does not wait for a recipe that is not.
    let is_cut_short =
        after.index() < history.committed().index() && history.uncommitted().any(|it| it.is_large);
    let end = if is_cut_short { history.committed() } else { history.tip() };
    let entries = history.after(after.index()).take_while(|it| it.mark.index() <= end.index());
    let unless_held =
        |id, request: &Arc<Request>| Some((!held.contains(&id)).then(|| request.clone()));
    let entries = Entries {
        for_view,
        snapshot: shared.is_none().then(|| (committed, history.state().clone())),
        after,
        entries: entries.filter_map(|it| it.entry.map(unless_held)).collect(),
    };
    node.peers.carry(to, Body::Entries(entries), fetch.is_stalled);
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
    let run = node.large.fill_in(entries.after, &entries.entries);
    if let Some(committed) = run.until(news.committed) {
        node.history.splice(committed);
    }
    node.learn(news);
    is_needed.then_some(run)
}
