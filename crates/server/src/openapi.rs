//! The OpenAPI document, generated from the route table and the API's types.

use std::sync::LazyLock;

use bytes::Bytes;
use deltastore_model::api::{ErrorReply, FRAMES_CONTENT_TYPE};
use hyper::StatusCode;
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Value, json};

use crate::http::{HandlerResult, JSON_CONTENT_TYPE, create_response};
use crate::routes::{Access, Handler, Payload, ROUTES, Route};
use crate::service::Service;

fn describe_payload(payload: Payload, description: &str, generator: &mut SchemaGenerator) -> Value {
    let content = match payload {
        Payload::Empty => return json!({"description": description}),
        Payload::Json(get_schema) => json!({JSON_CONTENT_TYPE: {"schema": get_schema(generator)}}),
        Payload::Media(media_type) => json!({media_type: {}}),
        Payload::Frames(get_schema) => json!({FRAMES_CONTENT_TYPE: {
            "schema": {"description": "Frames of: header length (u32 LE), payload length (u32 LE), \
                                       JSON header, payload."},
            "x-frame-header": get_schema(generator),
        }}),
    };
    json!({"description": description, "content": content})
}

fn list_parameters(route: &Route, generator: &mut SchemaGenerator) -> Vec<Value> {
    let describe = |name: &str, location: &str, is_required: bool, schema: &Value| json!({"name": name, "in": location, "required": is_required, "schema": schema});
    let (mut parameters, string_schema) = (Vec::new(), json!({"type": "string"}));
    if let Some((_, name)) = route.path.trim_end_matches('}').split_once('{') {
        parameters.push(describe(name, "path", true, &string_schema));
    }
    let query = route.query.map_or(Value::Null, |get_schema| get_schema(generator).into());
    for (name, schema) in query["properties"].as_object().into_iter().flatten() {
        let is_required = query["required"].as_array().into_iter().flatten().any(|key| key == name);
        parameters.push(describe(name, "query", is_required, schema));
    }
    parameters
        .extend(route.headers.iter().map(|name| describe(name, "header", false, &string_schema)));
    if checks_fork(route) {
        parameters.push(describe("Deltastore-Fork", "header", false, &string_schema));
    }
    if matches!(route.handler, Handler::Authenticated(Access::Read | Access::Save, _)) {
        let schema = json!({"type": "integer", "minimum": 0});
        parameters.push(describe("Deltastore-Total-Size", "header", false, &schema));
        let schema = json!({"type": "integer", "minimum": 1});
        parameters.push(describe("Deltastore-Trace", "header", false, &schema));
    }
    parameters
}

fn checks_fork(route: &Route) -> bool {
    matches!(route.handler, Handler::Authenticated(access, _) if access.checks_fork())
}

fn add_response_headers(route: &Route, responses: &mut Value) {
    let mut add_header = |statuses: &[&str], name: &str, description: &str| {
        for &status in statuses {
            responses[status]["headers"][name] =
                json!({"description": description, "schema": {"type": "string"}});
        }
    };
    add_header(&["default"], "Retry-After", "With 503: the seconds to wait.");
    add_header(&["default"], "WWW-Authenticate", "With 401: the scheme.");
    if matches!(route.handler, Handler::Authenticated(..)) {
        let description = "The comma-separated nodes of this site that do not answer, if any.";
        add_header(&[route.status.as_str()], "Deltastore-Unreachable", description);
    }
    if checks_fork(route) {
        let description = "After a recovery from one site: an id to repeat in later requests.";
        add_header(&[route.status.as_str()], "Deltastore-Fork", description);
    }
    if !route.headers.contains(&"Range") {
        return;
    }
    let statuses = ["200", "206", "304"];
    add_header(&statuses, "Deltastore-Version", "The version's id.");
    add_header(&statuses, "Deltastore-Hash", "The BLAKE3 hash of the version's content.");
    add_header(&statuses, "ETag", "The validator of these bytes.");
    add_header(&statuses, "Accept-Ranges", "`bytes`.");
    add_header(&["206"], "Content-Range", "The range and the whole size.");
    match route.operation {
        "get_file" => {
            add_header(&statuses, "Cache-Control", "Immutable if the query names a version.");
            add_header(
                &statuses,
                "Deltastore-Chain-Depth",
                "The deltas in the stored form; 0 unless the token may read everything.",
            );
        }
        "get_delta" => add_header(&statuses, "Deltastore-Format", "The encoding of the body."),
        _ => {}
    }
}

