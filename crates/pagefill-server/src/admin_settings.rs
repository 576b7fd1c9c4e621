//! The admin API's endpoint for the cluster's settings.

use std::{sync::Arc, time::Duration};

use axum::extract::State;
use axum::routing::{MethodRouter, get};
use axum::{Json, body::Bytes};
use pagefill_cluster::Node;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsChange {
    retention: String,
}

pub(crate) fn build_settings_route() -> MethodRouter<Arc<Node>> {
    get(get_settings).patch(change_settings)
}

async fn get_settings(State(node): State<Arc<Node>>) -> Result<Json<Value>, ApiError> {
    let settings = node.read_settings().await?;
    let format_duration = |ms| humantime::format_duration(Duration::from_millis(ms)).to_string();
    Ok(Json(json!({
        "retention": settings.retention_ms.map(format_duration),
        "retention_ms": settings.retention_ms,
    })))
}

async fn change_settings(node: State<Arc<Node>>, body: Bytes) -> Result<Json<Value>, ApiError> {
    let SettingsChange { retention } =
        serde_json::from_slice(&body).map_err(ApiError::invalid_request)?;
    let duration = humantime::parse_duration(&retention).map_err(|error| {
        ApiError::invalid_request(format!("invalid retention {retention:?}: {error}"))
    })?;
    node.set_retention(duration).await?;
    tracing::info!(retention, "changed the retention");
    get_settings(node).await
}
