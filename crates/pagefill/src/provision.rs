//! `import`, `restore` and `fork` through a server's admin API.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, stream};
use pagefill_format::TenantName;
use pagefill_import::StableImage;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, StatusCode};
use serde_json::{Value, json};
use tokio::task::{block_in_place, spawn_blocking};

use crate::admin_client::{AdminOptions, ServerError};
use crate::output::{create_progress_bar, print_result};

const CHUNK_BYTES: u64 = 1 << 20;

fn print_report(
    admin: &AdminOptions,
    past_tense_verb: &str,
    tenant: &TenantName,
    txid: &Value,
    start_time: Instant,
) -> Result<()> {
    let seconds = start_time.elapsed().as_secs_f64();
    let json = json!({"tenant": tenant, "txid": txid, "seconds": seconds});
    let text = format!("{past_tense_verb} {tenant} at txid {txid} in {seconds:.1} s.");
    print_result(admin.json, json, text)
}

pub async fn fork_tenant(
    admin: &AdminOptions,
    source: &TenantName,
    tenant: &TenantName,
    target: &[(&str, Value)],
) -> Result<()> {
    let (start_time, mut seed) = (Instant::now(), json!({"tenant": source}));
    for (name, value) in target {
        seed[name] = value.clone();
    }
    let segments = ["tenants", tenant.as_str()];
    let created: Value = (admin.send_json(Method::PUT, &segments, json!({"seed": seed}))).await?;
    print_report(
        admin,
        &format!("Forked {source} as"),
        tenant,
        &created["txid"],
        start_time,
    )
}

/// Uploads the committed state of the database at `path`, which may be in use if `accepts_missing_commits`.
pub async fn upload_database(
    admin: &AdminOptions,
    tenant: &TenantName,
    path: &Path,
    is_copy_forced: bool,
    accepts_missing_commits: bool,
    query: &[(&str, Value)],
) -> Result<()> {
    let start_time = Instant::now();
    // A server that refuses a request during its body may reset the connection, which hides the cause.
    match (admin.send_request(Method::GET, &["tenants", tenant.as_str()])).await {
        Ok(_) => bail!("tenant {tenant} already exists"),
        Err(error) => {
            let status = error.downcast_ref().map(|error: &ServerError| error.status);
            ensure!(status == Some(StatusCode::NOT_FOUND), error);
        }
    }
    let image = block_in_place(|| StableImage::create(path, is_copy_forced));
    let describe_failure = || format!("cannot import {}", path.display());
    let image = image.with_context(describe_failure)?;
    let check_source = image.check_source_unchanged();
    let check_source = async move {
        match accepts_missing_commits {
            true => Ok(()),
            false => (check_source.await).map_err(|error| format!("{error:#}")),
        }
    };
    let check_source = check_source.boxed().shared();
    let (file, length) = image.get_file()?;
    let bar = create_progress_bar(tenant.as_str());
    bar.set_length(length);
    let attach_body = |request: reqwest::RequestBuilder| {
        let (file, bar, check_source) = (file.clone(), bar.downgrade(), check_source.clone());
        let chunks = stream::try_unfold(0, move |offset| {
            bar.upgrade().inspect(|bar| bar.set_position(offset));
            let file = file.clone();
            let read = spawn_blocking(move || {
                let mut chunk = vec![0; (length - offset).min(CHUNK_BYTES) as usize];
                file.read_exact_at(&mut chunk, offset)?;
                let end = offset + chunk.len() as u64;
                std::io::Result::Ok((end > offset).then_some((chunk, end)))
            });
            let check_source = check_source.clone();
            async move {
                let chunk = read.await??;
                // Without its last chunk, the server creates no tenant.
                if chunk.as_ref().is_some_and(|(_, end)| *end == length) {
                    check_source.await.map_err(std::io::Error::other)?;
                }
                std::io::Result::Ok(chunk)
            }
        });
        (request.header(CONTENT_LENGTH, length)).body(Body::wrap_stream(chunks))
    };
    let response = admin.send_transfer(Method::PUT, tenant, query, attach_body);
    let response = response.await;
    if let Some(Err(message)) = check_source.peek() {
        bail!("{}: {message}", describe_failure());
    }
    let created: Value = response?.json().await?;
    drop(bar);
    if !accepts_missing_commits {
        image.check_created_tenant(tenant).await?;
    }
    print_report(admin, "Imported", tenant, &created["txid"], start_time)
}

/// Downloads the tenant to a new file at `path`, which appears only when it is whole.
pub async fn download_database(
    admin: &AdminOptions,
    tenant: &TenantName,
    path: &Path,
    target: &[(&str, Value)],
) -> Result<()> {
    let (start_time, absolute_path) = (Instant::now(), std::path::absolute(path)?);
    let directory = absolute_path.parent().unwrap_or(&absolute_path);
    let mut output = tempfile::Builder::new()
        .prefix(".pagefill-")
        .suffix(".incomplete")
        .tempfile_in(directory)?;
    let bar = create_progress_bar(tenant.as_str());
    let mut response =
        (admin.send_transfer(Method::GET, tenant, target, |request| request)).await?;
    let txid = (response.headers().get("pagefill-txid"))
        .and_then(|value| value.to_str().ok()?.parse::<u64>().ok())
        .context("--url did not answer as a pagefill server does")?;
    // Without it, a closed connection could pass for the end of the file.
    bar.set_length((response.content_length()).context("the response has no Content-Length")?);
    while let Some(chunk) = (response.chunk().await).context("the download was interrupted")? {
        output.write_all(&chunk)?;
        bar.inc(chunk.len() as u64);
    }
    output.as_file().sync_all()?;
    output.persist_noclobber(path)?;
    std::fs::File::open(directory)?.sync_all()?;
    drop(bar);
    print_report(admin, "Restored", tenant, &txid.into(), start_time)
}
