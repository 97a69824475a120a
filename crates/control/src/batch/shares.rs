//! Which feed has had the time that a person adds to a dose.
//!
//! The logic counts that time again with the feed shut. One feed's time is never spent on another, so where two can
//! have had it, the person is asked about one of them.

use super::Values;
use super::checkpoint::{Saved, saved};
use super::clock::{Clock, UNKNOWN, add, seconds};
use super::feed::Feed;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// A line of the record has room for so many.
const MOST_OVERRUNS: usize = 4;
/// A person's answer may be short by so much, and the logic may still have gone on to its next feed.
const ROUGHNESS: Millis = 2_000;

/// One feed's part of its dose.
#[derive(Debug)]
pub struct Share {
    /// What the logic has counted of it.
    counted: Cell<Millis>,
    /// For how much of the dose's doubt it may have been on.
    doubt: Cell<Millis>,
    /// The most that it has had of what a person has added, and the logic has yet to count.
    to_repeat: Cell<Millis>,
    /// Whether all of that is its own, and so no other feed's.
    is_settled: Cell<bool>,
    /// How much of that another feed has been given too, and whether it came after the rest.
    presumed: Cell<Millis>,
    is_presumed_last: Cell<bool>,
    /// The most that it has had, and the logic will never count.
    overrun: Cell<Millis>,
    /// What has been taken off `to_repeat`, since another feed may have had it.
    forgone: Cell<Millis>,
    /// What a person has said that it has had in all. None of that is ever given to another.
    said: Cell<Millis>,
    /// Whether some of `to_repeat` or `overrun` came unasked, as in a gap, and no hold has told of that.
    is_untold: Cell<bool>,
    /// Whether it was on at the last count, or has not been confirmed shut since it was.
    may_be_on: Cell<bool>,
    /// Whether the logic has counted any of it, since it last began to ask for it.
    is_under_way: Cell<bool>,
    /// Whether it was shut before a blackout, and its [claim](Self::claim) then. It has had no more than that, unless the
    /// logic comes to ask for it.
    was_shut: Cell<bool>,
    earlier_claim: Cell<Millis>,
}

