//! The shape of our part of the address space. No node is stored: each is worked out from the catalog.
//!
//! ```text
//! Objects
//! └── line-01                  s=/
//!     └── R01                  s=/R01
//!         └── R01-FT101        s=R01-FT101
//!             ├── EURange      s=R01-FT101/EURange
//!             ├── EngineeringUnits
//!             ├── EnumValues   if its values have names
//!             └── ValueAsText  likewise
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_adapter::Adapter;
use baton_model::PointId;
use opcua::server::node_manager::NodeMetadata;
use opcua::types::{
    Identifier, NodeClass, NodeId, ObjectId, ObjectTypeId, QualifiedName, ReferenceTypeId,
    VariableTypeId,
};

/// The library has the two before it.
pub const NAMESPACE: u16 = 2;

/// One of our nodes, or a standard one that they refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    Objects,
    Line,
    /// By its position among the folders.
    Folder(usize),
    Point(PointId),
    Range(PointId),
    Units(PointId),
    States(PointId),
    Text(PointId),
    AlarmType,
    FolderType,
    AnalogItemType,
    DiscreteItemType,
    PropertyType,
}

#[derive(Clone, Copy)]
pub struct Reference {
    pub kind: ReferenceTypeId,
    pub is_forward: bool,
    pub target: Node,
}

pub struct Tree {
    pub adapter: Arc<Adapter>,
    /// Sorted, and so are the points in each.
    folders: Vec<(String, Vec<PointId>)>,
}

impl Tree {
    pub fn new(adapter: Arc<Adapter>) -> Self {
        let name = |id| adapter.catalog.point(id).name.as_str();
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        adapter
            .catalog
            .ids()
            .for_each(|id| folders.entry(folder_of(name(id))).or_default().push(id));
        folders.values_mut().for_each(|points| points.sort_by_cached_key(|&id| name(id)));
        let folders = folders.into_iter().map(|(name, points)| (name.into(), points)).collect();
        Self { adapter, folders }
    }

    /// The node with this id, if it is ours or is the folder in which ours hang.
    pub fn find(&self, id: &NodeId) -> Option<Node> {
        let Some(text) = text_of(id) else {
            return (*id == ObjectId::ObjectsFolder).then_some(Node::Objects);
        };
        let point = |name| self.adapter.catalog.find(name);
        let discrete = |name| point(name).filter(|&point| self.is_discrete(point));
        match text.split_once('/') {
            None => point(text).map(Node::Point),
            Some(("", "")) => Some(Node::Line),
            Some(("", folder)) => self.folder_named(folder),
            Some((name, "EURange")) => point(name).map(Node::Range),
            Some((name, "EngineeringUnits")) => point(name).map(Node::Units),
            Some((name, "EnumValues")) => discrete(name).map(Node::States),
            Some((name, "ValueAsText")) => discrete(name).map(Node::Text),
            Some(_) => None,
        }
    }

    pub fn id(&self, node: Node) -> NodeId {
        let text = match node {
            Node::Objects => return ObjectId::ObjectsFolder.into(),
            Node::AlarmType => return ObjectTypeId::AlarmConditionType.into(),
            Node::FolderType => return ObjectTypeId::FolderType.into(),
            Node::AnalogItemType => return VariableTypeId::AnalogItemType.into(),
            Node::DiscreteItemType => return VariableTypeId::MultiStateValueDiscreteType.into(),
            Node::PropertyType => return VariableTypeId::PropertyType.into(),
            Node::Line => return line_id(),
            Node::Folder(_) => format!("/{}", self.name(node).1),
            Node::Point(_) => self.name(node).1.into(),
            Node::Range(point) | Node::Units(point) | Node::States(point) | Node::Text(point) => {
                format!("{}/{}", self.name(Node::Point(point)).1, self.name(node).1)
            }
        };
        NodeId::new(NAMESPACE, text)
    }

    /// A node's browse name, and that name's namespace.
    pub fn name(&self, node: Node) -> (u16, &str) {
        match node {
            Node::Line => (NAMESPACE, &self.adapter.settings.line),
            Node::Folder(at) => (NAMESPACE, &self.folders[at].0),
            Node::Point(point) => (NAMESPACE, &self.adapter.catalog.point(point).name),
            Node::Objects => (0, "Objects"),
            Node::Range(_) => (0, "EURange"),
            Node::Units(_) => (0, "EngineeringUnits"),
            Node::States(_) => (0, "EnumValues"),
            Node::Text(_) => (0, "ValueAsText"),
            Node::DiscreteItemType => (0, "MultiStateValueDiscreteType"),
            Node::AlarmType => (0, "AlarmConditionType"),
            Node::FolderType => (0, "FolderType"),
            Node::AnalogItemType => (0, "AnalogItemType"),
            Node::PropertyType => (0, "PropertyType"),
        }
    }

