//! The calls of the API. Their comments and types are also its OpenAPI document.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use baton_api::{
    ActionAnswer, ActionRequest, AdapterAnswer, AdapterKind, AdapterReport, Catalog, DrainRequest,
    HandoverRequest, Identity, Problem, ReadRequest, Readings, Status, SwitchRequest,
    TokenDelivery, TokenRequest, TokensInForce, WriteRequest, Written,
};
use baton_node::access::Caller;
use baton_node::copy::Service;
use prometheus_client::encoding::prometheus_text;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Served;
use super::fresh::FreshBody;
use super::problem::{JsonBody, PROBLEM_JSON};
use super::terms::{DeadlineHeader, KeyHeader};
use super::{catalog, clock};

type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Baton", description = "One copy of a line's controller."),
    components(schemas(Problem, baton_api::WatchEvent)),
    security(("bearer" = [])),
)]
struct Preamble;

pub fn documented() -> OpenApiRouter<Served> {
    OpenApiRouter::with_openapi(Preamble::openapi())
        .routes(routes!(status))
        .routes(routes!(me))
        .routes(routes!(tokens, take_tokens))
        .routes(routes!(catalog))
        .routes(routes!(read))
        .routes(routes!(last_known))
        .routes(routes!(write))
        .routes(routes!(act))
        .routes(routes!(handover))
        .routes(routes!(switch))
        .routes(routes!(drain))
        .routes(routes!(token_request))
        .routes(routes!(deliver_token))
        .routes(routes!(adapter))
        .merge(super::batches::documented())
        .merge(super::history::documented())
        .merge(super::operator::documented())
        .merge(super::records::documented())
        .merge(super::graphics::documented())
        .merge(super::retained::documented())
        .merge(super::revisions::documented())
        .routes(routes!(metrics))
        .routes(routes!(document))
}

/// What this copy says of itself and of its line. It answers in every state.
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = OK, body = Status, description = "The status.")),
)]
async fn status(State(service): State<Service>) -> Json<Status> {
    service.await_last_look().await;
    Json(service.status())
}

/// Whose token this is, and what it may do. It answers in every state.
#[utoipa::path(
    get, path = "/v1/me",
    responses((status = OK, body = Identity, description = "The caller.")),
)]
async fn me(Extension(caller): Extension<Caller>) -> Json<Identity> {
    Json(Identity { name: caller.name().to_owned(), role: caller.role() })
}

/// Which tokens this copy accepts, so that a revocation can be confirmed. It answers in every state.
#[utoipa::path(
    get, path = "/v1/tokens",
    responses((status = OK, body = TokensInForce, description = "Their fingerprint.")),
)]
async fn tokens(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
) -> Json<TokensInForce> {
    Json(service.tokens_in_force(&caller))
}

/// Takes a signed list of the line's tokens, unless it has a later one, and passes it on. It answers in every state.
#[utoipa::path(
    post, path = "/v1/tokens", request_body = baton_api::SignedRevision,
    responses((status = OK, body = TokensInForce, description = "The fingerprint of those that it now accepts.")),
)]
async fn take_tokens(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(list): JsonBody<baton_api::SignedRevision>,
) -> Answer<TokensInForce> {
    service.take_tokens(&caller, &list).await?;
    Ok(Json(service.tokens_in_force(&caller)))
}

/// The line's points, loops and actuators.
#[utoipa::path(
    get, path = "/v1/catalog", params(catalog::Selection),
    responses((status = OK, body = Catalog, description = "The catalog.")),
)]
async fn catalog(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    selection: Result<Query<catalog::Selection>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    let selection = selection.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    let service = service.latest();
    let body = match &selection.only {
        Some(tags) => catalog::part(&service, tags),
        None => {
            let count = selection.count(service.line());
            caller.charge(catalog::cost(count));
            catalog::body(service, count)
        }
    };
    Ok(([(CONTENT_TYPE, "application/json")], body))
}

/// Reads points. Values read from one copy never go backward.
#[utoipa::path(
    post, path = "/v1/read", request_body = ReadRequest,
    responses((status = OK, body = Readings, description = "The values.")),
)]
async fn read(
    State(service): State<Service>,
    JsonBody(request): JsonBody<ReadRequest>,
) -> Answer<Readings> {
    Ok(Json(service.read(request).await?))
}

/// What this copy would drive on as a survivor, in `last_known`. It may be old. It answers in every state.
#[utoipa::path(
    post, path = "/v1/last-known", request_body = ReadRequest,
    responses((status = OK, body = Readings, description = "The values.")),
)]
async fn last_known(
    State(service): State<Service>,
    JsonBody(request): JsonBody<ReadRequest>,
) -> Answer<Readings> {
    Ok(Json(service.last_known(request)?))
}

/// Writes points, all or none. After a 503 the write may or may not take effect: repeat it under its key.
#[utoipa::path(
    post, path = "/v1/write", request_body = WriteRequest, params(KeyHeader, DeadlineHeader),
    responses(
        (status = OK, body = Written, description = "A majority has it on disk."),
        (status = ACCEPTED, body = Written, description = "In effect at a survivor, and not saved."),
        (status = PRECONDITION_FAILED, body = Problem, content_type = PROBLEM_JSON,
            description = "A point is not at the version that `if` names. Nothing has changed."),
    ),
)]
async fn write(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<WriteRequest>,
) -> Result<Response, Problem> {
    Ok(super::writes::response(service.write(&caller, request, terms).await?))
}

