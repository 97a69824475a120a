//! The copies' clocks, as a check on the one that times a dose.
//!
//! A gateway that is frozen together with its clock, as a virtual machine can be, notices nothing.
//! But a copy's clock has then run on by more than drift and any delay could explain.
//! So a dose is `done` only if, over each part of it, some copy's clock has kept pace with ours.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{BootId, CopyId, LocalTime, Stamp, Timing};

use super::dose::ON_TIME;
use crate::clock_bound::ClockBound;

/// What drift could explain grows with the time since the last answer, and this keeps it near 100 ms.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// After the closing, the log waits this long for an answer. Clients wait until one comes, which costs
/// them nothing: they hear of a dose only through a copy. A copy that is silent for this long while
/// another answers is not waited for.
const PATIENCE: Duration = Duration::from_millis(400);
/// So long if the dose would be `unknown` without it. Only that answer is held up.
const PATIENCE_FOR_THE_LAST_HOPE: Duration = Duration::from_secs(2);
/// That leaves room for a few lost questions.
const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// Over a whole dose two clocks may part by this much, as each may be out by [`ON_TIME`], and by one part in so many.
const APART_AT_MOST: Duration = ON_TIME.saturating_mul(2);
const SOUND_TO: u32 = 1_000;

/// A copy's stamp, and one of ours that it had been given by then.
#[derive(Clone, Copy, Debug)]
pub(super) struct Testimony {
    pub copy: CopyId,
    pub theirs: Stamp,
    pub ours: Stamp,
    /// The same moment in its present life, if it answers a question, and so was given at once.
    /// A copy's request may quote a much older stamp.
    pub answered_at: Option<Stamp>,
}

/// Each copy's last ping. It is a reading of that clock from before the next dose, which needs no question to get through.
#[derive(Clone, Debug, Default)]
pub(super) struct Pings(BTreeMap<CopyId, Ping>);

#[derive(Clone, Copy, Debug)]
struct Ping {
    sent: Stamp,
    heard: Stamp,
}

impl Pings {
    pub fn note(&mut self, copy: CopyId, sent: Stamp, heard: Stamp) {
        if self.0.get(&copy).is_none_or(|last| !sent.precedes(last.sent)) {
            self.0.insert(copy, Ping { sent, heard });
        }
    }

    /// Where the stretch begins that a copy's first answer ends, if it has not restarted since its ping.
    fn take_start(&mut self, said: Testimony) -> Option<Pace> {
        let Ping { sent, heard } = self.0.remove(&said.copy)?;
        let theirs = said.theirs.earlier_by(said.answered_at?.since(sent)?);
        Some(Pace { from: heard, until: heard, theirs, heard })
    }
}

#[derive(Debug)]
struct Witness {
    bound: ClockBound,
    /// The least for which our clock has stood still, if this copy's is right.
    lost: Duration,
    /// The latest stamp of ours that it has quoted: the action's, or a question's.
    answered: Stamp,
    /// Since when it has been silent on a question that another has answered.
    behind_since: Option<LocalTime>,
    pace: Option<Pace>,
    /// Where its pace first began, in its present life.
    first: Option<Pace>,
}

/// The stretch between two of our questions, over which one life of a copy has kept pace with our clock.
#[derive(Clone, Copy, Debug)]
struct Pace {
    from: Stamp,
    until: Stamp,
    /// Its answer to the last, and when that came.
    theirs: Stamp,
    heard: Stamp,
}

impl Pace {
    /// Whether both clocks have run as far since its last answer, to within `leeway`, by one that has arrived at `now`.
    fn agrees(&self, now: Stamp, question: Stamp, theirs: Stamp, leeway: Duration) -> bool {
        let spans = theirs.since(self.theirs).zip(now.since(self.until));
        let least = question.since(self.heard).unwrap_or_default().saturating_sub(leeway);
        spans.is_some_and(|(by_theirs, most)| (least..=most + leeway).contains(&by_theirs))
    }

