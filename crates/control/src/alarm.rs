//! Alarms, with the states of ISA-18.2.

use baton_model::{Alarm, PointId, Tunable};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::State;
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::scan::{Millis, Order, Scan, Turn};
use crate::state::Cell;
use crate::watch::{Timer, Watch};

const CLEAR: f64 = 0.0;
const ACTIVE: f64 = 1.0;
const SUPPRESSED: f64 = 2.0;

const HOUR_S: f64 = 3600.0;
/// A shelf's time is saved as spent this far ahead, so the loss of the state can shorten it but
/// not prolong it.
const SHELF_INSTALMENT_H: f64 = 10.0 / HOUR_S;

/// An alarm's state, from the one that most needs an operator to the one that least does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    strum::FromRepr,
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
        Self::of_values([alarm.active, alarm.acknowledged, alarm.shelve].map(setting))
    }

    pub(crate) fn of_values([active, acknowledged, shelve]: [f64; 3]) -> Self {
        match (active, acknowledged >= 0.5) {
            _ if shelve > 0.0 => Self::Shelved,
            (SUPPRESSED, _) => Self::Suppressed,
            (ACTIVE, false) => Self::Unacknowledged,
            (ACTIVE, true) => Self::Acknowledged,
            (_, false) => Self::Returned,
            (_, true) => Self::Normal,
        }
    }
}

/// What has happened since an alarm last ran, if it has had to wait for its turn.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wait {
    /// Whether it is active though `.ACTIVE` says otherwise, or the reverse.
    pub has_changed: bool,
    /// Whether it has become active, even if it no longer is.
    pub is_due: bool,
}

#[derive(Debug)]
pub struct AlarmBlock {
    /// Its position among the line's alarms.
    pub number: u16,
    deadband: Tuned,
    on_delay_s: Tuned,
    off_delay_s: Tuned,
    when: Watch,
    unless: Option<Watch>,
    active: Slot,
    acknowledged: Slot,
    shelve: Slot,
    shelved: Slot,
    /// What an approximate start knows of the orders that were carried out.
    taken: Slot,

    /// How long the condition has disagreed with `.ACTIVE`.
    changing: Timer,
    shelf: Timer,
    /// When it last asked for attention. An acknowledgement from before that was of something else.
    raised_at: Cell<Millis>,
    /// The watched point's value at the last change of state, for the journal.
    watched: Cell<Option<f32>>,
}

#[derive(Clone, Copy, Debug)]
enum Tuned {
    Fixed(f64),
    Written(Slot),
}

impl Tuned {
    fn new(layout: &mut Layout<'_>, Tunable { value, point }: Tunable) -> Self {
        point.map_or(Self::Fixed(value), |point| Self::Written(layout.slot(point)))
    }

    fn get(self, scan: &Scan<'_>) -> f64 {
        match self {
            Self::Fixed(value) => value,
            Self::Written(slot) => scan.setting(slot),
        }
    }
}

impl AlarmBlock {
    pub fn new(layout: &mut Layout<'_>, number: u16, config: &Alarm) -> Self {
        let _named = layout.name(Scope::Alarm(config));
        let mut when = Watch::new(layout, &config.when);
        when.test.watch_each_write(layout);
        when.test.movable_limit = config.limit.map(|point| layout.slot(point));
        Self {
            number,
            deadband: Tuned::new(layout, config.deadband),
            on_delay_s: Tuned::new(layout, config.on_delay_s),
            off_delay_s: Tuned::new(layout, config.off_delay_s),
            when,
            unless: config.unless.as_ref().map(|unless| Watch::new(layout, unless)),
            active: layout.slot(config.active),
            acknowledged: layout.slot(config.acknowledged),
            shelve: layout.slot(config.shelve),
            shelved: layout.slot(config.shelved),
            taken: layout.slot(config.taken),
            changing: Timer::new(layout),
            shelf: Timer::new(layout),
            raised_at: layout.cutoff(config.acknowledged),
            watched: layout.cell(),
        }
    }

