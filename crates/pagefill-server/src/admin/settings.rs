//! The admin API's endpoint for the cluster's settings.

use std::{sync::Arc, time::Duration};

use axum::Json;
use pagefill_cluster::Node;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::request::{AdminRequest, JsonResult};
use crate::ApiError;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SettingsChange {
    /// A duration such as `30d`.
    retention: String,
}

#[derive(Serialize, ToSchema)]
struct Settings {
    retention: Option<String>,
    retention_ms: Option<u64>,
}

pub(super) fn build_router() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(get_settings, change_settings))
}

async fn read_settings(node: &Node) -> JsonResult<Settings> {
    let settings = node.settings.read_settings().await?;
    let format_duration = |ms| humantime::format_duration(Duration::from_millis(ms)).to_string();
    Ok(Json(Settings {
        retention: settings.retention_ms.map(format_duration),
        retention_ms: settings.retention_ms,
    }))
}

/// Shows the cluster's settings.
#[utoipa::path(get, path = "/admin/v1/settings",
    responses((status = 200, description = "Success", body = Settings)))]
async fn get_settings(request: AdminRequest) -> JsonResult<Settings> {
    read_settings(&request.node).await
}

/// Sets the cluster's retention.
#[utoipa::path(patch, path = "/admin/v1/settings",
    request_body = SettingsChange, responses((status = 200, description = "Success", body = Settings)))]
async fn change_settings(request: AdminRequest<SettingsChange>) -> JsonResult<Settings> {
    let (node, retention) = (request.node, request.body.retention);
    let duration = pagefill_format::parse_duration(&retention).map_err(|error| {
        ApiError::invalid_request(format!("invalid retention {retention:?}: {error}"))
    })?;
    node.settings.set_retention(duration).await?;
    tracing::info!(retention, "changed the retention");
    read_settings(&node).await
}
