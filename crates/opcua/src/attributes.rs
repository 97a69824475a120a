//! All that is read of a node and changes only with a revision.

use baton_adapter::Catalog;
use baton_api::{Kind, Role};
use baton_model::PointId;
use opcua::server::address_space::AccessLevel;
use opcua::types::{
    AttributeId, DataTypeId, EUInformation, EnumValueType, ExtensionObject, LocalizedText,
    NodeClass, NodeId, Range, Variant,
};

use crate::TICK;
use crate::tree::{Node, Tree};

const SCALAR: i32 = -1;
const ONE_DIMENSION: i32 = 1;
/// Units are free text here, and so have no code.
const NO_UNIT_ID: i32 = -1;

/// The attribute as a user with `role` sees it, if the node has it. A point's value is not one.
pub fn of(tree: &Tree, role: Option<Role>, node: Node, attribute: AttributeId) -> Option<Variant> {
    let is_written = |point| tree.catalog.point(point).kind == Kind::Written;
    let may_write = |point| is_written(point) && role >= tree.catalog.point(point).role;
    Some(match attribute {
        AttributeId::NodeId => tree.id(node).into(),
        AttributeId::NodeClass => (node.class() as i32).into(),
        AttributeId::BrowseName => tree.describe(node).browse_name.into(),
        AttributeId::DisplayName => tree.describe(node).display_name.into(),
        AttributeId::Description => LocalizedText::from(description(tree, node)).into(),
        AttributeId::WriteMask | AttributeId::UserWriteMask => 0_u32.into(),
        AttributeId::EventNotifier if node.class() == NodeClass::Object => 0_u8.into(),
        _ if node.class() != NodeClass::Variable => return None,
        AttributeId::Value => property(&tree.catalog, node)?,
        AttributeId::DataType => NodeId::from(data_type(node)).into(),
        AttributeId::ValueRank if matches!(node, Node::Names(_)) => ONE_DIMENSION.into(),
        AttributeId::ValueRank => SCALAR.into(),
        AttributeId::ArrayDimensions => Variant::Empty,
        AttributeId::AccessLevel => access_level(node, is_written).into(),
        AttributeId::UserAccessLevel => role.map_or(0, |_| access_level(node, may_write)).into(),
        AttributeId::MinimumSamplingInterval => (TICK.as_millis() as f64).into(),
        AttributeId::Historizing => false.into(),
        _ => return None,
    })
}

fn description(tree: &Tree, node: Node) -> &str {
    let Node::Point(point) = node else { return "" };
    let point = tree.catalog.point(point);
    match point.kind {
        _ if !point.description.is_empty() => &point.description,
        Kind::Actuator => "actuator",
        Kind::Written => "written",
        Kind::Computed => "computed",
        Kind::Measured => "measured",
    }
}

pub fn property(catalog: &Catalog, node: Node) -> Option<Variant> {
    match node {
        Node::Range(point) => {
            let (low, high) = (catalog.point(point).min, catalog.point(point).max);
            Some(ExtensionObject::from_message(Range { low, high }).into())
        }
        Node::Units(point) => Some(
            ExtensionObject::from_message(EUInformation {
                unit_id: NO_UNIT_ID,
                display_name: catalog.point(point).unit.as_str().into(),
                ..EUInformation::default()
            })
            .into(),
        ),
        Node::Names(point) => {
            let names = catalog.point(point).names().map(|(value, name)| EnumValueType {
                value: value.into(),
                display_name: name.as_str().into(),
                ..EnumValueType::default()
            });
            Some(Vec::from_iter(names.map(ExtensionObject::from_message)).into())
        }
        Node::Lot(_) | Node::Formula(_) => Some("".into()),
        _ => None,
    }
}

fn data_type(node: Node) -> DataTypeId {
    match node {
        Node::Range(_) => DataTypeId::Range,
        Node::Units(_) => DataTypeId::EUInformation,
        Node::Names(_) => DataTypeId::EnumValueType,
        Node::Lot(_) | Node::Formula(_) => DataTypeId::String,
        _ => DataTypeId::Double,
    }
}

fn access_level(node: Node, is_writable: impl Fn(PointId) -> bool) -> u8 {
    let mut level = AccessLevel::CURRENT_READ;
    level.set(AccessLevel::CURRENT_WRITE, matches!(node, Node::Point(point) | Node::Lot(point) | Node::Formula(point) if is_writable(point)));
    level.bits()
}