    /// Takes such an answer. Drift is no excuse here: it could as well be a freeze or a jump.
    fn after(last: Option<Self>, now: Stamp, question: Stamp, theirs: Stamp) -> Self {
        match last {
            Some(last) if question.precedes(last.until) => last,
            Some(last) if last.agrees(now, question, theirs, ON_TIME) => {
                Self { until: question, theirs, heard: now, ..last }
            }
            _ => Self { from: question, until: question, theirs, heard: now },
        }
    }
}

impl Witness {
    fn new(answered: Stamp) -> Self {
        let (bound, lost, behind_since, pace, first) = Default::default();
        Self { bound, lost, answered, behind_since, pace, first }
    }

    /// Small differences add up, so it vouches for no more once the two clocks have parted over the whole dose.
    fn note_answer(&mut self, start: Option<Pace>, now: Stamp, question: Stamp, theirs: Stamp) {
        let next = Pace::after(self.pace.or(start), now, question, theirs);
        self.first.take_if(|first| first.theirs.boot() != theirs.boot());
        let first = *self.first.get_or_insert(next);
        let leeway = APART_AT_MOST + now.since(first.until).unwrap_or_default() / SOUND_TO;
        let has_parted = !first.agrees(now, question, theirs, leeway);
        self.pace = Some(if has_parted { Pace { from: next.until, ..next } } else { next });
    }

    fn is_awaited(&self, now: LocalTime) -> bool {
        self.behind_since.is_some_and(|since| now - since < PATIENCE)
    }
}

#[derive(Debug)]
pub(super) struct Timekeepers {
    witnesses: BTreeMap<CopyId, Witness>,
    /// From before the dose, of the copies that have yet to answer.
    pings: Pings,
    pub ask_at: LocalTime,
    asked_at: Option<LocalTime>,
    first_question: Option<Stamp>,
    /// The first question after the closing, and when it was asked.
    last_question: Option<(Stamp, LocalTime)>,
    /// When the first answer to that came.
    answered_at: Option<LocalTime>,
    /// When one of them first contradicted our clock.
    disputed_at: Option<LocalTime>,
    /// The question up to which the copies have vouched for our clock, without a break since the first.
    vouched_until: Option<Stamp>,
}

impl Timekeepers {
    pub fn new(now: LocalTime, pings: Pings) -> Self {
        Self {
            witnesses: BTreeMap::new(),
            pings,
            ask_at: now,
            asked_at: None,
            first_question: None,
            last_question: None,
            answered_at: None,
            disputed_at: None,
            vouched_until: None,
        }
    }

    /// Whether to ask the copies now, under this stamp.
    pub fn ask(&mut self, now: LocalTime, stamp: Stamp, is_closed: bool) -> bool {
        if is_closed && self.last_question.is_none() {
            (self.last_question, self.ask_at) = (Some((stamp, now)), now);
        }
        let is_due = now >= self.ask_at;
        if is_due {
            self.asked_at = Some(now);
            self.first_question.get_or_insert(stamp);
            self.plan_next_question(now);
        }
        is_due
    }

    pub fn hear(&mut self, now: LocalTime, boot: BootId, said: Testimony, timing: &Timing) {
        let Some(age) = said.ours.age(boot, now) else { return };
        let witness = self.witnesses.entry(said.copy).or_insert(Witness::new(said.ours));
        if let Some(lost) = witness.bound.lost(now, said.theirs, timing) {
            witness.lost = witness.lost.max(lost);
            self.disputed_at = self.disputed_at.or((!lost.is_zero()).then_some(now));
            if self.last_question.is_some_and(|(it, _)| !said.ours.precedes(it)) {
                self.answered_at.get_or_insert(now);
            }
        }
        witness.bound.learn(said.theirs, now - age, timing);
        if witness.answered.precedes(said.ours) {
            (witness.answered, witness.behind_since) = (said.ours, None);
        }
        let answered: Vec<_> = self.witnesses.values().map(|it| it.answered).collect();
        for witness in self.witnesses.values_mut() {
            if answered.iter().any(|&other| witness.answered.precedes(other)) {
                witness.behind_since.get_or_insert(now);
            }
        }
        self.note_pace(Stamp::new(boot, now), said);
        self.plan_next_question(now);
    }

