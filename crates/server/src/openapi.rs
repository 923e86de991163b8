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
    parameters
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
    }
    if route.headers.contains(&"Range") {
        operation["responses"]["206"] = describe_payload(route.reply, "The range.", generator);
        operation["responses"]["304"] =
            describe_payload(Payload::Empty, "Not modified.", generator);
    }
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
        let manual = include_str!("../../../docs/http-api.md");
        for route in ROUTES.iter() {
            let request = format!("`{} {}", route.method, route.path);
            assert!(manual.contains(&request), "docs/http-api.md lacks {request}`");
        }
    }
}
