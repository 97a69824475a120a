//! Copies compare what they have on record under an order's key, since the log has no entry that could hold it.
//!
//! An order is passed on only once a majority has its record, and a key is new only if a majority has none. All of
//! this is in memory, so an order works while no disk does.

use std::collections::VecDeque;

use baton_model::{Copies, CopyId, LocalTime};

use super::exchange::{pack, unpack};
use super::recent::Keyed;
use crate::copy::point_thread::PointThread;
use crate::transport::Payload;
use crate::transport::records::{KeyParcel, RecordParcel};

/// A copy whose answer has been pushed out is asked again.
const MOST_ANSWERS: usize = 256;

/// Who has answered our latest questions.
#[derive(Default)]
pub struct Answers(VecDeque<(u64, CopyId)>);

impl PointThread {
    /// Asks the copies that have yet to answer this question about the key that has this number.
    pub fn ask_about_key(&mut self, now: LocalTime, question: u64, number: u64) {
        let answered = self.who_has_answered(question);
        let parcel = KeyParcel::Question { question, number, records: self.packed_under(number) };
        let payload = Payload::Records(RecordParcel::Key(parcel));
        for copy in self.line.roster().copy_ids() {
            if copy != self.me && !answered.contains(copy) {
                self.transport.send(now, copy.into(), &payload);
            }
        }
    }

    pub fn has_majoritys_answer(&self, question: u64) -> bool {
        let mut copies = self.who_has_answered(question);
        if !self.lacks_most_records() {
            copies.insert(self.me);
        }
        self.line.roster().voters.is_majority(copies)
    }

    pub(super) fn hear_of_key(&mut self, now: LocalTime, from: CopyId, parcel: KeyParcel) {
        match parcel {
            KeyParcel::Question { question, number, records } => {
                self.learn_packed(&records);
                if !self.lacks_most_records() {
                    let parcel = KeyParcel::Answer { question, records: self.packed_under(number) };
                    let payload = Payload::Records(RecordParcel::Key(parcel));
                    self.transport.send(now, from.into(), &payload);
                }
            }
            KeyParcel::Answer { question, records } => {
                self.learn_packed(&records);
                let Answers(answers) = &mut self.records.answers;
                answers.push_front((question, from));
                answers.truncate(MOST_ANSWERS);
            }
        }
    }

    fn who_has_answered(&self, question: u64) -> Copies {
        let Answers(answers) = &self.records.answers;
        answers.iter().filter(|(asked, _)| *asked == question).map(|&(_, copy)| copy).collect()
    }

    fn packed_under(&self, number: u64) -> Vec<Vec<u8>> {
        let found = [Keyed::Order, Keyed::Refusal].map(|it| self.recorded_under(it, number));
        pack(&Vec::from_iter(found.into_iter().flatten()))
    }

    fn learn_packed(&mut self, parcels: &[Vec<u8>]) {
        for packed in parcels {
            self.keep_news(unpack(packed));
        }
    }
}
