//! How a starting copy learns the newest epoch from the gateways, when too few copies can tell it.
//!
//! It probes each gateway. Whatever it signed before its start quotes stamps from before the echo, so
//! a usable lease later, on that gateway's own clock, none of it can be obeyed there. Once that is so
//! at *every* gateway, each epoch that the copy helped to drive is at or below some fence. Those in
//! reach are not enough: one that is unheard may have obeyed a later epoch than all of them.
//!
//! A spell of loss can put the first echo off, and the vote with it. So a gateway that answers also bars
//! the leases of any later epoch than its fence. Its word then counts once the copy's own silence has
//! outlasted the rest, however late it came.

use baton_model::{Epoch, GatewayId, Gateways, LocalTime, Stamp};

use super::detector::Detector;
use crate::outbox::Outbox;
use crate::{Message, Quote, Report, figures};

#[derive(Debug)]
pub(super) struct Witnesses {
    /// An echo of an earlier probe may be older than our last vote.
    began: Stamp,
    next_probe: LocalTime,
    /// At first we have heard no gateway, and cannot wait to.
    probes_unheard_until: LocalTime,
    /// By gateway.
    words: Vec<Word>,
    /// Those that only a token had driven since they started. That may be below an era which their disks have lost.
    without_floor: Gateways,
}

#[derive(Clone, Copy, Debug)]
enum Word {
    Unheard,
    /// It answered us with this stamp, and we heard that at this time.
    Echoed {
        stamp: Stamp,
        at: LocalTime,
        /// Its latest fence since, if it has obeyed.
        fence: Option<Epoch>,
    },
    /// It showed this fence a usable lease later.
    Given(Epoch),
}

impl Witnesses {
    pub fn new(now: LocalTime, out: &Outbox) -> Self {
        let probes_unheard_until = now + out.timing.cycle * figures::DOWN_CYCLES;
        let word =
            |seat| if out.roster.has(seat) { Word::Unheard } else { Word::Given(Epoch::NONE) };
        let words = out.roster.gateway_seats().map(word).collect();
        Self {
            began: out.stamp(now),
            next_probe: now,
            probes_unheard_until,
            words,
            without_floor: Gateways::default(),
        }
    }

    /// Only a gateway that has obeyed is worth asking. One whose word is due is asked again,
    /// since its next report may be a cycle away. A line that has never run is in no hurry.
    pub fn probe(&mut self, now: LocalTime, has_run: bool, detector: &Detector, out: &mut Outbox) {
        let timing = out.timing;
        let able = detector.audible(now).filter(|heard| heard.report.has_obeyed());
        let able: Gateways = able.map(|heard| heard.report.quote.gateway).collect();
        let is_due = |&gateway: &GatewayId| match self.words[gateway.index()] {
            Word::Unheard => has_run && now < self.probes_unheard_until || able.contains(gateway),
            Word::Echoed { at, .. } => {
                able.contains(gateway) && now - at >= timing.usable_lease() - timing.cycle
            }
            Word::Given(_) => false,
        };
        let due: Gateways = out.roster.gateway_ids().filter(is_due).collect();
        if !due.is_empty() && out.fires(now, &mut self.next_probe, detector.retry(now)) {
            for gateway in due.iter() {
                let question = match self.words[gateway.index()] {
                    Word::Unheard => Message::Witness { asked: out.stamp(now), began: self.began },
                    _ => Message::Probe(out.stamp(now)),
                };
                out.send(gateway, question);
            }
        }
    }

    pub fn hear_word(&mut self, now: LocalTime, asked: Stamp, report: &Report) {
        let (Quote { gateway, stamp, .. }, fence) = (report.quote, self.fence_in(report));
        let is_ours = asked.boot() == self.began.boot() && !asked.precedes(self.began);
        if is_ours && let word @ Word::Unheard = &mut self.words[gateway.index()] {
            *word = Word::Echoed { stamp, at: now, fence };
        }
    }

    pub fn hear_report(&mut self, report: &Report, out: &Outbox) {
        let bound = self.fence_in(report);
        let (word, stamp) = (&mut self.words[report.quote.gateway.index()], report.quote.stamp);
        let Word::Echoed { stamp: echoed, ref mut fence, .. } = *word else { return };
        *fence = (*fence).max(bound);
        if stamp.boot() != echoed.boot() || report.voters > out.roster.voters.number {
            *word = Word::Unheard;
        } else if let Some(bound) = bound
            && stamp.since(echoed) >= Some(out.timing.usable_lease())
        {
            *word = Word::Given(bound);
        }
    }

    fn fence_in(&mut self, report: &Report) -> Option<Epoch> {
        if report.has_obeyed() && !report.has_met_its_floor() {
            self.without_floor.insert(report.quote.gateway);
        }
        report.has_obeyed().then_some(report.quote.fence)
    }

    pub fn have_all_answered(&self) -> bool {
        !self.words.iter().any(|word| matches!(word, Word::Unheard))
    }

    /// The highest fence, once every gateway has given its word. `forgotten` stands for the eras that one may have lost.
    pub fn newest(&self, is_silent: bool, forgotten: Epoch) -> Option<Epoch> {
        let least = if self.without_floor.is_empty() { Epoch::NONE } else { forgotten };
        self.words.iter().try_fold(least, |newest, word| match word {
            Word::Given(fence) => Some(newest.max(*fence)),
            Word::Echoed { fence: Some(fence), .. } if !is_silent => Some(newest.max(*fence)),
            _ => None,
        })
    }
}
