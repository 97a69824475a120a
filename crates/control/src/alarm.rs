//! Alarms, with the states of ISA-18.2.

use baton_model::{Alarm, PointId};
use serde::Serialize;
use utoipa::ToSchema;

use crate::journal::Journal;
use crate::scan::Scan;
use crate::watch::{Timer, Watch};

const CLEAR: f64 = 0.0;
const ACTIVE: f64 = 1.0;
const SUPPRESSED: f64 = 2.0;

const HOUR_S: f64 = 3600.0;
/// A shelf's time is saved as spent this far ahead, so a takeover can shorten it but not prolong it.
const SHELF_INSTALMENT_H: f64 = 10.0 / HOUR_S;

/// An alarm's state, from the one that most needs an operator to the one that least does.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema, strum::FromRepr,
)]
#[serde(rename_all = "snake_case")]
pub enum AlarmState {
    /// Active, and nobody has acknowledged it.
    Unacknowledged,
    /// No longer active, but nobody has acknowledged that it was.
    Returned,
    /// Active, and acknowledged.
    Acknowledged,
    /// Set aside by an operator, for a limited time.
    Shelved,
    /// Set aside by design, because it means nothing in the plant's present state.
    Suppressed,
    /// Neither active nor waiting for anyone.
    Normal,
}

impl AlarmState {
    /// The state that the alarm's written points stand for.
    pub fn of(alarm: &Alarm, setting: impl Fn(PointId) -> f64) -> Self {
        match (setting(alarm.active), setting(alarm.acknowledged) >= 0.5) {
            _ if setting(alarm.shelve) > 0.0 => Self::Shelved,
            (SUPPRESSED, _) => Self::Suppressed,
            (ACTIVE, false) => Self::Unacknowledged,
            (ACTIVE, true) => Self::Acknowledged,
            (_, false) => Self::Returned,
            (_, true) => Self::Normal,
        }
    }
}

#[derive(Debug)]
pub struct AlarmBlock {
    /// Its position among the line's alarms.
    number: u16,
    config: Alarm,
    when: Watch,
    unless: Option<Watch>,
    /// How long the condition has disagreed with `.ACTIVE`.
    changing: Timer,
    shelved_h: f64,
}

impl AlarmBlock {
    pub fn new(number: u16, config: &Alarm) -> Self {
        Self {
            number,
            config: config.clone(),
            when: Watch::new(&config.when),
            unless: config.unless.as_ref().map(Watch::new),
            changing: Timer::default(),
            shelved_h: 0.0,
        }
    }

    pub fn run(&mut self, scan: &mut Scan<'_>, journal: &mut Journal) {
        // An operator may have changed the state since the last cycle, and control may now.
        self.note(scan, journal);
        let Alarm { active, acknowledged, shelve, .. } = self.config;
        let (before, was_shelved) = (scan.values.setting(active), self.was_shelved(scan));
        let now = self.activity(scan, before);
        self.count_shelf(scan);
        scan.save(active, now);
        if scan.values.setting(shelve) > 0.0 || now == SUPPRESSED {
            scan.save(acknowledged, 1.0);
        } else if now == ACTIVE && (before != ACTIVE || was_shelved) {
            scan.save(acknowledged, 0.0);
        }
        self.note(scan, journal);
    }

    /// The new value of `.ACTIVE`.
    fn activity(&mut self, scan: &Scan<'_>, before: f64) -> f64 {
        let Alarm { deadband, on_delay_s, off_delay_s, .. } = self.config;
        let was_active = before == ACTIVE;
        let (deadband, delay_s) =
            if was_active { (deadband, off_delay_s) } else { (0.0, on_delay_s) };
        let holds = self.when.check(scan, deadband, true);
        let suppressed =
            self.unless.as_mut().map_or(Some(false), |unless| unless.check(scan, 0.0, false));
        let suppressed = suppressed.unwrap_or(before == SUPPRESSED);
        let disagrees = !suppressed && holds == Some(!was_active);
        let changes = self.changing.has_lasted(scan, disagrees, delay_s);
        if changes {
            self.changing = Timer::default();
        }
        match was_active != changes {
            _ if suppressed => SUPPRESSED,
            true => ACTIVE,
            false => CLEAR,
        }
    }

    /// True until control has dealt with the end of a shelf, even if that came during a takeover.
    fn was_shelved(&self, scan: &Scan<'_>) -> bool {
        scan.values.setting(self.config.shelved) > 0.0
    }

    /// Control never writes a positive `.SHELVE`, so no race with an operator can prolong a shelf.
    fn count_shelf(&mut self, scan: &mut Scan<'_>) {
        let Alarm { shelve, shelved, .. } = self.config;
        let (length_h, mut paid_h) = (scan.values.setting(shelve), scan.values.setting(shelved));
        let is_new = scan.values.take_fresh(shelve);
        if scan.resumed {
            self.shelved_h = paid_h;
        } else if is_new {
            (self.shelved_h, paid_h) = (0.0, 0.0);
        }
        self.shelved_h += scan.elapsed_s / HOUR_S;
        if self.shelved_h >= length_h {
            self.shelved_h = 0.0;
            scan.save(shelve, 0.0);
            scan.save(shelved, 0.0);
        } else if self.shelved_h >= paid_h {
            scan.save(shelved, (self.shelved_h + SHELF_INSTALMENT_H).min(length_h));
        }
    }

    fn note(&self, scan: &mut Scan<'_>, journal: &mut Journal) {
        let state = AlarmState::of(&self.config, |id| scan.values.setting(id));
        journal.note(scan, self.number, state, self.config.when.point);
    }
}
