//! What has become of the outputs that have left a gateway's map. No change counts until the gateway has said that.
//!
//! Both gateways of a pair owe them their safe values, until one has seen them safe. An address may then be put to another
//! use, but only after a further revision has [ceded](baton_model::FormerDevices::ceded) it, which ends the debt of both.
//! A new writer also asks the copies what its partner has said, and writes if none knows that it has been done.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use baton_api::Leftovers;
use baton_devices::{Debt, DrivenDevice};
use baton_model::{Copies, CopyId, Deadline, GatewayId, Line, LocalTime};
use baton_os::clock::{moment, since};
use baton_os::random;

use super::output_list::Note;

const TELL_EVERY: Duration = Duration::from_secs(1);
/// How long a new writer waits for the copies that do not answer. The output may be running meanwhile.
const WAIT_FOR_ALL: Duration = Duration::from_millis(500);
/// So many answers wait for the drive thread, which asks again for any that are dropped.
pub const MOST_ANSWERS: usize = 32;

/// A copy, the number of our question, and the last word that it has of our section.
pub type Answer = (CopyId, u64, Leftovers);

pub struct Retirements {
    all: Vec<Entry>,
    /// Whether the gateway has no partner, or is the writer.
    writes: bool,
    question: Question,
    answers: mpsc::Receiver<Answer>,
    told: Leftovers,
    tell_at: LocalTime,
}

struct Entry {
    debt: Arc<Debt>,
    /// Its number in the list on the disk, until that has its outcome.
    number: Option<usize>,
    /// The first revision that this gateway has seen without those outputs.
    gone_by: u64,
}

/// "What has our partner done?" Only answers count that were given since it could last write.
struct Question {
    number: u64,
    began: Deadline,
    ask_at: LocalTime,
    answered: Copies,
}

impl Question {
    fn new() -> Self {
        let (ask_at, answered) = Default::default();
        Self { number: random::number(), began: moment(), ask_at, answered }
    }

    fn is_answered(&self, line: &Line) -> bool {
        line.roster().voters.all().without(self.answered).is_empty()
            || since(self.began) >= WAIT_FOR_ALL
    }
}

impl Entry {
    fn awaits_a_word(&self) -> bool {
        self.debt.outcome().is_none() && !self.debt.is_due()
    }

    /// A word from between the two revisions may be of this removal or not. No later one comes while this gateway `writes`.
    fn hear(&self, word: &Leftovers, writes: bool) {
        let may_name = |names: &BTreeSet<String>| {
            names.contains(self.debt.left.name()) || names.len() >= Leftovers::MOST_NAMED
        };
        let is_clear = word.revision >= self.gone_by;
        if word.revision > self.debt.left.revision && !may_name(&word.owed) && (is_clear || writes)
        {
            self.debt.end(is_clear && !may_name(&word.abandoned));
        }
    }
}

impl Retirements {
    pub fn new(writes: bool, answers: mpsc::Receiver<Answer>) -> Self {
        let (all, told, tell_at) = Default::default();
        Self { all, writes, question: Question::new(), answers, told, tell_at }
    }

    /// A writer need not ask about a device that `has_just_left` its map.
    pub fn begin(
        &mut self,
        (line, me): (&Line, GatewayId),
        (number, left): (usize, DrivenDevice),
        has_just_left: bool,
    ) -> Arc<Debt> {
        let is_ours = line.partner(me).is_none() || self.writes && has_just_left;
        let (debt, gone_by) = (Debt::new(left, is_ours), line.revision.number);
        let number = Some(number);
        self.all.push(Entry { debt: debt.clone(), number, gone_by });
        self.question = Question::new();
        debt
    }

    /// A paired gateway has a new duty.
    pub fn set_writes(&mut self, writes: bool) {
        if std::mem::replace(&mut self.writes, writes) != writes {
            for it in self.all.iter() {
                it.debt.set_ours(false);
            }
            self.question = Question::new();
        }
    }

    /// Gives what the disk is to know of those that have ended.
    pub fn tend(&mut self, line: &Line) -> impl Iterator<Item = Note> {
        for (from, number, word) in self.answers.try_iter() {
            if number == self.question.number {
                self.question.answered.insert(from);
                let waiting = self.all.iter().filter(|it| it.awaits_a_word());
                for it in waiting {
                    it.hear(&word, self.writes);
                }
            }
        }
        if self.writes && self.question.is_answered(line) {
            for entry in self.all.iter().filter(|it| it.awaits_a_word()) {
                entry.debt.set_ours(true);
            }
        }
        self.all.iter_mut().filter_map(|it| {
            let note = if it.debt.outcome()? { Note::Ended } else { Note::Abandoned };
            it.number.take().map(note)
        })
    }

