//! What a phase asks of the record and of an operator, and what control asks of a dose that is in doubt.

use baton_model::BatchState;

use super::clock::Question;
use super::orders::index_of;
use super::phase::{PhaseBlock, Said};
use super::{BatchBlock, Entry, FULL_BYTES};
use crate::scan::{Millis, Scan, Turn};

impl BatchBlock {
    pub(super) fn take_requests(&self, scan: &mut Scan<'_>, block: &PhaseBlock, said: Said) {
        let owes_report = said.wants_report || scan.get(block.owes_report);
        let reports = owes_report && self.has_spare_room(scan);
        scan.set(block.owes_report, owes_report && !reports);
        if reports {
            self.enter_report(scan, block);
        }
        // A phase has one question at a time, and that of its amount comes first.
        if block.awaits_amount(scan) {
            return;
        }
        let standing = block.question(scan);
        let is_put_off = said.question != standing && !self.may_ask(scan);
        let question = if is_put_off { None } else { said.question };
        if question == standing || !self.outbox.has_room(&scan.next.state) {
            return;
        }
        let phase = block.name.clone();
        let entry = match question {
            Some(position) => {
                let (text, span) = block.prompt(scan, position);
                let prompt = block.prompts[position].config.name.clone();
                Entry::Asked { phase, prompt, text, span }
            }
            None => Entry::Withdrawn { phase },
        };
        self.enter(scan, &entry);
    }

    pub(super) fn enter_report(&self, scan: &mut Scan<'_>, block: &PhaseBlock) {
        let is_stale = block.may_be_stale(scan);
        let outputs = if is_stale { block.clock.interval(scan) } else { block.progress(scan) };
        self.enter(scan, &Entry::Report { phase: block.name.clone(), outputs });
    }

    /// A question cannot be left out of a full record, so it waits instead: for the next whole second at first, and
    /// twice as long after every 8 KiB. One that flickers thus never fills its book.
    fn may_ask(&self, scan: &Scan<'_>) -> bool {
        let Some(excess) = scan.get(self.bytes).checked_sub(FULL_BYTES) else { return true };
        let period: Millis = 1_000 << (excess >> 13).min(30);
        scan.now % period < scan.gap.as_millis() as Millis
    }

    /// Asks for how long each paused dose has fed, if that is in doubt and the doubt has stopped growing.
    pub(super) fn ask_for_amounts(&self, scan: &mut Scan<'_>) {
        for block in &self.phases {
            if block.awaits_amount(scan)
                && scan.get(block.amount_asked_at) == 0
                && !block.clock.is_unsettled(scan)
                && self.outbox.has_room(&scan.next.state)
            {
                self.enter_report(scan, block);
                let Question { prompt, text, span } = block.clock.question(scan);
                let phase = block.name.clone();
                self.enter(scan, &Entry::Asked { phase, prompt, text, span });
            }
        }
    }

    /// A stop or an abort waits for no device. If one misses it, the record gets the dose's interval once more.
    pub(super) fn report_late_feeds(&self, scan: &mut Scan<'_>) {
        for block in &self.phases {
            if block.may_still_feed(scan)
                && block.clock.is_unsettled(scan)
                && block.clock.is_in_doubt(scan)
                && self.outbox.has_room(&scan.next.state)
            {
                let (phase, outputs) = (block.name.clone(), block.clock.interval(scan));
                self.enter(scan, &Entry::Report { phase, outputs });
                block.clock.forget_its_devices(scan);
            }
        }
    }

    /// Whether every step knows how much it has fed.
    pub(super) fn knows_its_amounts(&self, scan: &Scan<'_>) -> bool {
        self.phases.iter().all(|block| {
            let may_feed = scan.get(block.state).is_active() && block.clock.is_unsettled(scan);
            !block.awaits_amount(scan) && !may_feed
        })
    }

    pub(super) fn take_answers(&self, scan: &mut Scan<'_>) {
        for block in &self.phases {
            let phase = || block.name.clone();
            let asked_at = scan.get(block.amount_asked_at);
            if asked_at != 0 {
                let Question { prompt, span, .. } = block.clock.question(scan);
                if let Some((turn, value)) = self.first_answer(scan, asked_at, span) {
                    let index = index_of(Some(turn));
                    self.enter(scan, &Entry::Answered { phase: phase(), prompt, value, index });
                    self.enter_report(scan, block);
                }
            }
            let Some(position) = block.question(scan) else { continue };
            let (asked, (_, span)) = (&block.prompts[position], block.prompt(scan, position));
            if let Some((turn, value)) = self.first_answer(scan, scan.get(asked.asked_at), span) {
                let (prompt, index) = (asked.config.name.clone(), index_of(Some(turn)));
                self.enter(scan, &Entry::Answered { phase: phase(), prompt, value, index });
                asked.answer(scan, value);
            }
        }
    }

    /// Of the answers to the question at this line, the first that is within its span counts.
    fn first_answer(
        &self,
        scan: &Scan<'_>,
        asked_at: u64,
        (least, most): (f64, f64),
    ) -> Option<(Turn, f64)> {
        self.asks(scan, self.orders.prompt, asked_at).find_map(|turn| {
            let value = scan.sure_setting_at(self.orders.answer, turn)?;
            (least..=most).contains(&value).then_some((turn, value))
        })
    }
}

impl PhaseBlock {
    /// Whether it has been cut short, and its devices have yet to confirm that its feeds are shut.
    pub fn may_still_feed(&self, scan: &Scan<'_>) -> bool {
        matches!(scan.get(self.state), BatchState::Stopped | BatchState::Aborted)
            && self.clock.awaits_its_devices(scan)
    }

    /// An end never waits for an amount, so only a step does.
    pub fn awaits_amount(&self, scan: &Scan<'_>) -> bool {
        self.on.is_empty()
            && scan.get(self.state) == BatchState::Held
            && self.clock.is_in_doubt(scan)
    }
}
