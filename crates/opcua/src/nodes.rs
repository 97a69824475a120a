//! The library's services on our nodes: browse and read.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use baton_adapter::{Adapter, lock};
use baton_api::Role;
use baton_model::PointId;
use opcua::nodes::{DefaultTypeTree, TypeTree};
use opcua::server::diagnostics::NamespaceMetadata;
use opcua::server::node_manager::{
    AddReferenceResult, BrowseNode, BrowsePathItem, NodeManager, ParsedReadValueId, ReadNode,
    RequestContext, ServerContext,
};
use opcua::types::{
    AttributeId, DataValue, DateTime, NodeId, NumericRange, RelativePathElement, StatusCode,
    TimestampsToReturn,
};
use tokio::task::yield_now;

use crate::attributes;
use crate::tree::{Node, Reference, Tree};
use crate::users::{User, Users};
use crate::values::{self, Shown};

/// The references in one answer to Browse. Continuation points lead to the rest.
pub const MOST_REFERENCES: usize = 65_535;

pub struct Nodes {
    tree: Mutex<Arc<Tree>>,
    users: Arc<Users>,
}

/// What a client wants to know of a node.
enum Asked {
    Live(PointId),
    Fixed(DataValue),
}

impl Nodes {
    pub fn new(context: &ServerContext, adapter: Arc<Adapter>, users: Arc<Users>) -> Self {
        let uri = namespace_uri(&adapter);
        let namespace = context.type_tree.write().namespaces_mut().add_namespace(&uri);
        let tree = Mutex::new(Tree::new(adapter, namespace).into());
        Self { tree, users }
    }

    /// That of the newest catalog.
    pub fn tree(&self) -> Arc<Tree> {
        let mut tree = lock(&self.tree);
        if !Arc::ptr_eq(&tree.catalog, &tree.adapter.catalog()) {
            *tree = Tree::new(tree.adapter.clone(), tree.namespace).into();
        }
        tree.clone()
    }

    /// What the copy shows this user of each point, all at one moment.
    async fn read_points(&self, user: &User, points: &[PointId]) -> Result<Vec<Shown>, StatusCode> {
        let tree = self.tree();
        let name = |&id| tree.catalog.point(id).name.as_str();
        let names = Vec::from_iter(points.iter().map(name).collect::<BTreeSet<_>>());
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let read = async {
            let readings = user.patiently(|| user.copy.read(&names)).await?;
            tree.adapter.catalog_of(readings.revision).await.map(|_| readings)
        };
        let (answer, now) = (read.await, DateTime::now());
        let readings = match answer.map_err(|error| values::status_of_error(&error)) {
            Ok(readings) => readings.points,
            Err(StatusCode::BadOutOfService) => Default::default(),
            Err(status) => return Err(status),
        };
        let shown = |id| match readings.get(name(id)) {
            Some(reading) => Shown::new(reading, now),
            None => Shown::nothing(StatusCode::BadOutOfService, now),
        };
        Ok(points.iter().map(shown).collect())
    }
}

impl Tree {
    fn asked(&self, role: Option<Role>, wanted: &ParsedReadValueId) -> Result<Asked, StatusCode> {
        let node = self.find(&wanted.node_id).ok_or(StatusCode::BadNodeIdUnknown)?;
        match (node, wanted.attribute_id) {
            _ if wanted.index_range != NumericRange::None => Err(StatusCode::BadIndexRangeNoData),
            (_, AttributeId::Value) if role.is_none() => Err(StatusCode::BadUserAccessDenied),
            (Node::Point(point), AttributeId::Value) => Ok(Asked::Live(point)),
            (_, attribute) => attributes::of(self, role, node, attribute)
                .map(|value| Asked::Fixed(DataValue::value_only(value)))
                .ok_or(StatusCode::BadAttributeIdInvalid),
        }
    }

