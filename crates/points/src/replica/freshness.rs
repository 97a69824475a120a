//! How old our written points may be. A survey of a majority says so, a few times a second.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use super::context::Context;
use super::peers::OUT_OF_REACH;
use super::reads::STALE_AFTER;

/// Every third tick, so that the log's links need no heartbeats of their own.
const SURVEY_EVERY: Duration = Duration::from_millis(250);
/// How long a copy may lag a majority and still be in touch. A recipe on a congested network takes two seconds.
const LONGEST_LAG: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub(super) struct Freshness {
    surveyed_at: LocalTime,
    /// We have every write that was saved before this.
    level_at: Option<LocalTime>,
    /// When we learned that.
    levelled_at: Option<LocalTime>,
    /// After a silence, when we were last current. That lasts until we have the entries that have waited meanwhile.
    silent_since: Option<LocalTime>,
    /// When we last heard a leader.
    led_at: LocalTime,
    /// The uncommitted entries, a tick's at a time: the last index, and since when they have waited.
    waiting: VecDeque<(u64, LocalTime)>,
}

impl Freshness {
    pub fn new(now: LocalTime) -> Self {
        Self {
            surveyed_at: now,
            level_at: None,
            levelled_at: None,
            silent_since: None,
            led_at: now,
            waiting: VecDeque::new(),
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let is_due = cx.now.local - self.surveyed_at
            >= SURVEY_EVERY * cx.log.thrift() + cx.link.congestion().queue() / 2;
        if is_due && cx.is_caught_up() {
            self.survey(cx);
        }
    }

    /// Another copy's survey has woken all, so ours costs less now than later. That copy then stays ahead of our tick.
    pub fn join_survey(&mut self, cx: &mut Context, of: CopyId) {
        let is_soon_due = cx.now.local - self.surveyed_at >= SURVEY_EVERY / 2;
        if is_soon_due && cx.is_caught_up() && cx.log.is_near(of) && !cx.log.is_sparing() {
            self.survey(cx);
            self.surveyed_at = cx.now.local + super::TICK * 3 / 5;
        }
    }

    pub fn survey(&mut self, cx: &mut Context) {
        self.surveyed_at = cx.now.local;
        cx.log.survey(cx.now);
    }

    pub fn note_level(&mut self, now: LocalTime, at: LocalTime) {
        if let Some(before) = self.level_at.filter(|&before| now - before >= STALE_AFTER) {
            self.silent_since.get_or_insert(before);
        }
        (self.level_at, self.levelled_at) = (self.level_at.max(Some(at)), Some(now));
    }

    pub fn advance(&mut self, cx: &Context, log: &baton_log::Status) {
        let now = cx.now.local;
        let heard_at = |leader| if leader == cx.me { Some(now) } else { cx.log.heard_at(leader) };
        self.led_at = log.leader.and_then(heard_at).unwrap_or(self.led_at);
        let (committed, tip) = (log.committed.index, log.tip.index);
        self.waiting.retain(|it| it.0.min(tip) > committed);
        match self.waiting.back_mut() {
            _ if tip == committed => {}
            Some(last) if tip <= last.0 || now - last.1 < super::TICK => last.0 = tip,
            _ => self.waiting.push_back((tip, now)),
        }
        if let Some(since) = self.silent_since.take_if(|_| !cx.log.lacks_entries()) {
            for it in self.waiting.iter_mut() {
                it.1 = it.1.min(since);
            }
        }
    }

    pub fn was_just_led(&self, now: LocalTime) -> bool {
        now - self.led_at < std::time::Duration::from_millis(500)
    }

    pub fn is_level_since(&self, time: LocalTime) -> bool {
        self.level_at >= Some(time)
    }

    /// When we were last level with a majority, or else when we started.
    pub fn level_at(&self, cx: &Context) -> LocalTime {
        self.level_at.unwrap_or(cx.started)
    }

    /// Without a leader, a write may have been committed of which no majority knows.
    pub fn current_at(&self, cx: &Context) -> LocalTime {
        self.silent_since.unwrap_or(self.level_at(cx)).min(self.led_at)
    }

    /// Since when the log's uncommitted entries may have been committed without our knowing.
    pub fn in_doubt_since(&self) -> Option<LocalTime> {
        self.waiting.front().map(|it| it.1)
    }

    /// A copy that hears a majority and is not heard can neither fetch what it missed nor save. One that
    /// is heard may still be failing to fetch.
    pub fn is_in_touch(&self, cx: &Context, now: LocalTime) -> bool {
        let hears_us = |&peer: &_| {
            cx.log.links().link(peer).answered_at().is_some_and(|at| now - at < OUT_OF_REACH)
        };
        let is_heard =
            cx.roster().voters.is_majority(cx.others().filter(hears_us).chain([cx.me]).collect());
        self.levelled_at
            .is_some_and(|at| now - at < if is_heard { LONGEST_LAG } else { OUT_OF_REACH })
    }
}
