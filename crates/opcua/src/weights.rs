//! What a request will cost the library, counted in reads of a point.
//!
//! A few bytes can name a standard node that has thousands of references, or a value of 100 kB.

use opcua::core::RequestMessage;
use opcua::server::ServerHandle;
use opcua::server::node_manager::memory::CoreNodeManager;
use opcua::types::{
    AttributeId, BrowseDescription, BrowsePath, BrowseRequest, NodeId, ReadValueId,
    RelativePathElement, StatusCode, VariableId,
};

use crate::nodes::MOST_REFERENCES;
use crate::transport::{Result, require};
use crate::tree::Tree;

/// In the answer for one node. Continuation points lead to the rest.
pub const MOST_REFERENCES_OF_A_NODE: usize = 1000;
/// Our tree is five deep, and the standard's types about ten.
const MOST_STEPS: usize = 16;

const BYTES_OF_A_WEIGHT: usize = 256;
const ALLOCATIONS_OF_A_WEIGHT: usize = 4;
/// A standard node's value or definition, which may be a list of some kilobytes.
const STANDARD_VALUE: usize = 8;
/// Either of the standard's two dictionaries of types.
const DICTIONARY: usize = 4096;
const STEP: usize = 4;
/// A step backwards or to any name, which among the standard nodes can fan out to thousands.
const WIDE_STEP: usize = 1000;

#[derive(Default)]
pub struct Weight {
    pub work: usize,
    /// The references that the library will keep for BrowseNext.
    pub references_kept: usize,
}

/// What a request takes by merely being held, decoded.
pub fn of_size(bytes: usize, allocations: usize) -> usize {
    (bytes / BYTES_OF_A_WEIGHT).max(allocations / ALLOCATIONS_OF_A_WEIGHT)
}

/// With what it asks for. It also refuses what no share could pay for.
pub fn of(
    request: &RequestMessage,
    size: usize,
    tree: &Tree,
    library: &ServerHandle,
) -> Result<Weight> {
    let work = match request {
        RequestMessage::Browse(request) => return of_browse(request, size, tree, library),
        RequestMessage::BrowseNext(request) => {
            let nodes = request.continuation_points.iter().flatten().count();
            (nodes * MOST_REFERENCES_OF_A_NODE).min(MOST_REFERENCES)
        }
        RequestMessage::TranslateBrowsePathsToNodeIds(request) => {
            request.browse_paths.iter().flatten().map(of_path).sum::<Result<_>>()?
        }
        RequestMessage::Read(request) => request.nodes_to_read.iter().flatten().map(of_read).sum(),
        RequestMessage::CreateMonitoredItems(request) => {
            request.items_to_create.iter().flatten().map(|it| of_read(&it.item_to_monitor)).sum()
        }
        RequestMessage::Write(request) => request.nodes_to_write.iter().flatten().count(),
        _ => 0,
    };
    Ok(Weight { work: work.max(size), references_kept: 0 })
}

fn of_read(ReadValueId { node_id, attribute_id, .. }: &ReadValueId) -> usize {
    let may_be_long = [AttributeId::Value, AttributeId::DataTypeDefinition].map(|it| it as u32);
    match node_id.as_variable_id() {
        _ if node_id.namespace != 0 || !may_be_long.contains(attribute_id) => 1,
        Ok(VariableId::OpcUa_BinarySchema | VariableId::OpcUa_XmlSchema) => DICTIONARY,
        _ => STANDARD_VALUE,
    }
}

fn of_path(path: &BrowsePath) -> Result<usize> {
    let steps = path.relative_path.elements.as_deref().unwrap_or_default();
    require(steps.len() <= MOST_STEPS, StatusCode::BadQueryTooComplex)?;
    let is_wide = |step: &RelativePathElement| step.is_inverse || step.target_name.is_null();
    Ok(steps.iter().map(|step| if is_wide(step) { WIDE_STEP } else { STEP }).sum())
}

fn of_browse(
    request: &BrowseRequest,
    size: usize,
    tree: &Tree,
    library: &ServerHandle,
) -> Result<Weight> {
    let core = library.node_managers().get_of_type::<CoreNodeManager>();
    let core = core.ok_or(StatusCode::BadInternalError)?;
    let (standard, types) = (core.address_space().read(), library.type_tree().read());
    let at_once = match request.requested_max_references_per_node as usize {
        0 => MOST_REFERENCES_OF_A_NODE,
        asked => asked.min(MOST_REFERENCES_OF_A_NODE),
    };
    let (mut weight, mut ours) = (Weight::default(), 0);
    for BrowseDescription { node_id, browse_direction, .. } in
        request.nodes_to_browse.iter().flatten()
    {
        let any = None::<(NodeId, bool)>;
        let count = standard.find_references(node_id, any, &*types, *browse_direction).count();
        weight.work += count;
        weight.references_kept += count.saturating_sub(at_once);
        require(weight.work <= MOST_REFERENCES, StatusCode::BadTooManyOperations)?;
        ours += tree.find(node_id).map_or(0, |node| tree.count_children(node));
    }
    Ok(Weight { work: size.max(weight.work + ours.min(MOST_REFERENCES)), ..weight })
}
