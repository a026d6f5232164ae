//! The page's files, which are part of the binary.

use axum::{Router, http::header, routing::get};

/// The page loads nothing from elsewhere, runs no inline script, and cannot be framed.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The page of one area, or of a railway that is not divided.
pub const AREA: &str = include_str!("../../web/index.html");
pub const RAILWAY: &str = include_str!("../../web/railway.html");

const FILES: [(&str, &str, &str); 15] = [
    ("/railway.js", SCRIPT, include_str!("../../web/railway.js")),
    ("/icon.svg", "image/svg+xml", include_str!("../../web/icon.svg")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../../web/style.css")),
    ("/app.js", SCRIPT, include_str!("../../web/app.js")),
    ("/ask.js", SCRIPT, include_str!("../../web/ask.js")),
    ("/controls.js", SCRIPT, include_str!("../../web/controls.js")),
    ("/findings.js", SCRIPT, include_str!("../../web/findings.js")),
    ("/incidents.js", SCRIPT, include_str!("../../web/incidents.js")),
    ("/past.js", SCRIPT, include_str!("../../web/past.js")),
    ("/search.js", SCRIPT, include_str!("../../web/search.js")),
    ("/values.js", SCRIPT, include_str!("../../web/values.js")),
    ("/dom.js", SCRIPT, include_str!("../../web/dom.js")),
    ("/map.js", SCRIPT, include_str!("../../web/map.js")),
    ("/panel.js", SCRIPT, include_str!("../../web/panel.js")),
    ("/plot.js", SCRIPT, include_str!("../../web/plot.js")),
];

pub fn routes(page: &'static str) -> Router {
    FILES.into_iter().chain([("/", "text/html; charset=utf-8", page)]).fold(
        Router::new(),
        |routes, (path, content_type, text)| {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, POLICY),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            routes.route(path, get((headers, text)))
        },
    )
}
