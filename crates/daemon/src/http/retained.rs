//! What programs retain, for a backup and from one.

use axum::extract::State;
use axum::{Extension, Json};
use baton_api::{Problem, RestoreRequest, Retained};
use baton_node::access::Caller;
use baton_node::copy::Service;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::fresh::FreshBody;
use super::terms::{DeadlineHeader, KeyHeader};

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new().routes(routes!(retained, restore_retained))
}

/// The saved values of the programs' `RETAIN` and `PERSISTENT` variables.
#[utoipa::path(
    get, path = "/v1/retained",
    responses((status = OK, body = Retained, description = "Unless it is `confirmed`, they may be old.")),
)]
async fn retained(State(service): State<Service>) -> Result<Json<Retained>, Problem> {
    Ok(Json(service.retained().await?))
}

/// Starts a program again from the retained values of a backup, as after a loss of memory. It takes an engineer.
#[utoipa::path(
    post, path = "/v1/retained", request_body = RestoreRequest, params(DeadlineHeader, KeyHeader),
    responses((status = OK, body = Retained, description = "A majority has them on disk, unless it was a dry run.")),
)]
async fn restore_retained(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<RestoreRequest>,
) -> Result<Json<Retained>, Problem> {
    service.restore_retained(&caller, &request, &terms).await?;
    Ok(Json(service.retained().await?))
}