fn describe_operation(route: &Route, generator: &mut SchemaGenerator) -> Value {
    let error = Payload::Json(SchemaGenerator::subschema_for::<ErrorReply>);
    let mut operation = json!({
        "operationId": route.operation,
        "summary": route.summary,
        "parameters": list_parameters(route, generator),
        "responses": {
            route.status.as_str(): describe_payload(route.reply, "Success.", generator),
            "default": describe_payload(error, "An error.", generator),
        },
    });
    if !matches!(route.request, Payload::Empty) {
        operation["requestBody"] = describe_payload(route.request, "The request.", generator);
        // Bytes may be absent: a file can be empty, and a copy has no body.
        operation["requestBody"]["required"] = json!(!matches!(route.request, Payload::Media(_)));
    }
    if route.headers.contains(&"Range") {
        operation["responses"]["206"] = describe_payload(route.reply, "The range.", generator);
        operation["responses"]["304"] =
            describe_payload(Payload::Empty, "Not modified.", generator);
    }
    add_response_headers(route, &mut operation["responses"]);
    match route.handler {
        Handler::Public(_) => operation["security"] = json!([]),
        Handler::Authenticated(Access::Admin | Access::Recovery, _) => {
            operation["description"] = json!("Needs the admin right.");
        }
        Handler::Authenticated(..) => {}
    }
    operation
}

fn create_document() -> Value {
    let mut settings = SchemaSettings::draft2020_12();
    settings.definitions_path = "/components/schemas".into();
    let mut generator = settings.into_generator();
    let mut paths = json!({});
    for route in ROUTES.iter() {
        paths[route.path][route.method.as_str().to_ascii_lowercase()] =
            describe_operation(route, &mut generator);
    }
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "deltastore",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "Every node serves the whole API. A path parameter may contain `/`. \
                            `HEAD` works wherever `GET` does.",
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "schemas": generator.take_definitions(true),
        },
    })
}

pub fn get_openapi_document(_: &Service) -> HandlerResult {
    static DOCUMENT: LazyLock<Bytes> = LazyLock::new(|| format!("{:#}", create_document()).into());
    Ok(create_response(StatusCode::OK, JSON_CONTENT_TYPE, DOCUMENT.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routes::find_route;

    #[test]
    fn every_documented_operation_reaches_its_own_route() {
        let document = create_document();
        let mut operation_count = 0;
        for (path, operations) in document["paths"].as_object().unwrap() {
            for (method, operation) in operations.as_object().unwrap() {
                let method = method.to_ascii_uppercase().parse().unwrap();
                let (_, route) = find_route(&method, &path.replace(['{', '}'], "")).unwrap();
                assert_eq!(operation["operationId"], route.operation);
                assert_ne!(operation["summary"], "");
                operation_count += 1;
            }
        }
        assert_eq!(operation_count, ROUTES.len());
    }

    #[test]
    fn required_bodies_and_response_headers_are_described() {
        let paths = &create_document()["paths"];
        assert_eq!(paths["/v1/changes"]["post"]["requestBody"]["required"], true);
        assert_eq!(paths["/v1/files/{path}"]["put"]["requestBody"]["required"], false);
        let headers = &paths["/v1/files/{path}"]["get"]["responses"]["206"]["headers"];
        assert!(headers["Content-Range"].is_object() && headers["Deltastore-Hash"].is_object());
    }

    #[test]
    fn every_reference_resolves() {
        let document = create_document();
        let text = document.to_string();
        let references: Vec<&str> = text.split("\"$ref\":\"#").skip(1).collect();
        assert!(references.len() > ROUTES.len());
        for reference in references {
            let pointer = reference.split('"').next().unwrap();
            assert!(document.pointer(pointer).is_some(), "{pointer}");
        }
    }

    #[test]
    fn manual_names_every_route() {
        let manual = include_str!("../../../docs/build/http-api.md");
        for route in ROUTES.iter() {
            let request = format!("`{} {}", route.method, route.path);
            assert!(manual.contains(&request), "docs/build/http-api.md lacks {request}`");
        }
    }
}
