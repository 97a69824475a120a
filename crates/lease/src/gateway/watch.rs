//! The failure detector. From each scan, and from each look between scans, the holder owes the gateway a word. While
//! that does not come the gateway asks again, and from half of its [patience](super::patience) on it tells the copies.
//!
//! See `journal/decisions/one-watch.md`.

use std::time::Duration;

use baton_model::LocalTime;

use super::patience::Patience;
use crate::Complaint;
use crate::figures;

#[derive(Debug)]
pub(super) struct Watch {
    pub patience: Patience,
    silence: Option<Silence>,
    outage: u16,
    has_had_second_chance: bool,
}

/// Why the holder owes a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Question {
    Scan,
    /// Only this gateway has asked, so its siblings do not know of the silence.
    Look,
    /// A sibling has told us of one.
    Doubt,
}

/// What is to be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Try {
    /// Whether to look though a scan is asking already.
    pub also_looks: bool,
    pub repeats_the_scan: bool,
    pub tells_the_siblings: bool,
    pub complains: bool,
}

#[derive(Clone, Copy, Debug)]
struct Silence {
    question: Question,
    began: LocalTime,
    /// The sum of the waits that we planned. What we overslept is no fault of the holder's.
    waited: Duration,
    tries: u32,
    asked_at: LocalTime,
    scan_sent_at: LocalTime,
    is_complaining: bool,
    complaints: u32,
}

impl Silence {
    fn new(now: LocalTime, question: Question) -> Self {
        Self {
            question,
            began: now,
            waited: Duration::ZERO,
            tries: 0,
            asked_at: now,
            scan_sent_at: now,
            is_complaining: false,
            complaints: 0,
        }
    }
}

impl Watch {
    pub fn new(patience: Patience) -> Self {
        Self { patience, silence: None, outage: 0, has_had_second_chance: false }
    }

    pub fn complaint(&self) -> Option<Complaint> {
        let Silence { waited, .. } = self.silence.filter(|it| it.is_complaining)?;
        Some(Complaint { outage: self.outage, waited, patience: self.patience.with_siblings() })
    }

    /// The holder owes a word from now on, unless it does already. Returns whether that is new.
    pub fn expect_a_word(&mut self, now: LocalTime, question: Question) -> bool {
        let is_new = self.silence.is_none();
        self.silence.get_or_insert(Silence::new(now, question));
        is_new
    }

    /// The copies are to know at once that nobody serves us.
    pub fn complain(&mut self, now: LocalTime) {
        self.silence.get_or_insert(Silence::new(now, Question::Doubt)).is_complaining = true;
    }

    /// A scan goes out.
    pub fn scanned(&mut self, now: LocalTime) {
        self.patience.note_scan(now);
        if !self.expect_a_word(now, Question::Scan) {
            self.count_the_wait(now);
        }
        let Some(silence) = &mut self.silence else { return };
        silence.scan_sent_at = now;
        // The first scan that is owed its command gets all its tries, however many a look has spent.
        if std::mem::replace(&mut silence.question, Question::Scan) == Question::Look {
            silence.tries = 0;
        }
    }

    pub fn next_try(&self) -> Option<LocalTime> {
        let silence = self.silence?;
        Some(silence.asked_at + self.patience.next_wait(silence.waited, silence.tries)?)
    }

    /// What to send, if it is time to ask again.
    pub fn try_again(&mut self, now: LocalTime) -> Option<Try> {
        if now < self.next_try()? {
            return None;
        }
        self.count_the_wait(now);
        let silence = self.silence.as_mut()?;
        silence.tries += 1;
        silence.complaints += u32::from(silence.is_complaining);
        let repeats_the_scan = now - silence.scan_sent_at >= self.patience.scan_repeat();
        if repeats_the_scan {
            silence.scan_sent_at = now;
        }
        let tells_the_siblings = match silence.question {
            Question::Doubt => false,
            Question::Scan if self.patience.asks_often() => {
                figures::TRIES_THAT_SURPRISE.contains(&silence.tries)
            }
            Question::Scan | Question::Look => silence.tries <= figures::TRIES_TOLD_TO_SIBLINGS,
        };
        // One is enough to time a holder that has stalled, and is replaced before it can answer the scan.
        let also_looks = silence.tries == 1 || self.patience.asks_often();
        Some(Try {
            also_looks,
            repeats_the_scan,
            tells_the_siblings,
            complains: silence.is_complaining,
        })
    }

    fn count_the_wait(&mut self, now: LocalTime) {
        let Some(silence) = &mut self.silence else { return };
        let planned = self.patience.next_wait(silence.waited, silence.tries);
        let elapsed = now - std::mem::replace(&mut silence.asked_at, now);
        silence.waited += planned.map_or(elapsed, |planned| planned.min(elapsed));
        silence.is_complaining |= silence.waited * 2 >= self.patience.alone();
    }

