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
//!             └── Lot, Formula if it is a recipe's `.START`
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_adapter::{Adapter, Catalog};
use baton_model::{PointId, Usage};
use opcua::server::node_manager::NodeMetadata;
use opcua::types::{
    Identifier, NodeClass, NodeId, ObjectId, ObjectTypeId, QualifiedName, ReferenceTypeId,
    VariableTypeId,
};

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
    Names(PointId),
    /// These two can only be written, together with the start that has them.
    Lot(PointId),
    Formula(PointId),
    FolderType,
    AnalogItemType,
    PropertyType,
}

#[derive(Clone, Copy)]
pub struct Reference {
    pub kind: ReferenceTypeId,
    pub is_forward: bool,
    pub target: Node,
}

/// That of one revision.
pub struct Tree {
    pub adapter: Arc<Adapter>,
    pub catalog: Arc<Catalog>,
    pub namespace: u16,
    /// Sorted, and so are the points in each.
    folders: Vec<(String, Vec<PointId>)>,
}

impl Tree {
    pub fn new(adapter: Arc<Adapter>, namespace: u16) -> Self {
        let catalog = adapter.catalog();
        let name = |id| catalog.point(id).name.as_str();
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for id in catalog.ids() {
            folders.entry(folder_of(name(id))).or_default().push(id);
        }
        for points in folders.values_mut() {
            points.sort_by_cached_key(|&id| name(id));
        }
        let folders = folders.into_iter().map(|(name, points)| (name.into(), points)).collect();
        Self { adapter, catalog, namespace, folders }
    }

    /// The node with this id, if it is ours or is the folder in which ours hang.
    pub fn find(&self, id: &NodeId) -> Option<Node> {
        let text = match &id.identifier {
            Identifier::String(text) if id.namespace == self.namespace => text.as_ref(),
            _ => return (*id == ObjectId::ObjectsFolder).then_some(Node::Objects),
        };
        let point = |name| self.catalog.find(name);
        match text.split_once('/') {
            None => point(text).map(Node::Point),
            Some(("", "")) => Some(Node::Line),
            Some(("", folder)) => self.folder_named(folder),
            Some((name, "EURange")) => point(name).map(Node::Range),
            Some((name, "EngineeringUnits")) => point(name).map(Node::Units),
            Some((name, "EnumValues")) => self.names_of(point(name)?),
            Some((name, "Lot")) => point(name).filter(|&it| self.is_a_start(it)).map(Node::Lot),
            Some((name, "Formula")) => {
                point(name).filter(|&it| self.is_a_start(it)).map(Node::Formula)
            }
            Some(_) => None,
        }
    }

    pub fn id(&self, node: Node) -> NodeId {
        let text = match node {
            Node::Objects => return ObjectId::ObjectsFolder.into(),
            Node::FolderType => return ObjectTypeId::FolderType.into(),
            Node::AnalogItemType => return VariableTypeId::AnalogItemType.into(),
            Node::PropertyType => return VariableTypeId::PropertyType.into(),
            Node::Line => "/".into(),
            Node::Folder(_) => format!("/{}", self.name(node).1),
            Node::Point(_) => self.name(node).1.into(),
            Node::Range(point)
            | Node::Units(point)
            | Node::Names(point)
            | Node::Lot(point)
            | Node::Formula(point) => {
                format!("{}/{}", self.name(Node::Point(point)).1, self.name(node).1)
            }
        };
        NodeId::new(self.namespace, text)
    }

    /// A node's browse name, and that name's namespace.
    pub fn name(&self, node: Node) -> (u16, &str) {
        match node {
            Node::Line => (self.namespace, &self.adapter.settings.line),
            Node::Folder(at) => (self.namespace, &self.folders[at].0),
            Node::Point(point) => (self.namespace, &self.catalog.point(point).name),
            Node::Lot(_) => (self.namespace, "Lot"),
            Node::Formula(_) => (self.namespace, "Formula"),
            Node::Objects => (0, "Objects"),
            Node::Range(_) => (0, "EURange"),
            Node::Units(_) => (0, "EngineeringUnits"),
            Node::Names(_) => (0, "EnumValues"),
            Node::FolderType => (0, "FolderType"),
            Node::AnalogItemType => (0, "AnalogItemType"),
            Node::PropertyType => (0, "PropertyType"),
        }
    }

