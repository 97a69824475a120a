//! Forces and bypasses: what control is to take as given, for a stated time.
//!
//! The log keeps one table of them. Each is an order: control takes it only within the deadline of orders, and then
//! keeps it and its end in the section's state. So nothing that is lost, restored or late can begin one again.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fingerprint::fingerprint;
use crate::{ActuatorId, Condition, GatewayId, Issued, Line, PointId, PointKind, Target};

/// The line's table.
pub type Forces = Arc<[Force]>;

/// One force or bypass. Disks hold these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Force {
    /// Tells it from the others, and from earlier ones of its subject.
    pub id: u32,
    /// The section that carries it out.
    pub gateway: GatewayId,
    /// The name of what it is put on, as it was when it was given. See [`Line::subject_of`].
    pub subject: String,
    /// What control knows that by.
    pub key: ForceKey,
    /// A sensor's reading, or an actuator's position. A bypass has no use for it.
    pub value: f32,
    /// What its copy had last heard of its gateway's clock.
    pub issued: Issued,
    /// How long after that it was given.
    pub unheard_ms: u32,
    /// For how long from then.
    pub span_ms: u32,
    /// The name of the token that gave it.
    pub who: String,
    /// When that was, since 1970. It is for people, and decides nothing.
    pub unix_ms: u64,
    /// How far it has come.
    pub phase: ForcePhase,
}

/// A digest of a subject, which is the same in every revision that leaves the subject as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForceKey(pub u64);

/// A client gives a force the first of these, and control the others. It never goes back.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Serialize, Deserialize, strum::FromRepr,
)]
pub enum ForcePhase {
    /// Control has yet to say that it has taken it.
    Asked,
    /// It has.
    Standing,
    /// Its time ran out.
    Expired,
    /// It reached control after the deadline of orders.
    Late,
    /// Its gateway has restarted, control has lost its memory, or a survivor has driven.
    Forgotten,
    /// An interlock, a permissive, a trip, a lock-out or a stop needed the actuator.
    Overruled,
    /// The safe state or the device has moved the actuator, or that was out of reach.
    Upset,
    /// A revision has removed or changed its subject.
    Revised,
}

/// Something that can be forced or bypassed.
#[derive(Clone, Debug)]
pub struct Forceable<'a> {
    /// What it is.
    pub kind: ForceKind<'a>,
    /// The section that runs it.
    pub gateway: GatewayId,
    /// What control knows it by.
    pub key: ForceKey,
    /// The [readable](Line::readable) ids that show what it, or its block, is doing.
    pub shown_by: Vec<PointId>,
}

/// The kinds of subject.
#[derive(Clone, Copy, Debug)]
pub enum ForceKind<'a> {
    /// A sensor that control reads.
    Sensor(PointId),
    /// An actuator.
    Actuator(ActuatorId),
    /// An interlock, a permissive, or a condition on which a loop tracks.
    Interlock(&'a Condition),
}

/// One block's list of conditions.
struct Guards<'a> {
    block: &'a str,
    word: &'static str,
    conditions: &'a [Condition],
    gateway: GatewayId,
    shown_by: Option<PointId>,
}

impl Force {
    /// The most that can stand at once behind one gateway.
    pub const MOST_IN_A_SECTION: usize = 16;
    /// And on one line.
    pub const MOST: usize = 64;
    /// The shortest that one can be given for.
    pub const SHORTEST: Duration = Duration::from_secs(1);
    /// And the longest, so that someone has to look at it again each day.
    pub const LONGEST: Duration = Duration::from_secs(24 * 3_600);
}

impl ForcePhase {
    /// Whether the force has yet to end.
    pub fn is_open(self) -> bool {
        self <= Self::Standing
    }
}

impl ForceKey {
    /// That of the sensor with this tag.
    pub fn of_sensor(tag: &str) -> Self {
        Self(fingerprint(&(0_u8, tag)))
    }

    /// That of the actuator with this tag.
    pub fn of_actuator(tag: &str) -> Self {
        Self(fingerprint(&(1_u8, tag)))
    }

    /// That of one of the conditions of the block with this tag.
    pub fn of_interlock(block: &str, condition: &Condition) -> Self {
        Self(fingerprint(&(2_u8, block, &condition.text)))
    }
}

