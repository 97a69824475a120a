//! The calls that show a line to its operators. The console uses no others than any client can.

use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use baton_api::{
    Alarms, Directory, Faceplates, Listing, Overview, Problem, ProgramState, Tenure, WatchRequest,
};
use baton_node::access::Caller;
use baton_node::copy::Service;
use baton_os::sockets;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::connections::Connection;
use super::problem::JsonBody;

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new()
        .routes(routes!(watch))
        .routes(routes!(plant))
        .routes(routes!(overview))
        .routes(routes!(holders))
        .routes(routes!(alarms))
        .routes(routes!(faceplates))
        .routes(routes!(programs))
        .routes(routes!(listing))
}

/// Streams points as server-sent events, until the client hangs up or the copy answers no reads.
///
/// Each event's data is a `WatchEvent`. The first has every point, and later ones those whose value
/// or quality has changed. One comes at least twice a second, if need be with no points.
#[utoipa::path(
    post, path = "/v1/watch", request_body = WatchRequest,
    responses((status = OK, body = Object, content_type = "text/event-stream", description = "Each event.")),
)]
async fn watch(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    JsonBody(request): JsonBody<WatchRequest>,
) -> Result<impl IntoResponse, Problem> {
    let (first, watcher) = service.watch(&caller, &request).await?;
    let socket = connection.socket;
    let later = stream::unfold(watcher, move |mut watcher| async move {
        Some((watcher.next(|| sockets::is_drained(socket)).await.ok()?, watcher))
    });
    Ok(Sse::new(stream::iter([first]).chain(later).map(|news| Event::default().json_data(news))))
}

/// Where every line of the plant answers. It answers in every state.
#[utoipa::path(
    get, path = "/v1/plant",
    responses((status = OK, body = Directory, description = "The lines.")),
)]
async fn plant(State(service): State<Service>) -> Result<Json<Directory>, Problem> {
    let directory = service.directory().read(service.line()).await;
    let directory = directory
        .map_err(|error| Problem::new(StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))?;
    Ok(Json(directory))
}

/// The whole line as this copy sees it, with the system's own alarms. It answers in every state.
#[utoipa::path(
    get, path = "/v1/overview",
    responses((status = OK, body = Overview, description = "The line.")),
)]
async fn overview(State(service): State<Service>) -> Json<Overview> {
    Json(service.latest().overview())
}

/// The latest holders, newest first, with each takeover's cause and gap. It answers in every state.
#[utoipa::path(
    get, path = "/v1/holders",
    responses((status = OK, body = [Tenure], description = "As many as the gateways remember.")),
)]
async fn holders(State(service): State<Service>) -> Json<Vec<Tenure>> {
    Json(service.holders())
}

/// The process alarms that are not normal, and the journal.
#[utoipa::path(
    get, path = "/v1/alarms",
    responses((status = OK, body = Alarms, description = "The alarms.")),
)]
async fn alarms(State(service): State<Service>) -> Result<Response, Problem> {
    service.await_own_disk().await;
    let service = service.latest();
    let alarms = service.alarms()?;
    Ok(Json(alarms).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Selection {
    /// Only the blocks whose tags begin with this.
    #[serde(default)]
    #[param(required = false)]
    prefix: String,
}

/// The faceplates of loops and motors.
#[utoipa::path(
    get, path = "/v1/faceplates", params(Selection),
    responses((status = OK, body = Faceplates, description = "The faceplates.")),
)]
async fn faceplates(
    State(service): State<Service>,
    selection: Result<Query<Selection>, QueryRejection>,
) -> Result<Response, Problem> {
    let selection = selection.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    service.await_own_disk().await;
    let service = service.latest();
    let plates = service.faceplates(&selection.prefix)?;
    Ok(Json(plates).into_response())
}

/// The line's programs, and why each that has stopped has.
#[utoipa::path(
    get, path = "/v1/programs",
    responses((status = OK, body = [ProgramState], description = "In the order of the line's file.")),
)]
async fn programs(State(service): State<Service>) -> Result<Json<Vec<ProgramState>>, Problem> {
    service.await_own_disk().await;
    Ok(Json(service.latest().programs()?))
}

/// A program's source, and the points that show its variables. It answers in every state.
#[utoipa::path(
    get, path = "/v1/programs/{name}", params(("name" = String, Path, description = "The program's tag.")),
    responses((status = OK, body = Listing, description = "The program.")),
)]
async fn listing(
    State(service): State<Service>,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Listing>, Problem> {
    let Path(name) = name.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    service.latest().listing(&name).map(Json).ok_or_else(|| {
        let detail = format!("there is no program `{name:.80}`; GET /v1/programs lists them");
        Problem::new(StatusCode::NOT_FOUND, detail)
    })
}
