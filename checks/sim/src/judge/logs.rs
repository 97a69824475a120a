//! Gateways' logs, as the audit reads them.

use baton_audit::{Closure, FaultKind, LogEvent, LogRecord, Name, Time};
use baton_line::Record;
use baton_model::{Action, BootId, Epoch, GatewayId};

use super::Judge;
use super::pairs::{Word, Written};
use crate::field::Devices;

impl Judge {
    /// `devices` are as they stand before the record takes effect.
    pub fn logged(&mut self, t: Time, gateway: GatewayId, record: Record, devices: &Devices) {
        let section = self.line.section_of(gateway);
        self.watch_pair(t, gateway, &record);
        match self.old_command(t, section, &record) {
            Some(finding) => self.accuse(t, finding),
            None => self.watch_outputs(t, section, &record, devices),
        }
        self.watch_doses(t, section, &record, devices);
        self.watch_commands(t, section, &record);
        match record {
            Record::Cycle { epoch, .. } | Record::Hold { epoch, .. } => {
                self.windows.insert(gateway, epoch);
            }
            Record::WindowClosed { .. } => drop(self.windows.remove(&gateway)),
            _ => {}
        }
        let event = match record {
            Record::Cycle { epoch, cycle, input_age, values, .. } => LogEvent::Cycle {
                epoch: epoch.0,
                holder: self.name(epoch.owner()),
                cycle,
                input_age_ms: input_age.as_secs_f64() * 1e3,
                values,
            },
            Record::Hold { epoch, cycle, values, .. } => LogEvent::Hold {
                epoch: epoch.0,
                holder: self.name(epoch.owner()),
                cycle: Some(cycle),
                values,
            },
            Record::Action { epoch, action: Action { id, actuator, value, duration, .. } } => {
                LogEvent::Action {
                    epoch: epoch.0,
                    holder: self.name(epoch.owner()),
                    id: id.0.into(),
                    actuator: Name::new(&self.line.actuators[actuator.index()].name),
                    value,
                    duration_ms: duration.as_millis() as u64,
                }
            }
            Record::ActionEnded { id, cut: None, .. } => LogEvent::ActionDone { id: id.0.into() },
            Record::ActionEnded { id, ran, .. } => {
                LogEvent::ActionCut { id: id.0.into(), ran_ms: ran.as_millis() as u64 }
            }
            Record::WindowClosed { epoch, why } => LogEvent::WindowClosed {
                epoch: epoch.0,
                holder: self.name(epoch.owner()),
                why: match why {
                    baton_lease::Closure::Expired => Closure::Expired,
                    baton_lease::Closure::Fenced => Closure::Fenced,
                },
            },
            Record::Rejected { count, .. } => LogEvent::Rejected { count },
            Record::ActionRefused { .. }
            | Record::ActionUnconfirmed { .. }
            | Record::ActionExpired { .. }
            | Record::LogGap
            | Record::LogRefilled { .. }
            | Record::StoodDown { .. }
            | Record::Uncommanded => LogEvent::Other,
            Record::SafeState => LogEvent::SafeState,
        };
        self.records.push_log(self.line.name_of(gateway), LogRecord { t, event });
    }

    fn watch_pair(&mut self, t: Time, gateway: GatewayId, record: &Record) {
        let section = self.line.section_of(gateway);
        if let (Some(_), &Record::Cycle { epoch, cycle, is_approximate, .. }) =
            (self.line.partner(gateway), record)
        {
            let is_a_start = is_approximate || !self.written.contains_key(&section);
            let next =
                Written { t, began: t, epoch, by: gateway, is_a_start, cycle, word: Word::Awaited };
            let lease = self.line.timing.lease;
            let next =
                self.written.get(&section).map_or(next, |last| last.followed_by(next, lease));
            let last = self.written.insert(section, next);
            if is_approximate && last.is_none_or(|last| self.pair_may_forget(last, next)) {
                self.forget_state(section);
            }
        }
    }

    /// When `epoch` is obeyed anywhere, no older one has a window left at any of these gateways.
    /// The audit sees that only if the old holder happens to use it. A token does not bind a gateway that it left out.
    pub fn check_windows(&mut self, t: Time, at: GatewayId, epoch: Epoch, gateways: &[GatewayId]) {
        let older = |gateway| Some((gateway, *self.windows.get(gateway).filter(|&&e| e < epoch)?));
        if let Some((gateway, old)) = gateways.iter().find_map(older)
            && !self.left_out.contains(&(old, at))
            && !self.may_have_unsafe_clock(t)
            && t < self.misled_since
        {
            let gateway = self.name(*gateway);
            self.accuse(t, format!("open window: {gateway} would obey epoch {old} during {epoch}"));
        }
    }

    /// A gateway writes while its partner could, or has a write on its way.
    pub fn both_may_write(&mut self, t: Time, gateway: GatewayId) {
        if self.may_have_unsafe_clock(t) {
            self.two_writers.note(t);
        } else if t < self.misled_since {
            self.accuse(t, format!("two writers: {} and its partner", self.name(gateway)));
        }
    }

    /// A gateway says that it may have. Clocks that keep their margin never show that.
    pub fn overlap_told(&mut self, t: Time, gateway: GatewayId) {
        let margin = f64::from(self.line.timing.drift_percent);
        let has_been_wrong = self.records.faults.iter().any(|fault| match fault.what {
            FaultKind::ClockRate { percent, .. } => percent.abs() > margin,
            FaultKind::ClockStep { .. } => true,
            _ => false,
        });
        if !has_been_wrong && t < self.misled_since {
            self.accuse(t, format!("false alarm: {} tells of an overlap", self.name(gateway)));
        }
    }

    pub(super) fn log_start(&mut self, t: Time, gateway: GatewayId, boot: BootId) {
        self.windows.remove(&gateway);
        if self.line.partner(gateway).is_none() {
            self.forget_state(gateway);
        }
        self.watch_start(t, self.line.section_of(gateway));
        let event = LogEvent::Start {
            line: Name::new(&self.line.name),
            gateway: self.name(gateway),
            boot: boot.0.to_string().into(),
            actuators: Vec::new(),
        };
        self.records.push_log(self.line.name_of(gateway), LogRecord { t, event });
    }
}
