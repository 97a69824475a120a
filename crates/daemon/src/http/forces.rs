//! The calls that force inputs and outputs, and bypass interlocks.

use axum::extract::State;
use axum::{Extension, Json};
use baton_api::{ForceRequest, Forced, InterlockEntry, Problem, ReleaseRequest};
use baton_node::access::Caller;
use baton_node::copy::Service;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::fresh::FreshBody;

pub fn documented() -> OpenApiRouter<Service> {
    OpenApiRouter::new()
        .routes(routes!(forces, force))
        .routes(routes!(release))
        .routes(routes!(interlocks))
}

/// The forces and bypasses that stand.
#[utoipa::path(
    get, path = "/v1/forces",
    responses((status = OK, body = [Forced], description = "The forces.")),
)]
async fn forces(State(service): State<Service>) -> Result<Json<Vec<Forced>>, Problem> {
    Ok(Json(service.forces()?))
}

/// Forces a sensor or an actuator, or bypasses an interlock, for a time. Only an engineer may.
///
/// It is saved on a majority. After a 503 it may or may not stand, but never beyond its time.
#[utoipa::path(
    post, path = "/v1/forces", request_body = ForceRequest,
    responses((status = OK, body = Forced, description = "It is saved, and stands.")),
)]
async fn force(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request): FreshBody<ForceRequest>,
) -> Result<Json<Forced>, Problem> {
    Ok(Json(service.force(&caller, request).await?))
}

/// Ends a force or a bypass before its time. Only an engineer may.
#[utoipa::path(
    post, path = "/v1/forces/release", request_body = ReleaseRequest,
    responses((status = OK, body = [Forced], description = "Those that still stand.")),
)]
async fn release(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request): FreshBody<ReleaseRequest>,
) -> Result<Json<Vec<Forced>>, Problem> {
    Ok(Json(service.release(&caller, &request.name).await?))
}

/// Every interlock and permissive, by the name under which it is bypassed. It answers in every state.
#[utoipa::path(
    get, path = "/v1/interlocks",
    responses((status = OK, body = [InterlockEntry], description = "The interlocks.")),
)]
async fn interlocks(State(service): State<Service>) -> Json<Vec<InterlockEntry>> {
    Json(service.interlocks())
}
