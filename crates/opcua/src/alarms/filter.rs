//! The where clause of an event filter (part 4, 7.7).
//!
//! The library's own finds no two node ids or strings equal, and recurses as deep as it is told to.

use std::cmp::Ordering;

use opcua::types::{
    ContentFilterElement, FilterOperator, Operand as Given, QualifiedName, StatusCode, Variant,
};

use super::event::{ALARM_TYPES, Event};

/// An element counts each time that another names it, so a loop runs out of them.
pub const MOST_ELEMENTS: usize = 64;
/// Clients list every subtype of the event type that they want, and there are over a hundred.
const MOST_OPERANDS: usize = 256;

/// The default lets everything through.
#[derive(Default)]
pub struct Filter(Option<Operand>);

enum Operand {
    Element(FilterOperator, Vec<Operand>),
    Literal(Variant),
    Field(Vec<QualifiedName>),
}

impl Filter {
    pub fn new(elements: &[ContentFilterElement]) -> Result<Self, StatusCode> {
        let mut left = MOST_ELEMENTS;
        let root = (!elements.is_empty()).then(|| Operand::element(elements, 0, &mut left));
        root.transpose().map(Self)
    }

    pub fn passes(&self, event: &Event) -> bool {
        self.0.as_ref().is_none_or(|root| root.truth(event) == Some(true))
    }
}

impl Operand {
    fn element(
        all: &[ContentFilterElement],
        at: u32,
        left: &mut usize,
    ) -> Result<Self, StatusCode> {
        use FilterOperator::*;
        *left = left.checked_sub(1).ok_or(StatusCode::BadFilterElementInvalid)?;
        let element = all.get(at as usize).ok_or(StatusCode::BadFilterElementInvalid)?;
        let given = element.filter_operands.as_deref().unwrap_or_default();
        let counts = match element.filter_operator {
            IsNull | Not | OfType => 1..=1,
            Equals | GreaterThan | GreaterThanOrEqual | LessThan | LessThanOrEqual => 2..=2,
            And | Or => 2..=2,
            Between => 3..=3,
            InList => 2..=MOST_OPERANDS,
            _ => return Err(StatusCode::BadFilterOperatorUnsupported),
        };
        if !counts.contains(&given.len()) {
            return Err(StatusCode::BadFilterOperandCountMismatch);
        }
        let operands = given.iter().map(|operand| match Given::try_from(operand.clone()) {
            Ok(Given::ElementOperand(it)) => Self::element(all, it.index, left),
            Ok(Given::LiteralOperand(it)) if !it.value.is_array() => Ok(Self::Literal(it.value)),
            Ok(Given::SimpleAttributeOperand(it)) => {
                Ok(Self::Field(it.browse_path.unwrap_or_default()))
            }
            _ => Err(StatusCode::BadFilterOperandInvalid),
        });
        Ok(Self::Element(element.filter_operator, operands.collect::<Result<_, _>>()?))
    }

    fn value(&self, event: &Event) -> Variant {
        match self {
            Self::Literal(value) => value.clone(),
            Self::Field(path) => event.field(path),
            Self::Element(operator, operands) => {
                apply(*operator, operands, event).map_or(Variant::Empty, Variant::from)
            }
        }
    }

    /// The standard's logic has a third value, for a field that the event lacks.
    fn truth(&self, event: &Event) -> Option<bool> {
        match self.value(event) {
            Variant::Boolean(truth) => Some(truth),
            _ => None,
        }
    }
}

fn apply(operator: FilterOperator, operands: &[Operand], event: &Event) -> Option<bool> {
    use FilterOperator::*;
    let truths = || operands.iter().map(|operand| operand.truth(event)).collect::<Vec<_>>();
    let unless_any_is = |decisive: bool| match truths() {
        truths if truths.contains(&Some(decisive)) => Some(decisive),
        truths => (!truths.contains(&None)).then_some(!decisive),
    };
    match operator {
        And => return unless_any_is(false),
        Or => return unless_any_is(true),
        Not => return truths()[0].map(|truth| !truth),
        _ => {}
    }
    let first = operands[0].value(event);
    let is = |at: usize, wanted: fn(Ordering) -> bool| {
        compare(&first, &operands[at].value(event)).is_some_and(wanted)
    };
    Some(match operator {
        IsNull => first.is_empty(),
        _ if first.is_empty() => return None,
        OfType => matches!(&first, Variant::NodeId(id) if ALARM_TYPES.iter().any(|it| **id == *it)),
        GreaterThan => is(1, Ordering::is_gt),
        GreaterThanOrEqual => is(1, Ordering::is_ge),
        LessThan => is(1, Ordering::is_lt),
        LessThanOrEqual => is(1, Ordering::is_le),
        Between => is(1, Ordering::is_ge) && is(2, Ordering::is_le),
        _ => (1..operands.len()).any(|at| is(at, Ordering::is_eq)),
    })
}

fn compare(left: &Variant, right: &Variant) -> Option<Ordering> {
    match (left, right) {
        (Variant::DateTime(left), Variant::DateTime(right)) => left.partial_cmp(right),
        _ if left.is_numeric() && right.is_numeric() => left.as_f64().partial_cmp(&right.as_f64()),
        _ => (left == right).then_some(Ordering::Equal),
    }
}
