//! A candidate's proof that it could drive each gateway.
//!
//! A link may carry votes and probes, and lose every datagram as long as a command or a piece of a state.
//! It would take a whole takeover to find that out, so a candidate first has a long probe answered.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{GatewayId, Gateways, LocalTime, Stamp, Timing};
use baton_wire::Padding;

use super::detector::Detector;
use crate::outbox::Outbox;
use crate::{Message, figures};

#[derive(Debug)]
pub(super) struct Links {
    began: LocalTime,
    /// No proof is from before this.
    since: LocalTime,
    pub proven: Gateways,
    /// When each gateway was sent its last two long probes, the older first.
    probed: BTreeMap<GatewayId, [Stamp; 2]>,
}

impl Links {
    pub fn new(now: LocalTime) -> Self {
        Self { began: now, since: now, proven: Gateways::default(), probed: BTreeMap::new() }
    }

    /// Whatever stopped the holder may have struck our links too. Later proofs stand: on a lossy network,
    /// each takes hundreds of milliseconds to make again.
    pub fn forget_if_older_than_the_outage(&mut self, now: LocalTime, detector: &Detector) {
        if !detector.had_output_stopped(now, self.since) {
            *self = Self { since: now, ..Self::new(self.began) };
        }
    }

    /// The gateways whose long echoes we still wait for. A network that loses nothing may be a slow link
    /// with a deep queue, which has room for only one. That shows at least that our own port is sound.
    /// It goes to a gateway that hears us, if any does. Once a queue stands there is room for none.
    pub fn unproven(
        &self,
        now: LocalTime,
        needed_for: Duration,
        detector: &Detector,
        timing: &Timing,
    ) -> Gateways {
        let patience = if self.proven.is_empty() { figures::NO_PROOF } else { figures::OVERDUE };
        let wanted = match detector.is_lossy(now) {
            _ if needed_for >= patience => 0,
            _ if detector.queued >= timing.cycle * figures::QUEUED_CYCLES => 0,
            true => usize::MAX,
            // Jitter can make a lossy network pass for a narrow one. One proof after another suits both.
            false if detector.has_lost_a_report(now) => 1,
            false => usize::from(self.proven.is_empty()),
        };
        let mut unproven: Vec<_> = detector.reach(now).without(self.proven).iter().collect();
        unproven.sort_by_key(|&gateway| !detector.listening(self.began).contains(gateway));
        unproven.into_iter().take(wanted).collect()
    }

    /// Sends the gateway its first long probe, if it has had none.
    pub fn probe(&mut self, now: LocalTime, gateway: GatewayId, out: &mut Outbox) {
        if !self.probed.contains_key(&gateway) {
            self.send(now, gateway, out);
        }
    }

    /// A long probe is repeated only when a later short one has overtaken it. On a timer, the repeats
    /// would fill a deep queue in which it was merely waiting. Once one is lost, two are kept on their way.
    pub fn hear_short_echo(
        &mut self,
        now: LocalTime,
        from: GatewayId,
        asked: Stamp,
        out: &mut Outbox,
    ) {
        let is_overtaken = self.probed.get(&from).is_some_and(|[older, _]| older.precedes(asked));
        if is_overtaken && !self.proven.contains(from) {
            self.send(now, from, out);
        }
    }

    fn send(&mut self, now: LocalTime, gateway: GatewayId, out: &mut Outbox) {
        let last = self.probed.get(&gateway).map_or(out.stamp(now), |it| it[1]);
        self.probed.insert(gateway, [last, out.stamp(now)]);
        out.send(gateway, Message::LongProbe(out.stamp(now), Padding));
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{BootId, CopyId, Epoch, Now};

    use super::*;
    use crate::{Quote, Report, Start};

    fn report(gateway: GatewayId, now: Now) -> Report {
        Report {
            has_own_epoch: true,
            quote: Quote { gateway, stamp: Stamp::new(BootId(1), now.local), fence: Epoch(9) },
            ready: true,
            start: Start::Driven,
            knows_its_actions: true,
            is_controlled: true,
            floor: Some(Epoch::NONE),
            idle: Some(Duration::from_millis(900)),
            reminded: None,
            complaint: None,
            round: (now.local - LocalTime::default()).as_millis().div_ceil(100) as u8,
            is_at_rest: false,
            rest: Duration::ZERO,
            response_timeout: Duration::ZERO,
            pair: None,
            voters: 0,
        }
    }

    /// The last command came at one second. A proof was made from `since_ms` on, and the holder is suspected at 1.9 s.
    fn is_proof_kept(since_ms: u64) -> bool {
        let at = |millis| Now::default() + Duration::from_millis(millis);
        let (gateway, now) = (GatewayId(0), at(1_900));
        let mut detector = Detector::new(&baton_model::example(3), CopyId(0));
        detector.hear(now, report(gateway, now));
        let mut links = Links::new(at(since_ms).local);
        links.proven.insert(gateway);
        links.forget_if_older_than_the_outage(now.local, &detector);
        links.proven.contains(gateway)
    }

    #[test]
    fn a_link_is_proved_again_only_if_its_proof_may_be_from_before_the_holder_failed() {
        assert_eq!([900, 1_100, 1_500].map(is_proof_kept), [false, false, true]);
    }

    #[test]
    fn on_a_narrow_network_that_loses_reports_every_link_is_proved_in_turn() {
        let (line, gateways) = (baton_model::example(3), [GatewayId(0), GatewayId(1)]);
        for (apart_ms, second) in [(100, None), (200, Some(gateways[1]))] {
            let now = Now::default() + Duration::from_millis(1_000 + apart_ms);
            let mut detector = Detector::new(&line, CopyId(0));
            detector.is_narrow = true;
            for at in [Now::default() + Duration::from_secs(1), now] {
                for gateway in gateways {
                    detector.hear(at, report(gateway, at));
                }
            }
            let mut links = Links::new(now.local);
            for wanted in [Some(gateways[0]), second, None] {
                let unproven = links.unproven(now.local, Duration::ZERO, &detector, &line.timing);
                assert_eq!(unproven, Gateways::from_iter(wanted));
                links.proven = Gateways::from_iter(links.proven.iter().chain(wanted));
            }
        }
    }
}
