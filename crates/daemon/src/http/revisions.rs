//! The calls that list a line's revisions, and give it a new one.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use baton_api::{Problem, RevisionEntry, Role, SealedRevision, Status};
use baton_node::access::Caller;
use baton_node::copy::Service;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::fresh::FreshBody;

pub fn documented() -> OpenApiRouter<Service> {
    OpenApiRouter::new().routes(routes!(list, activate)).routes(routes!(sealed))
}

/// The revisions that this copy has kept, newest first. It answers in every state.
#[utoipa::path(
    get, path = "/v1/revisions",
    responses((status = OK, body = [RevisionEntry], description = "Who changed what, and when.")),
)]
async fn list(State(service): State<Service>) -> Json<Vec<RevisionEntry>> {
    let kept = service.revisions();
    Json(kept.iter().rev().filter_map(|revision| RevisionEntry::of(revision).ok()).collect())
}

/// One revision, whole, for an engineer. It answers in every state.
#[utoipa::path(
    get, path = "/v1/revisions/{number}",
    params(("number" = u32, Path, description = "Which revision.")),
    responses((status = OK, body = SealedRevision, description = "The revision.")),
)]
async fn sealed(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    number: Result<Path<u32>, PathRejection>,
) -> Result<Json<SealedRevision>, Problem> {
    let Path(number) = number.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    service.require(&caller, Role::Engineer)?;
    let kept = service.revisions();
    let found = kept.iter().find(|revision| revision.id().number == number);
    let missing =
        || Problem::new(StatusCode::NOT_FOUND, format!("this copy has no revision {number}"));
    found.map(|revision| Json(revision.into())).ok_or_else(missing)
}

/// Makes a revision the line's, if the plant's key has signed it and it follows the one that the line has.
///
/// A 409 means that another came first, and a 425 that a change of copies is not ready for this step. After a 503 it
/// may or may not take effect. It is safe to repeat, at any copy.
#[utoipa::path(
    post, path = "/v1/revisions", request_body = SealedRevision,
    responses((status = OK, body = Status, description = "A majority has it on disk. Each node switches soon after.")),
)]
async fn activate(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(body): FreshBody<SealedRevision>,
) -> Result<Json<Status>, Problem> {
    let damaged = |error: baton_model::Damaged| {
        Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error.to_string())
    };
    service.activate(&caller, body.open().map_err(damaged)?).await?;
    Ok(Json(service.status()))
}
