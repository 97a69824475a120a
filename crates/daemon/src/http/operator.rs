//! The calls that show a line to its operators. The console uses no others than any client can.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use baton_api::{
    AcknowledgeRequest, Alarms, Directory, Faceplates, Graphic, Listing, Overview, Problem,
    ProgramState, Records, RecordsRequest, SystemAlarm, Tenure, WatchRequest,
};
use baton_node::access::Caller;
use baton_node::copy::Service;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::fresh::FreshBody;
use super::problem::JsonBody;

pub fn documented() -> OpenApiRouter<Service> {
    OpenApiRouter::new()
        .routes(routes!(watch))
        .routes(routes!(plant))
        .routes(routes!(overview))
        .routes(routes!(holders))
        .routes(routes!(alarms))
        .routes(routes!(acknowledge))
        .routes(routes!(records))
        .routes(routes!(faceplates))
        .routes(routes!(graphics))
        .routes(routes!(graphic))
        .routes(routes!(programs))
        .routes(routes!(listing))
}

/// Streams points as server-sent events, until the client hangs up or the copy answers no reads.
///
/// Each event's data is a `Readings`. The first has every point, and later ones those whose value
/// or quality has changed. One comes at least every second, if need be with no points.
#[utoipa::path(
    post, path = "/v1/watch", request_body = WatchRequest,
    responses((status = OK, body = Object, content_type = "text/event-stream", description = "Each event.")),
)]
async fn watch(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<WatchRequest>,
) -> Result<impl IntoResponse, Problem> {
    let (first, watcher) = service.watch(&caller, &request).await?;
    let later =
        stream::unfold(watcher, async |mut watcher| Some((watcher.next().await.ok()?, watcher)));
    Ok(Sse::new(stream::iter([first]).chain(later).map(|news| Event::default().json_data(news))))
}

/// Where every line of the plant answers. It answers in every state.
#[utoipa::path(
    get, path = "/v1/plant",
    responses((status = OK, body = Directory, description = "The lines.")),
)]
async fn plant(State(service): State<Service>) -> Result<Json<Directory>, Problem> {
    let directory = service.directory().read().await;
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
    Json(service.overview())
}

/// The latest holders, newest first, with each takeover's cause and gap. It answers in every state.
#[utoipa::path(
    get, path = "/v1/holders",
    responses((status = OK, body = [Tenure], description = "As many as the gateways remember.")),
)]
async fn holders(State(service): State<Service>) -> Json<Vec<Tenure>> {
    Json(service.holders())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Breadth {
    /// Whether the normal alarms follow the others.
    #[serde(default)]
    #[param(required = false)]
    all: bool,
}

/// The process alarms that are not normal, and the journal.
#[utoipa::path(
    get, path = "/v1/alarms", params(Breadth),
    responses((status = OK, body = Alarms, description = "The alarms.")),
)]
async fn alarms(
    State(service): State<Service>,
    breadth: Result<Query<Breadth>, QueryRejection>,
) -> Result<Response, Problem> {
    let breadth = breadth.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let line = service.line();
    let alarms = service.alarms(&line, breadth.all)?;
    Ok(Json(alarms).into_response())
}

/// Acknowledges system alarms for everyone. It needs no majority, and answers in every state.
#[utoipa::path(
    post, path = "/v1/acknowledge", request_body = AcknowledgeRequest,
    responses((status = OK, body = [SystemAlarm], description = "The system alarms that stand.")),
)]
async fn acknowledge(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request): FreshBody<AcknowledgeRequest>,
) -> Result<Json<Vec<SystemAlarm>>, Problem> {
    Ok(Json(service.acknowledge(&caller, &request)?))
}

/// Who changed what on the whole line, with its alarms, takeovers and revisions. It answers in every state.
#[utoipa::path(
    post, path = "/v1/records", request_body = RecordsRequest,
    responses((status = OK, body = Records, description = "The records.")),
)]
async fn records(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<RecordsRequest>,
) -> Result<Json<Records>, Problem> {
    Ok(Json(service.records(&caller, request).await?))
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
    let line = service.line();
    let plates = service.faceplates(&line, &selection.prefix)?;
    Ok(Json(plates).into_response())
}

/// The units that have a process graphic. It answers in every state.
#[utoipa::path(
    get, path = "/v1/graphics",
    responses((status = OK, body = [String], description = "Their names.")),
)]
async fn graphics(State(service): State<Service>) -> Json<Vec<String>> {
    Json(service.line().graphics.iter().map(|it| it.unit.clone()).collect())
}

/// A unit's process graphic, and the points that it shows.
#[utoipa::path(
    get, path = "/v1/graphics/{unit}", params(("unit" = String, Path, description = "The unit's name.")),
    responses((status = OK, body = Graphic, description = "The graphic.")),
)]
async fn graphic(
    State(service): State<Service>,
    unit: Result<Path<String>, PathRejection>,
) -> Result<Response, Problem> {
    let Path(unit) = unit.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let unknown = format!("unit `{unit}` has no graphic; GET /v1/graphics lists those that have");
    let line = service.line();
    let graphic = service.graphic(&line, &unit)?;
    Ok(Json(graphic.ok_or(Problem::new(StatusCode::NOT_FOUND, unknown))?).into_response())
}

/// The line's programs, and why each that has stopped has.
#[utoipa::path(
    get, path = "/v1/programs",
    responses((status = OK, body = [ProgramState], description = "In the order in which they run.")),
)]
async fn programs(State(service): State<Service>) -> Result<Json<Vec<ProgramState>>, Problem> {
    Ok(Json(service.programs()?))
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
    let unknown = || {
        Problem::new(
            StatusCode::NOT_FOUND,
            format!("there is no program `{name}`; GET /v1/programs lists them"),
        )
    };
    service.listing(&name).map(Json).ok_or_else(unknown)
}
