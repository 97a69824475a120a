//! The point plane's promises, checked after every step of every copy, on every point.
//!
//! The audit sees only what clients happen to read. This misses nothing, but is too slow for a large line.

use std::collections::BTreeMap;

use baton_audit::Time;
use baton_model::{Action, ActionId, CopyId, Epoch, LogPosition, PointId, PointKind};
use baton_points::{Notice, Reading, Request, Version};

use super::{Answer, Asked, CallId, Judge};
use crate::setup::SPAN;

type Versions = BTreeMap<PointId, Version>;
type Finding = Result<(), String>;

#[derive(Debug, Default)]
pub(super) struct Scrutiny {
    /// The latest saved version of each point.
    saved: Versions,
    /// For each write, the latest version of anything that was saved before it began.
    comes_after: BTreeMap<CallId, Option<Version>>,
    values: BTreeMap<(PointId, Version), Option<f64>>,
    actions: BTreeMap<ActionId, Action>,
    copies: BTreeMap<CopyId, Seen>,
    given_up: Option<GivenUp>,
}

/// What the latest reseed may have given up.
#[derive(Clone, Copy, Debug)]
struct GivenUp {
    /// The last call before it.
    calls: CallId,
    /// The lowest version that a later call has saved. Anything below may be taken back.
    below: Option<Version>,
}

#[derive(Debug, Default)]
struct Seen {
    /// What it has shown, in any life.
    shown: Versions,
    last_readings: Vec<Reading>,
    saved_at_start: Versions,
    saved_at_refresh: BTreeMap<Epoch, Versions>,
    /// The versions that control has been given in this life.
    settings: BTreeMap<PointId, LogPosition>,
}

impl Scrutiny {
    pub fn started(&mut self, copy: CopyId) {
        let seen = self.copies.entry(copy).or_default();
        let (shown, saved_at_start) = (std::mem::take(&mut seen.shown), self.saved.clone());
        *seen = Seen { shown, saved_at_start, ..Seen::default() };
    }

    pub fn asked(&mut self, call: CallId) {
        self.comes_after.insert(call, self.saved.values().max().copied());
    }

    fn saved(&mut self, call: CallId, version: Version, points: &[PointId]) -> Finding {
        if let Some(GivenUp { calls, below }) = &mut self.given_up {
            if call <= *calls {
                return Ok(());
            }
            *below = Some(below.map_or(version, |below| below.min(version)));
        }
        for &point in points {
            self.saved.entry(point).and_modify(|v| *v = version.max(*v)).or_insert(version);
        }
        let is_in_order = self.comes_after[&call] < Some(version);
        check(is_in_order, || format!("write {} came earlier than one saved before it", call.0))
    }

    fn shows(&mut self, copy: CopyId, point: PointId, version: Version) -> Finding {
        let seen = self.copies.entry(copy).or_default();
        let is_current = seen.saved_at_start.get(&point) <= Some(&version);
        check(is_current, || format!("{copy:?} lacks a saved write of {point:?}"))?;
        let before = seen.shown.insert(point, version);
        let below = self.given_up.map(|given_up| given_up.below);
        let is_given_up = below.is_some_and(|below| below.is_none() || before < below);
        check(before <= Some(version) || is_given_up, || {
            format!("{copy:?} went back on {point:?} to {version}")
        })
    }

    fn is_told(&mut self, copy: CopyId, notice: &Notice) -> Finding {
        let seen = self.copies.entry(copy).or_default();
        match notice {
            Notice::Settings(writes) => writes.settings.iter().try_for_each(|&(point, setting)| {
                let before = seen.settings.insert(point, setting.position);
                // A reseed excuses no setting from the first write that was saved after it, or from a later one.
                let is_given_up = self.given_up.is_some_and(|GivenUp { below, .. }| {
                    let kept = below.and_then(|it| it.position()).map(LogPosition::from);
                    kept.is_none() || before < kept
                });
                check(before <= Some(setting.position) || is_given_up, || {
                    format!("{point:?} was set back")
                })
            }),
            Notice::Refreshed(epoch) if !epoch.is_token() => {
                let owed = seen.saved_at_refresh.get(epoch).ok_or("a refresh came unasked")?;
                owed.iter().try_for_each(|(point, saved)| {
                    let has_it = seen.settings.get(point)
                        >= saved.position().map(LogPosition::from).as_ref();
                    check(has_it, || format!("a refresh missed a write of {point:?}"))
                })
            }
            Notice::Action(action) => {
                let first = self.actions.entry(action.id.clone()).or_insert_with(|| action.clone());
                check(first == action || self.given_up.is_some(), || {
                    format!("two records of {} were saved", action.id.0)
                })
            }
            _ => Ok(()),
        }
    }
}

