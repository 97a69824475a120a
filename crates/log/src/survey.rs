//! Making sure of every saved write, with no leader and no disk.
//!
//! A saved write is known to be committed at a majority, so one of any majority's fresh answers covers it.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use crate::message::{Body, News, Question};
use crate::node::Node;
use crate::timer::{Repeat, Sending};
use crate::{Effect, Position};

/// Older surveys give way to newer ones, which answer them too.
const MOST_OPEN: usize = 8;

/// Entries that have waited so long with no commit may be of writes that have failed.
const STUCK_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
struct Survey {
    number: u64,
    begun: LocalTime,
    /// By copy: its first answer to this survey or a later one.
    answers: Vec<Option<News>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Surveys {
    begun: u64,
    open: VecDeque<Survey>,
    repeat: Repeat,
    /// The furthest stuck entry among the answers to the newest survey that has any, with its number.
    furthest: (u64, Position),
    /// While we have uncommitted entries: our last commit, and since when they have waited at that.
    waiting: Option<(u64, LocalTime)>,
}

impl Surveys {
    pub fn begin(&mut self, node: &Node) {
        if self.open.len() == MOST_OPEN {
            self.open.remove(1);
        }
        self.begun += 1;
        let answers = vec![None; baton_model::Roster::MOST_COPIES];
        self.open.push_back(Survey { number: self.begun, begun: node.now(), answers });
        if self.open.len() == 1 { self.repeat = Repeat::default() } else { self.repeat.hasten() }
    }

    /// Ours to another copy's question.
    pub fn answer(&self, node: &Node, question: Question) -> Body {
        match self.waiting {
            Some((_, since)) if node.now() - since >= STUCK_AFTER => {
                Body::TellStuck(question, node.history.tip().position)
            }
            _ => Body::Tell(question),
        }
    }

    pub fn take_answer(
        &mut self,
        node: &Node,
        from: CopyId,
        question: Question,
        (news, tip): (News, Position),
    ) {
        let Question(boot, number) = question;
        if boot == node.me.boot {
            self.furthest = self.furthest.max((number, tip));
        }
        for survey in self.open.iter_mut().filter(|it| boot == node.me.boot && it.number <= number)
        {
            survey.answers[from.index()].get_or_insert(news);
        }
    }

    pub fn lacks_entries(&self, node: &Node) -> bool {
        let (_, furthest) = self.furthest;
        furthest.view == node.label.joined && furthest.index > node.history.tip().index()
    }

    /// Whether an answer has shown commits that we lack.
    pub fn is_behind(&self, node: &Node) -> bool {
        self.open.iter().flat_map(|it| it.answers.iter().flatten()).any(|news| !covers(node, news))
    }

    pub fn covered_since(&self, node: &Node, time: LocalTime) -> Copies {
        let survey = self.open.iter().find(|it| it.begun >= time);
        let is_covered = |copy: &CopyId| {
            survey.and_then(|it| it.answers[copy.index()]).is_some_and(|it| covers(node, &it))
        };
        node.peers
            .others()
            .filter(is_covered)
            .chain(node.is_serving().then_some(node.me.copy))
            .collect()
    }

    pub fn advance(&mut self, node: &mut Node) {
        let committed = node.history.committed().index();
        if node.history.tip().index() == committed {
            self.waiting = None;
        } else if self.waiting.is_none_or(|(last, _)| last != committed) {
            self.waiting = Some((committed, node.now()));
        }
        // Any majority will do, so an answer that we have yet to reach holds nothing up.
        let is_done = |survey: &Survey| {
            let is_covered =
                |copy: &CopyId| survey.answers[copy.index()].is_some_and(|it| covers(node, &it));
            node.is_majority(
                node.peers
                    .others()
                    .filter(is_covered)
                    .chain(node.is_serving().then_some(node.me.copy)),
            )
        };
        if let Some(done) = self.open.iter().rposition(is_done) {
            node.effects.push_back(Effect::Level(self.open[done].begun));
            self.open.drain(..=done);
        }
        let Some(newest) = self.open.back() else { return };
        let silent = node.peers.others().filter(|copy| newest.answers[copy.index()].is_none());
        let timeout = silent.clone().map(|copy| node.peers.timeout(copy)).min();
        if let Some(sending) = timeout.and_then(|it| self.repeat.poll(&node.timer, it)) {
            let question = Question(node.me.boot, newest.number);
            // The copies that need no detour are usually enough.
            let silent =
                Vec::from_iter(silent.filter(|&it| {
                    sending == Sending::Again || !node.peers.is_suspect(node.now(), it)
                }));
            for copy in silent {
                node.peers.ask(copy, Body::Ask(question));
            }
        }
    }
}

fn covers(node: &Node, news: &News) -> bool {
    let ours = node.news();
    (ours.open.branch(), ours.committed.index()) >= (news.open.branch(), news.committed.index())
}
