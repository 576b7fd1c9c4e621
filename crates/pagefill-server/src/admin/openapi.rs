//! Completes the OpenAPI document that the handlers' annotations generate.

use serde_json::{Value, json};
use utoipa::openapi::schema::{ObjectBuilder, Schema, SchemaType, Type};
use utoipa::openapi::{OpenApi, RefOr};
use utoipa::{PartialSchema, ToSchema};

/// The schema of a value with several spellings, such as `1024` and `"1KiB"`.
pub(super) enum NumberOrText {}

impl PartialSchema for NumberOrText {
    fn schema() -> RefOr<Schema> {
        let types = SchemaType::from_iter([Type::Number, Type::String]);
        ObjectBuilder::new().schema_type(types).into()
    }
}

impl ToSchema for NumberOrText {}

fn create_reference(name: &str) -> Value {
    json!({"$ref": format!("#/components/schemas/{name}")})
}

/// Adds what all operations share: the token, the path's parameters and the form of an error.
pub(super) fn build_document(generated: OpenApi) -> Value {
    let mut document = json!(generated);
    document["info"] = json!({"title": "pagefill admin API", "version": env!("CARGO_PKG_VERSION")});
    document["security"] = json!([{"adminToken": []}]);
    document["components"]["securitySchemes"] =
        json!({"adminToken": {"type": "http", "scheme": "bearer", "bearerFormat": "JWT"}});
    for (path, item) in document["paths"].as_object_mut().into_iter().flatten() {
        for operation in item
            .as_object_mut()
            .into_iter()
            .flat_map(|item| item.values_mut())
        {
            let content = json!({"application/json": {"schema": create_reference("Error")}});
            operation["responses"]["default"] =
                json!({"description": "Failure", "content": content});
        }
        let names = (path.split('/')).filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let describe_parameter = |name| json!({"name": name, "in": "path", "required": true, "schema": {"type": "string"}});
        item["parameters"] = names.map(describe_parameter).collect();
    }
    let schemas = &mut document["components"]["schemas"];
    schemas["Error"] = json!({
        "type": "object",
        "required": ["code", "message"],
        "properties": {"code": {"type": "string"}, "message": {"type": "string"}},
    });
    // `TenantListEntry` serializes as a `TenantStatus` with these differences.
    let mut entry = schemas["TenantStatus"].clone();
    let fields = &mut entry["properties"];
    fields["state"] =
        json!({"type": "string", "enum": ["incomplete", "complete", "no_owner_reported"]});
    for name in ["durability", "standby_cache_percent"] {
        fields[name]["type"] = json!([fields[name]["type"], "null"]);
    }
    schemas["TenantListEntry"] = entry;
    let list = &mut document["paths"]["/admin/v1/tenants"]["get"]["responses"]["200"];
    list["content"]["application/json"]["schema"]["items"] = create_reference("TenantListEntry");
    document
}
