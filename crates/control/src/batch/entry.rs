//! One line of a batch's record, and how it lies in points.

use baton_model::{BatchState, PointId, RecordRing};

/// What a line says. It names things by their points, whose ids and names outlast every revision.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    /// What happened.
    pub kind: Kind,
    /// The `.STATE` of the step in which it did, or else [`Entry::NOTHING`].
    pub step: PointId,
    /// What it happened to.
    pub subject: PointId,
    /// See [`Kind`].
    pub value: f64,
}

/// What can happen. Their numbers are saved, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
pub enum Kind {
    /// A batch began. The subject is its recipe's `.START`, and the value its number.
    Begun = 1,
    /// The subject is a parameter of the recipe.
    Parameter,
    /// From here on it ran under the revision of this number.
    Revision,
    /// The batch entered this state. In the place of a step is its number.
    State,
    /// It is to be held, for this [cause](baton_model::HoldCause). The subject is the phase that gave it, if one did.
    Cause,
    /// A step entered this state. The subject is its phase's `.STATE`.
    Step,
    /// The subject is an input of a step's phase.
    Input,
    /// The subject is an output of it.
    Output,
    /// A step asked the question whose point is the subject. With none, it withdrew its last.
    Asked,
    /// An operator answered it.
    Answered,
    /// An operator's order was taken. The subject is its point.
    Order,
    /// Part of the name of whoever gave the answer or the order above.
    By,
    /// An alarm entered this state. The subject is its `.ACTIVE`.
    Alarm,
    /// The batch has so many lines that it gets no more alarms, and no more reports on request.
    Full,
}

/// An entry in its place in the record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Numbered {
    /// Counted from 1, over all of a unit's batches.
    pub line: u64,
    /// Since 1970, by the clock of the holder that first saved it, if that knew.
    pub unix_ms: Option<u64>,
    /// What it says.
    pub entry: Entry,
}

/// Written and computed points have ids of at most so many bits.
const ID_BITS: u32 = 24;
const _: () = assert!(2 * baton_model::PointKind::IDS <= 1 << ID_BITS);

impl Entry {
    /// In the place of a step or a subject.
    pub const NOTHING: PointId = PointId(0);

    pub(super) fn new(kind: Kind, subject: PointId, value: f64) -> Self {
        let value = if value.abs() < RecordRing::LARGEST { value } else { RecordRing::LARGEST };
        Self { kind, step: Self::NOTHING, subject, value }
    }

    /// Its value, unless that was no number. A point cannot hold one, so it is saved as the largest.
    pub fn number(self) -> Option<f64> {
        Some(self.value).filter(|&it| it < RecordRing::LARGEST)
    }

    /// The state that a line of [`Kind::State`] or [`Kind::Step`] gives.
    pub fn state(self) -> BatchState {
        BatchState::of(self.value)
    }

    /// All but the value, in 53 bits.
    pub(super) fn what(self) -> u64 {
        let id = |PointId(id)| u64::from(id % (1 << ID_BITS));
        ((self.kind as u64) << ID_BITS | id(self.step)) << ID_BITS | id(self.subject)
    }

    pub(super) fn of(what: u64, value: f64) -> Option<Self> {
        let id = |bits: u64| PointId((bits % (1 << ID_BITS)) as u32);
        let kind = Kind::from_repr((what >> (2 * ID_BITS)) as usize)?;
        Some(Self { step: id(what >> ID_BITS), ..Self::new(kind, id(what), value) })
    }
}

impl Numbered {
    pub(super) fn encode(self) -> [f64; 4] {
        let Self { line, unix_ms, entry } = self;
        [line as f64, unix_ms.unwrap_or(0) as f64, entry.what() as f64, entry.value]
    }

    /// The line of this number, unless the ring has none or another in its place.
    pub(super) fn read(
        ring: RecordRing,
        line: u64,
        setting: impl Fn(PointId) -> f64,
    ) -> Option<Self> {
        let [number, time, what, value] = ring.slot(line).map(setting);
        let entry = Entry::of(what as u64, value).filter(|_| number == line as f64)?;
        Some(Self { line, unix_ms: (time > 0.0).then_some(time as u64), entry })
    }
}

/// The batches in a unit's record, newest first, each with its lines in order. The last may lack its first lines.
pub fn batches(
    ring: RecordRing,
    setting: impl Fn(PointId) -> f64,
) -> impl Iterator<Item = Vec<Numbered>> {
    let newest_first = (1..=setting(ring.lines) as u64).rev();
    let mut lines = newest_first.map_while(move |it| Numbered::read(ring, it, &setting)).fuse();
    std::iter::from_fn(move || {
        let mut batch = Vec::new();
        for line in lines.by_ref() {
            batch.push(line);
            if line.entry.kind == Kind::Begun {
                break;
            }
        }
        batch.reverse();
        (!batch.is_empty()).then_some(batch)
    })
}
