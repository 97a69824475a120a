//! The services on monitored items.

use std::time::{Duration, Instant};

use baton_adapter::Catalog;
use opcua::types::{
    AttributeId, CreateMonitoredItemsRequest, CreateMonitoredItemsResponse, DataValue,
    DeleteMonitoredItemsRequest, DeleteMonitoredItemsResponse, ModifyMonitoredItemsRequest,
    ModifyMonitoredItemsResponse, MonitoredItemCreateResult, MonitoredItemModifyRequest,
    MonitoredItemModifyResult, ObjectId, ReadRequest, ReadValueId, ResponseHeader,
    SetMonitoringModeRequest, SetMonitoringModeResponse, SetTriggeringRequest,
    SetTriggeringResponse, StatusCode, TimestampsToReturn, VariableId,
};

use super::item::{Item, Settings, Source};
use super::services::{each, millis, next_id};
use super::subscription::Subscription;
use super::usage::Usage;
use super::{Subscriptions, weight_of};
use crate::sessions::Session;
use crate::transport::messages::{MOST_NODES, operations};
use crate::transport::{Result, require};
use crate::tree::{Node, Tree};
use crate::values;

/// Items that wait for their first values.
pub struct NewItems {
    session: Session,
    handle: u32,
    subscription: u32,
    items: Vec<Result<Item>>,
}

impl Subscriptions {
    /// The first half of CreateMonitoredItems. The read gives the first values, and says whether
    /// each node exists and the session may see it.
    pub fn begin_items(
        &mut self,
        session: Session,
        tree: &Tree,
        request: CreateMonitoredItemsRequest,
        now: Instant,
    ) -> Result<(NewItems, ReadRequest)> {
        let (subscription, timestamps) = (request.subscription_id, request.timestamps_to_return);
        require(
            timestamps != TimestampsToReturn::Invalid,
            StatusCode::BadTimestampsToReturnInvalid,
        )?;
        let interval = self.get(&session, subscription, now)?.timing.interval;
        let asked = operations(request.items_to_create, MOST_NODES)?.into_iter().map(|asked| {
            let source = source_of(tree, &asked.item_to_monitor);
            let of = (source, span_of(&tree.catalog, source));
            let settings = Settings::revise(&asked.requested_parameters, timestamps, interval, of);
            (settings.map(|it| Item::new(source, asked.monitoring_mode, it)), asked.item_to_monitor)
        });
        let (items, nodes) = asked.unzip();
        let handle = request.request_header.request_handle;
        let read = ReadRequest {
            request_header: request.request_header,
            max_age: 0.0,
            timestamps_to_return: TimestampsToReturn::Both,
            nodes_to_read: Some(nodes),
        };
        Ok((NewItems { session, handle, subscription, items }, read))
    }

    /// The second half. An item for whose queue its user has no room gets a queue of one.
    pub fn finish_items(
        &mut self,
        NewItems { session, handle, subscription, items }: NewItems,
        first_values: Vec<DataValue>,
        now: Instant,
    ) -> Result<CreateMonitoredItemsResponse> {
        self.get(&session, subscription, now)?;
        let sound = items.iter().zip(&first_values);
        let sound =
            sound.filter(|(item, first)| item.is_ok() && values::is_a_reading(first.status()));
        let mut room = self.make_room(&session, sound.map(|(_, first)| weight_of(first)).sum());
        let mut create = |(item, first): (Result<Item>, DataValue)| {
            require(values::is_a_reading(first.status()), first.status())?;
            let mut item = item?;
            (item.weight, item.newest) = (weight_of(&first), first);
            if !Usage::of(&item).fits_in(room) {
                item.shorten_queue();
            }
            require(room.take(Usage::of(&item)), StatusCode::BadTooManyMonitoredItems)?;
            if let Source::Point { round, .. } = &mut item.source {
                *round = self.audience(&session).next_round();
            }
            let result = MonitoredItemCreateResult {
                monitored_item_id: next_id(&mut self.last_item),
                revised_sampling_interval: millis(item.settings().interval),
                revised_queue_size: item.settings().queue_size as u32,
                ..Default::default()
            };
            self.get(&session, subscription, now)?.insert(result.monitored_item_id, item, now);
            Ok(result)
        };
        let refusal = |status_code| MonitoredItemCreateResult { status_code, ..Default::default() };
        let results =
            items.into_iter().zip(first_values).map(|it| create(it).unwrap_or_else(refusal));
        Ok(CreateMonitoredItemsResponse {
            response_header: ResponseHeader::new_good(handle),
            results: Some(results.collect()),
            diagnostic_infos: None,
        })
    }

