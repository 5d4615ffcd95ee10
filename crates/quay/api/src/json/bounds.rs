//! Additions to the OpenAPI document that its generator can't make: integer bounds, examples and
//! closed enums.

use serde_json::{Map, Value, json};
use utoipa::openapi::OpenApi;

/// The document as it is served.
pub(crate) fn tightened(document: &OpenApi) -> Value {
    let mut document = json!(document);
    bound_integers(&mut document);
    add_examples(&mut document);
    for name in ["Action", "BridgeAction", "KeyedPayment", "LockTimeout", "Payee"] {
        let variants = document["components"]["schemas"][name]["oneOf"].as_array_mut();
        // An enum's value is an object with exactly one field, which is named for the variant.
        variants.into_iter().flatten().for_each(|it| it["additionalProperties"] = false.into());
    }
    document
}

/// Adds example answers. They are a devnet's real ones, which `scripts/api-examples` writes.
fn add_examples(document: &mut Value) {
    let examples: Map<_, _> =
        serde_json::from_str(include_str!("examples.json")).expect("a test reads the document");
    for (path, examples) in examples {
        let call = document["paths"].get_mut(&path);
        let content =
            call.and_then(|it| it.pointer_mut("/get/responses/200/content")?.as_object_mut());
        if let Some(body) = content.and_then(|it| it.values_mut().next()) {
            body["examples"] = examples;
        }
    }
}

/// Gives unsigned integers their true format and maximum. The generator calls every integer signed,
/// and marks the unsigned ones only with a minimum.
fn bound_integers(document: &mut Value) {
    match document {
        Value::Array(items) => items.iter_mut().for_each(bound_integers),
        Value::Object(fields) => {
            let range = match fields.get("format").and_then(Value::as_str) {
                Some("int32") => Some(("uint32", u64::from(u32::MAX))),
                Some("int64") => Some(("uint64", u64::MAX)),
                _ => None,
            };
            if let Some((format, most)) = range.filter(|_| fields.contains_key("minimum")) {
                fields.insert("format".into(), json!(format));
                fields.entry("maximum").or_insert(json!(most));
            }
            fields.values_mut().for_each(bound_integers);
        }
        _ => {}
    }
}