    pub fn describe(&self, node: Node) -> NodeMetadata {
        let (namespace, name) = self.name(node);
        NodeMetadata {
            node_id: self.id(node).into(),
            type_definition: node
                .type_definition()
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
        self.references_with(node, (0..).map_while(move |at| self.child(node, at)))
    }

    /// The same, without going through a folder for the one child that may have this name.
    pub fn references_towards(&self, node: Node, name: &str) -> impl Iterator<Item = Reference> {
        let children = match node {
            Node::Line => [self.folder_named(name), None, None, None],
            Node::Folder(_) => [self.catalog.find(name).map(Node::Point), None, None, None],
            _ => [0, 1, 2, 3].map(|at| self.child(node, at)),
        };
        let is_ours = move |&child: &Node| self.parent(child) == Some(node);
        self.references_with(node, children.into_iter().flatten().filter(is_ours))
    }

    pub fn count_children(&self, node: Node) -> usize {
        match node {
            Node::Line => self.folders.len(),
            Node::Folder(folder) => self.folders[folder].1.len(),
            _ => (0..).map_while(|at| self.child(node, at)).count(),
        }
    }

    fn references_with(
        &self,
        node: Node,
        children: impl Iterator<Item = Node> + Send,
    ) -> impl Iterator<Item = Reference> + Send {
        let forward = |kind, target| Reference { kind, is_forward: true, target };
        let typed = if node != Node::Objects { node.type_definition() } else { None };
        let typed = typed.map(|target| forward(ReferenceTypeId::HasTypeDefinition, target));
        let parent = self.parent(node);
        let parent = parent.map(|target| Reference { kind: node.tie(), is_forward: false, target });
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
            Node::Point(point) if self.is_a_start(point) => {
                [Node::Range, Node::Units, Node::Lot, Node::Formula].get(at).map(|node| node(point))
            }
            Node::Point(point) => [Node::Range(point), Node::Units(point)]
                .into_iter()
                .chain(self.names_of(point))
                .nth(at),
            _ => None,
        }
    }

    fn parent(&self, node: Node) -> Option<Node> {
        match node {
            Node::Line => Some(Node::Objects),
            Node::Folder(_) => Some(Node::Line),
            Node::Point(_) => self.folder_named(folder_of(self.name(node).1)),
            Node::Range(point)
            | Node::Units(point)
            | Node::Names(point)
            | Node::Lot(point)
            | Node::Formula(point) => Some(Node::Point(point)),
            _ => None,
        }
    }

    fn is_a_start(&self, point: PointId) -> bool {
        let point = self.catalog.point(point);
        point.name.ends_with(".START") && point.usage == Some(Usage::Record)
    }

    fn names_of(&self, point: PointId) -> Option<Node> {
        self.catalog.point(point).names().next().map(|_| Node::Names(point))
    }

    fn folder_named(&self, name: &str) -> Option<Node> {
        self.folders.binary_search_by_key(&name, |(name, _)| name).ok().map(Node::Folder)
    }
}

impl Node {
    pub fn class(self) -> NodeClass {
        match self {
            Self::Objects | Self::Line | Self::Folder(_) => NodeClass::Object,
            Self::Point(_)
            | Self::Range(_)
            | Self::Units(_)
            | Self::Names(_)
            | Self::Lot(_)
            | Self::Formula(_) => NodeClass::Variable,
            Self::FolderType => NodeClass::ObjectType,
            Self::AnalogItemType | Self::PropertyType => NodeClass::VariableType,
        }
    }

    fn type_definition(self) -> Option<Self> {
        match self {
            Self::Objects | Self::Line | Self::Folder(_) => Some(Self::FolderType),
            Self::Point(_) => Some(Self::AnalogItemType),
            Self::Range(_) | Self::Units(_) | Self::Names(_) | Self::Lot(_) | Self::Formula(_) => {
                Some(Self::PropertyType)
            }
            _ => None,
        }
    }

    /// The kind of reference by which it hangs from its parent.
    fn tie(self) -> ReferenceTypeId {
        match self {
            Self::Range(_) | Self::Units(_) | Self::Names(_) | Self::Lot(_) | Self::Formula(_) => {
                ReferenceTypeId::HasProperty
            }
            _ => ReferenceTypeId::Organizes,
        }
    }
}

/// A tag begins with its unit.
fn folder_of(tag: &str) -> &str {
    if tag.starts_with("SYS.") {
        return "SYS";
    }
    tag.split('-').find(|part| !part.is_empty()).unwrap_or(tag)
}
