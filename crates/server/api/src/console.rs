//! The console's pages, built into the binary. They hold no data: all that they show comes from
//! `/v1`, behind the key.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

macro_rules! file {
    ($name:literal, $media_type:literal) => {{
        let headers = [
            (header::CONTENT_TYPE, concat!($media_type, "; charset=utf-8")),
            (header::CACHE_CONTROL, "no-cache"),
            (header::X_FRAME_OPTIONS, "DENY"),
        ];
        get((headers, include_str!(concat!("../../../../web/console/dist/", $name))))
    }};
}

pub fn routes() -> Router {
    let to_console = get(async || Redirect::temporary("/console/"));
    Router::new()
        .route("/", to_console.clone())
        .route("/console", to_console)
        .route("/console/", file!("index.html", "text/html"))
        .route("/console/console.js", file!("console.js", "text/javascript"))
        .route("/console/core.js", file!("core.js", "text/javascript"))
        .route("/console/console.css", file!("console.css", "text/css"))
}
