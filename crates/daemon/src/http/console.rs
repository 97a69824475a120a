//! What a browser needs: the console's files, and leave to call one copy from another's page.

use axum::Router;
use axum::extract::Request;
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD,
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ORIGIN, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

macro_rules! embedded {
    ($($name:literal)*) => {
        [$(($name, include_str!(concat!("../../../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = &embedded! {
    "dom.js" "format.js" "icon.svg" "index.html" "main.js" "worker.js"
    "style/base.css" "style/line.css" "style/loops.css" "style/plant.css" "style/programs.css"
    "model/alarms.js" "model/api.js" "model/binding.js" "model/line.js" "model/live.js"
    "model/delivery.js" "model/sight.js"
    "model/orders.js" "model/outcomes.js" "model/plant.js" "model/roles.js" "model/tasks.js"
    "model/history.js" "views/trend-tools.js"
    "model/polls.js" "model/shown.js" "model/typing.js"
    "style/batches.css" "views/batch-record.js" "views/batches.js" "views/formulas.js" "views/amounts.js" "views/corrections.js" "views/comparison.js"
    "style/graphics.css" "views/drawing.js" "views/graphics.js"
    "model/horn.js" "views/forces.js" "views/plant-alarms.js" "views/records.js"
    "views/alarms.js" "views/faceplates.js" "views/frame.js" "views/holders.js"
    "views/line.js" "views/loops.js" "views/machines.js" "views/outage.js" "views/plant.js"
    "views/places.js" "views/points.js" "views/programs.js" "views/receipts.js"
    "views/revisions.js" "views/trend.js" "views/widgets.js"
};

/// The page holds a token, so it runs no script but its own, and shows in nobody's frame.
const POLICY: &str = "default-src 'self'; connect-src *; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'";

/// The files hold no secret, and a browser must have them before it can show a token.
pub fn files() -> Router {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let headers = [
            (CONTENT_TYPE, content_type(name)),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/{}", name.trim_end_matches("index.html"));
        router.route(&path, get(async move || (headers, text)))
    })
}

/// Lets any page call the API. No cookie is ever accepted, so a page gains nothing without a token.
pub async fn allow_other_origins<F: Future<Output = Response>>(
    request: Request,
    answer: impl FnOnce(Request) -> F,
) -> Response {
    let headers = request.headers();
    if !headers.contains_key(ORIGIN) {
        return answer(request).await;
    }
    let asks_leave =
        request.method() == Method::OPTIONS && headers.contains_key(ACCESS_CONTROL_REQUEST_METHOD);
    let leave = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT"),
        (
            ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type, idempotency-key, baton-deadline-ms",
        ),
        (ACCESS_CONTROL_MAX_AGE, "7200"),
    ];
    let mut response = match asks_leave {
        true => (StatusCode::NO_CONTENT, leave).into_response(),
        false => answer(request).await,
    };
    for name in [ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS] {
        response.headers_mut().insert(name, HeaderValue::from_static("*"));
    }
    response
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => unreachable!("{name} is of no kind that the console has"),
    }
}
