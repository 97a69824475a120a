//! Batches. All that a batch must not forget changes only by a line of its record: `enter`
//! makes a line and applies it. So a state that is lost is recalled by applying the saved lines again.
//!
//! A phase moves nothing until a majority has the line that lets it. To hold, stop or abort waits for no line.

mod entry;
mod orders;
mod outbox;
mod phase;
mod recall;
mod recorder;
mod sequence;

use std::collections::BTreeMap;

use baton_logic::Role;
use baton_model::{BatchState, BatchUnit, HoldCause, PointId, RecordRing};

pub use entry::{Entry, Kind, Numbered, batches};
pub use recorder::{Recorded, Recorder};

use self::orders::Orders;
use self::outbox::Outbox;
use self::phase::PhaseBlock;
use self::recall::Recall;
use crate::layout::{Layout, Slot};
use crate::scan::Scan;
use crate::state::Cell;
use crate::{AlarmState, Shown, State};

/// A batch with this many lines leaves the rest of the ring to those that it cannot do without.
const FULL: u64 = RecordRing::LENGTH as u64 * 3 / 4;

#[derive(Debug)]
pub(crate) struct BatchBlock {
    config: BatchUnit,
    running_revision: u32,
    orders: Orders,
    phases: Box<[PhaseBlock]>,
    /// Those of the unit, and any others that its phases drive.
    actuators: Box<[Cell<f32>]>,
    /// The ones that they drive, and their safe states.
    driven: Box<[(Cell<f32>, f32)]>,
    alarms: Box<[WatchedAlarm]>,
    shown: BTreeMap<PointId, Cell<Option<f32>>>,
    /// By recipe: whether a revision has just changed it.
    is_revised: Box<[Cell<bool>]>,

    outbox: Outbox,
    recall: Cell<Recall>,
    /// How many lines the record had when it was recalled.
    recalled: Cell<u64>,

    // What the lines of the record give.
    number: Cell<u64>,
    /// Its `.START`, unless the line that named it is gone.
    recipe: Cell<Option<PointId>>,
    state: Cell<BatchState>,
    cause: Cell<f64>,
    revision: Cell<u64>,
    /// The lines at which it began, and at which it entered its state.
    began_at: Cell<u64>,
    entered_at: Cell<u64>,
    is_full: Cell<bool>,
    /// Of all its recipes.
    parameters: BTreeMap<PointId, Parameter>,
    steps: BTreeMap<PointId, Cell<BatchState>>,
}

#[derive(Clone, Copy, Debug)]
struct Parameter {
    /// As it is written for the next batch.
    next: Slot,
    /// A batch that began before a revision added it has none.
    is_given: Cell<bool>,
    given: Cell<f64>,
    initial: f64,
}

#[derive(Debug)]
struct WatchedAlarm {
    config: baton_model::Alarm,
    slots: [(PointId, Slot); 3],
    /// How far from `Normal` its last line was.
    entered: Cell<u64>,
}