    fn browse_one(&self, browsing: &mut BrowseNode, node: Node, types: &dyn TypeTree, room: usize) {
        let done = browsing.take_continuation_point::<usize>().map_or(0, |done| *done);
        for (at, reference) in self.references(node).enumerate().skip(done) {
            let Reference { kind, is_forward, target } = reference;
            let goes_our_way =
                if is_forward { browsing.allows_forward() } else { browsing.allows_inverse() };
            if !goes_our_way
                || !browsing.allows_node_class(target.class())
                || !browsing.allows_reference_type(&kind.into(), types)
            {
                continue;
            }
            let described = self.describe(target).into_ref_desc(is_forward, kind);
            if browsing.result_len() >= room
                || matches!(browsing.add(types, described), AddReferenceResult::Full(_))
            {
                return browsing.set_next_continuation_point(Box::new(at));
            }
        }
    }

    fn follow(&self, from: Node, step: &RelativePathElement, types: &dyn TypeTree) -> Option<Node> {
        let name = (step.target_name.namespace_index, step.target_name.name.as_ref());
        let fits = |kind: NodeId| {
            step.reference_type_id.is_null()
                || kind == step.reference_type_id
                || step.include_subtypes && types.is_subtype_of(&kind, &step.reference_type_id)
        };
        let mut references = self.references_towards(from, name.1);
        let found = references.find(|Reference { kind, is_forward, target }| {
            *is_forward != step.is_inverse && self.name(*target) == name && fits((*kind).into())
        });
        found.map(|reference| reference.target)
    }
}

#[async_trait]
impl NodeManager for Nodes {
    fn owns_node(&self, id: &NodeId) -> bool {
        id.namespace == lock(&self.tree).namespace
    }

    fn name(&self) -> &str {
        "points"
    }

    fn namespaces_for_user(&self, _: &RequestContext) -> Vec<NamespaceMetadata> {
        vec![NamespaceMetadata {
            namespace_uri: namespace_uri(&self.tree().adapter),
            namespace_index: self.tree().namespace,
            ..NamespaceMetadata::default()
        }]
    }

    async fn init(&self, _: &mut DefaultTypeTree, _: ServerContext) {}

    async fn browse(
        &self,
        context: &RequestContext,
        nodes: &mut [BrowseNode],
    ) -> Result<(), StatusCode> {
        let (tree, room) = (self.tree(), MOST_REFERENCES / nodes.len().max(1));
        for browsing in nodes {
            if let Some(node) = tree.find(browsing.node_id()) {
                browsing.set_status(StatusCode::Good);
                tree.browse_one(browsing, node, &*context.type_tree.read(), room);
                // A filter that lets nothing through still goes over every point of a folder.
                yield_now().await;
            }
        }
        Ok(())
    }

    async fn translate_browse_paths_to_node_ids(
        &self,
        context: &RequestContext,
        paths: &mut [&mut BrowsePathItem],
    ) -> Result<(), StatusCode> {
        let (tree, types) = (self.tree(), context.type_tree.read());
        for path in paths.iter_mut().filter(|path| path.unmatched_browse_name().is_none()) {
            let Some(start) = tree.find(path.node_id()) else { continue };
            let steps = path.path();
            if let Some(end) =
                steps.iter().try_fold(start, |at, step| tree.follow(at, step, &*types))
            {
                path.add_element(tree.id(end), steps.len(), None);
            }
        }
        Ok(())
    }

    async fn read(
        &self,
        context: &RequestContext,
        _max_age: f64,
        timestamps: TimestampsToReturn,
        reads: &mut [&mut ReadNode],
    ) -> Result<(), StatusCode> {
        // An anonymous session may read names and types, as it may browse them.
        let (tree, user) = (self.tree(), self.users.of(&context.token)?);
        let role = user.as_ref().map(|user| user.role);
        let (mut points, mut live) = (Vec::new(), Vec::new());
        for read in reads {
            match tree.asked(role, read.node()) {
                Ok(Asked::Live(point)) => {
                    points.push(point);
                    live.push(read);
                }
                Ok(Asked::Fixed(value)) => read.set_result(value),
                Err(status) => read.set_error(status),
            }
        }
        let Some(user) = user else { return Ok(()) };
        let (shown, now) = (self.read_points(&user, &points).await?, DateTime::now());
        for (read, shown) in live.into_iter().zip(shown) {
            read.set_result(shown.to_data_value(now, timestamps));
        }
        Ok(())
    }
}

/// The same at every copy, so that a client's node ids hold when it moves.
fn namespace_uri(adapter: &Adapter) -> String {
    format!("urn:baton:{}", adapter.settings.line)
}
