//! Which stamps a majority's holder quotes in its next lease.
//!
//! Each fresh stamp binds the voters for one more lease. If its gateway is dead or deaf, no fence can
//! release them, and a successor must wait. So a gateway is quoted afresh only while it shows that it
//! hears us. A pair's spare that does not is soon left out altogether, which shows a successor that its partner
//! was commanded last.

use baton_model::{Gateways, LocalTime};

use super::detector::Detector;
use crate::figures;
use crate::outbox::Outbox;
use crate::{Lease, Quote};

#[derive(Debug)]
pub(super) struct Quoting {
    /// When the pre-vote, and with it the probing of gateways, began.
    pre_voted: LocalTime,
    elected: LocalTime,
    next_probe: LocalTime,
}

impl Quoting {
    pub fn new(now: LocalTime, pre_voted: LocalTime, out: &Outbox) -> Self {
        Self { pre_voted, elected: now, next_probe: now + out.timing.retry }
    }

    /// What to quote after the lease that was `asked` for last. It is `None` if we are starting and
    /// no gateway hears us. Gateways that are in doubt are probed meanwhile.
    pub fn quotes(
        &mut self,
        now: LocalTime,
        is_starting: bool,
        asked: Option<&Lease>,
        detector: &Detector,
        out: &mut Outbox,
    ) -> Option<Vec<Quote>> {
        let (reach, cycle) = (detector.reach(now), out.timing.cycle);
        let span = cycle.mul_f64(figures::DOUBTED_CYCLES);
        let listening = match now - self.elected < span {
            true => detector.listening(self.pre_voted),
            false => detector.listening_or_resting(now - span),
        };
        let doubted = reach.without(listening);
        self.probe(
            now,
            if is_starting { reach } else { detector.quotable(now).without(listening) },
            detector,
            out,
        );
        if is_starting && doubted == reach {
            return None;
        }
        let quote = |fresh: Quote| {
            let heard = detector.last_heard(fresh.gateway).filter(|heard| heard.report.ready)?;
            // With the stamp that we last quoted we can still try it, and prolong no grant.
            let standing = asked.and_then(|lease| lease.quote_of_life(&fresh)).copied();
            let may_live =
                standing.is_some() || heard.silence(now) < cycle * figures::MISSED_CYCLES;
            if may_live && listening.contains(fresh.gateway) {
                return Some(fresh);
            }
            let age = now - heard.at + fresh.stamp.since(standing?.stamp)?;
            if age >= out.timing.max_input_age && detector.is_relieved(heard) {
                return None;
            }
            standing
        };
        Some(detector.quotes(now).into_iter().filter_map(quote).collect())
    }

    /// A gateway that does not obey us gives no other sign of whether it hears. One that has fallen
    /// silent is still asked, so that the first that we hear of it again lets us renew its lease.
    fn probe(&mut self, now: LocalTime, gateways: Gateways, detector: &Detector, out: &mut Outbox) {
        if !gateways.is_empty() && out.fires(now, &mut self.next_probe, out.timing.retry) {
            for gateway in gateways.iter() {
                if detector.is_worth_a_probe(now, gateway, out.links.link(gateway).asked_at()) {
                    out.probe(now, gateway);
                }
            }
        }
    }
}
