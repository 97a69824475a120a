//! Forcing inputs and outputs, and bypassing interlocks.

use std::time::Duration;

use baton_api::{
    ForceKind, ForceRequest, Forced, InterlockEntry, Outcome, Record, RecordKind, State,
};
use baton_model::{
    Force, ForcePhase, GatewayId, Issued, Line, Now, PointId, PointKind, Subject, fingerprint,
};
use baton_points::{Version, Written};

use super::points::{ACTUATOR_SUFFIX, open_state};
use super::{Refusal, Service};
use crate::access::{Caller, Role};
use crate::copy::point_thread::PointThread;
use crate::copy::records::unix_ms;
use crate::copy::report::Slot;

/// A new force waits this long for control to say whether it has taken it.
const PATIENCE: Duration = Duration::from_millis(1_500);
const POLL: Duration = Duration::from_millis(20);

impl Service {
    /// The forces and bypasses that stand.
    pub fn forces(&self) -> Result<Vec<Forced>, Refusal> {
        Ok(self.slots()?.iter().filter_map(|slot| self.shown(slot)).collect())
    }

    /// All that can be bypassed.
    pub fn interlocks(&self) -> Vec<InterlockEntry> {
        let line = self.line();
        let each = line.interlocks();
        each.map(|it| InterlockEntry { name: it.name, condition: it.condition.text.to_string() })
            .collect()
    }

    /// Saves a force in place of any on the same thing, and waits for control to take it.
    pub async fn force(&self, caller: &Caller, request: ForceRequest) -> Result<Forced, Refusal> {
        let (line, ForceRequest { name, value, duration_ms }) = (self.line(), request);
        self.require(caller, Role::Engineer)?;
        let (subject, section) = find(&line, &name)?;
        let duration = Duration::from_millis(duration_ms);
        let value = check(&line, subject, value, duration)
            .map_err(|why| Refusal::Invalid(format!("{name}: {why}; nothing has changed")))?;
        let (length, Described { unit, condition, .. }) =
            (humantime::format_duration(duration), describe(&line, subject).expect("it was found"));
        let text = match condition {
            Some(condition) => format!("bypassed for {length}: {condition}"),
            None => format!("forced to {} for {length}", format!("{value} {unit}").trim_end()),
        };
        let work = async {
            let slot = self.slot_for(subject, section).await?;
            let until = self.look(|thread, now| until(thread, now, section, duration))?;
            let words = Force { subject, phase: ForcePhase::Asked, value, until }.to_words();
            let notes = [digest(caller.name()), unix_ms() + duration_ms].map(|it| it as f64);
            let points = slot.points.words().into_iter().chain(slot.points.notes());
            self.save_over(&[slot], points.zip(words.into_iter().chain(notes)).collect()).await?;
            Ok(slot)
        };
        let record = Record::about(RecordKind::Force, &name, text);
        let slot =
            self.on_behalf_of(caller, Role::Engineer, record, work, |_, _| Outcome::Saved).await?;
        self.await_taken(slot).await.map_err(|why| Refusal::Conflict(format!("{name} {why}")))
    }

    /// Ends a force, and gives those that still stand. A survivor may do this too.
    pub async fn release(&self, caller: &Caller, name: &str) -> Result<Vec<Forced>, Refusal> {
        self.require(caller, Role::Engineer)?;
        let (subject, section) = find(&self.line(), name)?;
        let work = async {
            let is_survivor = self.status().state == State::Survivor;
            let mut slots =
                if is_survivor { self.slots()? } else { self.slots_of(section).await? };
            slots.retain(|slot| is_open_on(slot, subject));
            let released = |slot: &Slot| {
                let force = Force { phase: ForcePhase::Released, ..slot.force? };
                Some((slot.points.words()[0], force.to_words()[0]))
            };
            let batch: Vec<_> = slots.iter().filter_map(released).collect();
            if batch.is_empty() {
                return Err(Refusal::Conflict(format!("{name} is not forced or bypassed")));
            }
            self.save_over(if is_survivor { &[] } else { &slots }, batch).await
        };
        let outcome =
            |it: &Written, _: &mut _| if it.saved { Outcome::Saved } else { Outcome::Unsaved };
        let record = Record::about(RecordKind::Force, name, "released");
        self.on_behalf_of(caller, Role::Engineer, record, work, outcome).await?;
        self.forces()
    }

