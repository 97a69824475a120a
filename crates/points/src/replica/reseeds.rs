//! A reseed: an election that the arbiter excuses from making sure of every saved write.

use baton_log::{Trust, View};

use super::context::Context;
use super::reports::Reports;

/// How far our token's reseed has come.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Reseed {
    #[default]
    NotAllowed,
    /// It has no number until we are sure to know of every earlier one.
    Allowed,
    Numbered(u32),
}

impl Reseed {
    pub fn new(is_allowed: bool) -> Self {
        if is_allowed { Self::Allowed } else { Self::NotAllowed }
    }

    pub fn tick(&mut self, cx: &mut Context, reports: &Reports) {
        let (Some(token), log) = (cx.token, cx.log.status()) else { return };
        if matches!(self, Self::Allowed) && would_know_of_every_reseed(cx, reports) {
            // A stolen key may have told the line of a later one than the arbiter has reached.
            let latest = reports.landmarks.reseed.max(log.promised.reseed());
            *self = Self::Numbered(token.max(latest + 1).min(View::LAST_RESEED));
        }
        if let Self::Numbered(number) = *self
            && log.leader.is_none()
            && log.joined.reseed() < number
            && rest_are_away(cx)
        {
            cx.log.relax(cx.now, Trust::Reseed(number));
        }
    }

    /// The token has ended.
    pub fn stop(&mut self, cx: &mut Context) {
        if let Self::Numbered(_) = std::mem::take(self) {
            cx.log.relax(cx.now, Trust::Strict);
        }
    }
}

/// A copy that is away may know of a reseed with a higher number than our token's, and would make us
/// drop all that was saved since. So we wait for it, unless some node that runs would know too.
fn would_know_of_every_reseed(cx: &Context, reports: &Reports) -> bool {
    let peers = || cx.peers.in_reach(cx.now.local);
    reports.any_vouches()
        || cx.log.status().loss.is_none()
        || peers().any(|it| !it.1.has_lost_data)
        || cx.other_voters().all(|voter| peers().any(|it| it.0 == voter))
}

/// A reseed gives up what the absent hold, so it waits for one that has only just fallen silent.
fn rest_are_away(cx: &Context) -> bool {
    cx.other_voters().all(|peer| {
        cx.peers.in_reach(cx.now.local).any(|it| it.0 == peer)
            || cx.peers.silence(cx.now.local, peer) >= cx.line.timing.lease
    })
}