    /// To acknowledge and to shelve are orders. The other points are not a client's to change.
    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        // The copy that takes an unshelving marks the whole shelf as spent.
        let was_unshelved =
            scan.is_written(self.shelved) && scan.setting(self.shelved) == Alarm::LONGEST_SHELF_H;
        for slot in [self.active, self.shelved, self.taken] {
            scan.put_back(slot);
        }
        if scan.is_start {
            return self.take_back_unseen_orders(scan);
        }
        if scan.setting(self.acknowledged) >= 0.5 {
            scan.refuse_if_late(self.acknowledged, scan.get(self.raised_at));
        }
        if scan.setting(self.shelve) > 0.0 {
            let order = scan.refuse_if_late(self.shelve, 0);
            if order == Order::Late && was_unshelved {
                scan.reply(self.shelve, 0.0);
            }
        }
    }

    /// In a blank state, an order that came too late looks like one that was carried out last week. Only what the
    /// gateway has logged tells them apart. Without that a saved order stands, since it answers the last saved alarm.
    fn take_back_unseen_orders(&self, scan: &mut Scan<'_>) {
        let Some(taken) = self.logged(scan) else { return };
        let is_old = |slot| scan.order(slot, 0) != Order::Timely;
        let (is_old_acknowledgement, is_old_shelf) =
            (is_old(self.acknowledged), is_old(self.shelve));
        if is_old_acknowledgement && taken == Alarm::AWAITS_ACKNOWLEDGEMENT {
            scan.reply(self.acknowledged, 0.0);
        }
        if is_old_shelf && scan.setting(self.shelve) > 0.0 {
            // A log that has no shelf ends none that was begun: the alarm may have moved here from another gateway.
            let length_h = if taken > 0.0 { taken } else { scan.setting(self.taken) };
            // Control pays for a shelf as it begins. Earlier releases saved nothing else of it.
            if taken <= 0.0 && scan.setting(self.shelved) == 0.0 {
                scan.reply(self.shelve, 0.0);
            } else if length_h > 0.0 && length_h as f32 != scan.setting(self.shelve) as f32 {
                scan.reply(self.shelve, length_h);
            }
        }
    }

    /// The last value of `.TAKEN` in the state that was lost, if the gateway's log is sure of it.
    fn logged(&self, scan: &Scan<'_>) -> Option<f64> {
        let alarms = scan.step.sample.readback.as_ref()?.latches.as_ref()?.alarms.as_ref()?;
        let found = alarms.binary_search_by_key(&self.number, |&(number, _)| number);
        Some(found.map_or(0.0, |at| alarms[at].1.into()))
    }

    pub fn latch_to_log(&self) -> (u16, Slot) {
        (self.number, self.taken)
    }

    /// Whether an operator has just acknowledged, shelved or unshelved it.
    pub fn is_ordered(&self, scan: &Scan<'_>) -> bool {
        [self.acknowledged, self.shelve].iter().any(|&it| scan.is_written(it))
    }

    /// Keeps its time and changes no point, for an alarm that must wait for its turn.
    pub fn watch(&self, scan: &mut Scan<'_>, wait: Wait) -> Wait {
        let (now, is_due) = self.activity(scan, wait);
        let has_changed = (now == ACTIVE) != (scan.setting(self.active) == ACTIVE);
        Wait { has_changed, is_due }
    }

    pub fn run(&self, scan: &mut Scan<'_>, wait: Wait) {
        // `.SHELVED` is positive until control has dealt with the end of a shelf.
        let was_shelved = scan.setting(self.shelved) > 0.0;
        let (mut now, is_due) = self.activity(scan, wait);
        if is_due && now == CLEAR {
            self.changing.run(scan, false);
            now = ACTIVE;
        }
        self.count_shelf(scan);
        scan.reply(self.active, now);
        if scan.setting(self.shelve) > 0.0 || now == SUPPRESSED {
            scan.reply(self.acknowledged, 1.0);
        } else if now == ACTIVE && (is_due || was_shelved) {
            scan.reply(self.acknowledged, 0.0);
            scan.set(self.raised_at, scan.now);
        }
        let awaits = scan.setting(self.acknowledged) < 0.5;
        let taken = if awaits { Alarm::AWAITS_ACKNOWLEDGEMENT } else { scan.setting(self.shelve) };
        scan.reply(self.taken, taken);
        if self.state(&scan.next.state) != self.state(scan.before) {
            scan.set(self.watched, self.when.test.value(scan).map(|value| value as f32));
        }
    }

    pub fn entry(&self, state: &State) -> (u16, AlarmState, Option<f32>) {
        (self.number, self.state(state), state.get(self.watched))
    }

    fn state(&self, state: &State) -> AlarmState {
        AlarmState::of_values(
            [self.active, self.acknowledged, self.shelve].map(|it| it.value(state)),
        )
    }

    /// The new value of `.ACTIVE`, and whether it has become active since its last turn.
    fn activity(&self, scan: &mut Scan<'_>, wait: Wait) -> (f64, bool) {
        let before = scan.setting(self.active);
        let was_active = (before == ACTIVE) != wait.has_changed;
        let (deadband, delay_s) = if was_active {
            (self.deadband.get(scan), self.off_delay_s.get(scan))
        } else {
            (0.0, self.on_delay_s.get(scan))
        };
        // The delay may have been all but over when the last state was lost.
        if !was_active && self.when.is_first_since_loss(scan) {
            self.changing.preset(scan, delay_s);
        }
        let has_held = !was_active && self.when.test.has_held(scan, Turn::default());
        let holds = self.when.check(scan, deadband, true).map(|it| it || has_held);
        let suppressed = self.unless.as_ref().map_or(Some(false), |it| it.check(scan, 0.0, false));
        let suppressed = suppressed.unwrap_or(before == SUPPRESSED);
        // A reading in doubt neither starts the delay nor starts it again.
        let is_timing = self.changing.since(&scan.next.state).is_some();
        let disagrees = holds.map(|holds| holds != was_active);
        // Nor does a dip into the deadband, or a pulsing value far beyond its limit would never raise it.
        let is_near = self.when.test.holds_within(scan, self.deadband.get(scan)) == Some(true);
        let goes_on = is_timing && (disagrees.is_none() || !was_active && is_near);
        let is_counted = !suppressed && (disagrees == Some(true) || goes_on);
        let changes =
            self.changing.has_lasted(scan, is_counted, delay_s) && disagrees == Some(true);
        if changes {
            self.changing.run(scan, false);
        }
        let now = match was_active != changes {
            _ if suppressed => SUPPRESSED,
            true => ACTIVE,
            false => CLEAR,
        };
        (now, wait.is_due || now == ACTIVE && !was_active)
    }

    fn count_shelf(&self, scan: &mut Scan<'_>) {
        let (length_h, mut paid_h) = (scan.setting(self.shelve), scan.setting(self.shelved));
        if scan.order(self.shelve, 0) == Order::Timely {
            paid_h = 0.0;
            self.shelf.preset(scan, 0.0);
        } else if scan.is_start {
            self.shelf.preset(scan, paid_h * HOUR_S);
        }
        let spent_h = self.shelf.run(scan, length_h > 0.0).map(|seconds| seconds / HOUR_S);
        match spent_h.filter(|&spent_h| spent_h < length_h) {
            None => {
                for slot in [self.shelve, self.shelved] {
                    scan.reply(slot, 0.0);
                }
            }
            Some(spent_h) if spent_h >= paid_h => {
                scan.reply(self.shelved, (spent_h + SHELF_INSTALMENT_H).min(length_h));
            }
            Some(_) => {}
        }
    }
}