    pub(super) fn slots(&self) -> Result<Vec<Slot>, Refusal> {
        let slots = self.look(|thread, now| open_state(thread, now).map(|_| thread.slots(now)));
        slots.map_err(|error| self.refusal(error))
    }

    /// A section's slots, as a majority has them.
    async fn slots_of(&self, section: GatewayId) -> Result<Vec<Slot>, Refusal> {
        let ours =
            || Ok(Vec::from_iter(self.slots()?.into_iter().filter(|it| it.section == section)));
        let points: Vec<_> = ours()?.iter().flat_map(|slot| slot.points.words()).collect();
        self.await_majority(&points).await.map_err(|_| {
            Refusal::Unavailable("no majority answered in time; nothing has changed".into())
        })?;
        ours()
    }

    /// The subject's own, or else the one that has been free for longest.
    async fn slot_for(&self, subject: Subject, section: GatewayId) -> Result<Slot, Refusal> {
        let slots = self.slots_of(section).await?;
        let free = slots.iter().filter(|slot| !slot.force.is_some_and(|force| force.is_open()));
        let slot = slots.iter().find(|slot| is_open_on(slot, subject));
        slot.or(free.min_by_key(|slot| slot.version)).copied().ok_or_else(|| {
            let (most, line) = (Force::MOST, self.line());
            let gateway = line.name_of(section);
            Refusal::Conflict(format!("{most} forces stand behind {gateway} already; release one"))
        })
    }

    /// Saves a batch, unless someone else has meanwhile taken one of these slots.
    async fn save_over(
        &self,
        slots: &[Slot],
        batch: Vec<(PointId, f64)>,
    ) -> Result<Written, Refusal> {
        let expected =
            |slot: &Slot| (slot.points.words()[0], slot.version.unwrap_or(Version::INITIAL));
        self.save(batch, slots.iter().map(expected).collect()).await.map_err(
            |refusal| match refusal {
                Refusal::Changed(_) => Refusal::Conflict(
                    "the forces changed meanwhile; nothing was done, try again".into(),
                ),
                other => other,
            },
        )
    }

    async fn await_taken(&self, Slot { points, .. }: Slot) -> Result<Forced, String> {
        let mut polls = PATIENCE.div_duration_f32(POLL) as u32;
        loop {
            let slots = self.look(|thread, now| thread.slots(now));
            let slot = slots.iter().find(|slot| slot.points == points);
            let phase = slot.and_then(|slot| slot.force).map_or(ForcePhase::Revised, |it| it.phase);
            if phase != ForcePhase::Asked || polls == 0 {
                let shown = slot.and_then(|slot| self.shown(slot));
                return shown.ok_or_else(|| format!("is not forced, because {}", why_ended(phase)));
            }
            polls -= 1;
            tokio::time::sleep(POLL).await;
        }
    }

    fn shown(&self, slot: &Slot) -> Option<Forced> {
        let (force, left) = slot.force.zip(slot.left)?;
        let Described { name, kind, unit, condition } = describe(&self.line(), force.subject)?;
        Some(Forced {
            value: condition.is_none().then_some(force.value),
            left_ms: left.as_millis() as u64,
            who: self.access().names().into_iter().find(|name| digest(name) == slot.who),
            taken: force.phase == ForcePhase::Standing,
            name,
            kind,
            unit,
            condition,
        })
    }
}

pub(super) struct Described {
    pub name: String,
    kind: ForceKind,
    unit: String,
    condition: Option<String>,
}

/// It gives nothing for a sensor or an interlock that a revision has removed.
pub(super) fn describe(line: &Line, subject: Subject) -> Option<Described> {
    let (name, kind, unit, condition) = match subject {
        Subject::Input(id) => {
            let point = line.catalog.has(id).then(|| line.catalog.point(id))?;
            (point.name.into(), ForceKind::Input, point.unit, None)
        }
        Subject::Output(key) => {
            let name = line.keys.actuators.name(key.0);
            let suffix = line.catalog.find(name).map_or("", |_| ACTUATOR_SUFFIX);
            (format!("{name}{suffix}"), ForceKind::Output, "%", None)
        }
        Subject::Interlock(_) => {
            let it = line.interlocks().find(|interlock| interlock.subject() == subject)?;
            (it.name, ForceKind::Interlock, "", Some(it.condition.text.to_string()))
        }
    };
    Some(Described { name, kind, unit: unit.into(), condition })
}