    pub(super) fn modify_items(
        &mut self,
        session: &Session,
        request: ModifyMonitoredItemsRequest,
        now: Instant,
    ) -> Result<ModifyMonitoredItemsResponse> {
        let (catalog, mut room) = (self.adapter.catalog(), self.room(session));
        let subscription = self.get(session, request.subscription_id, now)?;
        let (timestamps, interval) = (request.timestamps_to_return, subscription.timing.interval);
        let mut modify = |asked: MonitoredItemModifyRequest| {
            let source = subscription.item(asked.monitored_item_id)?.source;
            let of = (source, span_of(&catalog, source));
            let settings = Settings::revise(&asked.requested_parameters, timestamps, interval, of)?;
            modify_item(subscription, asked.monitored_item_id, settings, &mut room, now)
        };
        let results = operations(request.items_to_modify, MOST_NODES)?.into_iter();
        let results = results.map(|asked| match modify(asked) {
            Ok((interval, queue_size)) => MonitoredItemModifyResult {
                revised_sampling_interval: millis(interval),
                revised_queue_size: queue_size as u32,
                ..Default::default()
            },
            Err(status_code) => MonitoredItemModifyResult { status_code, ..Default::default() },
        });
        Ok(ModifyMonitoredItemsResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            results: Some(results.collect()),
            diagnostic_infos: None,
        })
    }

    pub(super) fn set_monitoring(
        &mut self,
        session: &Session,
        request: SetMonitoringModeRequest,
        now: Instant,
    ) -> Result<SetMonitoringModeResponse> {
        let subscription = self.get(session, request.subscription_id, now)?;
        let ids = operations(request.monitored_item_ids, MOST_NODES)?;
        Ok(SetMonitoringModeResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            results: each(ids, |id| subscription.set_mode(id, request.monitoring_mode, now)),
            diagnostic_infos: None,
        })
    }

    pub(super) fn set_triggering(
        &mut self,
        session: &Session,
        request: SetTriggeringRequest,
        now: Instant,
    ) -> Result<SetTriggeringResponse> {
        let mut room = self.room(session);
        let subscription = self.get(session, request.subscription_id, now)?;
        let trigger = request.triggering_item_id;
        subscription.item(trigger)?;
        let [removed, added] = [request.links_to_remove, request.links_to_add];
        Ok(SetTriggeringResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            remove_results: each(removed.unwrap_or_default(), |id| {
                subscription.unlink(trigger, id)
            }),
            add_results: each(added.unwrap_or_default(), |id| {
                subscription.link(trigger, id, &mut room)
            }),
            ..Default::default()
        })
    }

    pub(super) fn delete_items(
        &mut self,
        session: &Session,
        request: DeleteMonitoredItemsRequest,
        now: Instant,
    ) -> Result<DeleteMonitoredItemsResponse> {
        let subscription = self.get(session, request.subscription_id, now)?;
        let ids = operations(request.monitored_item_ids, MOST_NODES)?;
        let results = subscription.remove(ids);
        self.audience(session).next_round();
        let response_header = ResponseHeader::new_good(&request.request_header);
        Ok(DeleteMonitoredItemsResponse { response_header, results, diagnostic_infos: None })
    }
}

/// Gives the interval and the queue that the item gets. Its queue grows only if there is room.
fn modify_item(
    subscription: &mut Subscription,
    id: u32,
    mut settings: Settings,
    room: &mut Usage,
    now: Instant,
) -> Result<(Duration, usize)> {
    let item = subscription.item(id)?;
    let growth = Usage::of_queue(item.weight, settings.queue_size).beyond(Usage::of(item));
    if !room.take(growth) {
        settings.queue_size = item.settings().queue_size;
    }
    let revised = (settings.interval, settings.queue_size);
    subscription.change(id, now, |item| item.modify(settings)).map(|()| revised)
}

fn source_of(tree: &Tree, ReadValueId { node_id, attribute_id, .. }: &ReadValueId) -> Source {
    use VariableId::{Server_ServerStatus, Server_ServerStatus_CurrentTime, Server_ServiceLevel};
    if *attribute_id != AttributeId::Value as u32 {
        let is_events = *attribute_id == AttributeId::EventNotifier as u32;
        return if is_events && *node_id == ObjectId::Server {
            Source::Events
        } else {
            Source::Fixed
        };
    }
    match (tree.find(node_id), node_id.as_variable_id()) {
        (Some(Node::Point(id)), _) => Source::Point { id, round: 0 },
        (Some(node @ (Node::Range(_) | Node::Names(_))), _) => Source::Property(node),
        (_, Ok(Server_ServiceLevel)) => Source::ServiceLevel,
        (_, Ok(Server_ServerStatus | Server_ServerStatus_CurrentTime)) => Source::Clock,
        _ => Source::Fixed,
    }
}

fn span_of(catalog: &Catalog, source: Source) -> Option<(f64, f64)> {
    let Source::Point { id, .. } = source else { return None };
    Some((catalog.point(id).min, catalog.point(id).max))
}
