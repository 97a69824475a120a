//! `Acknowledge`, `ConditionRefresh` and `ConditionRefresh2`.

use baton_adapter::lock;
use baton_api::Role;
use baton_api::client::Error;
use opcua::server::node_manager::{MethodCall, RequestContext};
use opcua::types::{MethodId, ObjectTypeId, StatusCode, Variant};

use super::Alarms;
use super::event::Condition;
use super::survey::{ACKNOWLEDGED, Conditions};
use crate::aliases;
use crate::users::{User, Users};
use crate::values;

/// Why a call was not made.
enum Refusal {
    Status(StatusCode),
    /// The position of an argument of the wrong type.
    Argument(usize),
}

type Result<T> = std::result::Result<T, Refusal>;

/// One request's calls.
struct Calling<'a> {
    alarms: &'a Alarms,
    users: &'a Users,
    context: &'a RequestContext,
    user: &'a User,
    standing: Conditions,
}

/// Nothing is done unless the copy answers, since an empty refresh would say that all is well.
pub async fn call(
    alarms: &Alarms,
    users: &Users,
    context: &RequestContext,
    user: &User,
    calls: &mut [&mut MethodCall],
) -> std::result::Result<(), StatusCode> {
    let calling =
        Calling { alarms, users, context, user, standing: alarms.survey_for(user).await? };
    // Refreshes go first, before any wait makes the survey old.
    calls.sort_by_key(|call| is_acknowledgement(call));
    for call in calls {
        let outcome = match aliases::method_of(call.method_id()) {
            Some(MethodId::ConditionType_ConditionRefresh) => calling.refresh(call, 1),
            Some(MethodId::ConditionType_ConditionRefresh2) => calling.refresh(call, 2),
            _ if is_acknowledgement(call) => calling.acknowledge(call).await,
            _ => Ok(StatusCode::BadMethodInvalid),
        };
        match outcome {
            Ok(status) | Err(Refusal::Status(status)) => call.set_status(status),
            Err(Refusal::Argument(at)) => {
                let mut results = vec![StatusCode::Good; call.arguments().len()];
                results[at] = StatusCode::BadTypeMismatch;
                call.set_argument_error(results);
            }
        }
    }
    Ok(())
}

fn is_acknowledgement(call: &MethodCall) -> bool {
    aliases::method_of(call.method_id()) == Some(MethodId::AcknowledgeableConditionType_Acknowledge)
}

impl Calling<'_> {
    /// Its arguments are a subscription, and perhaps one of its items.
    fn refresh(&self, call: &MethodCall, count: usize) -> Result<StatusCode> {
        require(*call.object_id() == ObjectTypeId::ConditionType, StatusCode::BadMethodInvalid)?;
        let ids = arguments(call, count)?.iter().enumerate().map(|(at, id)| match *id {
            Variant::UInt32(id) => Ok(id),
            _ => Err(Refusal::Argument(at)),
        });
        let ids: Vec<_> = ids.collect::<Result<_>>()?;
        let theirs = self.context.subscriptions.get_session_subscriptions(self.context.session_id);
        let is_theirs = theirs.is_some_and(|theirs| theirs.lock().contains(ids[0]));
        require(is_theirs, StatusCode::BadSubscriptionIdInvalid)?;
        let standing = self.standing.values().map(|it| self.alarms.event_about(it.clone()));
        let standing: Vec<_> = standing.collect();
        Ok(lock(&self.alarms.listeners).refresh(ids[0], ids.get(1).copied(), &standing))
    }

    /// Only what the client has seen: its event must be about the state that the alarm is still in.
    async fn acknowledge(&self, call: &MethodCall) -> Result<StatusCode> {
        let event_id = match arguments(call, 2)? {
            [Variant::ByteString(id), Variant::LocalizedText(_) | Variant::Empty] => id,
            [Variant::ByteString(_), _] => return Err(Refusal::Argument(1)),
            _ => return Err(Refusal::Argument(0)),
        };
        require(self.user.role >= Role::Operator, StatusCode::BadUserAccessDenied)?;
        let name = Condition::name_in(call.object_id()).unwrap_or_default();
        let point = format!("{name}{ACKNOWLEDGED}");
        let Some(condition) = self.standing.get(name).filter(|it| it.state.is_unacknowledged)
        else {
            let exists = self.standing.contains_key(name)
                || self.alarms.adapter.catalog.find(&point).is_some();
            require(exists, StatusCode::BadNodeIdUnknown)?;
            return Ok(StatusCode::BadConditionBranchAlreadyAcked);
        };
        require(condition.is_told_by(event_id), StatusCode::BadEventIdUnknown)?;
        if condition.watched.is_some() {
            return Ok(self.users.write(self.context, self.user, &[(point, 1.0)]).await);
        }
        let copy = self.users.relay(self.context, self.user).map_err(Refusal::Status)?;
        Ok(match copy.acknowledge(&[name.into()]).await {
            Ok(_) => StatusCode::Good,
            Err(Error::Refused { status: 409, .. }) => StatusCode::BadEventIdUnknown,
            Err(error) => values::status_of_failed_change(&error),
        })
    }
}

fn arguments(call: &MethodCall, count: usize) -> Result<&[Variant]> {
    require(call.arguments().len() >= count, StatusCode::BadArgumentsMissing)?;
    require(call.arguments().len() <= count, StatusCode::BadTooManyArguments)?;
    Ok(call.arguments())
}

fn require(holds: bool, otherwise: StatusCode) -> Result<()> {
    holds.then_some(()).ok_or(Refusal::Status(otherwise))
}
