//! Process graphics.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use baton_api::Problem;
use baton_model::Drawing;
use baton_node::copy::Service;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new().routes(routes!(graphics)).routes(routes!(graphic))
}

/// The units that have a graphic. It answers in every state.
#[utoipa::path(
    get, path = "/v1/graphics",
    responses((status = OK, body = [String], description = "In the order of the line's file.")),
)]
async fn graphics(State(service): State<Service>) -> Json<Vec<String>> {
    Json(service.latest().line().graphics.iter().map(|it| it.unit.clone()).collect())
}

/// A unit's graphic, as a tree of SVG elements. Each has a `tag`, `attributes` and `children`.
#[utoipa::path(
    get, path = "/v1/graphics/{unit}", params(("unit" = String, Path, description = "The unit's name.")),
    responses((status = OK, body = Object, description = "The drawing.")),
)]
async fn graphic(
    State(service): State<Service>,
    unit: Result<Path<String>, PathRejection>,
) -> Result<Json<Drawing>, Problem> {
    let Path(unit) = unit.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let line = service.latest().line().clone();
    let graphic = line.graphics.iter().find(|it| it.unit == unit).ok_or_else(|| {
        let detail =
            format!("`{unit:.80}` has no graphic; GET /v1/graphics lists the units that have");
        Problem::new(StatusCode::NOT_FOUND, detail)
    })?;
    Ok(Json(graphic.drawing(&line)))
}
