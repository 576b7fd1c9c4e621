//! The admin API's endpoints that upload and download a tenant as a SQLite file.
//!
//! The file is staged in `TMPDIR`, since an import checks it whole and a restore writes it out of order.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::middleware::map_request;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::stream;
use pagefill_cluster::{KeyId, Node};
use pagefill_format::{TenantName, Txid};
use pagefill_import::{CheckOptions, CheckPolicy, FullTextPolicy, UploadError, check_upload};
use pagefill_scratch::{TemporarySpace, VerifiedFile};
use pagefill_sql::Limits;
use pagefill_storage::{RestoreTarget, run_blocking};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::request::{AdminRequest, NoFields, TenantPath};
use super::tenant_fields::TenantFields;
use super::undo::{Creation, resolve_target};
use crate::request_body::{LingeringBody, read_chunk};
use crate::{ApiError, Authenticator, ErrorKind, Permission, get_bearer_token};

const CHUNK_BYTES: usize = 1 << 20;
/// Each import or restore holds buffers for its requests to the store. Further ones of its kind wait.
const MAX_JOB_COUNT: usize = 4;
/// The checks of an upload get the timeout of a statement, and one more second for this many bytes.
/// That leaves time to compare and rebuild a trigram index on a busy server.
const MIN_CHECKED_BYTES_PER_S: f64 = (512 << 10) as f64;

struct Transfers {
    authenticator: Authenticator,
    limits: Limits,
    upload_jobs: Arc<Semaphore>,
    download_jobs: Semaphore,
}

impl Transfers {
    /// A download needs this permission too, since a read-only admin token is for monitoring.
    fn authorize(&self, headers: &HeaderMap) -> Result<Option<KeyId>, ApiError> {
        (self.authenticator).authorize_admin(get_bearer_token(headers), Permission::ReadWrite)
    }

    /// Runs an import's checks on `file`. They hold `job` until they have stopped, also if this is dropped.
    async fn check_file(
        &self,
        file: Arc<VerifiedFile>,
        policy: CheckPolicy,
        job: Arc<OwnedSemaphorePermit>,
    ) -> Result<(), ApiError> {
        let allowance = Duration::from_secs_f64(file.get_length() as f64 / MIN_CHECKED_BYTES_PER_S);
        let max_duration = self.limits.statement_timeout.saturating_add(allowance);
        let options = CheckOptions {
            max_value_size: self.limits.max_value_size,
            policy,
        };
        let stop = CancellationToken::new();
        let _stop_guard = stop.clone().drop_guard();
        let should_stop = Arc::new(move || stop.is_cancelled());
        let check = run_blocking(move || (check_upload(file, options, should_stop), job).0);
        let result = timeout(max_duration, check).await;
        (result.unwrap_or(Err(UploadError::Stopped))).map_err(|error| match error {
            UploadError::File(error) => report_file_error(error),
            UploadError::SpaceBusy(error) => ErrorKind::Overloaded.with_message(error).into(),
            UploadError::TooLarge(error) => report_excess_size(error),
            UploadError::Refused(error) => ApiError::invalid_request(format!("{error:#}")),
            UploadError::Stopped => ApiError::invalid_request(format!(
                "the checks of the file have not ended in {max_duration:.1?}, which is \
                 statement-timeout and 2 s for each MiB; `pagefill import --store` has no such limit"
            )),
        })
    }
}

/// Unlike the other endpoints' middleware, this one does not buffer a body.
async fn require_write_token(
    Extension(transfers): Extension<Arc<Transfers>>,
    request: Request,
) -> Result<Request, ApiError> {
    let request = request.map(|body| Body::new(LingeringBody(body)));
    transfers.authorize(request.headers()).map(|_| request)
}

pub(super) fn build_router(
    authenticator: Authenticator,
    limits: Limits,
) -> OpenApiRouter<Arc<Node>> {
    let transfers = Transfers {
        authenticator,
        limits,
        upload_jobs: Semaphore::new(MAX_JOB_COUNT).into(),
        download_jobs: Semaphore::new(MAX_JOB_COUNT),
    };
    OpenApiRouter::new()
        .routes(routes!(upload_database, download_database))
        .route_layer(map_request(require_write_token))
        .route_layer(Extension(Arc::new(transfers)))
}

/// A whole SQLite database, without a write-ahead log or journal.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
struct DatabaseFile(#[expect(dead_code, reason = "it is only a schema")] Vec<u8>);

/// The settings are those of `TenantFields`.
#[derive(Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct UploadParameters {
    durability: Option<String>,
    size_quota: Option<String>,
    standby_cache_percent: Option<String>,
    cpu_quota: Option<String>,
    statement_timeout: Option<String>,
    /// Rebuilds each full-text index that differs from its content.
    #[serde(skip_serializing)]
    rebuild_fts: Option<bool>,
    /// Accepts full-text indexes that have no content or differ from it.
    #[serde(skip_serializing)]
    accept_unverified_fts: Option<bool>,
    /// Accepts a schema with a function or a decimal number that the servers may evaluate differently.
    #[serde(skip_serializing)]
    accept_server_semantics: Option<bool>,
}

fn report_file_error(error: impl std::fmt::Display) -> ApiError {
    let message = format!("cannot use a file in the server's TMPDIR: {error}");
    ErrorKind::Unavailable.with_message(message).into()
}

fn report_excess_size(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "REQUEST_TOO_LARGE", error)
}

fn reserve_space(space: &mut TemporarySpace, length: u64) -> Result<(), ApiError> {
    space.extend_to(length).map_err(|error| match error.kind() {
        io::ErrorKind::ResourceBusy => ErrorKind::Overloaded.with_message(error).into(),
        _ => report_excess_size(error),
    })
}

