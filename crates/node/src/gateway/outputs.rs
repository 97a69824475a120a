//! Where a gateway's actuators stood at its last scan, for the copies that ask.

use baton_model::{LocalTime, RevisionId};
use baton_points::Scanned;

use crate::transport::outputs::{Answer, Output, PAGE, Question};

/// While commands are held up, only the questions of one scan in so many are answered.
const YIELDING_SHARE: u64 = 3;

/// By position. That of a lost device is NaN.
pub struct Outputs {
    pub revision: RevisionId,
    pub at: LocalTime,
    pub percent: Vec<f32>,
}

#[derive(Default)]
pub struct ShownOutputs {
    latest: Option<Outputs>,
    scans: u64,
}

impl ShownOutputs {
    pub fn take(&mut self, scan: &Scanned, outputs: Outputs) {
        self.scans += 1;
        let yields = scan.needs_room && !self.scans.is_multiple_of(YIELDING_SHARE);
        self.latest = (!scan.is_hidden && !yields).then_some(outputs);
    }

    pub fn answer(&self, now: LocalTime, question: Question) -> Option<Answer> {
        let latest = self.latest.as_ref().filter(|it| it.revision == question.revision)?;
        let page = latest.percent.chunks(PAGE).nth(question.page.into())?;
        let outputs = page.iter().copied().map(Output::new).collect();
        Some(Answer { question, age: now - latest.at, outputs })
    }
}