    /// The number of the question that the copies are to be asked now.
    pub fn question(&mut self, now: LocalTime) -> Option<u64> {
        let is_due = (self.writes || now >= self.question.ask_at)
            && self.all.iter().any(Entry::awaits_a_word);
        is_due.then(|| {
            self.question.ask_at = now + TELL_EVERY;
            self.question.number
        })
    }

    /// A revision has ceded those devices, or given them to another gateway.
    pub fn cede(&self, has_passed: impl Fn(&DrivenDevice) -> bool) {
        let open = self.all.iter().map(|it| &it.debt).filter(|it| it.outcome().is_none());
        for it in open.filter(|it| has_passed(&it.left)) {
            it.end(true);
        }
    }

    /// The next revision is made only once a person has seen to those that were given up.
    pub fn forget_the_ended(&mut self) {
        self.all.retain(|it| it.number.is_some());
    }

    /// What the copies are to be told, if it is news or due again. Those that are `waiting` have yet to begin.
    /// Of a pair only the writer speaks, and only once it knows what its partner has said.
    pub fn report<'a>(
        &'a mut self,
        (line, me): (&Line, GatewayId),
        now: LocalTime,
        waiting: impl Iterator<Item = &'a str>,
    ) -> Option<Leftovers> {
        if !self.writes || self.all.iter().any(Entry::awaits_a_word) {
            return None;
        }
        let those = |outcome| {
            let all = self.all.iter().map(|it| &it.debt);
            all.filter(move |it| it.outcome() == outcome).map(|it| it.left.name().to_owned())
        };
        let leftovers = Leftovers {
            revision: line.revision.number,
            owed: those(None)
                .chain(waiting.map(String::from))
                .take(Leftovers::MOST_NAMED)
                .collect(),
            abandoned: those(Some(false)).take(Leftovers::MOST_NAMED).collect(),
            dismissed: line.membership.dismissed.contains(&me.into()),
        };
        // Last words cannot be repeated later.
        let is_due = leftovers != self.told || now >= self.tell_at || leftovers.dismissed;
        is_due.then(|| {
            (self.told, self.tell_at) = (leftovers.clone(), now + TELL_EVERY);
            leftovers
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAIR: &str = "name = 'line'
        copy = [{ name = 'a', address = '127.0.0.2' }, { name = 'b', address = '127.0.0.3' }, { name = 'c', address = '127.0.0.4' }]
        gateway = [{ name = 'g1', address = '127.0.0.5' }, { name = 'g1b', address = '127.0.0.6', partner_of = 'g1' }]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        actuators = [{ name = 'PUMP', safe = 0 }]
        motors = [{ actuator = 'PUMP' }]
        [[modbus]]
        name = 'rack'
        gateway = 'g1'
        address = '127.0.0.1'
        heartbeat = 100
        outputs = [{ tag = 'T-PUMP', table = 'coil', address = 0 }]";

    /// A spare sees a pump leave the map, and takes over long after from a writer that has not stopped it.
    /// Whether it then gives the safe value, if so many copies answer.
    fn new_writer_stops_the_pump(copies: u8) -> bool {
        let line = Line::parse("line.toml", PAIR).unwrap();
        let (answer, answers) = mpsc::channel();
        let mut spare = Retirements::new(false, answers);
        let rack = baton_devices::driven_devices(&line, GatewayId(0)).remove(0);
        let debt = spare.begin((&line, GatewayId(1)), (0, rack), true);
        for writes in [false, true] {
            spare.set_writes(writes);
            spare.question.began = moment().earlier_by(line.timing.hold * 10);
            for copy in (0..copies).map(CopyId) {
                answer.send((copy, spare.question.number, Leftovers::default())).unwrap();
            }
            spare.tend(&line).for_each(drop);
        }
        debt.is_due()
    }

    #[test]
    fn a_new_writer_stops_a_removed_pump_with_a_majority_or_without() {
        assert!(new_writer_stops_the_pump(2));
        assert!(new_writer_stops_the_pump(1), "it runs on");
    }
}