    pub fn describe(&self, node: Node) -> NodeMetadata {
        let (namespace, name) = self.name(node);
        NodeMetadata {
            node_id: self.id(node).into(),
            type_definition: self
                .type_definition(node)
                .map(|of| self.id(of))
                .unwrap_or_default()
                .into(),
            browse_name: QualifiedName::new(namespace, name),
            display_name: name.into(),
            node_class: node.class(),
        }
    }

    /// The references that we know of at a node, always in the same order.
    pub fn references(&self, node: Node) -> impl Iterator<Item = Reference> + Send {
        let forward = |kind, target| Reference { kind, is_forward: true, target };
        let typed = self.type_definition(node).filter(|_| node != Node::Objects);
        let typed = typed.map(|target| forward(ReferenceTypeId::HasTypeDefinition, target));
        let parent = self.parent(node);
        let parent = parent.map(|target| Reference { kind: node.tie(), is_forward: false, target });
        let children = (0..).map_while(move |at| self.child(node, at));
        typed
            .into_iter()
            .chain(parent)
            .chain(children.map(move |child| forward(child.tie(), child)))
    }

    fn child(&self, node: Node, at: usize) -> Option<Node> {
        match node {
            Node::Objects => (at == 0).then_some(Node::Line),
            Node::Line => (at < self.folders.len()).then_some(Node::Folder(at)),
            Node::Folder(folder) => self.folders[folder].1.get(at).copied().map(Node::Point),
            Node::Point(point) => {
                let properties = [Node::Range, Node::Units, Node::States, Node::Text];
                let count = if self.is_discrete(point) { 4 } else { 2 };
                properties[..count].get(at).map(|property| property(point))
            }
            _ => None,
        }
    }

    fn parent(&self, node: Node) -> Option<Node> {
        match node {
            Node::Line => Some(Node::Objects),
            Node::Folder(_) => Some(Node::Line),
            Node::Point(_) => self.folder_named(folder_of(self.name(node).1)),
            Node::Range(point) | Node::Units(point) | Node::States(point) | Node::Text(point) => {
                Some(Node::Point(point))
            }
            _ => None,
        }
    }

    fn type_definition(&self, node: Node) -> Option<Node> {
        match node {
            Node::Objects | Node::Line | Node::Folder(_) => Some(Node::FolderType),
            Node::Point(point) if self.is_discrete(point) => Some(Node::DiscreteItemType),
            Node::Point(_) => Some(Node::AnalogItemType),
            _ => (node.class() == NodeClass::Variable).then_some(Node::PropertyType),
        }
    }

    fn is_discrete(&self, point: PointId) -> bool {
        !self.adapter.catalog.point(point).states.is_empty()
    }

    fn folder_named(&self, name: &str) -> Option<Node> {
        self.folders.binary_search_by_key(&name, |(name, _)| name).ok().map(Node::Folder)
    }
}

impl Node {
    pub fn class(self) -> NodeClass {
        match self {
            Self::Objects | Self::Line | Self::Folder(_) => NodeClass::Object,
            Self::Point(_) | Self::Range(_) | Self::Units(_) | Self::States(_) | Self::Text(_) => {
                NodeClass::Variable
            }
            Self::AlarmType | Self::FolderType => NodeClass::ObjectType,
            Self::AnalogItemType | Self::DiscreteItemType | Self::PropertyType => {
                NodeClass::VariableType
            }
        }
    }

    /// The kind of reference by which it hangs from its parent.
    fn tie(self) -> ReferenceTypeId {
        match self {
            Self::Range(_) | Self::Units(_) | Self::States(_) | Self::Text(_) => {
                ReferenceTypeId::HasProperty
            }
            _ => ReferenceTypeId::Organizes,
        }
    }
}

pub fn line_id() -> NodeId {
    NodeId::new(NAMESPACE, "/")
}

/// The identifier, if it is a string in our namespace.
pub fn text_of(id: &NodeId) -> Option<&str> {
    match &id.identifier {
        Identifier::String(text) if id.namespace == NAMESPACE => Some(text.as_ref()),
        _ => None,
    }
}

/// A tag begins with its unit.
pub fn folder_of(tag: &str) -> &str {
    tag.split('-').find(|part| !part.is_empty()).unwrap_or(tag)
}