impl BatchBlock {
    pub fn new(layout: &mut Layout<'_>, config: &BatchUnit) -> Self {
        let line = layout.line;
        let driven = config
            .driven()
            .filter_map(|id| Some((layout.output(id), line.actuators[id.index()].safe?)));
        let (actuators, driven) =
            (config.driven().chain(config.actuators.iter().copied()), driven.collect());
        let actuators = actuators.map(|id| layout.output(id)).collect();
        let recipes = || config.recipes.iter();
        let parameters =
            recipes().flat_map(|it| &it.parameters).map(|&id| (id, Parameter::new(layout, id)));
        let parameters = parameters.collect();
        let steps = recipes().flat_map(|it| &it.steps).map(|step| {
            layout.named(&("step", step.state));
            (step.state, layout.cell())
        });
        let steps = steps.collect();
        let is_revised = recipes().map(|recipe| {
            let phases = recipe.steps.iter().map(|it| config.phases[it.phase].shape());
            let steps = recipe.steps.iter().map(|it| (it.state, &it.after, &it.with));
            layout.named(&("recipe", recipe.start, steps.zip(phases).collect::<Vec<_>>()));
            layout.newness()
        });
        let is_revised = is_revised.collect();
        let phases = config.phases.iter().map(|it| PhaseBlock::new(layout, it)).collect();
        let alarms =
            config.alarms.iter().map(|&at| WatchedAlarm::new(layout, &line.alarms[at])).collect();
        let shown = computed_points(config).map(|id| (id, layout.kept(id))).collect();
        let orders = Orders::new(layout, config);
        layout.named(&("batch", config.points.state));
        Self {
            config: config.clone(),
            running_revision: line.revision.id().number,
            orders,
            phases,
            actuators,
            driven,
            alarms,
            shown,
            is_revised,
            recall: layout.cell(),
            recalled: layout.cell(),
            number: layout.cell(),
            recipe: layout.cell(),
            state: layout.cell(),
            cause: layout.cell(),
            revision: layout.cell(),
            began_at: layout.cell(),
            entered_at: layout.cell(),
            is_full: layout.cell(),
            outbox: Outbox::new(layout),
            parameters,
            steps,
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>, recorded: Option<&Recorded>) {
        recorded.into_iter().for_each(|it| self.take_record(scan, it));
        let mut driven = Vec::new();
        if scan.get(self.recall) != Recall::Nothing {
            self.hold_if_upset(scan);
            self.take_orders(scan);
            self.note_surroundings(scan);
            self.run_steps(scan, &mut driven);
            self.compute_points(scan);
        }
        self.is_revised.iter().for_each(|&cell| scan.set(cell, false));
        // So a phase that ends, faults or is held leaves no valve open.
        for &(actuator, safe) in self.driven.iter().filter(|(it, _)| !driven.contains(&it.0)) {
            scan.drive(actuator, safe.into());
        }
    }

    pub fn show(&self, state: &State, shown: &mut Vec<Shown>) {
        let show = |(&point, &cell)| Shown { point, value: state.get(cell), deadband: 0.0 };
        shown.extend(self.shown.iter().map(show));
    }

    fn record(&self) -> RecordRing {
        self.config.record
    }

    fn recall(&self, state: &State) -> Recall {
        state.get(self.recall)
    }

    /// Makes a line of the record, and returns its number.
    fn enter(&self, scan: &mut Scan<'_>, entry: Entry) -> u64 {
        let line = self.outbox.push(scan, entry);
        self.apply(scan, line, entry);
        line
    }

    fn enter_state(&self, scan: &mut Scan<'_>, state: BatchState) {
        let entry = Entry::new(Kind::State, Entry::NOTHING, state.value());
        self.enter(scan, Entry { step: PointId(scan.get(self.number) as u32), ..entry });
    }

    /// Whether a line may be entered that could also wait, or be left out.
    fn has_spare_room(&self, scan: &mut Scan<'_>) -> bool {
        let lines = self.outbox.lines(&scan.next.state).saturating_sub(scan.get(self.began_at));
        if lines >= FULL && !scan.get(self.is_full) {
            self.enter(scan, Entry::new(Kind::Full, Entry::NOTHING, 0.0));
        }
        lines < FULL && self.outbox.has_room(&scan.next.state)
    }

    /// What changes twice while there is no room gets one line, or none. The alarm journal has it too.
    fn note_surroundings(&self, scan: &mut Scan<'_>) {
        if !scan.get(self.state).is_active() {
            return;
        }
        let revision = self.running_revision;
        if scan.get(self.revision) != u64::from(revision) && self.has_spare_room(scan) {
            self.enter(scan, Entry::new(Kind::Revision, Entry::NOTHING, revision.into()));
        }
        for alarm in &self.alarms {
            let state = alarm.state(scan) as u8;
            if scan.get(alarm.entered) != WatchedAlarm::word(state) && self.has_spare_room(scan) {
                self.enter(scan, Entry::new(Kind::Alarm, alarm.config.active, state.into()));
            }
        }
    }

    fn compute_points(&self, scan: &mut Scan<'_>) {
        let (points, state) = (self.config.points, &scan.next.state);
        let cause = HoldCause::of(state.get(self.cause)).map_or(0.0, HoldCause::code);
        let mut values = vec![
            (points.number, state.get(self.number) as f64),
            (points.state, state.get(self.state).value()),
            (points.cause, cause),
        ];
        values.extend(self.steps.iter().map(|(&point, &cell)| (point, state.get(cell).value())));
        for phase in &self.phases {
            values.push((phase.config.state, state.get(phase.state).value()));
            values.extend(
                [Role::Input, Role::Output].into_iter().flat_map(|it| phase.values(state, it)),
            );
            values.extend(phase.answers(state));
        }
        values.into_iter().for_each(|(id, value)| scan.set(self.shown[&id], Some(value as f32)));
    }
}

impl Parameter {
    fn new(layout: &mut Layout<'_>, point: PointId) -> Self {
        let (next, initial) = (layout.slot(point), layout.line.catalog.initial(point));
        layout.named(&("parameter", point));
        Self { next, is_given: layout.cell(), given: layout.cell(), initial }
    }

    fn value(self, scan: &Scan<'_>) -> f64 {
        if scan.get(self.is_given) { scan.get(self.given) } else { self.initial }
    }
}

impl WatchedAlarm {
    fn new(layout: &mut Layout<'_>, config: &baton_model::Alarm) -> Self {
        let points = [config.active, config.acknowledged, config.shelve];
        let slots = points.map(|point| (point, layout.slot(point)));
        layout.named(&("alarm in a batch", config.active));
        Self { config: config.clone(), slots, entered: layout.cell() }
    }

    fn state(&self, scan: &Scan<'_>) -> AlarmState {
        let slot = |point| self.slots.iter().find(|it| it.0 == point);
        AlarmState::of(&self.config, |point| slot(point).map_or(0.0, |it| scan.setting(it.1)))
    }

    fn word(state: u8) -> u64 {
        (state ^ AlarmState::Normal as u8).into()
    }
}

/// Those that a unit's batches compute.
pub(crate) fn computed_points(unit: &BatchUnit) -> impl Iterator<Item = PointId> {
    let steps = unit.recipes.iter().flat_map(|it| &it.steps).map(|it| it.state);
    let phases = unit.phases.iter().flat_map(|phase| {
        let prompts = phase.prompts.iter().map(|it| it.point);
        phase.points.iter().map(|it| it.1).chain(prompts).chain([phase.state])
    });
    steps.chain(phases).chain([unit.points.number, unit.points.state, unit.points.cause])
}
