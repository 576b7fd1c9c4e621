//! The admin API's usage report, and the spellings of a size quota.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::Router;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::Response;
use axum::routing::get;
use bytesize::ByteSize;
use pagefill_cluster::{Node, UsageOrder, UsageQuery};
use pagefill_format::TenantName;
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::Value;

use crate::admin::{NodeState, encode_large_json};
use crate::{ApiError, TimeArgument};

const DEFAULT_SINCE: &str = "1h ago";

pub(crate) fn build_router() -> Router<Arc<Node>> {
    Router::new().route("/admin/v1/usage", get(get_usage))
}

/// Accepts a number of bytes, a size such as `"1.5 GiB"`, or `null` or `"none"` for no quota.
pub(crate) fn deserialize_size_quota<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<u64>>, D::Error> {
    let value = Value::deserialize(deserializer)?;
    let size_quota_bytes = match &value {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("none") => return Ok(Some(None)),
        Value::String(text) => text.trim().parse().ok().map(|size: ByteSize| size.as_u64()),
        value => value.as_u64(),
    };
    size_quota_bytes.map(|bytes| Some(Some(bytes))).ok_or_else(|| {
        D::Error::custom(format!(
            "invalid size quota {value}: expected a number of bytes, a size such as 500MB or 1.5GiB, or none"
        ))
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UsageParameters {
    tenant: Option<TenantName>,
    since: Option<String>,
    until: Option<String>,
    #[serde(default)]
    sort: UsageOrder,
    limit: Option<usize>,
}

async fn get_usage(
    State(node): NodeState,
    parameters: Result<Query<UsageParameters>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(parameters) = parameters.map_err(ApiError::invalid_request)?;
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
        tenant: parameters.tenant,
        range_ms: since_ms..until_ms,
        order: parameters.sort,
        limit: parameters.limit.unwrap_or(usize::MAX),
    };
    let report = node.query_usage(query).await?;
    Ok(encode_large_json(report).await)
}
