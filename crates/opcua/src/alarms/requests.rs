//! Requests for monitored items that have event filters, on their way to the library.
//!
//! We keep each where clause, and give the library only the fields to select.

use baton_adapter::lock;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::types::{
    AttributeId, CreateMonitoredItemsRequest, EventFilter, ExtensionObject,
    ModifyMonitoredItemsRequest, MonitoringMode, MonitoringParameters, ObjectId, ObjectTypeId,
    SetMonitoringModeRequest, StatusCode,
};

use super::Alarms;
use super::filter::{Filter, MOST_ELEMENTS};
use crate::settings::LONGEST_QUEUE;
use crate::transport::{Result, require};
use crate::tree;

/// A client that asks for every field of `AlarmConditionType` asks for some 150.
const MOST_FIELDS: usize = 512;
/// No attribute and no item has this id, so the library refuses what names it.
const NONE: u32 = 0;

/// Whether the request must come through here. No where clause may reach the library.
pub fn names_events(request: &RequestMessage) -> bool {
    let has_filter = |it: &MonitoringParameters| it.filter.inner_is::<EventFilter>();
    match request {
        RequestMessage::CreateMonitoredItems(it) => it.items_to_create.iter().flatten().any(|it| {
            it.item_to_monitor.attribute_id == AttributeId::EventNotifier as u32
                || has_filter(&it.requested_parameters)
        }),
        RequestMessage::ModifyMonitoredItems(it) => {
            it.items_to_modify.iter().flatten().any(|it| has_filter(&it.requested_parameters))
        }
        _ => false,
    }
}

/// The library would send a new event item a data change, unless it is disabled at first.
/// So this also gives the requests that enable them, which must be put before the client is answered.
pub async fn create_items(
    alarms: &Alarms,
    mut request: CreateMonitoredItemsRequest,
    ask: impl AsyncFnOnce(RequestMessage) -> Result<ResponseMessage>,
) -> Result<(ResponseMessage, Vec<RequestMessage>)> {
    let (mut taken, mut enabling) = (Vec::new(), Vec::new());
    for (at, item) in request.items_to_create.iter_mut().flatten().enumerate() {
        let wanted = &mut item.item_to_monitor;
        let is_notifier = wanted.attribute_id == AttributeId::EventNotifier as u32;
        let filter = match take_filter(&mut item.requested_parameters)? {
            None if !is_notifier => continue,
            None => Err(StatusCode::BadEventFilterInvalid),
            Some(_) if !is_notifier => Err(StatusCode::BadFilterNotAllowed),
            Some(filter) => filter,
        };
        if filter.is_err() {
            wanted.attribute_id = NONE;
        } else if wanted.node_id == ObjectId::Server {
            wanted.node_id = tree::line_id();
        }
        let mode = std::mem::replace(&mut item.monitoring_mode, MonitoringMode::Disabled);
        taken.push((at, filter, mode));
    }
    let (header, subscription_id) = (request.request_header.clone(), request.subscription_id);
    let mut response = ask(request.into()).await?;
    let ResponseMessage::CreateMonitoredItems(created) = &mut response else {
        return Ok((response, enabling));
    };
    for (at, filter, monitoring_mode) in taken {
        let Some(result) = created.results.as_mut().and_then(|it| it.get_mut(at)) else { continue };
        let id = result.monitored_item_id;
        if settle(alarms, id, filter, &mut result.status_code) {
            let (request_header, monitored_item_ids) = (header.clone(), Some(vec![id]));
            let enable = SetMonitoringModeRequest {
                request_header,
                subscription_id,
                monitoring_mode,
                monitored_item_ids,
            };
            enabling.push(enable.into());
        }
    }
    Ok((response, enabling))
}

pub async fn modify_items(
    alarms: &Alarms,
    mut request: ModifyMonitoredItemsRequest,
    ask: impl AsyncFnOnce(RequestMessage) -> Result<ResponseMessage>,
) -> Result<ResponseMessage> {
    let mut taken = Vec::new();
    for (at, item) in request.items_to_modify.iter_mut().flatten().enumerate() {
        let Some(filter) = take_filter(&mut item.requested_parameters)? else { continue };
        if filter.is_err() {
            item.monitored_item_id = NONE;
        }
        taken.push((at, filter, item.monitored_item_id));
    }
    let mut response = ask(request.into()).await?;
    let ResponseMessage::ModifyMonitoredItems(changed) = &mut response else { return Ok(response) };
    for (at, filter, id) in taken {
        if let Some(result) = changed.results.as_mut().and_then(|results| results.get_mut(at)) {
            settle(alarms, id, filter, &mut result.status_code);
        }
    }
    Ok(response)
}

/// Joins our verdict on an item to the library's, which knows whose it is. Says whether it is good.
fn settle(alarms: &Alarms, item: u32, filter: Result<Filter>, status: &mut StatusCode) -> bool {
    match filter {
        Ok(filter) if status.is_good() => lock(&alarms.listeners).set_filter(item, filter),
        Ok(_) => {}
        Err(ours) => *status = ours,
    }
    status.is_good()
}

/// Takes the where clause out of an event filter, if there is one. One that is huge fails the whole request.
fn take_filter(parameters: &mut MonitoringParameters) -> Result<Option<Result<Filter>>> {
    let Some(given) = parameters.filter.inner_as::<EventFilter>() else { return Ok(None) };
    let elements = given.where_clause.elements.as_deref().unwrap_or_default();
    let mut fields = given.select_clauses.clone().unwrap_or_default();
    let is_modest = elements.len() <= MOST_ELEMENTS && fields.len() <= MOST_FIELDS;
    require(is_modest, StatusCode::BadNotSupported)?;
    let attributes = [AttributeId::Value, AttributeId::NodeId].map(|it| it as u32);
    let is_sound =
        !fields.is_empty() && fields.iter().all(|it| attributes.contains(&it.attribute_id));
    let filter = require(is_sound, StatusCode::BadEventFilterInvalid).and(Filter::new(elements));
    // The library leaves out a field that it cannot find in its type, which shifts all the rest.
    for field in &mut fields {
        field.type_definition_id = ObjectTypeId::BaseEventType.into();
        field.browse_path.get_or_insert_default();
    }
    let plain = EventFilter { select_clauses: Some(fields), ..EventFilter::default() };
    (parameters.filter, parameters.queue_size) =
        (ExtensionObject::from_message(plain), LONGEST_QUEUE);
    Ok(Some(filter))
}
