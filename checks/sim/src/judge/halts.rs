//! A saved write is not taken back for an earlier halt, and lifts no later one. Only what clients saw gives the order.

use std::collections::{BTreeMap, BTreeSet};

use baton_audit::Time;
use baton_model::{GatewayId, Halts, KeyId, Line, LogPosition, OverrideId, PointId, Writer};
use baton_points::{Error, Notice, Version, Write, Written};

use super::{Answer, CallId, Judge};

/// What has happened to the points that can halt something, and that only clients change.
pub(super) struct Halted {
    halts: Halts,
    kept: BTreeSet<PointId>,
    /// Each with whether it repeats a key.
    writes: BTreeMap<PointId, Vec<(CallId, f64, bool)>>,
    keys: BTreeSet<KeyId>,
    /// What has been saved other than by a client's own entry: control's writes, and overrides.
    replies: BTreeMap<(PointId, LogPosition), f64>,
    /// The values behind each gateway's last command.
    in_use: BTreeMap<(GatewayId, PointId), f64>,
}

impl Halted {
    pub fn new(line: &Line) -> Self {
        Self {
            halts: Halts::new(line),
            kept: line.keepers().map(|it| it.0).collect(),
            writes: BTreeMap::new(),
            keys: BTreeSet::new(),
            replies: BTreeMap::new(),
            in_use: BTreeMap::new(),
        }
    }

    pub fn told(&mut self, notice: &Notice) {
        let Notice::Settings(writes) = notice else { return };
        for &(point, it) in &writes.settings {
            let is_indirect = it.writer == Writer::Control || it.origin != OverrideId::default();
            if is_indirect && self.writes.contains_key(&point) {
                self.replies.insert((point, it.position), it.value);
            }
        }
    }
}

impl Judge {
    pub fn write_begun(&mut self, call: CallId, write: &Write) {
        self.control.prefix.write_begun(&write.values);
        let Halted { halts, kept, writes, keys, .. } = &mut self.halted;
        let is_repeat = write.key.as_ref().is_some_and(|it| !keys.insert(it.id()));
        for &(point, value) in &write.values {
            if halts.readers_of(point).next().is_some() && !kept.contains(&point) {
                writes.entry(point).or_default().push((call, value, is_repeat));
            }
        }
    }

    /// A gateway has obeyed a command. An approximate start may forget a halt that is not saved.
    pub(super) fn check_lifts(&mut self, t: Time, gateway: GatewayId, is_approximate: bool) {
        for point in Vec::from_iter(self.halted.writes.keys().copied()) {
            let Some(value) = self.setting_in_use(gateway, point) else { continue };
            let before = self.halted.in_use.insert((gateway, point), value);
            let Some(halt) = before.filter(|&it| it != value && !is_approximate) else { continue };
            let is_carried_out = |it: &&(CallId, f64, bool)| {
                let answer = self.answer(it.0);
                (it.1, it.2) == (halt, false)
                    && matches!(
                        answer,
                        Some(
                            Answer::Failed(Error::HaltedUnsaved)
                                | Answer::Written(Written { saved: false, .. })
                        )
                    )
            };
            let Halted { halts, writes, .. } = &self.halted;
            if halts.halts(point, halt, halt)
                && halts.may_lift(point, value)
                && let Some(&(call, ..)) = writes[&point].iter().rfind(is_carried_out)
                && self.all_precede((point, value), call)
                && !self.may_be_gone(CallId(0), t)
            {
                let name = self.line.catalog.name(point);
                self.accuse(
                    t,
                    format!(
                        "lifted: an earlier {value} has undone call {}'s halt of {name}",
                        call.0
                    ),
                );
            }
        }
    }

    pub(super) fn check_replies(&mut self, t: Time) {
        for ((point, position), value) in std::mem::take(&mut self.halted.replies) {
            let saved = |it: &&(CallId, f64, bool)| {
                self.answer(it.0)?
                    .saved()
                    .filter(|&version| !it.2 && version < Version::of(position.into()))
            };
            let last = self.halted.writes[&point]
                .iter()
                .max_by_key(saved)
                .filter(|it| saved(it).is_some());
            if let Some(&(call, ..)) = last.filter(|it| it.1 != value)
                && self.all_precede((point, value), call)
                && !self.may_be_gone(call, t)
            {
                let name = self.line.catalog.name(point);
                self.accuse(
                    t,
                    format!("taken back: an earlier {value} has replaced call {}'s {name}", call.0),
                );
            }
        }
    }

    /// Whether every write of this value had ended before that call began. One that is in doubt has no end.
    fn all_precede(&self, (point, value): (PointId, f64), call: CallId) -> bool {
        let begun = self.exchanges[call.0 - 1].begun;
        self.halted.writes[&point].iter().filter(|it| it.1 == value).all(|it| {
            let answer = self.exchanges[it.0.0 - 1].answer;
            answer.is_some_and(|(at, answer)| {
                at <= begun && answer != Answer::Failed(Error::NoMajority)
            })
        })
    }
}
