//! A short lease for the gateways on the holder's own machine.
//!
//! They fail with it, so no fence can free the voters, and the rest of the line waits out their lease. While all is well the
//! holder therefore quotes *earlier* stamps for them, and renews in every cycle. To a gateway and a voter that is only a report
//! that was long on its way, so no rule of safety knows of it.
//!
//! See `journal/decisions/a-short-lease-beside-the-holder.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, Gateways, LocalTime};

use super::detector::Detector;
use crate::outbox::Outbox;
use crate::{Certificate, Lease, Quote, figures};

#[derive(Debug, Default)]
pub(super) struct Brevity {
    /// A lease that the other gateways keep for as long as they would any, since each new one costs them its signatures.
    lasting: Option<Lasting>,
    /// When each copy was last found to have voted late, or not at all.
    slow_at: BTreeMap<CopyId, LocalTime>,
}

#[derive(Debug)]
struct Lasting {
    certificate: Certificate<Lease>,
    asked_at: LocalTime,
    shortened: Gateways,
}

/// Moves each of their stamps back, to where a short lease from now would have begun.
pub(super) fn shorten(
    now: LocalTime,
    quotes: &mut [Quote],
    gateways: Gateways,
    detector: &Detector,
    out: &Outbox,
) {
    let timing = &out.timing;
    let cut = figures::short_lease(timing).map_or(Duration::ZERO, |it| timing.usable_lease() - it);
    for quote in quotes.iter_mut().filter(|it| gateways.contains(it.gateway)) {
        // One that is in doubt keeps the stamp that it has.
        if let Some(heard) = detector.last_heard(quote.gateway)
            && heard.report.quote == *quote
        {
            quote.stamp =
                quote.stamp.earlier_by(cut.saturating_sub((now - heard.at).min(timing.cycle)));
        }
    }
}

impl Brevity {
    /// Call this before each request, with when the last was made and when each copy has last voted.
    pub fn note_votes(
        &mut self,
        now: LocalTime,
        asked_at: LocalTime,
        votes_at: &[Option<LocalTime>],
        out: &Outbox,
    ) {
        for copy in out.roster.copy_ids() {
            let voted_at = votes_at[copy.index()].filter(|&at| at >= asked_at);
            if voted_at.unwrap_or(now) - asked_at >= figures::PROMPT_VOTE {
                self.slow_at.insert(copy, now);
            }
        }
    }

    /// The gateways whose leases are to be short. None is, unless a prompt majority would outlive our machine.
    pub fn gateways(&self, now: LocalTime, detector: &Detector, out: &Outbox) -> Gateways {
        let elsewhere = out.roster.copies.without(out.copies_beside_us).iter();
        let is_prompt =
            |copy: &CopyId| self.slow_at.get(copy).is_none_or(|&at| now - at >= figures::AWAKE_FOR);
        if out.roster.voters.is_majority(elsewhere.filter(is_prompt).collect()) {
            detector.those(now, |heard| heard.report.wants_a_short_lease)
        } else {
            Gateways::default()
        }
    }

    /// This lease has been granted.
    pub fn note(
        &mut self,
        certificate: &Certificate<Lease>,
        asked_at: LocalTime,
        shortened: Gateways,
        due_after: Duration,
    ) {
        let stands = |it: &Lasting| it.shortened == shortened && asked_at - it.asked_at < due_after;
        if shortened.is_empty() {
            self.lasting = None;
        } else if !self.lasting.as_ref().is_some_and(stands) {
            self.lasting = Some(Lasting { certificate: certificate.clone(), asked_at, shortened });
        }
    }

    /// An older lease than the newest, if that will do for this gateway.
    pub fn lasting_for(&self, quote: &Quote) -> Option<&Certificate<Lease>> {
        let Lasting { certificate, shortened, .. } = self.lasting.as_ref()?;
        let will_do = !shortened.contains(quote.gateway)
            && certificate.body.quote_of_life(quote).is_some_and(|it| it.fence == quote.fence);
        will_do.then_some(certificate)
    }
}