/// Runs a one-shot action at most once. Repeat the call, at any copy, to learn how it went.
#[utoipa::path(
    put, path = "/v1/actions/{id}", request_body = ActionRequest,
    params(("id" = String, Path, description = "The client's own name for this one action."), DeadlineHeader),
    responses((status = OK, body = ActionAnswer, description = "Where it stands.")),
)]
async fn act(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    id: Result<Path<String>, PathRejection>,
    FreshBody(request, terms): FreshBody<ActionRequest>,
) -> Answer<ActionAnswer> {
    let Path(id) = id.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    Ok(Json(service.act(&caller, &id, &request, &terms).await?))
}

/// Moves the line to another copy, and answers once that copy drives.
#[utoipa::path(
    post, path = "/v1/handover", request_body = HandoverRequest, params(KeyHeader, DeadlineHeader),
    responses((status = OK, body = Status, description = "The status.")),
)]
async fn handover(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<HandoverRequest>,
) -> Answer<Status> {
    Ok(Json(service.hand_over(&caller, &request.to, terms).await?))
}

/// Makes a gateway the writer of its pair, between doses, and answers once it is. It is safe to repeat.
#[utoipa::path(
    post, path = "/v1/switch", request_body = SwitchRequest, params(KeyHeader, DeadlineHeader),
    responses((status = OK, body = Status, description = "The status.")),
)]
async fn switch(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<SwitchRequest>,
) -> Answer<Status> {
    Ok(Json(service.switch_to(&caller, &request.to, &terms).await?))
}

/// Drains a machine's paired gateways, and this copy if it is there, until they restart. It is safe to repeat.
///
/// It answers at once. Repeat it at each copy on that machine, or at any if it has none, until the status shows no `work` there.
#[utoipa::path(
    post, path = "/v1/drain", request_body = DrainRequest, params(DeadlineHeader),
    responses((status = OK, body = Status, description = "The status.")),
)]
async fn drain(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    FreshBody(request, terms): FreshBody<DrainRequest>,
) -> Answer<Status> {
    Ok(Json(service.drain(&caller, &request, &terms).await?))
}

/// What the arbiter must sign to let this copy drive alone. Asking changes nothing.
#[utoipa::path(
    get, path = "/v1/arbiter/request",
    responses((status = OK, body = Object, description = "The petition.")),
)]
async fn token_request(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
) -> Answer<TokenRequest> {
    Ok(Json(service.token_request(&caller).await?))
}

/// Hands this copy the arbiter's token, and answers once it drives as the survivor.
#[utoipa::path(
    post, path = "/v1/arbiter/token", request_body = Object,
    responses((status = OK, body = Status, description = "The status.")),
)]
async fn deliver_token(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    JsonBody(delivery): JsonBody<TokenDelivery>,
) -> Answer<Status> {
    Ok(Json(service.deliver_token(&caller, delivery).await?))
}

/// Hears one of this copy's adapters, and tells it its settings. Only that adapter's own token may ask.
#[utoipa::path(
    put, path = "/v1/adapters/{kind}", request_body = AdapterReport,
    params(("kind" = AdapterKind, Path, description = "Which adapter.")),
    responses((status = OK, body = AdapterAnswer, description = "What the adapter needs to know.")),
)]
async fn adapter(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    kind: Result<Path<AdapterKind>, PathRejection>,
    JsonBody(report): JsonBody<AdapterReport>,
) -> Answer<AdapterAnswer> {
    let Path(kind) = kind.map_err(|error| Problem::new(error.status(), error.body_text()))?;
    Ok(Json(service.report_adapter(&caller, kind, report, clock::read())?))
}

/// This copy's metrics, for Prometheus.
#[utoipa::path(
    get, path = "/metrics",
    responses((status = OK, body = String, content_type = "text/plain", description = "The text.")),
)]
async fn metrics(State(service): State<Service>) -> impl IntoResponse {
    ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], service.metrics())
}

/// This document.
#[utoipa::path(
    get, path = "/openapi.json",
    responses((status = OK, body = Object, description = "OpenAPI 3.1.")),
)]
async fn document() -> Json<openapi::OpenApi> {
    let mut document = documented().into_openapi();
    document.info.license = None;
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", bearer);
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.put].into_iter().flatten() {
            operation.responses.responses.extend([
                problem("4XX", "The request was refused, and has changed nothing."),
                problem("503", "This copy cannot answer now. Another may."),
            ]);
        }
    }
    Json(document)
}

fn problem(status: &str, description: &str) -> (String, openapi::RefOr<openapi::Response>) {
    let content = Content::new(Some(Ref::from_schema_name("Problem")));
    let response = ResponseBuilder::new().description(description).content(PROBLEM_JSON, content);
    (status.to_owned(), response.into())
}
