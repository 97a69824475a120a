//! Standard nodes that we answer for.
//!
//! The library keeps all of namespace 0 to itself. So in a request that names one of these, the
//! node is given the same number in our namespace.

use opcua::core::RequestMessage;
use opcua::types::{AttributeId, Identifier, MethodId, NodeId, VariableId};

use crate::tree::NAMESPACE;

const METHODS: [MethodId; 3] = [
    MethodId::AcknowledgeableConditionType_Acknowledge,
    MethodId::ConditionType_ConditionRefresh,
    MethodId::ConditionType_ConditionRefresh2,
];
/// The library always says that it is false.
const KEEPS_HISTORY: VariableId = VariableId::HistoryServerCapabilities_AccessHistoryDataCapability;

/// Says whether it changed anything.
pub fn substitute(request: &mut RequestMessage) -> bool {
    let ids: Vec<_> = match request {
        RequestMessage::Call(request) => {
            let ids = request.methods_to_call.iter_mut().flatten().map(|it| &mut it.method_id);
            ids.filter(|id| METHODS.iter().any(|method| **id == (0, *method as u32))).collect()
        }
        RequestMessage::Read(request) => {
            let reads = request.nodes_to_read.iter_mut().flatten();
            let values = reads.filter(|it| it.attribute_id == AttributeId::Value as u32);
            values.map(|it| &mut it.node_id).filter(|id| **id == KEEPS_HISTORY).collect()
        }
        _ => return false,
    };
    ids.into_iter().map(|id| id.namespace = NAMESPACE).count() > 0
}

pub fn method_of(alias: &NodeId) -> Option<MethodId> {
    METHODS.into_iter().find(|&method| alias.identifier == Identifier::Numeric(method as u32))
}

pub fn is_keeps_history(alias: &NodeId) -> bool {
    alias.identifier == Identifier::Numeric(KEEPS_HISTORY as u32)
}
