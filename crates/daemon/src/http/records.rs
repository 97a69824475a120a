//! Records, acknowledgements, forces and overrides.

use axum::extract::State;
use axum::{Extension, Json};
use baton_api::{
    AcknowledgeRequest, ForceRequest, Interlocks, ListedOverride, Overview, Problem, RecordQuery,
    Records, ReleaseRequest, ShelveRequest, StandingForce,
};
use baton_node::access::Caller;
use baton_node::copy::Service;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::fresh::FreshBody;
use super::problem::JsonBody;
use super::terms::{DeadlineHeader, KeyHeader};

type Standing = Result<Json<Vec<StandingForce>>, Problem>;

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new()
        .routes(routes!(records))
        .routes(routes!(acknowledge))
        .routes(routes!(shelve))
        .routes(routes!(forces, force))
        .routes(routes!(release))
        .routes(routes!(interlocks))
        .routes(routes!(overrides))
}

/// Who changed what, with the line's alarms, takeovers and revisions.
#[utoipa::path(
    post, path = "/v1/records", request_body = RecordQuery,
    responses((status = OK, body = Records, description = "The newest that meet the query.")),
)]
async fn records(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(query): JsonBody<RecordQuery>,
) -> Result<Json<Records>, Problem> {
    Ok(Json(service.records(&caller, query).await?))
}

/// Acknowledges system alarms, for everyone. It is safe to repeat, and passes over those that await none.
#[utoipa::path(
    post, path = "/v1/acknowledge", request_body = AcknowledgeRequest, params(DeadlineHeader, KeyHeader),
    responses((status = OK, body = Overview, description = "A majority has it on disk.")),
)]
async fn acknowledge(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<AcknowledgeRequest>,
) -> Result<Json<Overview>, Problem> {
    service.acknowledge(&caller, &request.alarms, &terms).await?;
    Ok(Json(service.latest().overview()))
}

/// Sets a system alarm aside, for everyone. One that tells of lost control, doubtful writes or a force gets 409.
#[utoipa::path(
    post, path = "/v1/shelve", request_body = ShelveRequest, params(DeadlineHeader, KeyHeader),
    responses((status = OK, body = Overview, description = "A majority has it on disk.")),
)]
async fn shelve(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<ShelveRequest>,
) -> Result<Json<Overview>, Problem> {
    service.shelve(&caller, &request, &terms).await?;
    Ok(Json(service.latest().overview()))
}

/// The forces and bypasses that stand.
#[utoipa::path(
    get, path = "/v1/forces",
    responses((status = OK, body = [StandingForce], description = "Oldest first.")),
)]
async fn forces(State(service): State<Service>) -> Standing {
    Ok(Json(service.forces()?))
}

/// Forces a sensor or an actuator, or bypasses an interlock, for a time. It takes an engineer.
#[utoipa::path(
    post, path = "/v1/forces", request_body = ForceRequest, params(DeadlineHeader, KeyHeader),
    responses((status = OK, body = [StandingForce], description = "Control has taken it. These now stand.")),
)]
async fn force(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<ForceRequest>,
) -> Standing {
    Ok(Json(service.force(&caller, &request, &terms).await?))
}

/// Ends a force or a bypass.
#[utoipa::path(
    post, path = "/v1/forces/release", request_body = ReleaseRequest, params(DeadlineHeader, KeyHeader),
    responses((status = OK, body = [StandingForce], description = "That is saved. These still stand.")),
)]
async fn release(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<ReleaseRequest>,
) -> Standing {
    Ok(Json(service.release(&caller, &request.subject, &terms).await?))
}

/// The interlocks and permissives that can be bypassed. It answers in every state.
#[utoipa::path(
    get, path = "/v1/interlocks",
    responses((status = OK, body = Interlocks, description = "Their names and conditions.")),
)]
async fn interlocks(State(service): State<Service>) -> Json<Interlocks> {
    Json(service.latest().interlocks())
}

/// The values that control uses in place of saved ones, and that only a write of their points ends.
#[utoipa::path(
    get, path = "/v1/overrides",
    responses((status = OK, body = [ListedOverride], description = "By their points' names.")),
)]
async fn overrides(State(service): State<Service>) -> Result<Json<Vec<ListedOverride>>, Problem> {
    Ok(Json(service.overrides()?))
}