    /// The holder has answered the look that was `sent` then. That excuses a late command only where datagrams are lost, and
    /// only for a while: it may have given up computing, or its link may lose all that is long. Returns what [`Self::relieve`] does.
    pub fn hear_it_is_present(
        &mut self,
        now: LocalTime,
        sent: LocalTime,
        command_is_owed: bool,
    ) -> bool {
        // A stamp rounds its time down.
        let is_news = |it: &Silence| it.began - sent < Duration::from_micros(1);
        let Some(before) = self.silence.filter(is_news) else { return false };
        if !command_is_owed {
            return self.relieve(now, false);
        }
        let excused_for = self.patience.alone() * figures::EXCUSED_PATIENCES;
        if !self.patience.is_lossy() || now - before.began >= excused_for {
            return false;
        }
        self.outage = self.outage.wrapping_add(1);
        let (waited, is_complaining, complaints) = (Duration::ZERO, false, 0);
        // It has had no scan to answer if that was lost, so the tries keep their pace.
        self.silence = Some(Silence { waited, is_complaining, complaints, ..before });
        before.complaints > 1
    }

    /// The holder has shown itself in good order. Returns whether the copies have heard enough to need telling.
    pub fn relieve(&mut self, now: LocalTime, command_is_owed: bool) -> bool {
        self.has_had_second_chance = false;
        let Some(before) = self.silence.take() else { return false };
        self.outage = self.outage.wrapping_add(before.is_complaining.into());
        if command_is_owed {
            let scan_sent_at = before.scan_sent_at;
            self.silence = Some(Silence { scan_sent_at, ..Silence::new(now, Question::Scan) });
        } else {
            self.patience.forget_scans();
        }
        before.complaints > 1
    }

    /// Begins the complaints and the tries afresh, but only once in an outage. Returns whether it did.
    pub fn give_second_chance(&mut self, now: LocalTime) -> bool {
        let is_due = !self.has_had_second_chance;
        if is_due {
            self.fenced(now);
            self.has_had_second_chance = true;
        }
        is_due
    }

    /// A new fence begins a new outage: complaints about the last holder say nothing of the next.
    pub fn fenced(&mut self, now: LocalTime) {
        self.outage = self.outage.wrapping_add(1);
        self.has_had_second_chance = false;
        self.patience.forget_scans();
        if let Some(silence) = &mut self.silence {
            let is_complaining = silence.is_complaining;
            *silence = Silence { is_complaining, ..Silence::new(now, Question::Doubt) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::ms;

    const START: Duration = Duration::from_secs(20);

    /// One that has had a prompt answer to each scan until the start.
    fn settled() -> Watch {
        let mut watch = Watch::new(Patience::new(ms(100), 4));
        for cycle in 0..200 {
            let scanned = LocalTime::default() + ms(100 * cycle);
            watch.scanned(scanned);
            watch.patience.note_answer(scanned + ms(1), scanned);
            watch.relieve(scanned + ms(1), false);
        }
        watch
    }

    /// How long it says that it has waited at each try, if each comes so late.
    fn waits(mut watch: Watch, oversleeps: Duration) -> Vec<Option<u128>> {
        watch.scanned(LocalTime::default() + START);
        let mut waits = Vec::new();
        while let Some(due) = watch.next_try() {
            watch.try_again(due + oversleeps).expect("it is due");
            waits.push(watch.complaint().map(|it| it.waited.as_millis()));
        }
        waits
    }

    #[test]
    fn a_dead_holder_is_asked_only_a_few_times() {
        let expected = [None, Some(15), Some(30), Some(45), Some(60), Some(75), Some(90)];
        assert_eq!(waits(settled(), Duration::ZERO), expected);
    }

    #[test]
    fn a_gateway_does_not_count_its_own_lateness_against_the_holder() {
        assert_eq!(waits(settled(), ms(300)), waits(settled(), Duration::ZERO));
    }

    #[test]
    fn a_holder_that_answers_looks_and_sends_no_command_is_complained_of() {
        let (mut watch, lost) = (settled(), LocalTime::default() + START);
        watch.patience.note_scan(lost);
        watch.patience.note_scan(lost + ms(5));
        watch.patience.note_answer(lost + ms(6), lost + ms(5));
        let scanned = lost + ms(100);
        watch.scanned(scanned);
        let mut now = scanned;
        while watch.complaint().is_none_or(|it| it.waited < it.patience) {
            now = watch.next_try().expect("it goes on asking");
            watch.try_again(now);
            watch.hear_it_is_present(now + ms(1), now, true);
        }
        assert!((ms(60)..ms(100)).contains(&(now - scanned)), "{:?}", now - scanned);
    }

    #[test]
    fn a_holder_has_one_second_chance_in_each_outage() {
        let (mut watch, now) = (settled(), LocalTime::default() + START);
        watch.complain(now);
        let first = watch.complaint().expect("it has complained");
        assert!(watch.give_second_chance(now) && !watch.give_second_chance(now));
        assert!(watch.complaint().is_some_and(|next| next.outage != first.outage));
        watch.relieve(now, false);
        assert!(watch.give_second_chance(now));
    }
}
