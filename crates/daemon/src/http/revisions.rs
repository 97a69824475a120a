//! The calls behind `baton apply` and `baton revisions`.

use axum::extract::State;
use axum::{Extension, Json};
use baton_api::{ControlState, Problem, Revisions, SignedRevision, WhatRuns};
use baton_node::access::Caller;
use baton_node::copy::Service;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::problem::JsonBody;

/// In requests. Each of these unpacks the line's files.
const COST: usize = 10;

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new()
        .routes(routes!(revisions, apply))
        .routes(routes!(foresee))
        .routes(routes!(what_runs))
        .routes(routes!(control_state))
}

/// Who has applied what, and which revision each node runs. It answers in every state.
#[utoipa::path(
    get, path = "/v1/revisions",
    responses((status = OK, body = Revisions, description = "The revisions.")),
)]
async fn revisions(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
) -> Json<Revisions> {
    caller.charge(COST);
    Json(service.revisions())
}

/// Saves a signed revision, to which the nodes then change over. It is safe to repeat, at any copy.
#[utoipa::path(
    post, path = "/v1/revisions", request_body = SignedRevision,
    responses((status = OK, body = Revisions, description = "A majority has it on disk.")),
)]
async fn apply(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<SignedRevision>,
) -> Result<Json<Revisions>, Problem> {
    caller.charge(COST);
    Ok(Json(service.apply(&caller, &request).await?))
}

/// Has this copy get ready for a signed revision, so that its writes need not wait when that is saved. It changes nothing, and takes an engineer.
#[utoipa::path(
    post, path = "/v1/revisions/next", request_body = SignedRevision,
    responses((status = OK, body = Revisions, description = "It has done what it can.")),
)]
async fn foresee(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<SignedRevision>,
) -> Result<Json<Revisions>, Problem> {
    caller.charge(COST);
    service.foresee(&caller, &request).await?;
    Ok(Json(service.revisions()))
}

/// The files that the line runs, from which `baton apply` makes its plan. It takes an engineer.
#[utoipa::path(
    get, path = "/v1/revisions/running",
    responses((status = OK, body = Object, description = "The files.")),
)]
async fn what_runs(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<WhatRuns>, Problem> {
    caller.charge(COST);
    Ok(Json(service.what_runs(&caller)?))
}

/// What control remembers, on which `baton apply` tries a revision. Ask the holder. It takes an engineer.
#[utoipa::path(
    get, path = "/v1/revisions/state",
    responses((status = OK, body = Object, description = "The state of each section that this copy drives.")),
)]
async fn control_state(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<ControlState>, Problem> {
    caller.charge(COST);
    Ok(Json(service.control_state(&caller).await?))
}