impl Share {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self {
            counted: layout.cell(),
            doubt: layout.cell(),
            to_repeat: layout.cell(),
            is_settled: layout.cell(),
            presumed: layout.cell(),
            is_presumed_last: layout.cell(),
            overrun: layout.cell(),
            forgone: layout.cell(),
            said: layout.cell(),
            is_untold: layout.cell(),
            may_be_on: layout.cell(),
            is_under_way: layout.cell(),
            was_shut: layout.cell(),
            earlier_claim: layout.cell(),
        }
    }

    pub fn words(&self, feed: &str) -> [Saved; 14] {
        [
            saved(&format!("counted {feed}"), self.counted),
            saved(&format!("doubt {feed}"), self.doubt),
            saved(&format!("to repeat {feed}"), self.to_repeat),
            saved(&format!("is settled {feed}"), self.is_settled),
            saved(&format!("presumed {feed}"), self.presumed),
            saved(&format!("is presumed last {feed}"), self.is_presumed_last),
            saved(&format!("overrun {feed}"), self.overrun),
            saved(&format!("forgone {feed}"), self.forgone),
            saved(&format!("said {feed}"), self.said),
            saved(&format!("is untold {feed}"), self.is_untold),
            saved(&format!("may be on {feed}"), self.may_be_on),
            saved(&format!("is under way {feed}"), self.is_under_way),
            saved(&format!("was shut {feed}"), self.was_shut),
            saved(&format!("earlier claim {feed}"), self.earlier_claim),
        ]
    }

    pub fn reset(&self, scan: &mut Scan<'_>) {
        let Self {
            counted, doubt, to_repeat, presumed, overrun, forgone, said, earlier_claim, ..
        } = *self;
        for cell in [counted, doubt, to_repeat, presumed, overrun, forgone, said, earlier_claim] {
            scan.set(cell, 0);
        }
        for flag in [
            self.is_settled,
            self.is_presumed_last,
            self.is_untold,
            self.may_be_on,
            self.is_under_way,
            self.was_shut,
        ] {
            scan.set(flag, false);
        }
    }

    /// By how much it may be long already.
    fn excess(&self, scan: &Scan<'_>) -> Millis {
        scan.get(self.overrun).saturating_add(scan.get(self.forgone))
    }

    /// The most that it has had beyond what the logic has counted. Each part may be within the tolerance, and their sum beyond it.
    fn most_overrun(&self, scan: &Scan<'_>) -> Millis {
        let parts = [self.overrun, self.forgone, self.doubt].map(|cell| scan.get(cell));
        parts.into_iter().fold(self.claim(scan), Millis::saturating_add)
    }

    pub fn has_run_over(&self, scan: &Scan<'_>) -> bool {
        scan.get(self.overrun) != 0 || scan.get(self.to_repeat) != 0
    }

    /// How much of what it has to repeat no other feed has been given.
    fn own(&self, scan: &Scan<'_>) -> Millis {
        scan.get(self.to_repeat).saturating_sub(scan.get(self.presumed))
    }

    fn shared(&self, scan: &Scan<'_>) -> Millis {
        scan.get(self.to_repeat).min(scan.get(self.presumed))
    }

    fn count(&self, scan: &mut Scan<'_>, span: Millis) {
        add(scan, self.counted, span);
        if span != 0 {
            scan.set(self.is_under_way, true);
        }
    }

    /// The most that it has had of what the logic has yet to count, if that never asks for it again.
    fn claim(&self, scan: &Scan<'_>) -> Millis {
        scan.get(if scan.get(self.was_shut) { self.earlier_claim } else { self.to_repeat })
    }

    /// The logic is to count none of what it has to repeat.
    fn write_off(&self, scan: &mut Scan<'_>) {
        add(scan, self.overrun, self.claim(scan));
        scan.set(self.to_repeat, 0);
        scan.set(self.presumed, 0);
        self.settle(scan);
    }

    /// Another feed has had so much of what both were given.
    fn yield_up(&self, scan: &mut Scan<'_>, span: Millis) {
        let parts = [self.counted, self.to_repeat, self.overrun].map(|cell| scan.get(cell));
        let unsaid =
            parts.into_iter().fold(0, Millis::saturating_add).saturating_sub(scan.get(self.said));
        take(scan, self.to_repeat, span.min(scan.get(self.presumed)).min(unsaid));
        take(scan, self.presumed, span);
    }

    fn forgo(&self, scan: &mut Scan<'_>, span: Millis) {
        let span = span.min(scan.get(self.to_repeat));
        take(scan, self.to_repeat, span);
        add(scan, self.forgone, span);
    }

    fn settle(&self, scan: &mut Scan<'_>) {
        scan.set(self.is_settled, true);
        scan.set(self.was_shut, false);
    }
}