/// Fails unless the body ends as its framing says.
async fn receive_file(
    tenant: &TenantName,
    body: Body,
) -> Result<(Arc<VerifiedFile>, TemporarySpace), ApiError> {
    let mut space = TemporarySpace::for_transfer(tenant.as_str().into());
    let declared_length = axum::body::HttpBody::size_hint(&body).lower();
    reserve_space(&mut space, declared_length)?;
    let file = run_blocking(VerifiedFile::create_unlinked).await;
    let file = Arc::new(file.map_err(report_file_error)?);
    let (mut chunks, mut buffer) = (body.into_data_stream(), Vec::new());
    loop {
        let chunk = read_chunk(&mut chunks).await?;
        buffer.extend_from_slice(chunk.as_deref().unwrap_or_default());
        if buffer.len() >= CHUNK_BYTES || chunk.is_none() {
            reserve_space(&mut space, file.get_length() + buffer.len() as u64)?;
            let file = file.clone();
            let append = run_blocking(move || file.append(&buffer).map(|()| buffer));
            buffer = append.await.map_err(report_file_error)?;
            buffer.clear();
        }
        if chunk.is_none() {
            return Ok((file, space));
        }
    }
}

/// Creates a tenant from a SQLite file, which must pass the checks of an import.
#[utoipa::path(put, path = "/admin/v1/tenants/{tenant}/database", params(UploadParameters),
    request_body(content = DatabaseFile, content_type = "application/vnd.sqlite3"),
    responses((status = 201, description = "Created", body = Creation)))]
async fn upload_database(
    State(node): State<Arc<Node>>,
    Extension(transfers): Extension<Arc<Transfers>>,
    TenantPath(tenant): TenantPath,
    (uri, headers): (Uri, HeaderMap),
    body: Body,
) -> Result<(StatusCode, Json<Creation>), ApiError> {
    let Query(query): Query<UploadParameters> =
        Query::try_from_uri(&uri).map_err(ApiError::invalid_request)?;
    let fields = serde_json::to_value(&query).and_then(TenantFields::deserialize);
    let settings = fields
        .map_err(ApiError::invalid_request)?
        .to_initial_settings();
    node.tenants.check_initial_settings(settings)?;
    node.tenants.check_tenant_absent(&tenant).await?;
    let (file, mut space) = receive_file(&tenant, body).await?;
    let job = transfers.upload_jobs.clone().acquire_owned().await;
    let job = Arc::new(job.expect("the semaphore is never closed"));
    // The token may have expired during the upload.
    let key_id = transfers.authorize(&headers)?;
    let policy = CheckPolicy {
        full_text: FullTextPolicy {
            rebuilds_stale: query.rebuild_fts.unwrap_or(false),
            accepts_unverified: query.accept_unverified_fts.unwrap_or(false),
        },
        accepts_server_semantics: query.accept_server_semantics.unwrap_or(false),
    };
    (transfers.check_file(file.clone(), policy, job.clone())).await?;
    // A rebuilt index may have made the file longer.
    reserve_space(&mut space, file.get_length())?;
    let authenticator = &transfers.authenticator;
    let import =
        (node.tenants).import_tenant(&tenant, file, settings, !authenticator.is_disabled());
    let import = authenticator.run_until_key_retirement(key_id, import);
    let txid = import.await??.txid;
    tracing::info!(%tenant, ?settings, "created tenant from an upload");
    Ok((StatusCode::CREATED, Json(Creation { txid })))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct DownloadParameters {
    #[param(value_type = Option<u64>)]
    txid: Option<Txid>,
    timestamp: Option<String>,
}

/// Downloads a tenant's latest state, or that at `txid` or `timestamp`. The token must not be read-only.
#[utoipa::path(get, path = "/admin/v1/tenants/{tenant}/database", params(DownloadParameters),
    responses((status = 200, description = "Success", body = DatabaseFile,
        content_type = "application/vnd.sqlite3",
        headers(("Pagefill-Txid" = u64, description = "The last transaction in the file")))))]
async fn download_database(
    Extension(transfers): Extension<Arc<Transfers>>,
    TenantPath(tenant): TenantPath,
    AdminRequest { node, query, .. }: AdminRequest<NoFields, DownloadParameters>,
) -> Result<Response, ApiError> {
    let target = resolve_target(&node, query.txid, query.timestamp.map(Value::String))?;
    let _job = transfers.download_jobs.acquire().await;
    let export = node
        .tenants
        .export_tenant(&tenant, target.unwrap_or(RestoreTarget::Latest));
    let (file, space, report) = export.await?;
    let length = report.page_size.to_byte_count(report.page_count);
    // An error closes the connection before `Content-Length` bytes are sent.
    let chunks = stream::try_unfold((file, space, 0), move |(file, space, offset)| {
        run_blocking(move || {
            let mut chunk = vec![0; (length - offset).min(CHUNK_BYTES as u64) as usize];
            file.read_exact_at(&mut chunk, offset)?;
            let end = offset + chunk.len() as u64;
            io::Result::Ok((end > offset).then_some((chunk, (file, space, end))))
        })
    });
    tracing::info!(%tenant, txid = %report.txid, "sending a download");
    let headers = [
        (header::CONTENT_TYPE, "application/vnd.sqlite3".to_owned()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    let txid_header = [("pagefill-txid", report.txid.to_string())];
    Ok((headers, txid_header, Body::from_stream(chunks)).into_response())
}
