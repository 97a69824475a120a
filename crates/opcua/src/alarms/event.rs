//! An alarm's state, and the fields of the events that tell of it (part 9).

use std::hash::{DefaultHasher, Hash, Hasher};

use baton_model::Priority;
use opcua::crypto::random;
use opcua::nodes::EventField;
use opcua::types::{
    AttributeId, ByteString, DateTime, LocalizedText, NodeId, NumericRange, ObjectTypeId,
    QualifiedName, StatusCode, Variant,
};

use crate::tree::{self, NAMESPACE};

/// What follows an alarm's tag in its node id.
const CONDITION_SUFFIX: &str = "/Condition";
/// An alarm's type, and those that it is derived from.
pub const ALARM_TYPES: [ObjectTypeId; 4] = [
    ObjectTypeId::AlarmConditionType,
    ObjectTypeId::AcknowledgeableConditionType,
    ObjectTypeId::ConditionType,
    ObjectTypeId::BaseEventType,
];

/// One alarm, as it stands.
#[derive(Clone, Debug)]
pub struct Condition {
    pub name: String,
    pub text: String,
    pub priority: Priority,
    /// The point that a process alarm watches. A system alarm has none.
    pub watched: Option<String>,
    pub state: State,
    /// New with each state. A process alarm's is the same at every copy.
    pub edition: u64,
    pub since: DateTime,
    pub quality: StatusCode,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub is_active: bool,
    pub is_unacknowledged: bool,
    pub is_shelved: bool,
    pub is_suppressed: bool,
}

/// News of an alarm, or a mark in the stream of such news.
pub struct Event {
    id: ByteString,
    kind: NodeId,
    time: DateTime,
    received: DateTime,
    line: String,
    pub condition: Option<Condition>,
}

impl Condition {
    /// Whether it belongs in a list of alarms.
    pub fn is_retained(&self) -> bool {
        self.state != State::default()
    }

    /// It is new whenever there is news.
    pub fn event_id(&self) -> ByteString {
        let rest = hash((&self.text, self.priority as u8, self.quality.bits()));
        [self.edition, rest].map(u64::to_be_bytes).concat().into()
    }

    /// Whether this is the id of an event about the present state, whatever its text and quality were.
    pub fn is_told_by(&self, event_id: &ByteString) -> bool {
        event_id.as_ref().starts_with(&self.edition.to_be_bytes())
    }

    /// The tag in a `ConditionId`.
    pub fn name_in(id: &NodeId) -> Option<&str> {
        tree::text_of(id)?.strip_suffix(CONDITION_SUFFIX)
    }

    fn field(&self, path: &[&str]) -> Option<Variant> {
        let State { is_active, is_unacknowledged, is_shelved, is_suppressed } = self.state;
        let two_state = |is: bool, yes: &str, no: &str| match path[1..] {
            [] => Some(text(if is { yes } else { no })),
            ["Id"] => Some(is.into()),
            _ => None,
        };
        let (class, class_name) = match self.watched {
            Some(_) => (ObjectTypeId::ProcessConditionClassType, "Process"),
            None => (ObjectTypeId::SystemConditionClassType, "System"),
        };
        Some(match *path {
            [] => NodeId::new(NAMESPACE, format!("{}{CONDITION_SUFFIX}", self.name)).into(),
            ["ConditionName"] => self.name.as_str().into(),
            ["ConditionClassId"] => NodeId::from(class).into(),
            ["ConditionClassName"] => text(class_name),
            ["Message"] => text(&self.text),
            ["Severity" | "LastSeverity"] => severity(self.priority).into(),
            ["SourceName"] => self.watched.as_deref()?.into(),
            ["SourceNode" | "InputNode"] => NodeId::new(NAMESPACE, self.watched.clone()?).into(),
            ["BranchId"] => NodeId::null().into(),
            ["Retain"] => self.is_retained().into(),
            ["Quality"] => self.quality.into(),
            ["Comment"] => text(""),
            ["ClientUserId"] => "".into(),
            ["SuppressedOrShelved"] => (is_suppressed || is_shelved).into(),
            ["ShelvingState", "CurrentState"] => {
                text(if is_shelved { "TimedShelved" } else { "Unshelved" })
            }
            ["EnabledState", ..] => two_state(true, "Enabled", "Disabled")?,
            ["ActiveState", ..] => two_state(is_active, "Active", "Inactive")?,
            ["AckedState", ..] => two_state(!is_unacknowledged, "Acknowledged", "Unacknowledged")?,
            ["SuppressedState", ..] => two_state(is_suppressed, "Suppressed", "Unsuppressed")?,
            _ => return None,
        })
    }
}

impl Event {
    pub fn about(line: &str, condition: Condition) -> Self {
        let (id, time, condition) = (condition.event_id(), condition.since, Some(condition));
        Self { id, time, condition, ..Self::mark(line, ALARM_TYPES[0]) }
    }

    pub fn mark(line: &str, kind: ObjectTypeId) -> Self {
        let (id, now) = (random::byte_string(16), DateTime::now());
        Self { id, kind: kind.into(), time: now, received: now, line: line.into(), condition: None }
    }

    /// Empty if it has no such field. The empty path gives the `ConditionId`.
    pub fn field(&self, path: &[QualifiedName]) -> Variant {
        let path: Vec<_> = path.iter().map(|step| step.name.as_ref()).collect();
        let its_own = self.condition.as_ref().and_then(|condition| condition.field(&path));
        its_own.unwrap_or_else(|| match path[..] {
            ["EventId"] => self.id.clone().into(),
            ["EventType"] => self.kind.clone().into(),
            ["Time"] => self.time.into(),
            ["ReceiveTime"] => self.received.into(),
            ["SourceNode"] => tree::line_id().into(),
            ["SourceName"] => self.line.as_str().into(),
            ["Message"] => text(""),
            ["Severity"] => 1_u16.into(),
            _ => Variant::Empty,
        })
    }
}

impl EventField for Event {
    fn get_value(&self, _: AttributeId, _: &NumericRange, path: &[QualifiedName]) -> Variant {
        self.field(path)
    }
}

impl opcua::nodes::Event for Event {
    fn get_field(
        &self,
        _: &NodeId,
        _: AttributeId,
        _: &NumericRange,
        path: &[QualifiedName],
    ) -> Variant {
        self.field(path)
    }

    fn time(&self) -> &DateTime {
        &self.time
    }

    fn event_type_id(&self) -> &NodeId {
        &self.kind
    }
}

/// The middle of the bands that part 5 calls low, medium and high.
fn severity(priority: Priority) -> u16 {
    match priority {
        Priority::Low => 100,
        Priority::Medium => 500,
        Priority::High => 900,
    }
}

/// Copies that run the same build agree on it.
pub fn hash(what: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    what.hash(&mut hasher);
    hasher.finish()
}

fn text(words: &str) -> Variant {
    LocalizedText::from(words).into()
}
