//! The services on subscriptions as a whole, and the server's two methods on them.

use std::time::{Duration, Instant};

use opcua::core::{RequestMessage, ResponseMessage};
use opcua::types::{
    CallMethodRequest, CallMethodResult, CallRequest, CallResponse, CreateSubscriptionRequest,
    CreateSubscriptionResponse, DeleteSubscriptionsRequest, DeleteSubscriptionsResponse, MethodId,
    ModifySubscriptionRequest, ModifySubscriptionResponse, NodeId, PublishRequest, PublishResponse,
    RepublishRequest, RepublishResponse, ResponseHeader, SetPublishingModeRequest,
    SetPublishingModeResponse, StatusCode, TransferResult, TransferSubscriptionsRequest,
    TransferSubscriptionsResponse, Variant,
};

use super::subscription::{Subscription, Timing};
use super::{MOST_SUBSCRIPTIONS, Subscriptions};
use crate::sessions::Session;
use crate::transport::messages::operations;
use crate::transport::{Result, require};

/// Either method can go through every item of a subscription.
const MOST_CALLS: usize = 10;
const MOST_ACKNOWLEDGEMENTS: usize = 1000;

impl Subscriptions {
    /// Whether a request is for [`Self::serve`].
    pub fn serves(request: &RequestMessage) -> bool {
        use RequestMessage as Request;
        matches!(
            request,
            Request::CreateSubscription(_)
                | Request::ModifySubscription(_)
                | Request::SetPublishingMode(_)
                | Request::TransferSubscriptions(_)
                | Request::DeleteSubscriptions(_)
                | Request::Republish(_)
                | Request::ModifyMonitoredItems(_)
                | Request::SetMonitoringMode(_)
                | Request::SetTriggering(_)
                | Request::DeleteMonitoredItems(_)
                | Request::Call(_)
        )
    }

    pub fn serve(
        &mut self,
        session: &Session,
        request: RequestMessage,
        now: Instant,
    ) -> Result<ResponseMessage> {
        use RequestMessage as Request;
        Ok(match request {
            Request::CreateSubscription(it) => self.create(session, &it, now)?.into(),
            Request::ModifySubscription(it) => self.modify(session, &it, now)?.into(),
            Request::SetPublishingMode(it) => self.set_publishing(session, *it, now)?.into(),
            Request::TransferSubscriptions(it) => self.transfer(session, *it, now)?.into(),
            Request::DeleteSubscriptions(it) => self.delete(session, *it, now)?.into(),
            Request::Republish(it) => self.republish(session, &it, now)?.into(),
            Request::ModifyMonitoredItems(it) => self.modify_items(session, *it, now)?.into(),
            Request::SetMonitoringMode(it) => self.set_monitoring(session, *it, now)?.into(),
            Request::SetTriggering(it) => self.set_triggering(session, *it, now)?.into(),
            Request::DeleteMonitoredItems(it) => self.delete_items(session, *it, now)?.into(),
            Request::Call(it) => self.call(session, *it, now)?.into(),
            _ => return Err(StatusCode::BadServiceUnsupported),
        })
    }

    /// The first half of Publish.
    pub fn acknowledge(
        &mut self,
        session: &Session,
        request: &PublishRequest,
        now: Instant,
    ) -> Result<Vec<StatusCode>> {
        let all = request.subscription_acknowledgements.as_deref().unwrap_or_default();
        require(all.len() <= MOST_ACKNOWLEDGEMENTS, StatusCode::BadTooManyOperations)?;
        let audience = self.audience(session);
        Ok(all.iter().map(|one| status_of(audience.acknowledge(session.id, one, now))).collect())
    }

    /// The second half: the answer, without its header, if one is due. Its changes take at most `bytes`.
    pub fn publish(
        &mut self,
        session: &Session,
        now: Instant,
        bytes: usize,
    ) -> Result<Option<PublishResponse>> {
        self.audience(session).publish(session.id, now, bytes)
    }

    pub(super) fn get(
        &mut self,
        session: &Session,
        id: u32,
        now: Instant,
    ) -> Result<&mut Subscription> {
        self.audience(session).get(session.id, id, now)
    }

