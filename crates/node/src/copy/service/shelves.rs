//! Shelving the system's alarms.

use std::time::Duration;

use baton_api::{Overview, RecordKind, ShelveRequest};
use baton_model::Alarm;
use baton_points::{Ledger, Note};

use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::records::shelves::Shelf;
use crate::copy::records::{Remark, alarms, numbered, unix_ms};

impl Service {
    /// Sets a system alarm aside for everyone, or brings it back.
    pub async fn shelve(
        &self,
        caller: &Caller,
        request: &ShelveRequest,
        terms: &Terms,
    ) -> Result<(), Refusal> {
        let ShelveRequest { alarm, duration_ms } = request;
        let key = self.key_for(caller, terms, ("shelve", request));
        let work = async {
            if self.is_repeat(key.as_ref())? {
                return Ok(());
            }
            terms.check_deadline()?;
            let (raising, shelving) = self.latest().shelving(caller, request)?;
            self.append_until_saved(terms, key.clone(), || {
                let books = alarms::books(&self.lock().replica);
                let ([book, summaries], alarms) =
                    (books.map_err(|error| self.refusal(error))?, &mut self.recorder().alarms);
                alarms.follow(&book, &summaries);
                let notes = raising.iter().chain([&shelving]).cloned();
                let is_saved = alarms.shelved_at(alarm) == Some(shelving.unix_ms);
                Ok((!is_saved).then(|| numbered(Ledger::Alarms, (book.last() + 1..).zip(notes))))
            })
            .await
        };
        let work = self.remembering_refusal(key.clone(), work);
        let change = Change::Shelving {
            alarm: &alarm[..alarm.floor_char_boundary(200)],
            duration_ms: *duration_ms,
        };
        self.on_behalf_of(caller, Role::Operator, change, work, |()| Outcome::Done).await
    }

    /// Moves the shelved alarms to a list of their own.
    pub(super) fn set_aside(&self, mut seen: Overview) -> Overview {
        seen.shelved_alarms = self.recorder().alarms.shelved(&seen.system_alarms, unix_ms());
        for list in [&mut seen.system_alarms, &mut seen.returned_alarms] {
            list.retain(|alarm| seen.shelved_alarms.iter().all(|it| it.name != alarm.name));
        }
        seen
    }

    /// The line that raises the alarm, if the ledger lacks it, and the one that shelves it.
    fn shelving(
        &self,
        caller: &Caller,
        request: &ShelveRequest,
    ) -> Result<(Option<Note>, Note), Refusal> {
        let (name, span) = (&request.alarm, Duration::from_millis(request.duration_ms));
        if span.as_secs_f64() > Alarm::LONGEST_SHELF_H * 3_600.0 {
            return Err(Refusal::Invalid(format!(
                "a shelf lasts {} h at most",
                Alarm::LONGEST_SHELF_H
            )));
        }
        let seen = self.set_aside(self.overview_of_system());
        let mut listed =
            [seen.system_alarms, seen.returned_alarms, seen.shelved_alarms].into_iter().flatten();
        let alarm = listed.find(|it| it.name == *name);
        let alarm =
            alarm.ok_or_else(|| Refusal::Conflict(format!("no system alarm {name:.80} stands")))?;
        if !span.is_zero() && !alarm.shelvable {
            return Err(Refusal::Conflict(format!(
                "{name} must stay in sight while it stands; acknowledge it instead"
            )));
        }
        let text = if span.is_zero() {
            "unshelved".into()
        } else {
            format!("shelved: for {}", humantime::format_duration(span))
        };
        let remark = Remark::new(RecordKind::Shelving, name, text).by(caller);
        let raising = if alarm.raised_unix_ms.is_none() {
            self.recorder().alarms.raising(&alarm)
        } else {
            None
        };
        Ok((
            raising.map(|it| it.note(Ledger::Alarms)),
            Shelf::note(&remark, span.as_millis() as u32, alarm.priority),
        ))
    }
}
