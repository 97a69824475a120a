//! The calls that show batches, and give them orders.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use baton_api::{
    BatchOrder, BatchReceipt, BatchRecord, BatchUnit, Comparison, ComparisonQuery, FormulaRequest,
    Formulas, KeptBatches, Ownership, Problem,
};
use baton_node::access::Caller;
use baton_node::copy::Service;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::fresh::FreshBody;
use super::terms::{DeadlineHeader, KeyHeader};

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::new()
        .routes(routes!(batch_units))
        .routes(routes!(batch_record, order_batch))
        .routes(routes!(formulas, change_formula))
        .routes(routes!(owners))
        .routes(routes!(compare_batches))
        .routes(routes!(kept_batches))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Latest {
    /// How many of each unit's batches to give. One, unless you say.
    #[param(maximum = 65_535)]
    last: Option<u16>,
    /// Whether to add the units that the file no longer has, whose records remain. They come last, and have no recipes.
    former: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Which {
    /// The unit's name.
    unit: String,
    /// The batch's number.
    #[param(maximum = 16_777_215)]
    number: u32,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Confirm {
    /// Whether to ask a majority first, so that no saved change is missing.
    confirm: Option<bool>,
}

/// The units that make batches: their recipes, and where their batches stand.
#[utoipa::path(
    get, path = "/v1/batches", params(Latest),
    responses((status = OK, body = [BatchUnit], description = "In the order of the line's file.")),
)]
async fn batch_units(
    State(service): State<Service>,
    latest: Result<Query<Latest>, QueryRejection>,
) -> Result<Json<Vec<BatchUnit>>, Problem> {
    let latest = latest.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let (service, last) = (service.latest(), latest.last.unwrap_or(1).into());
    let mut units = service.batch_units(last)?;
    if latest.former == Some(true) {
        units.extend(service.former_batch_units(last)?);
    }
    service.add_kept_batches(&mut units, last, latest.former == Some(true)).await?;
    Ok(Json(units))
}

/// A batch's record, as far as it is saved on a majority.
#[utoipa::path(
    get, path = "/v1/batches/{unit}/{number}", params(Which),
    responses((status = OK, body = BatchRecord, description = "The record.")),
)]
async fn batch_record(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    which: Result<Path<Which>, PathRejection>,
) -> Result<Json<BatchRecord>, Problem> {
    let Path(Which { unit, number }) =
        which.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let unknown = || {
        let words = format!(
            "{unit:.80} has no record of a batch {number}; `baton batch list` shows those that it has"
        );
        Problem::new(StatusCode::NOT_FOUND, words)
    };
    Ok(Json(service.latest().best_record(&caller, &unit, number).await?.ok_or_else(unknown)?))
}

/// Starts, holds, corrects, restarts, stops or aborts a batch, or answers its question. Safe to repeat, at any copy.
#[utoipa::path(
    post, path = "/v1/batches/{unit}/{number}", params(Which, KeyHeader, DeadlineHeader), request_body = BatchOrder,
    responses((status = OK, body = BatchReceipt, description = "The order is saved, unless this copy is a survivor.")),
)]
async fn order_batch(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    which: Result<Path<Which>, PathRejection>,
    FreshBody(order, terms): FreshBody<BatchOrder>,
) -> Result<Json<BatchReceipt>, Problem> {
    let Path(Which { unit, number }) =
        which.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    Ok(Json(service.latest().order_batch(&caller, (&unit, number), &order, terms).await?))
}

/// The formulas of every recipe: named sets of amounts, of which a start can name one.
#[utoipa::path(
    get, path = "/v1/formulas", params(Confirm),
    responses((status = OK, body = Formulas, description = "As far as this copy knows them.")),
)]
async fn formulas(
    State(service): State<Service>,
    query: Result<Query<Confirm>, QueryRejection>,
) -> Result<Json<Formulas>, Problem> {
    let query = query.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    Ok(Json(service.latest().formulas(query.confirm == Some(true)).await?))
}

/// Makes, changes or removes a formula, on the line's record. It takes an engineer.
#[utoipa::path(
    post, path = "/v1/formulas", request_body = FormulaRequest, params(DeadlineHeader, KeyHeader),
    responses((status = OK, body = Formulas, description = "The change is saved.")),
)]
async fn change_formula(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<FormulaRequest>,
) -> Result<Json<Formulas>, Problem> {
    service.latest().change_formula(&caller, &request, &terms).await?;
    Ok(Json(service.latest().formulas(true).await?))
}

/// Who has each actuator that batches own. A motor or a loop can be run by hand while no owner is running.
#[utoipa::path(
    get, path = "/v1/owners",
    responses((status = OK, body = [Ownership], description = "In the order of the line's file.")),
)]
async fn owners(State(service): State<Service>) -> Result<Json<Vec<Ownership>>, Problem> {
    Ok(Json(service.latest().owners()?))
}

/// Ended batches side by side: their times, amounts and results.
#[utoipa::path(
    get, path = "/v1/ended-batches", params(ComparisonQuery),
    responses((status = OK, body = Comparison, description = "The newest that meet the query.")),
)]
async fn compare_batches(
    State(service): State<Service>,
    query: Result<Query<ComparisonQuery>, QueryRejection>,
) -> Result<Json<Comparison>, Problem> {
    let Query(query) = query.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    Ok(Json(service.latest().compare_batches(query).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Before {
    /// The `next` of the page before.
    before: Option<String>,
}

/// The files in which ended batches are kept, for a backup.
#[utoipa::path(
    get, path = "/v1/ended-batches/files", params(Before),
    responses((status = OK, body = KeptBatches, description = "A page of them.")),
)]
async fn kept_batches(
    State(service): State<Service>,
    query: Result<Query<Before>, QueryRejection>,
) -> Result<Json<KeptBatches>, Problem> {
    let Query(query) = query.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    Ok(Json(service.latest().kept_batches(query.before).await?))
}
