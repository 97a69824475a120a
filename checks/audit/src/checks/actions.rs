//! G8: a one-shot action runs at most once, in time, and as its client was told.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Verdicts;
use crate::conditions::on_slowest_clock;
use crate::device_log::VALUE_TOLERANCE;
use crate::{Action, ActionAnswer, LogEvent, Name, Promise, Records, Time};

/// An action as a gateway accepted it.
struct Acceptance<'a> {
    gateway: &'a Name,
    t: Time,
    clock_error: Duration,
    actuator: &'a Name,
    value: f32,
    duration_ms: u64,
}

#[derive(Default)]
struct Story<'a> {
    attempts: Vec<&'a Action>,
    acceptances: Vec<Acceptance<'a>>,
    /// The answers that the logged ends bear out.
    ends: Vec<ActionAnswer>,
    /// The life that logged the last of them.
    ended_in: Option<&'a Name>,
}

impl<'a> Story<'a> {
    /// A life may overrule the end that it has logged, but only if it has told nobody. A later life may have lost it.
    fn note_end(&mut self, end: ActionAnswer, life: Option<&'a Name>) {
        if std::mem::replace(&mut self.ended_in, life) == life {
            self.ends.pop();
        }
        self.ends.push(end);
    }
}

pub(super) fn check(records: &Records, verdicts: &mut Verdicts<'_>) {
    for (id, story) in stories(records) {
        for (index, again) in story.acceptances.iter().enumerate() {
            // The gateway's own log forbids a second run, whatever has become of the copies' disks.
            verdicts.insist(Promise::G8, again.t, index == 0, || {
                let first = &story.acceptances[0];
                format!("{} ran {id}, as {} did at {}", again.gateway, first.gateway, first.t)
            });
        }
        // Only a run's history is known to hold every request, and its logs every gateway.
        let run = records.run.as_ref();
        if let Some(acceptance) = story.acceptances.first() {
            if run.is_some_and(|run| (run.from..run.until).contains(&acceptance.t))
                && !records.actions.is_empty()
            {
                was_asked_for(id, &story, acceptance, verdicts);
            }
            if let Some(run) = run {
                let deadline = Duration::from_millis(run.action_deadline_ms);
                was_in_time(id, &story, acceptance, deadline, verdicts);
            }
        }
        if !records.logs.is_empty() {
            answers_were_true(id, &story, verdicts);
        }
    }
}

fn stories(records: &Records) -> BTreeMap<&Name, Story<'_>> {
    let mut stories: BTreeMap<_, Story<'_>> = BTreeMap::new();
    for action in &records.actions {
        stories.entry(&action.id).or_default().attempts.push(action);
    }
    for (gateway, log) in &records.logs {
        let mut life = None;
        for record in &log.records {
            let (id, end) = match &record.event {
                LogEvent::Start { boot, .. } => {
                    life = Some(boot);
                    continue;
                }
                LogEvent::Action { id, actuator, value, duration_ms, .. } => {
                    stories.entry(id).or_default().acceptances.push(Acceptance {
                        gateway,
                        t: record.t,
                        clock_error: log.clock_error,
                        actuator,
                        value: *value,
                        duration_ms: *duration_ms,
                    });
                    continue;
                }
                LogEvent::ActionDone { id } => (id, ActionAnswer::Done),
                LogEvent::ActionCut { id, ran_ms } => (id, ActionAnswer::Cut { ran_ms: *ran_ms }),
                _ => continue,
            };
            stories.entry(id).or_default().note_end(end, life);
        }
    }
    for story in stories.values_mut() {
        story.acceptances.sort_by_key(|ran| ran.t);
    }
    stories
}

fn was_asked_for(id: &Name, story: &Story<'_>, ran: &Acceptance<'_>, verdicts: &mut Verdicts<'_>) {
    let is_cause = |asked: &&Action| {
        asked.call.begun <= ran.t + ran.clock_error
            && (&asked.actuator, asked.duration_ms) == (ran.actuator, ran.duration_ms)
            && (asked.value - ran.value).abs() <= VALUE_TOLERANCE
    };
    verdicts.test(Promise::G8, ran.t, story.attempts.iter().any(is_cause), || {
        format!("{} ran {id} on {}, as no client had asked", ran.gateway, ran.actuator)
    });
}

/// The deadline counts from a stamp, which was taken before any client got an answer. An attempt
/// without an answer gives no bound: a stalled copy may begin on it at any time.
fn was_in_time(
    id: &Name,
    story: &Story<'_>,
    ran: &Acceptance<'_>,
    deadline: Duration,
    verdicts: &mut Verdicts<'_>,
) {
    let answered = story.attempts.iter().filter(|attempt| attempt.answer.is_some());
    let Some(saved) = answered.map(|attempt| attempt.call.ended).min() else { return };
    let is_in_time = ran.t - ran.clock_error <= saved + on_slowest_clock(deadline);
    let conditions = verdicts.conditions;
    let is_excused =
        conditions.wrong_clocks.overlaps(saved, ran.t) || conditions.may_be_given_up(saved, ran.t);
    if !is_in_time && is_excused {
        return verdicts.excuse(Promise::G8);
    }
    verdicts.test(Promise::G8, ran.t, is_in_time, || {
        format!("{} ran {id} after its deadline: it was saved by {saved}", ran.gateway)
    });
}

fn answers_were_true(id: &Name, story: &Story<'_>, verdicts: &mut Verdicts<'_>) {
    let ran = story.acceptances.first();
    for Action { call, answer, .. } in &story.attempts {
        let (copy, t) = (&call.copy, call.ended);
        match answer {
            Some(
                told @ (ActionAnswer::Done | ActionAnswer::Running | ActionAnswer::Cut { .. }),
            ) => {
                let had_run = ran.is_some_and(|ran| ran.t - ran.clock_error <= t);
                verdicts.test(Promise::G8, t, had_run, || {
                    format!("{copy} answered {told:?} for {id}, but no gateway had run it")
                });
                let ended_so = *told == ActionAnswer::Running || story.ends.contains(told);
                verdicts.test(Promise::G8, t, ended_so, || {
                    format!("{copy} answered {told:?} for {id}, but its log shows {:?}", story.ends)
                });
            }
            // A reseed may have given that answer up, and its gateway's log have lost it too.
            Some(ActionAnswer::Expired | ActionAnswer::Refused)
                if ran.is_some_and(|ran| verdicts.conditions.may_be_given_up(t, ran.t)) =>
            {
                verdicts.excuse(Promise::G8)
            }
            Some(never @ (ActionAnswer::Expired | ActionAnswer::Refused)) => {
                verdicts.test(
                    Promise::G8,
                    t.max(ran.map_or(t, |ran| ran.t)),
                    ran.is_none(),
                    || format!("{copy} answered {never:?} for {id}, but a gateway ran it"),
                );
            }
            Some(ActionAnswer::Pending | ActionAnswer::Unknown) | None => {}
        }
    }
}
