//! The read-only web page. Its files are public; the page sends the user's token to the API.

use bytes::Bytes;
use hyper::http::request::Parts;
use hyper::{Method, header};

use crate::http::Response;

/// Allows only this origin's script and style, and no way for a string to become markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src blob: data:; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";
const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// Returns the file of the page that `request` asks for.
pub fn find_asset(request: &Parts) -> Option<Response> {
    if !matches!(request.method, Method::GET | Method::HEAD) {
        return None;
    }
    let (content_type, text) = match request.uri.path() {
        "/" => ("text/html; charset=utf-8", include_str!("web/index.html")),
        "/web/style.css" => ("text/css; charset=utf-8", include_str!("web/style.css")),
        "/web/page.js" => (SCRIPT_TYPE, include_str!("web/page.js")),
        "/web/common.js" => (SCRIPT_TYPE, include_str!("web/common.js")),
        "/web/history.js" => (SCRIPT_TYPE, include_str!("web/history.js")),
        "/web/changes.js" => (SCRIPT_TYPE, include_str!("web/changes.js")),
        "/web/cluster.js" => (SCRIPT_TYPE, include_str!("web/cluster.js")),
        "/web/comparison.js" => (SCRIPT_TYPE, include_str!("web/comparison.js")),
        "/web/lines.js" => (SCRIPT_TYPE, include_str!("web/lines.js")),
        "/web/shelves.js" => (SCRIPT_TYPE, include_str!("web/shelves.js")),
        "/web/files.js" => (SCRIPT_TYPE, include_str!("web/files.js")),
        "/web/graph.js" => (SCRIPT_TYPE, include_str!("web/graph.js")),
        "/web/previews.js" => (SCRIPT_TYPE, include_str!("web/previews.js")),
        "/web/requests.js" => (SCRIPT_TYPE, include_str!("web/requests.js")),
        "/web/table.js" => (SCRIPT_TYPE, include_str!("web/table.js")),
        "/web/locks.js" => (SCRIPT_TYPE, include_str!("web/locks.js")),
        "/web/depots.js" => (SCRIPT_TYPE, include_str!("web/depots.js")),
        _ => return None,
    };
    let response = hyper::Response::builder()
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::REFERRER_POLICY, "no-referrer")
        .header(header::CACHE_CONTROL, "no-cache")
        .body(Bytes::from_static(text.as_bytes()).into());
    Some(response.expect("the headers are valid constants"))
}
