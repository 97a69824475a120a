//! Forces and bypasses, from their names to control's word that it has taken them.

use std::time::{Duration, Instant};

use baton_api::{ForceRequest, Interlocks, RecordKind, StandingForce, State};
use baton_model::{Force, ForceKind, ForcePhase, Forceable, Issued, Line, Now, as_shown};
use baton_points::{Error, Key, Ledger, Note};

use super::points::{enlist, open_state, wait_for};
use super::writes::check_meant;
use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::point_thread::PointThread;
use crate::copy::records::{Remark, unix_ms};
use crate::copy::report::forces::{describe, ending, name_of, with_first_name};

/// For control's word, which a takeover may hold up, and for a turn among others who change the table.
const PATIENCE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(10);

type Standing = Result<Vec<StandingForce>, Refusal>;

impl Service {
    /// The forces and bypasses that stand.
    pub fn forces(&self) -> Standing {
        let listed = self.look(|thread, now| {
            open_state(thread, now)?;
            let open = thread.replica.forces().iter().filter(|it| it.phase.is_open());
            Ok(open.map(|it| standing(&thread.line, it)).collect())
        });
        listed.map_err(|error| self.refusal(error))
    }

    /// What can be bypassed.
    pub fn interlocks(&self) -> Interlocks {
        let each = self.line().interlocks().map(|(name, it)| (name, it.in_words().into_owned()));
        Interlocks { interlocks: each.collect() }
    }

    /// Saves a force, and waits until control has taken it.
    pub async fn force(&self, caller: &Caller, request: &ForceRequest, terms: &Terms) -> Standing {
        // A revision may get into the log ahead of it.
        let (service, mut pinned) = (self.latest(), request.clone());
        let key = self.key_for(caller, terms, ("force", request));
        let work = async {
            if let ForceKind::Sensor(id) = find(service.line(), &request.subject)?.kind {
                pinned.meant.get_or_insert_with(|| service.line().catalog.unit(id).into());
            }
            let mut id = None;
            let is_new = self
                .edit_forces_once(terms, key.clone(), |thread, now, table| {
                    let force = draft(thread, now, caller, &pinned)?;
                    let span =
                        humantime::format_duration(Duration::from_millis(request.duration_ms));
                    let text = format!("{} for {span}", describe(&thread.line, &force));
                    id = Some(force.id);
                    admit(table, force)?;
                    Ok(Remark::new(RecordKind::Force, &request.subject, text)
                        .by(caller)
                        .note(Ledger::Changes))
                })
                .await?;
            let is_ours = |it: &Force| match id.filter(|_| is_new) {
                Some(id) => it.id == id,
                None => {
                    (&it.subject, &*it.who) == (&request.subject, caller.name())
                        && it.value == request.value.unwrap_or(0.0) as f32
                }
            };
            self.await_taking(is_ours).await
        };
        let work = self.remembering_refusal(key.clone(), work);
        self.on_behalf_of(caller, Role::Engineer, Change::Force(request), work, |_| Outcome::Done)
            .await
    }

    /// Ends a force. Control does so in its next cycle.
    pub async fn release(&self, caller: &Caller, subject: &str, terms: &Terms) -> Standing {
        let key = self.key_for(caller, terms, ("release", subject));
        let work = async {
            // A copy that has yet to hear of the force must not say that there is none.
            self.latest().confirm(&[]).await?;
            self.edit_forces_once(terms, key.clone(), |thread, _, table| {
                let is_meant =
                    |it: &Force| name_of(&thread.line, it) == subject && it.phase.is_open();
                let at = table.iter().position(is_meant);
                let none =
                    || Refusal::Conflict(format!("{subject:.80} is neither forced nor bypassed"));
                let force = table.remove(at.ok_or_else(none)?);
                Ok(Remark::new(
                    RecordKind::Force,
                    subject,
                    with_first_name(&thread.line, &force, "released"),
                )
                .by(caller)
                .note(Ledger::Changes))
            })
            .await?;
            self.forces()
        };
        let work = self.remembering_refusal(key.clone(), work);
        let change = Change::Release { subject: &subject[..subject.floor_char_boundary(200)] };
        self.on_behalf_of(caller, Role::Operator, change, work, |_| Outcome::Done).await
    }

    /// Saves what `edit` makes of the table, with its record. If another edit comes first, it is made again.
    pub(super) async fn edit_forces(
        &self,
        terms: &Terms,
        edit: impl FnMut(&PointThread, Now, &mut Vec<Force>) -> Result<Note, Refusal>,
    ) -> Result<(), Refusal> {
        self.edit_forces_once(terms, None, edit).await.map(drop)
    }

    /// The same, unless the key has been used. Returns whether it had not.
    async fn edit_forces_once(
        &self,
        terms: &Terms,
        key: Option<Key>,
        mut edit: impl FnMut(&PointThread, Now, &mut Vec<Force>) -> Result<Note, Refusal>,
    ) -> Result<bool, Refusal> {
        let began = Instant::now();
        while !self.is_repeat(key.as_ref())? {
            terms.check_deadline()?;
            let answer = self.change(|thread, now| {
                if open_state(thread, now).map_err(|error| self.refusal(error))? == State::Survivor
                {
                    return Err(Refusal::Conflict(
                        "a survivor runs on no forces, and takes none".into(),
                    ));
                }
                let mut table = thread.replica.forces().to_vec();
                let note = edit(thread, now, &mut table)?;
                let deadline = terms.last_moment(&thread.clock, now.local);
                let ticket =
                    thread.replica.handle_forces(now, &table, key.clone(), note, Some(deadline));
                Ok(ticket.map(|ticket| enlist(ticket, &mut thread.writes)))
            })?;
            match wait_for(answer).await {
                Err(Error::Overtaken) if began.elapsed() < PATIENCE => {}
                Err(Error::Revised) if self.await_revision(began + PATIENCE).await => {}
                result => {
                    return result.map(|it| !it.is_repeat).map_err(|error| self.refusal(error));
                }
            }
        }
        Ok(false)
    }