    fn create(
        &mut self,
        session: &Session,
        request: &CreateSubscriptionRequest,
        now: Instant,
    ) -> Result<CreateSubscriptionResponse> {
        require(self.audience(session).has_room(), StatusCode::BadTooManySubscriptions)?;
        let timing = Timing::revise(
            request.requested_publishing_interval,
            request.requested_max_keep_alive_count,
            request.requested_lifetime_count,
            request.max_notifications_per_publish,
        );
        let subscription_id = next_id(&mut self.last_subscription);
        let subscription = Subscription::new(session.id, timing, request.publishing_enabled, now);
        self.audience(session).insert(subscription_id, subscription, now);
        Ok(CreateSubscriptionResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            subscription_id,
            revised_publishing_interval: millis(timing.interval),
            revised_lifetime_count: timing.lifetime_count,
            revised_max_keep_alive_count: timing.keep_alive_count,
        })
    }

    fn modify(
        &mut self,
        session: &Session,
        request: &ModifySubscriptionRequest,
        now: Instant,
    ) -> Result<ModifySubscriptionResponse> {
        let timing = Timing::revise(
            request.requested_publishing_interval,
            request.requested_max_keep_alive_count,
            request.requested_lifetime_count,
            request.max_notifications_per_publish,
        );
        let subscription = self.get(session, request.subscription_id, now)?;
        subscription.timing = timing;
        subscription.due = subscription.due.min(now + timing.interval);
        Ok(ModifySubscriptionResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            revised_publishing_interval: millis(timing.interval),
            revised_lifetime_count: timing.lifetime_count,
            revised_max_keep_alive_count: timing.keep_alive_count,
        })
    }

    fn set_publishing(
        &mut self,
        session: &Session,
        request: SetPublishingModeRequest,
        now: Instant,
    ) -> Result<SetPublishingModeResponse> {
        let set = |id| {
            self.get(session, id, now)?.is_publishing = request.publishing_enabled;
            Ok(())
        };
        Ok(SetPublishingModeResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            results: each(operations(request.subscription_ids, MOST_SUBSCRIPTIONS)?, set),
            diagnostic_infos: None,
        })
    }

    /// Only between sessions of one token. Anonymous sessions are not known to be one person's.
    fn transfer(
        &mut self,
        session: &Session,
        request: TransferSubscriptionsRequest,
        now: Instant,
    ) -> Result<TransferSubscriptionsResponse> {
        let (audience, mut repeated) = (self.audience(session), Vec::new());
        let transfer = |id| {
            require(session.user.is_some(), StatusCode::BadUserAccessDenied)?;
            let subscription = audience.transfer(id, session.id, now)?;
            if request.send_initial_values && !repeated.contains(&id) {
                subscription.repeat(now);
                repeated.push(id);
            }
            Ok(audience.available(id))
        };
        let results = operations(request.subscription_ids, MOST_SUBSCRIPTIONS)?.into_iter();
        let results = results.map(transfer).map(|available: Result<_>| TransferResult {
            status_code: available.as_ref().err().copied().unwrap_or(StatusCode::Good),
            available_sequence_numbers: available.ok(),
        });
        Ok(TransferSubscriptionsResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            results: Some(results.collect()),
            diagnostic_infos: None,
        })
    }

    fn delete(
        &mut self,
        session: &Session,
        request: DeleteSubscriptionsRequest,
        now: Instant,
    ) -> Result<DeleteSubscriptionsResponse> {
        let delete = |id| {
            self.get(session, id, now)?;
            self.audience(session).remove(id);
            Ok(())
        };
        Ok(DeleteSubscriptionsResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            results: each(operations(request.subscription_ids, MOST_SUBSCRIPTIONS)?, delete),
            diagnostic_infos: None,
        })
    }

    fn republish(
        &mut self,
        session: &Session,
        request: &RepublishRequest,
        now: Instant,
    ) -> Result<RepublishResponse> {
        let (whose, sequence) =
            ((session.id, request.subscription_id), request.retransmit_sequence_number);
        Ok(RepublishResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            notification_message: self.audience(session).republish(whose, sequence, now)?,
        })
    }

    fn call(
        &mut self,
        session: &Session,
        request: CallRequest,
        now: Instant,
    ) -> Result<CallResponse> {
        let calls = operations(request.methods_to_call, MOST_CALLS)?;
        let results = calls.iter().map(|call| match self.call_one(session, call, now) {
            Ok(outputs) => {
                CallMethodResult { output_arguments: Some(outputs), ..Default::default() }
            }
            Err(status_code) => CallMethodResult { status_code, ..Default::default() },
        });
        Ok(CallResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            results: Some(results.collect()),
            diagnostic_infos: None,
        })
    }

    /// Clients call these two after they have reconnected.
    fn call_one(
        &mut self,
        session: &Session,
        call: &CallMethodRequest,
        now: Instant,
    ) -> Result<Vec<Variant>> {
        let is_resend = call.method_id == NodeId::from(MethodId::Server_ResendData);
        let is_known =
            is_resend || call.method_id == NodeId::from(MethodId::Server_GetMonitoredItems);
        require(is_known, StatusCode::BadMethodInvalid)?;
        let Some(&[Variant::UInt32(id)]) = call.input_arguments.as_deref() else {
            return Err(StatusCode::BadInvalidArgument);
        };
        let subscription = self.get(session, id, now)?;
        if is_resend {
            subscription.repeat(now);
            return Ok(Vec::new());
        }
        let pairs = subscription.items().map(|(id, item)| (id, item.settings().handle));
        let (ids, handles): (Vec<_>, Vec<_>) = pairs.unzip();
        Ok(vec![ids.into(), handles.into()])
    }
}

/// The result of an operation on each of some ids.
pub fn each(ids: Vec<u32>, operation: impl FnMut(u32) -> Result<()>) -> Option<Vec<StatusCode>> {
    Some(ids.into_iter().map(operation).map(status_of).collect())
}

pub fn millis(interval: Duration) -> f64 {
    interval.as_millis() as f64
}

/// Never zero.
pub fn next_id(last: &mut u32) -> u32 {
    *last = last.checked_add(1).unwrap_or(1);
    *last
}

fn status_of(result: Result<()>) -> StatusCode {
    result.err().unwrap_or(StatusCode::Good)
}
