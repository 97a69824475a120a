//! The HTTP API. It runs on the point thread, so no client can delay a cycle, and in [`turns`], so none
//! can keep the replica waiting.

mod batches;
mod catalog;
mod chunks;
mod clock;
mod connections;
mod console;
mod fresh;
mod goodbye;
mod graphics;
mod guard;
mod history;
mod listener;
mod metered;
mod operator;
mod panics;
mod patience;
mod problem;
mod records;
mod retained;
mod revisions;
mod routes;
mod sign_in;
mod terms;
mod turns;
mod writes;

use axum::extract::FromRef;
use axum::http::{Extensions, HeaderMap, Method, StatusCode, Uri};
use axum::{Router, middleware};
use baton_api::Problem;
use baton_node::copy::Service;
use tower_http::compression::predicate::{NotForContentType, Predicate, SizeAbove};
use tower_http::compression::{CompressionLayer, CompressionLevel};

pub use self::listener::Listener;

/// Marks an answer that this thread is not to compress, whatever its size.
#[derive(Clone, Copy)]
struct Uncompressed;

/// The copy, as the router holds it. Each request gets a handle on the revision that it runs by then.
#[derive(Clone)]
struct Served(Service);

impl FromRef<Served> for Service {
    fn from_ref(served: &Served) -> Self {
        served.0.latest()
    }
}

/// Each layer is cloned and boxed for every request, so there are as few as will do.
fn router(service: Service) -> Router {
    Router::from(routes::documented())
        .fallback(no_such_path)
        .method_not_allowed_fallback(no_such_method)
        .layer(middleware::from_fn_with_state(Served(service.clone()), guard::authorize))
        .layer(compress_large_answers())
        .merge(sign_in::route().method_not_allowed_fallback(no_such_method))
        .with_state(Served(service))
        .merge(console::files().method_not_allowed_fallback(no_such_method))
}

/// Clients that return together each ask for everything, over links that the commands share. Small
/// answers are not worth the processor's time, and a stream of events must not wait in a compressor.
fn compress_large_answers() -> CompressionLayer<impl Predicate> {
    let is_large = SizeAbove::new(32 << 10).and(NotForContentType::SSE);
    let is_unmarked =
        |_, _, _: &HeaderMap, marks: &Extensions| marks.get::<Uncompressed>().is_none();
    CompressionLayer::new()
        .quality(CompressionLevel::Fastest)
        .compress_when(is_large.and(is_unmarked))
}

async fn no_such_path(uri: Uri) -> Problem {
    let detail = format!("there is no {}; /openapi.json lists what there is", uri.path());
    Problem::new(StatusCode::NOT_FOUND, detail)
}

async fn no_such_method(method: Method, uri: Uri) -> Problem {
    let detail = format!("{} does not take {method}; see the Allow header", uri.path());
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, detail)
}