impl Clock {
    pub(super) fn asked<'a>(&'a self, scan: &'a Scan<'_>) -> impl Iterator<Item = &'a Feed> {
        self.feeds.iter().filter(|feed| scan.get(feed.is_asked))
    }

    /// Since the last step, the feeds that were on have surely `fed` for so long, and others too may have in the `doubt`.
    pub(super) fn share_out(&self, scan: &mut Scan<'_>, fed: Millis, doubt: Millis) {
        add(scan, self.fed_anew, fed);
        for feed in &self.feeds {
            let (share, upset) = (&feed.share, scan.upset(feed.guarded.actuator));
            let was_on = feed.guarded.was_on(scan);
            let is_unconfirmed = upset.is_lost || upset.is_unconfirmed;
            if was_on {
                share.count(scan, fed);
                scan.set(share.was_shut, false);
            }
            if was_on || scan.get(share.may_be_on) || feed.is_switched(scan) {
                add(scan, share.doubt, doubt);
            }
            scan.set(share.may_be_on, was_on || scan.get(share.may_be_on) && is_unconfirmed);
        }
    }

    /// The logic is not to count so much of what its feeds have surely had at one stroke, but as it counts an answer.
    pub(super) fn put_off_shares(&self, scan: &mut Scan<'_>, span: Millis) {
        for Feed { share, is_asked, .. } in &self.feeds {
            if scan.get(*is_asked) {
                take(scan, share.counted, span);
                // What an answer has given it may still be another's.
                if scan.get(share.to_repeat) == 0 {
                    share.settle(scan);
                }
                add(scan, share.to_repeat, span);
                scan.set(share.is_untold, true);
            }
        }
    }

    /// Nothing says which of them have been on since the checkpoint.
    pub(super) fn doubt_every_share(&self, scan: &mut Scan<'_>) {
        for Feed { share, is_asked, .. } in &self.feeds {
            let claim = share.claim(scan).saturating_add(scan.get(share.doubt));
            scan.set(share.earlier_claim, claim);
            scan.set(share.was_shut, !scan.get(*is_asked) && !scan.get(share.may_be_on));
        }
    }

    /// A person says that so much `more` has been fed in the dose's `doubt`.
    pub(super) fn add_to_shares(&self, scan: &mut Scan<'_>, more: Millis, doubt: Millis) {
        let widest = |is_asked: bool| {
            let feeds = self.feeds.iter().filter(|feed| scan.get(feed.is_asked) == is_asked);
            feeds.map(|feed| scan.get(feed.share.doubt)).max().unwrap_or_default()
        };
        let earlier =
            self.asked(scan).map(|feed| feed.share.shared(scan)).max().unwrap_or_default();
        let is_shared = doubt >= UNKNOWN || widest(false) > self.tolerance;
        // Those that are not asked for make their own claims.
        let widest = widest(true).saturating_sub(widest(false));
        for Feed { share, is_asked, .. } in &self.feeds {
            let own_doubt = scan.get(share.doubt);
            let part =
                if own_doubt >= doubt || doubt >= UNKNOWN { more } else { more.min(own_doubt) };
            if part != 0 {
                if is_shared && !scan.get(*is_asked) {
                    // It will give way to what the others have left of an earlier answer, and had no part in that.
                    let ahead = earlier.saturating_sub(share.shared(scan));
                    add(scan, share.to_repeat, ahead);
                    add(scan, share.presumed, ahead);
                }
                scan.set(share.is_presumed_last, is_shared);
                add(scan, share.to_repeat, part);
                add(scan, share.presumed, if is_shared { part } else { 0 });
                scan.set(share.is_settled, false);
                // A feed beside it may have had a little by itself.
                if scan.get(*is_asked) {
                    share.forgo(
                        scan,
                        widest.saturating_sub(own_doubt).min(self.tolerance).min(part),
                    );
                }
            } else if more != 0 && !scan.get(*is_asked) && scan.get(share.is_settled) {
                share.write_off(scan);
            }
            scan.set(share.doubt, 0);
        }
    }

    /// A person says that so much `less` has been fed than was counted. Gives how much the feeds that are asked for can
    /// make up, which is none if the logic has gone on to another.
    pub(super) fn take_from_shares(&self, scan: &mut Scan<'_>, less: Millis) -> Millis {
        let counted = |Feed { share, .. }: &Feed| {
            if scan.get(share.is_under_way) { scan.get(share.counted) } else { 0 }
        };
        let owed = self.asked(scan).map(counted).min().unwrap_or_default().min(less);
        for feed in &self.feeds {
            if scan.get(feed.is_asked) {
                take(scan, feed.share.counted, owed);
            }
        }
        owed
    }

    /// An answer of so much `more` may say that the feeds have made up what an earlier one took. Gives the rest of it.
    pub(super) fn less_what_was_owed(&self, scan: &mut Scan<'_>, more: Millis) -> Millis {
        let made_up = more.min(scan.get(self.owed));
        take(scan, self.owed, made_up);
        for feed in &self.feeds {
            if scan.get(feed.is_asked) {
                add(scan, feed.share.counted, made_up);
            }
        }
        more - made_up
    }

    /// An answer of so much `more` may hide that the feeds which are asked for have had less than was counted, by up to
    /// `unsure`, since another may have had its doubt instead. Gives how much they are to make up for that.
    pub(super) fn take_what_may_be_hidden(
        &self,
        scan: &mut Scan<'_>,
        more: Millis,
        unsure: Millis,
    ) -> Millis {
        let others = self.feeds.iter().filter(|feed| !scan.get(feed.is_asked));
        let doubt = others.map(|feed| scan.get(feed.share.doubt)).fold(0, Millis::saturating_add);
        // So may one that is asked for, if it was on before the others.
        let own = Vec::from_iter(self.asked(scan).map(|feed| scan.get(feed.share.doubt)));
        let alone = own.iter().max().zip(own.iter().min()).map_or(0, |(most, least)| most - least);
        let doubt = doubt.max(alone);
        let owed = self.take_from_shares(scan, doubt.saturating_sub(more).min(unsure));
        for Feed { share, is_asked, .. } in &self.feeds {
            if owed != 0 && scan.get(*is_asked) {
                add(scan, share.forgone, owed);
                scan.set(share.is_settled, false);
            } else if !scan.get(*is_asked) {
                add(scan, share.overrun, owed.min(scan.get(share.doubt)));
            }
        }
        owed
    }

    /// The least and the most that one feed has fed in all.
    pub(super) fn interval_of(
        &self,
        scan: &Scan<'_>,
        Feed { share, .. }: &Feed,
    ) -> (Millis, Millis) {
        // Whatever was too little to ask about may have been counted for the wrong feed.
        let forgone = self.feeds.iter().flat_map(|feed| [feed.share.forgone, feed.share.doubt]);
        let parts = forgone.chain([share.counted, share.to_repeat, share.overrun]);
        // What it had before a blackout may have given way to another's count since.
        let earlier = if scan.get(share.was_shut) { scan.get(share.earlier_claim) } else { 0 };
        (
            scan.get(share.counted),
            parts.map(|cell| scan.get(cell)).fold(earlier, Millis::saturating_add),
        )
    }

    /// By how much a feed that is asked for may be long already, though nobody was asked.
    pub(super) fn forgone(&self, scan: &Scan<'_>) -> Millis {
        self.asked(scan).map(|feed| scan.get(feed.share.forgone)).max().unwrap_or_default()
    }

    /// For how long the logic is yet to count with the feeds that it asks for shut.
    pub(super) fn to_repeat(&self, scan: &Scan<'_>) -> Option<Millis> {
        self.asked(scan).map(|feed| scan.get(feed.share.to_repeat)).min()
    }

    pub(super) fn has_to_repeat(&self, scan: &Scan<'_>, feed: &Feed) -> bool {
        scan.get(feed.share.to_repeat) != 0 && self.to_repeat(scan) != Some(0)
    }

    /// The logic has counted so much of that.
    pub(super) fn note_repeated(&self, scan: &mut Scan<'_>, span: Millis) {
        let mut claimed = 0;
        for Feed { share, is_asked, .. } in &self.feeds {
            if scan.get(*is_asked) {
                let first = if scan.get(share.is_presumed_last) { share.own(scan) } else { 0 };
                let presumed = span.saturating_sub(first).min(scan.get(share.presumed));
                claimed = claimed.max(presumed);
                share.count(scan, span);
                take(scan, share.to_repeat, span);
                take(scan, share.presumed, presumed);
            }
        }
        // One that the logic has counted already may have run over meanwhile.
        for Feed { share, is_asked, .. } in &self.feeds {
            if !scan.get(*is_asked) && !scan.get(share.is_settled) {
                share.yield_up(scan, claimed);
            }
        }
    }

    /// One that is asked for, and whose part is not known. One that has just joined the others comes first.
    fn unsettled_feed<'a>(&'a self, scan: &'a Scan<'_>) -> Option<&'a Feed> {
        let unsettled = self.asked(scan).filter(|feed| !scan.get(feed.share.is_settled));
        unsettled.min_by_key(|feed| scan.get(feed.share.is_under_way))
    }

    /// Whether another feed can have been on without this one, which is asked for.
    fn is_a_rival(scan: &Scan<'_>, other: &Feed, feed: &Feed) -> bool {
        let was_first = scan.get(other.share.is_under_way) && !scan.get(feed.share.is_under_way);
        was_first || !scan.get(other.is_asked)
    }

    /// How much of what this feed has to repeat may be each other's.
    fn rival_claims<'a>(
        &'a self,
        scan: &'a Scan<'_>,
        feed: &'a Feed,
    ) -> impl Iterator<Item = Millis> {
        let most = self.to_repeat(scan).unwrap_or_default();
        let rivals = self.feeds.iter().filter(move |other| Self::is_a_rival(scan, other, feed));
        rivals.map(move |rival| rival.share.claim(scan).min(most))
    }

    /// What this feed must forgo if nobody is asked, since a feed is rather long than short.
    fn contested(&self, scan: &Scan<'_>, feed: &Feed) -> Millis {
        let mut contested = self.rival_claims(scan, feed).fold(0, Millis::saturating_add);
        // What an earlier feed has forgone may have been its own after all, and is then not this one's.
        for rival in self.feeds.iter().filter(|other| Self::is_a_rival(scan, other, feed)) {
            if scan.get(rival.share.is_settled) {
                contested = contested.max(scan.get(rival.share.forgone));
            }
        }
        contested
    }

    /// One that is about to begin another turn, and may have had more than its tolerance of that already.
    pub(super) fn feed_that_is_ahead<'a>(&'a self, scan: &'a Scan<'_>) -> Option<&'a Feed> {
        if !self.asks_a_person {
            return None;
        }
        let can_repeat = self.to_repeat(scan) != Some(0);
        self.asked(scan).find(|Feed { share, .. }| {
            let (counted, to_repeat) = (scan.get(share.counted), scan.get(share.to_repeat));
            // Beside a feed that has nothing to repeat, it cannot count off what it has.
            let is_stuck = !can_repeat
                && counted != 0
                && counted.saturating_add(to_repeat) > scan.get(share.said);
            let ahead = share.excess(scan).saturating_add(if is_stuck { to_repeat } else { 0 });
            !scan.get(share.is_under_way) && ahead > self.tolerance
        })
    }

    /// One that the logic asks for, and of which a person must say how much it has had.
    pub(super) fn disputed_feed<'a>(&'a self, scan: &'a Scan<'_>) -> Option<&'a Feed> {
        if let Some(feed) = self.feed_that_is_ahead(scan) {
            return Some(feed);
        }
        let feed = self.unsettled_feed(scan)?;
        // Parts that are each too small to ask about add up.
        let to_forgo = self.contested(scan, feed).min(self.to_repeat(scan).unwrap_or_default());
        if scan.get(feed.share.forgone).saturating_add(to_forgo) > self.tolerance {
            return Some(feed);
        }
        // What only a blackout has given it may have been written off as another's since, or be of an earlier turn.
        let left = self.to_repeat(scan).unwrap_or_default().max(feed.share.claim(scan));
        let is_presumed = scan.get(feed.share.was_shut) && left > self.tolerance;
        let has_run_over = |other: &Feed| scan.get(other.share.overrun) > self.tolerance;
        let has_had_a_turn = scan.get(feed.share.counted) != 0;
        (is_presumed && (has_had_a_turn || self.feeds.iter().any(has_run_over))).then_some(feed)
    }

    /// Call this when the logic has said which feeds it asks for.
    pub(super) fn settle_shares(&self, scan: &mut Scan<'_>) {
        for Feed { share, is_asked, .. } in &self.feeds {
            scan.set(share.is_under_way, scan.get(share.is_under_way) && scan.get(*is_asked));
            // What is too little to ask about counts against the tolerance of its next turn.
            let begins_a_turn = scan.get(*is_asked) && !scan.get(share.is_under_way);
            if begins_a_turn && share.excess(scan) <= self.tolerance {
                add(scan, share.forgone, scan.get(share.overrun));
                scan.set(share.overrun, 0);
            }
        }
        let has_ended = |feed: &Feed| feed.guarded.was_on(scan) && !scan.get(feed.is_asked);
        let is_open = |Feed { share, .. }: &Feed| {
            !scan.get(share.is_settled) && scan.get(share.to_repeat) != 0
        };
        let has_counted_all = self.to_repeat(scan) == Some(0)
            || self.feeds.iter().any(has_ended) && !self.feeds.iter().any(is_open);
        // The logic has come further than it had ever been, so whatever is left of the past was too much.
        if has_counted_all && scan.get(self.fed_anew) > ROUGHNESS {
            for feed in &self.feeds {
                // An answer has passed the start of another feed, and this one runs on beside that.
                let is_news = feed.share.claim(scan) != 0 && scan.get(feed.share.said) == 0;
                if scan.get(feed.is_asked) && is_news {
                    scan.set(feed.share.is_untold, true);
                }
                feed.share.write_off(scan);
            }
        }
        if self.disputed_feed(scan).is_some() || self.to_repeat(scan) == Some(0) {
            return;
        }
        let Some(feed) = self.unsettled_feed(scan) else { return };
        // Other feeds keep what is too little to ask about.
        let contested = self.contested(scan, feed);
        for Feed { share, is_asked, .. } in &self.feeds {
            if scan.get(*is_asked) {
                if !scan.get(share.is_settled) {
                    share.forgo(scan, contested);
                }
                share.settle(scan);
            } else if scan.get(share.was_shut) {
                share.forgo(scan, contested);
                if share.claim(scan) <= self.tolerance {
                    add(scan, share.overrun, share.claim(scan));
                    scan.set(share.earlier_claim, 0);
                }
            } else if share.claim(scan) <= self.tolerance {
                share.write_off(scan);
            }
        }
    }

    /// A person says for how long the [disputed feed](Self::disputed_feed) has fed in all.
    pub(super) fn settle_dispute(&self, scan: &mut Scan<'_>, fed: Millis) {
        let Some(disputed) = self.disputed_feed(scan) else { return };
        let (id, more) = (disputed.id, fed.saturating_sub(scan.get(disputed.share.counted)));
        let (overrun, own) = (scan.get(disputed.share.overrun), disputed.share.own(scan));
        let Some(Feed { share, .. }) = self.feeds.iter().find(|feed| feed.id == id) else { return };
        // The answer covers its doubt too, which a later one must not add again.
        let known = scan.get(share.to_repeat).saturating_add(overrun);
        let was_in_doubt = more.saturating_sub(known).min(scan.get(share.doubt));
        take(scan, share.doubt, was_in_doubt);
        take(scan, self.doubt, was_in_doubt);
        add(scan, self.fed, was_in_doubt);
        let more = self.less_what_was_owed(scan, more);
        let ran_over = overrun.min(more);
        let claimed = more.saturating_sub(own).saturating_sub(ran_over);
        for feed in &self.feeds {
            let share = &feed.share;
            if !scan.get(feed.is_asked) {
                // The others give way as the logic counts.
                if scan.get(share.is_settled) {
                    share.yield_up(scan, claimed);
                }
                continue;
            }
            if feed.id == id {
                scan.set(share.said, fed);
                scan.set(share.overrun, 0);
                scan.set(share.forgone, 0);
                scan.set(share.to_repeat, more);
                scan.set(share.presumed, claimed);
                scan.set(share.is_presumed_last, true);
            } else {
                if !scan.get(share.is_under_way) {
                    share.yield_up(scan, scan.get(share.to_repeat).saturating_sub(more));
                }
                // One that ran over beside it, such as its pump, is shut beside it too.
                let beside = scan.get(share.overrun).min(ran_over);
                take(scan, share.overrun, beside);
                add(scan, share.to_repeat, beside);
            }
            share.settle(scan);
        }
    }

    /// Call this for a feed that has just ended. By how many seconds it has run over untold, if that is too many.
    pub fn take_untold_overrun_s(
        &self,
        scan: &mut Scan<'_>,
        Feed { share, .. }: &Feed,
    ) -> Option<f64> {
        let overrun = share.most_overrun(scan);
        if !scan.get(share.is_untold) || overrun <= self.tolerance {
            return None;
        }
        scan.set(share.is_untold, false);
        Some(seconds(overrun))
    }

    /// By how much each feed may have run over what the logic has counted, for the record of a dose that is done.
    pub fn overruns(&self, scan: &Scan<'_>) -> Values {
        let mut overruns = Values::new();
        for Feed { share, name, .. } in &self.feeds {
            let overrun = share.most_overrun(scan);
            if overrun > self.tolerance {
                overruns
                    .push((format!("(seconds that {name} ran over, at most)"), seconds(overrun)));
            }
        }
        overruns.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        overruns.truncate(MOST_OVERRUNS);
        overruns
    }
}

fn take(scan: &mut Scan<'_>, cell: Cell<Millis>, less: Millis) {
    scan.set(cell, scan.get(cell).saturating_sub(less));
}
