//! Forces and bypasses, as they are saved.
//!
//! Each section has a few slots, and each slot is a few written points that no catalog lists. So a force
//! is saved, ordered and brought to control as any setting is, and control can reply that it has ended.
//!
//! Its end is a time on the clock of the gateway's present life, and means nothing in any other life. So
//! nobody has to count down, and nothing that is lost or restored can make a force last longer.

use std::time::Duration;

use strum::FromRepr;

use crate::labels::NO_STATES;
use crate::{
    ActuatorKey, Condition, GatewayId, Issued, Line, Point, PointId, PointKind, Stamp, fingerprint,
};

const PHASE_BITS: u32 = 4;
const KIND_BITS: u32 = 2;
/// With those two, this is a whole number that a point holds exactly.
const ID_BITS: u32 = 46;

/// Something that control is to take as given, for a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Force {
    /// What it is put on.
    pub subject: Subject,
    /// How far it has come.
    pub phase: ForcePhase,
    /// A sensor's reading, or an actuator's position. A bypass has no use for it.
    pub value: f64,
    /// When it ends, on the clock of each gateway of a pair. One that has no partner has the same twice.
    pub until: [Issued; 2],
}

/// What can be forced, in terms that hold from one revision to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// A sensor.
    Input(PointId),
    /// An actuator.
    Output(ActuatorKey),
    /// An interlock or a permissive, by a digest of its block's tag and all that it tests.
    Interlock(u64),
}

/// A client writes the first and the third of these, and control replies with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
pub enum ForcePhase {
    /// Control has yet to say that it has taken it.
    Asked = 1,
    /// It has.
    Standing = 2,
    /// An engineer has ended it.
    Released = 3,
    /// Its time ran out.
    Expired = 4,
    /// Its gateway has restarted, and cannot tell how much time is left.
    Restarted = 5,
    /// An interlock, a permissive or a trip needed the actuator.
    Interlocked = 6,
    /// The safe state or the device itself has moved the actuator.
    Upset = 7,
    /// A revision has removed its actuator, or changed its interlock.
    Revised = 8,
}

/// The points of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForceSlot(u32);

/// A condition that can be bypassed.
#[derive(Clone, Debug)]
pub struct Interlock<'a> {
    /// Such as `P101.INTERLOCK2`, for the second in that block's list.
    pub name: String,
    /// The tag of its motor, loop or actuator.
    pub block: &'a str,
    /// What it tests.
    pub condition: &'a Condition,
    /// The section that runs it.
    pub gateway: GatewayId,
}

impl Force {
    /// The most that can stand at once behind one gateway.
    pub const MOST: u32 = 16;
    /// The shortest that one can be made for.
    pub const SHORTEST: Duration = Duration::from_secs(1);
    /// And the longest, so that someone has to look at it again each day.
    pub const LONGEST: Duration = Duration::from_secs(24 * 3_600);

    /// From the values of [`ForceSlot::words`], unless the slot is blank. Any values are harmless.
    pub fn of_words([first, value, one, other]: [f64; 4]) -> Option<Self> {
        let first = first as u64;
        let phase = ForcePhase::from_repr((first % (1 << PHASE_BITS)) as usize)?;
        let id = first >> (PHASE_BITS + KIND_BITS);
        let subject = match (first >> PHASE_BITS) % (1 << KIND_BITS) {
            0 => Subject::Input(PointId(id as u32)),
            1 => Subject::Output(ActuatorKey(id as u16)),
            _ => Subject::Interlock(id),
        };
        Some(Self { subject, phase, value, until: [one, other].map(Issued::of_value) })
    }

    /// As it is saved. A change of phase changes only the first.
    pub fn to_words(self) -> [f64; 4] {
        let (kind, id) = match self.subject {
            Subject::Input(point) => (0, point.0.into()),
            Subject::Output(key) => (1, key.0.into()),
            Subject::Interlock(id) => (2, id),
        };
        let first = (id << KIND_BITS | kind) << PHASE_BITS | self.phase as u64;
        [first as f64, self.value, self.until[0].to_value(), self.until[1].to_value()]
    }

    /// Whether nobody has ended it yet. Its time may have run out all the same.
    pub fn is_open(&self) -> bool {
        matches!(self.phase, ForcePhase::Asked | ForcePhase::Standing)
    }

    /// How long it has left at `stamp`, unless that is from a life that it does not know.
    pub fn left_at(&self, stamp: Stamp) -> Option<Duration> {
        self.until.iter().find_map(|until| until.ahead_of(stamp))
    }
}

impl Subject {
    /// That of one of the conditions of the block with this tag.
    pub fn interlock(block: &str, condition: &Condition) -> Self {
        Self::Interlock(fingerprint(&(block, condition)) >> (u64::BITS - ID_BITS))
    }
}

impl ForceSlot {
    const POINTS: u32 = 6;
    /// They take the last of the written points' ids.
    pub(crate) const FIRST_ID: u32 =
        PointKind::IDS - GatewayId::SLOTS as u32 * Force::MOST * Self::POINTS;
    /// What a catalog says of any of them.
    pub(crate) const POINT: Point<'static> = Point {
        name: "FORCE",
        kind: PointKind::Written,
        unit: "",
        min: f64::MIN,
        max: f64::MAX,
        initial: 0.0,
        description: "",
        states: &NO_STATES,
    };

    /// A section's slots.
    pub fn all_of(section: GatewayId) -> impl Iterator<Item = Self> + Clone {
        (0..Force::MOST).map(move |at| Self(u32::from(section.0) * Force::MOST + at))
    }

    /// The points of every slot of every section.
    pub fn all_points() -> impl Iterator<Item = PointId> {
        (Self::FIRST_ID..PointKind::IDS).map(PointId)
    }

    /// Whether a point is one of those.
    pub fn has(point: PointId) -> bool {
        (Self::FIRST_ID..PointKind::IDS).contains(&point.0)
    }

    /// Those that hold its [`Force`].
    pub fn words(self) -> [PointId; 4] {
        [0, 1, 2, 3].map(|at| self.point(at))
    }

    /// Those that control has no use for: a digest of who made it, and its end in Unix time.
    pub fn notes(self) -> [PointId; 2] {
        [4, 5].map(|at| self.point(at))
    }

    fn point(self, at: u32) -> PointId {
        PointId(Self::FIRST_ID + self.0 * Self::POINTS + at)
    }
}

impl Interlock<'_> {
    /// What a bypass of it is put on.
    pub fn subject(&self) -> Subject {
        Subject::interlock(self.block, self.condition)
    }
}

impl Line {
    /// Every condition that can be bypassed. Those on which a loop tracks are its interlocks.
    pub fn interlocks(&self) -> impl Iterator<Item = Interlock<'_>> {
        let motors = self.motors.iter().flat_map(|it| {
            let gateway = self.actuators[it.actuator.index()].gateway;
            [("INTERLOCK", &it.interlocks), ("PERMISSIVE", &it.permissives)]
                .map(|(word, conditions)| (&it.name, word, conditions, gateway))
        });
        let loops = self.loops.iter();
        let loops = loops.filter_map(|it| {
            Some((&it.name, "INTERLOCK", &it.tracking.as_ref()?.when, it.gateway))
        });
        let actuators =
            self.actuators.iter().map(|it| (&it.name, "INTERLOCK", &it.interlocks, it.gateway));
        motors.chain(loops).chain(actuators).flat_map(|(block, word, conditions, gateway)| {
            conditions.iter().zip(1..).map(move |(condition, number)| Interlock {
                name: format!("{block}.{word}{number}"),
                block,
                condition,
                gateway,
            })
        })
    }
}
