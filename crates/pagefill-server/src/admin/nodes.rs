//! The admin API's endpoints for servers.

use std::sync::Arc;

use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use pagefill_cluster::{Node, NodeStatus};

use super::request::{AdminRequest, JsonResult};
use crate::ApiError;

pub(super) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/v1/nodes", get(list_nodes))
        .route("/admin/v1/nodes/{node_id}/drain", post(drain_node))
}

async fn list_nodes(request: AdminRequest) -> JsonResult<Vec<NodeStatus>> {
    Ok(Json(request.node.servers.list_nodes().await?))
}

async fn drain_node(
    Path(node_id): Path<String>,
    request: AdminRequest,
) -> Result<StatusCode, ApiError> {
    request.node.servers.drain_node(&node_id).await?;
    tracing::info!(node_id, "drained server");
    Ok(StatusCode::NO_CONTENT)
}
