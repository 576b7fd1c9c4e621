//! The admin API's endpoint for the cluster's settings.

use std::{sync::Arc, time::Duration};

use axum::routing::get;
use axum::{Json, Router};
use pagefill_cluster::Node;
use serde::Deserialize;
use serde_json::{Value, json};

use super::request::{AdminRequest, JsonResult};
use crate::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsChange {
    retention: String,
}

pub(super) fn build_router() -> Router<Arc<Node>> {
    let get_settings = async |request: AdminRequest| read_settings(&request.node).await;
    Router::new().route(
        "/admin/v1/settings",
        get(get_settings).patch(change_settings),
    )
}

async fn read_settings(node: &Node) -> JsonResult<Value> {
    let settings = node.settings.read_settings().await?;
    let format_duration = |ms| humantime::format_duration(Duration::from_millis(ms)).to_string();
    Ok(Json(json!({
        "retention": settings.retention_ms.map(format_duration),
        "retention_ms": settings.retention_ms,
    })))
}

async fn change_settings(request: AdminRequest<SettingsChange>) -> JsonResult<Value> {
    let (node, retention) = (request.node, request.body.retention);
    let duration = humantime::parse_duration(&retention).map_err(|error| {
        ApiError::invalid_request(format!("invalid retention {retention:?}: {error}"))
    })?;
    node.settings.set_retention(duration).await?;
    tracing::info!(retention, "changed the retention");
    read_settings(&node).await
}
