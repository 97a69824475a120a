//! What programs retain, for a backup and from one.

use baton_api::{RecordKind, RestoreRequest, Retained, RetainedByProgram, State};
use baton_control::{Origin, RetainedValues};
use baton_model::{Append, BookLine, PointKind, Program};

use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::records::Remark;

/// Two restores that have not seen each other get one number, though the program has saved its values between them. The log
/// then refuses the second, which is drafted again. It takes so many such saves to reach the next number.
const ROUND: u64 = 1 << 20;

impl Service {
    /// The saved values, as far as this copy knows them.
    pub async fn retained(&self) -> Result<Retained, Refusal> {
        let confirmed = self.confirm(&[]).await.is_ok_and(|is_done| is_done)
            && self.look(|thread, now| thread.state(now)) == State::Serving;
        let mut answer = Retained { confirmed, ..Retained::default() };
        let service = self.latest();
        for program in &service.line().programs {
            let saved = values_in(service.bookmark_of(program)?.as_ref());
            let (time_ms, variables) = (saved.time_ms(), saved.spell(program));
            if !variables.is_empty() {
                let values = RetainedByProgram { time_ms, variables };
                answer.programs.insert(program.name.clone(), values);
            }
        }
        Ok(answer)
    }

    /// Starts a program again from these values, once a majority has them.
    pub async fn restore_retained(
        &self,
        caller: &Caller,
        request: &RestoreRequest,
        terms: &Terms,
    ) -> Result<(), Refusal> {
        if request.dry_run {
            return self.latest().restoring(request).map(drop);
        }
        let key = self.key_for(caller, terms, ("restore", request));
        let count = request.values.variables.len();
        let text = format!("started again, with {count} retained values from a backup");
        let work = self.save_bookmark(terms, key.clone(), |service| {
            let remark = Remark::new(RecordKind::Order, &request.program, &text).by(caller);
            Ok((service.restoring(request)?, remark))
        });
        let work = self.remembering_refusal(key.clone(), work);
        let name = &request.program;
        let change = Change::Restore { program: &name[..name.floor_char_boundary(200)] };
        self.on_behalf_of(caller, Role::Engineer, change, work, |()| Outcome::Done).await
    }

    fn restoring(&self, request: &RestoreRequest) -> Result<Append, Refusal> {
        let RestoreRequest {
            program: tag, values: RetainedByProgram { time_ms, variables }, ..
        } = request;
        let line = self.line();
        let Some(program) = line.programs.iter().find(|it| it.name == *tag) else {
            return Err(Refusal::Invalid(format!("there is no program {tag:.80}")));
        };
        let mark = self.bookmark_of(program)?;
        let last = mark.as_ref().map_or(BookLine::FIRST_BOOKMARK, |mark| mark.number);
        let last = (last | (ROUND - 1)).saturating_add(1);
        let origin =
            if request.wait { Origin::HalfOfBackup } else { self.after_writes_to(program) };
        let append =
            values_in(mark.as_ref()).restored(program, (*time_ms, origin), variables, last);
        append.map_err(Refusal::Invalid)
    }

    /// Control may be told of a book before it is told of earlier writes.
    fn after_writes_to(&self, program: &Program) -> Origin {
        let externals = program.bindings.iter().filter_map(|binding| binding.point());
        let points = program.variables().map(|(_, point)| point).chain(externals);
        let written = points.filter(|&it| self.line().catalog.kind(it) == PointKind::Written);
        let replica = &self.lock().replica;
        let last = written.filter_map(|it| replica.saved_version(it).position()).max();
        last.map_or(Origin::Backup, |position| Origin::BackupAfter(position.into()))
    }

    fn bookmark_of(&self, program: &Program) -> Result<Option<BookLine>, Refusal> {
        let book = self.lock().replica.book(&RetainedValues::bookmark_of(program));
        Ok(book.map_err(|error| self.refusal(error))?.lines().next_back().cloned())
    }
}

fn values_in(mark: Option<&BookLine>) -> RetainedValues {
    mark.map(RetainedValues::of).unwrap_or_default()
}
