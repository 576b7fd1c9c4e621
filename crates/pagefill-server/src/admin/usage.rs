//! The admin API's usage report.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::Extension;
use axum::http::HeaderMap;
use axum::response::Response;
use pagefill_cluster::{Node, UsageOrder, UsageQuery, UsageReport};
use pagefill_format::TenantName;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::request::{AdminRequest, NoFields};
use super::{encode_large_json, may_read_statements};
use crate::{ApiError, Authenticator, TimeArgument};

const DEFAULT_SINCE: &str = "1h ago";

pub(super) fn build_router() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(get_usage))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct UsageParameters {
    #[param(value_type = Option<String>)]
    tenant: Option<TenantName>,
    since: Option<String>,
    until: Option<String>,
    #[serde(default)]
    #[param(inline, required = false)]
    sort: UsageOrder,
    limit: Option<usize>,
}

/// Ranks the tenants by their usage. For one `tenant`, also ranks its statements, unless the token is read-only.
#[utoipa::path(get, path = "/admin/v1/usage",
    params(UsageParameters), responses((status = 200, description = "Success", body = UsageReport)))]
async fn get_usage(
    Extension(authenticator): Extension<Authenticator>,
    headers: HeaderMap,
    request: AdminRequest<NoFields, UsageParameters>,
) -> Result<Response, ApiError> {
    let (node, parameters) = (request.node, request.query);
    let now_ms = node.get_unix_time_ms();
    let parse_time = |name: &str, text: &str| {
        let time: TimeArgument = text.parse().map_err(|error| {
            ApiError::invalid_request(format!("invalid {name} {text:?}: {error}"))
        })?;
        let unix_time = time.resolve(now_ms).duration_since(UNIX_EPOCH);
        Ok::<_, ApiError>(unix_time.unwrap_or_default().as_millis() as u64)
    };
    let since = parameters.since.as_deref().unwrap_or(DEFAULT_SINCE);
    let since_ms = parse_time("since", since)?;
    let until = parameters.until.as_deref();
    let until_ms = until.map_or(Ok(now_ms + 1), |text| parse_time("until", text))?;
    if since_ms >= until_ms {
        let until = until.unwrap_or("now");
        let message = format!("since ({since}) must be earlier than until ({until})");
        return Err(ApiError::invalid_request(message));
    }
    let query = UsageQuery {
        includes_statements: may_read_statements(&authenticator, &headers),
        tenant: parameters.tenant,
        range_ms: since_ms..until_ms,
        order: parameters.sort,
        limit: parameters.limit.unwrap_or(usize::MAX),
    };
    let report = node.usage.query_usage(query).await?;
    Ok(encode_large_json(report).await)
}