impl Judge {
    /// A reseed owes nothing that was written before it.
    pub(super) fn give_up_writes(&mut self, t: Time) {
        self.given_up.push((t, CallId(self.exchanges.len())));
        let Some(scrutiny) = &mut self.scrutiny else { return };
        scrutiny.given_up = Some(GivenUp { calls: CallId(self.exchanges.len()), below: None });
        scrutiny.saved.clear();
        for seen in scrutiny.copies.values_mut() {
            seen.saved_at_start.clear();
            seen.saved_at_refresh.values_mut().for_each(Versions::clear);
        }
    }

    /// Takes what a copy would answer now to a read of every point.
    pub fn scrutinise_readings(&mut self, t: Time, copy: CopyId, readings: Vec<Reading>) {
        let Some(mut scrutiny) = self.scrutiny.take() else { return };
        let last = std::mem::take(&mut scrutiny.copies.entry(copy).or_default().last_readings);
        let shown = |it: &Reading| (it.value, it.version);
        // A point that is as it was has been judged, unless the rest of its batch has gone back, as a reseed allows.
        let any_went_back = last.iter().zip(&readings).any(|(old, new)| new.version < old.version);
        let has_changed = |at: &PointId| {
            any_went_back || last.get(at.index()).map(shown) != Some(shown(&readings[at.index()]))
        };
        for point in self.line.catalog.ids().filter(has_changed) {
            let finding = self.check_reading(&mut scrutiny, copy, point, &readings);
            self.note(t, finding);
        }
        scrutiny.copies.entry(copy).or_default().last_readings = readings;
        self.scrutiny = Some(scrutiny);
    }

    pub fn scrutinise_request(&mut self, copy: CopyId, request: &Request) {
        self.units.asked(request);
        if let (Some(scrutiny), &Request::Refresh(epoch)) = (&mut self.scrutiny, request) {
            let seen = scrutiny.copies.entry(copy).or_default();
            seen.saved_at_refresh.insert(epoch, scrutiny.saved.clone());
        }
    }

    pub fn scrutinise_notice(&mut self, t: Time, copy: CopyId, notice: &Notice) {
        self.control.prefix.told(notice);
        self.halted.told(notice);
        let finding = self.scrutiny.as_mut().map_or(Ok(()), |s| s.is_told(copy, notice));
        self.note(t, finding.map_err(|what| format!("at {copy:?}, {what}")));
    }

    pub(super) fn scrutinise_answer(&mut self, t: Time, call: CallId, answer: Answer) {
        if let (Some(scrutiny), Some(version), Asked::Write(points)) =
            (&mut self.scrutiny, answer.saved(), &self.exchanges[call.0 - 1].asked)
        {
            let finding = scrutiny.saved(call, version, points);
            self.note(t, finding);
        }
    }

    fn check_reading(
        &self,
        scrutiny: &mut Scrutiny,
        copy: CopyId,
        point: PointId,
        readings: &[Reading],
    ) -> Finding {
        let Reading { value, version: Some(version), .. } = readings[point.index()] else {
            return Ok(());
        };
        let first = *scrutiny.values.entry((point, version)).or_insert(value);
        check(first == value, || format!("{version} of {point:?} has two values"))?;
        scrutiny.shows(copy, point, version)?;
        // Only these have a value that names its write.
        let is_written = self.line.catalog.kind(point) == PointKind::Written
            && self.line.catalog.span(point).1 == SPAN;
        let call = value.filter(|_| is_written && version > Version::INITIAL).map(CallId::of_value);
        let exchange = call.and_then(|call| self.exchanges.get(call.0.checked_sub(1)?));
        let (Some(call), Some(Asked::Write(batch))) = (call, exchange.map(|e| &e.asked)) else {
            return Ok(());
        };
        if !batch.contains(&point) {
            return Ok(());
        }
        // A survivor's batch keeps the place that its client was told, even if a new branch gives it a later version.
        let version = match self.exchanges[call.0 - 1].answer {
            Some((_, Answer::Written(told))) if !told.saved => told.version.min(version),
            _ => version,
        };
        let is_whole = batch.iter().all(|other| readings[other.index()].version >= Some(version));
        check(is_whole, || format!("{copy:?} shows a part of write {}", call.0))
    }

    fn note(&mut self, t: Time, finding: Finding) {
        if let (Err(what), false) = (finding, self.misled_since <= t) {
            self.accuse(t, format!("scrutiny: {what}"));
        }
    }
}

fn check(holds: bool, otherwise: impl FnOnce() -> String) -> Finding {
    if holds { Ok(()) } else { Err(otherwise()) }
}
