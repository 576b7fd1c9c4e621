//! The admin API's endpoints for servers.

use std::sync::Arc;

use axum::Json;
use axum::extract::Path;
use axum::http::StatusCode;
use pagefill_cluster::{Node, NodeStatus};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::request::{AdminRequest, JsonResult};
use crate::ApiError;

pub(super) fn build_router() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_nodes))
        .routes(routes!(drain_node))
}

/// Lists the servers.
#[utoipa::path(get, path = "/admin/v1/nodes",
    responses((status = 200, description = "Success", body = Vec<NodeStatus>)))]
async fn list_nodes(request: AdminRequest) -> JsonResult<Vec<NodeStatus>> {
    Ok(Json(request.node.servers.list_nodes().await?))
}

/// Moves every tenant off a server.
#[utoipa::path(post, path = "/admin/v1/nodes/{node_id}/drain",
    responses((status = 204, description = "Success")))]
async fn drain_node(
    Path(node_id): Path<String>,
    request: AdminRequest,
) -> Result<StatusCode, ApiError> {
    request.node.servers.drain_node(&node_id).await?;
    tracing::info!(node_id, "drained server");
    Ok(StatusCode::NO_CONTENT)
}