    async fn await_taking(&self, is_ours: impl Fn(&Force) -> bool) -> Standing {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let phase = self.look(|thread, _| {
                Some(thread.replica.forces().iter().rfind(|it| is_ours(it))?.phase)
            });
            match phase {
                Some(ForcePhase::Asked) => tokio::time::sleep(LOOK_EVERY).await,
                Some(ForcePhase::Standing) => return self.forces(),
                _ => {
                    let why = phase.and_then(ending).unwrap_or("the records say why");
                    return Err(Refusal::Conflict(format!("the force does not stand: {why}")));
                }
            }
        }
        let words =
            "the force is saved, but control has not taken it yet; it may or may not take effect";
        Err(Refusal::Unavailable(words.into()))
    }
}

fn draft(
    thread: &PointThread,
    now: Now,
    caller: &Caller,
    request: &ForceRequest,
) -> Result<Force, Refusal> {
    let (line, ForceRequest { subject, value, duration_ms, meant }) = (&*thread.line, request);
    let Forceable { kind, gateway, key, .. } = find(line, subject)?;
    let value =
        fit(line, kind, *value).map_err(|why| Refusal::Invalid(format!("{subject} {why}")))?;
    let unit = if let ForceKind::Sensor(id) = kind { line.catalog.unit(id) } else { "%" };
    meant.iter().try_for_each(|meant| check_meant(subject, as_shown(value), unit, meant))?;
    if !(Force::SHORTEST..=Force::LONGEST).contains(&Duration::from_millis(*duration_ms)) {
        return Err(Refusal::Invalid("a force lasts from 1 s to 24 h".into()));
    }
    let heard = thread.writer(gateway, now).filter(|it| it.age < line.timing.lease);
    let unheard = || {
        let name = line.name_of(gateway);
        Refusal::Untried(format!("this copy does not hear {name}; nothing was changed"), None)
    };
    let heard = heard.ok_or_else(unheard)?;
    Ok(Force {
        id: thread.replica.next_force_id(),
        gateway,
        subject: subject.clone(),
        key,
        value,
        issued: Issued::after(heard.report.quote.stamp),
        unheard_ms: heard.age.as_millis() as u32,
        span_ms: *duration_ms as u32,
        who: caller.name().into(),
        unix_ms: unix_ms(),
        phase: ForcePhase::Asked,
    })
}

fn find<'a>(line: &'a Line, subject: &str) -> Result<Forceable<'a>, Refusal> {
    line.forceable(subject).ok_or_else(|| {
        Refusal::Invalid(format!(
            "{subject:.80} is no actuator, no interlock, and no sensor that control reads"
        ))
    })
}

fn fit(line: &Line, kind: ForceKind<'_>, value: Option<f64>) -> Result<f32, String> {
    let ((min, max), value) = match (kind, value) {
        (ForceKind::Interlock(_), None) => return Ok(0.0),
        (ForceKind::Interlock(_), Some(_)) => {
            return Err("can be bypassed, but takes no value".into());
        }
        (_, None) => return Err("is no interlock, so give the value to force it to".into()),
        (ForceKind::Sensor(id), Some(value)) => (line.catalog.span(id), value),
        (ForceKind::Actuator(id), Some(value)) => {
            if line.motors.iter().any(|it| it.actuator == id) && value != 0.0 && value != 100.0 {
                return Err("is on or off, so force it to 0 or 100".into());
            }
            ((0.0, 100.0), value)
        }
    };
    (min..=max)
        .contains(&value)
        .then_some(value as f32)
        .ok_or_else(|| format!("takes {min} to {max}"))
}

fn admit(table: &mut Vec<Force>, force: Force) -> Result<(), Refusal> {
    table.retain(|it| it.key != force.key || !it.phase.is_open());
    let beside = table.iter().filter(|it| it.gateway == force.gateway && it.phase.is_open());
    let (here, all) = (Force::MOST_IN_A_SECTION, Force::MOST);
    if beside.count() >= here || table.len() >= all {
        return Err(Refusal::Conflict(format!(
            "at most {here} forces stand behind one gateway, and {all} on a line; release one"
        )));
    }
    table.push(force);
    Ok(())
}

fn standing(line: &Line, force: &Force) -> StandingForce {
    let kind = line.subject_of(force).map(|it| it.1.kind);
    StandingForce {
        subject: name_of(line, force),
        value: (!matches!(kind, Some(ForceKind::Interlock(_)))).then(|| as_shown(force.value)),
        text: describe(line, force),
        who: force.who.clone(),
        until_unix_ms: force.unix_ms.saturating_add(force.span_ms.into()),
        taken: force.phase == ForcePhase::Standing,
    }
}