pub(super) fn why_ended(phase: ForcePhase) -> &'static str {
    match phase {
        ForcePhase::Asked | ForcePhase::Standing | ForcePhase::Expired => "its time ran out",
        ForcePhase::Released => "it was released",
        ForcePhase::Restarted => "its gateway restarted",
        ForcePhase::Interlocked => "an interlock, a permissive or a trip holds the actuator",
        ForcePhase::Upset => "the safe state or the device moved the actuator",
        ForcePhase::Revised => "a revision changed it",
    }
}

/// What a name stands for, and the section that runs it.
fn find(line: &Line, name: &str) -> Result<(Subject, GatewayId), Refusal> {
    let point = line.catalog.find(name).map(|id| (id, line.catalog.kind(id)));
    if let Some((id, PointKind::Measured(gateway))) = point {
        return Ok((Subject::Input(id), gateway));
    }
    let actuator = line.actuator_named(name.strip_suffix(ACTUATOR_SUFFIX).unwrap_or(name));
    let actuator = actuator.map(|id| &line.actuators[id.index()]);
    let interlock =
        || line.interlocks().find(|it| it.name == name).map(|it| (it.subject(), it.gateway));
    actuator.map(|it| (Subject::Output(it.key), it.gateway)).or_else(interlock).ok_or_else(|| {
        Refusal::Invalid(match point {
            Some(_) => format!("{name} is not a sensor; force a sensor or an actuator"),
            None => format!("this line has no sensor, actuator or interlock {name:.80}"),
        })
    })
}

/// The value to save.
fn check(
    line: &Line,
    subject: Subject,
    value: Option<f64>,
    duration: Duration,
) -> Result<f64, String> {
    if !(Force::SHORTEST..=Force::LONGEST).contains(&duration) {
        return Err("it may last from a second to 24 hours".into());
    }
    let ((min, max), is_on_or_off) = match subject {
        Subject::Interlock(_) if value.is_none() => return Ok(0.0),
        Subject::Interlock(_) => return Err("an interlock is bypassed, and takes no value".into()),
        Subject::Input(sensor) => (line.catalog.span(sensor), false),
        Subject::Output(key) => (
            (0.0, 100.0),
            line.motors.iter().any(|it| line.actuators[it.actuator.index()].key == key),
        ),
    };
    match value.filter(|value| (min..=max).contains(value)) {
        Some(value) if !is_on_or_off || value == min || value == max => Ok(value),
        _ if is_on_or_off => Err("it is off or on, so force it to 0 or 100".into()),
        _ => Err(format!("force it to a value from {min} to {max}")),
    }
}

/// The end of a force that begins now, on the clock of each gateway that may write for the section.
fn until(
    thread: &PointThread,
    now: Now,
    section: GatewayId,
    duration: Duration,
) -> Result<[Issued; 2], Refusal> {
    let (line, timing) = (&thread.line, thread.line.timing);
    let end_at = |gateway| {
        let view = thread.gateway(gateway, now).filter(|view| view.age < timing.lease)?;
        let passed = timing.least_on_another_clock(view.age);
        Some(Issued::after(view.report.quote.stamp).plus(passed + duration))
    };
    let writer = thread.writer_of(section);
    let ours = end_at(writer).ok_or_else(|| {
        let name = line.name_of(writer);
        Refusal::Unavailable(format!("gateway {name} is not heard here; nothing has changed"))
    })?;
    Ok([ours, line.partner(writer).and_then(end_at).unwrap_or(ours)])
}

fn is_open_on(slot: &Slot, subject: Subject) -> bool {
    slot.force.is_some_and(|force| force.is_open() && force.subject == subject)
}

/// As much of it as a point holds exactly.
fn digest(name: &str) -> u64 {
    fingerprint(&name) >> (u64::BITS - f64::MANTISSA_DIGITS)
}
