//! The generator calls every integer signed. This gives each its true range.

use serde_json::{Value, json};

/// Every integer in the API is unsigned, and is marked with a minimum.
pub(crate) fn bound_integers(document: &mut Value) {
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