    /// The request that starts a dose counts as an answer to the first question, which follows at once.
    fn note_pace(&mut self, now: Stamp, said: Testimony) {
        let question = match self.first_question {
            None => now,
            Some(first) if said.answered_at.is_none() || said.ours.precedes(first) => return,
            Some(_) => said.ours,
        };
        let start = self.pings.take_start(said);
        self.witnesses.entry(said.copy).and_modify(|witness| {
            witness.note_answer(start, now, question, said.theirs);
        });
        let mut until = self.vouched_until.or(self.first_question).unwrap_or(now);
        let paces = || self.witnesses.values().filter_map(|witness| witness.pace);
        while let Some(next) =
            paces().find(|it| !until.precedes(it.from) && until.precedes(it.until))
        {
            until = next.until;
        }
        self.vouched_until = Some(until);
    }

    /// Whether they have vouched for all the time from the dose's acceptance to its closing.
    pub fn have_vouched(&self) -> bool {
        let stamps = self.vouched_until.zip(self.last_question);
        self.answered_at.is_some() && stamps.is_some_and(|(until, (last, _))| !until.precedes(last))
    }

    /// No copy is given up for one lost question.
    fn plan_next_question(&mut self, now: LocalTime) {
        let Some(asked_at) = self.asked_at else { return };
        let is_urgent =
            self.last_question.is_some() || self.witnesses.values().any(|it| it.is_awaited(now));
        self.ask_at = asked_at + if is_urgent { REPEAT_AFTER } else { ASK_EVERY };
    }

    /// For how long any of them shows our clock to have stood still. One is enough to cast doubt.
    pub fn lost_by_any(&self) -> Duration {
        self.witnesses.values().map(|witness| witness.lost).max().unwrap_or_default()
    }

    /// And most of those that have been heard. One wrong clock must not move an actuator.
    pub fn lost_by_most(&self) -> Duration {
        let mut lost: Vec<_> = self.witnesses.values().map(|witness| witness.lost).collect();
        lost.sort();
        lost.get(lost.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Whether that is proven. One clock against ours proves nothing.
    pub fn prove_a_freeze(&self) -> bool {
        self.witnesses.len() > 1 && !self.lost_by_most().is_zero()
    }

    /// Whether a dose that has closed has nothing more to learn from them. The first to answer may
    /// have been frozen with us. One that no question has reached is waited for only if it must vouch.
    pub fn have_spoken(&self, now: LocalTime) -> bool {
        let is_missing = |witness: &Witness| {
            witness.is_awaited(now)
                && self.first_question.is_some_and(|it| !witness.answered.precedes(it))
                && self.last_question.is_some_and(|(it, _)| witness.answered.precedes(it))
        };
        let is_needed = |witness| is_missing(witness) || self.may_yet_vouch(now, witness);
        let Some(answered_at) = self.answered_at else { return self.witnesses.is_empty() };
        let awaits_a_first_answer = !(self.have_vouched() || self.pings.0.is_empty())
            && now - answered_at < PATIENCE_FOR_THE_LAST_HOPE;
        !(awaits_a_first_answer || self.witnesses.values().any(is_needed))
    }

    /// Whether its next answer could cover the part of the dose that nobody has vouched for.
    fn may_yet_vouch(&self, now: LocalTime, witness: &Witness) -> bool {
        let stamps = self.vouched_until.zip(witness.pace);
        !self.have_vouched()
            && stamps.is_some_and(|(until, pace)| !until.precedes(pace.from))
            && witness.behind_since.is_some_and(|since| now - since < PATIENCE_FOR_THE_LAST_HOPE)
    }

    /// Whether the others have had time to bear out one that has contradicted our clock.
    pub fn have_had_their_say(&self, now: LocalTime) -> bool {
        self.are_overdue(now) && self.disputed_at.is_none_or(|at| now - at >= PATIENCE)
    }

    /// Whether they have kept it waiting for so long that they may be out of reach.
    pub fn are_overdue(&self, now: LocalTime) -> bool {
        self.last_question.is_some_and(|(_, at)| now - at >= PATIENCE)
    }
}
