//! All that is read of a node and never changes.

use baton_api::{Kind, Role};
use baton_model::PointId;
use opcua::server::address_space::{AccessLevel, EventNotifier};
use opcua::types::{
    AttributeId, DataTypeId, EnumValueType, ExtensionObject, LocalizedText, NodeClass, NodeId,
    Range, Variant,
};

use crate::tree::{Node, Tree};
use crate::{TICK, units};

const SCALAR: i32 = -1;
const ONE_DIMENSION: i32 = 1;

/// The attribute as a user with `role` sees it, if the node has it. A point's value is not one.
pub fn of(tree: &Tree, role: Option<Role>, node: Node, attribute: AttributeId) -> Option<Variant> {
    let is_written = |point| tree.adapter.catalog.point(point).kind == Kind::Written;
    let may_write = |point| is_written(point) && role >= tree.adapter.catalog.point(point).role;
    Some(match attribute {
        AttributeId::NodeId => tree.id(node).into(),
        AttributeId::NodeClass => (node.class() as i32).into(),
        AttributeId::BrowseName => tree.describe(node).browse_name.into(),
        AttributeId::DisplayName => tree.describe(node).display_name.into(),
        AttributeId::Description => LocalizedText::from(description(tree, node)).into(),
        AttributeId::WriteMask | AttributeId::UserWriteMask => 0_u32.into(),
        AttributeId::EventNotifier if node.class() == NodeClass::Object => {
            EventNotifier::SUBSCRIBE_TO_EVENTS.bits().into()
        }
        _ if node.class() != NodeClass::Variable => return None,
        AttributeId::Value => property(tree, node)?,
        AttributeId::DataType => NodeId::from(data_type(node)).into(),
        AttributeId::ValueRank if matches!(node, Node::States(_)) => ONE_DIMENSION.into(),
        AttributeId::ValueRank => SCALAR.into(),
        AttributeId::ArrayDimensions => Variant::Empty,
        AttributeId::AccessLevel => access_level(tree, node, is_written).into(),
        AttributeId::UserAccessLevel => {
            role.map_or(0, |_| access_level(tree, node, may_write)).into()
        }
        AttributeId::MinimumSamplingInterval => (TICK.as_millis() as f64).into(),
        AttributeId::Historizing => has_history(tree, node).into(),
        _ => return None,
    })
}

fn description(tree: &Tree, node: Node) -> &str {
    let Node::Point(point) = node else { return "" };
    let point = tree.adapter.catalog.point(point);
    match point.kind {
        _ if !point.description.is_empty() => &point.description,
        Kind::Written => "written",
        Kind::Computed => "computed",
        Kind::Measured => "measured",
    }
}

fn property(tree: &Tree, node: Node) -> Option<Variant> {
    let catalog = &tree.adapter.catalog;
    match node {
        Node::Range(point) => {
            let (low, high) = (catalog.point(point).min, catalog.point(point).max);
            Some(ExtensionObject::from_message(Range { low, high }).into())
        }
        Node::Units(point) => Some(
            ExtensionObject::from_message(units::information(&catalog.point(point).unit)).into(),
        ),
        Node::States(point) => {
            let states = catalog.point(point).states.iter().map(|(&value, name)| EnumValueType {
                value: value.into(),
                display_name: name.as_str().into(),
                ..EnumValueType::default()
            });
            Some(states.map(ExtensionObject::from_message).collect::<Vec<_>>().into())
        }
        _ => None,
    }
}

fn data_type(node: Node) -> DataTypeId {
    match node {
        Node::Range(_) => DataTypeId::Range,
        Node::Units(_) => DataTypeId::EUInformation,
        Node::States(_) => DataTypeId::EnumValueType,
        Node::Text(_) => DataTypeId::LocalizedText,
        _ => DataTypeId::Double,
    }
}

fn has_history(tree: &Tree, node: Node) -> bool {
    matches!(node, Node::Point(_)) && tree.adapter.settings.history.is_some()
}

fn access_level(tree: &Tree, node: Node, is_writable: impl Fn(PointId) -> bool) -> u8 {
    let mut level = AccessLevel::CURRENT_READ;
    level.set(AccessLevel::CURRENT_WRITE, matches!(node, Node::Point(point) if is_writable(point)));
    level.set(AccessLevel::HISTORY_READ, has_history(tree, node));
    level.bits()
}
