//! A reseed: an election that the arbiter excuses from making sure of every saved write.

use baton_log::{Trust, View};
use baton_model::{GatewayId, Gateways, LocalTime};

use super::context::Context;
use super::reports::Reports;
use super::survivor::Survivor;

/// How far our token's reseed has come.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Reseed {
    #[default]
    NotAllowed,
    /// It has no number until we are sure to know of every earlier one, and have had the gateways' states.
    Allowed {
        since: LocalTime,
        /// The sections that control has run since.
        driven: Gateways,
    },
    Numbered(u32),
}

impl Reseed {
    pub fn new(cx: &Context, is_allowed: bool) -> Self {
        let allowed = Self::Allowed { since: cx.now.local, driven: Gateways::default() };
        if is_allowed { allowed } else { Self::NotAllowed }
    }

    /// Control runs this section under a token, so it has told us what its state has and our log lacks.
    pub fn note_driven(&mut self, section: GatewayId) {
        if let Self::Allowed { driven, .. } = self {
            *driven = driven.iter().chain([section]).collect();
        }
    }

    pub fn tick(&mut self, cx: &mut Context, reports: &Reports, survivor: &mut Survivor) {
        let (Some(token), log) = (cx.token, cx.log.status()) else { return };
        if !matches!(self, Self::NotAllowed) {
            survivor.restore_borrowed(cx);
        }
        if let Self::Allowed { since, driven } = *self
            && (cx.line.sections().all(|it| driven.contains(it))
                || cx.now.local - since >= cx.line.timing.lease)
            && would_know_of_every_reseed(cx, reports)
        {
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