impl Line {
    /// What this name stands for, if it can be forced or bypassed.
    pub fn forceable(&self, name: &str) -> Option<Forceable<'_>> {
        (self.forceable_sensor(name))
            .or_else(|| self.forceable_actuator(name))
            .or_else(|| self.bypassable(name))
    }

    /// What a force is on in this revision, and its name. An interlock's changes with its place in its list.
    pub fn subject_of(&self, force: &Force) -> Option<(String, Forceable<'_>)> {
        let found = |name: String| {
            let subject = self.forceable(&name)?;
            ((subject.gateway, subject.key) == (force.gateway, force.key))
                .then_some((name, subject))
        };
        found(force.subject.clone()).or_else(|| {
            let block = force.subject.rsplit_once('.')?.0;
            self.interlocks().map(|it| it.0).filter(|it| it.starts_with(block)).find_map(found)
        })
    }

    /// Every condition that can be bypassed, with its name: `P101.INTERLOCK2` is the second in that block's list.
    pub fn interlocks(&self) -> impl Iterator<Item = (String, &Condition)> {
        self.guards().flat_map(|Guards { block, word, conditions, .. }| {
            (1..).map(move |number| format!("{block}.{word}{number}")).zip(conditions)
        })
    }

    fn forceable_sensor(&self, name: &str) -> Option<Forceable<'_>> {
        let id = self.catalog.find(name)?;
        let PointKind::Measured(gateway) = self.catalog.kind(id) else { return None };
        self.gateways[gateway.index()].inputs.binary_search(&id).ok()?;
        let key = ForceKey::of_sensor(name);
        Some(Forceable { kind: ForceKind::Sensor(id), gateway, key, shown_by: vec![id] })
    }

    fn forceable_actuator(&self, name: &str) -> Option<Forceable<'_>> {
        let id = self.actuator_named(name)?;
        let loops = self.loops.iter().filter(|it| {
            matches!(&it.target, Target::Legs(legs) if legs.iter().any(|leg| leg.actuator == id))
        });
        let motors = self.motors.iter().filter(|it| it.actuator == id).map(|it| it.state);
        let positions = self.programs.iter().flat_map(|it| &it.positions);
        let positions = positions.filter(|it| it.0 == id).map(|it| it.1);
        let points = loops.map(|it| it.points.output).chain(motors).chain(positions);
        Some(Forceable {
            kind: ForceKind::Actuator(id),
            gateway: self.actuators[id.index()].gateway,
            key: ForceKey::of_actuator(name),
            shown_by: points.chain([self.id_to_read(id)]).collect(),
        })
    }

    fn bypassable(&self, name: &str) -> Option<Forceable<'_>> {
        let (tag, rest) = name.rsplit_once('.')?;
        self.guards().filter(|it| it.block == tag).find_map(|it| {
            let mut numbered = (1..).zip(it.conditions);
            let (_, condition) =
                numbered.find(|(number, _)| rest == format!("{}{number}", it.word))?;
            Some(Forceable {
                kind: ForceKind::Interlock(condition),
                gateway: it.gateway,
                key: ForceKey::of_interlock(tag, condition),
                shown_by: it.shown_by.into_iter().collect(),
            })
        })
    }

    fn guards(&self) -> impl Iterator<Item = Guards<'_>> {
        let word = "INTERLOCK";
        let motors = self.motors.iter().flat_map(move |it| {
            let (gateway, shown_by) = (self.actuators[it.actuator.index()].gateway, Some(it.state));
            [(word, &it.interlocks), ("PERMISSIVE", &it.permissives)].map(|(word, conditions)| {
                Guards { block: &it.name, word, conditions, gateway, shown_by }
            })
        });
        let loops = self.loops.iter().filter_map(move |it| {
            let (conditions, shown_by) = (&it.tracking.as_ref()?.when, Some(it.points.actual_mode));
            Some(Guards { block: &it.name, word, conditions, gateway: it.gateway, shown_by })
        });
        let stations = self.actuators.iter().map(move |it| Guards {
            block: &it.name,
            word,
            conditions: &it.interlocks,
            gateway: it.gateway,
            shown_by: None,
        });
        motors.chain(loops).chain(stations)
    }
}
