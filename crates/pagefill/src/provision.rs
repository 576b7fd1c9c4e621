//! `import`, `restore` and `fork` through a server's admin API.

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::stream;
use pagefill_format::TenantName;
use pagefill_format::btree::create_empty_database;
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

/// Uploads the committed state of the database at `path`, which may be in use.
pub async fn upload_database(
    admin: &AdminOptions,
    tenant: &TenantName,
    path: &Path,
    is_copy_forced: bool,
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
    let image = image.with_context(|| format!("cannot import {}", path.display()))?;
    let (file, length) = image.get_file()?;
    let bar = create_progress_bar(tenant.as_str());
    bar.set_length(length);
    let attach_body = |request: reqwest::RequestBuilder| {
        if length == 0 {
            return request.body(create_empty_database());
        }
        let (file, bar) = (file.clone(), bar.downgrade());
        let chunks = stream::try_unfold(0, move |offset| {
            bar.upgrade().inspect(|bar| bar.set_position(offset));
            let file = file.clone();
            let read = spawn_blocking(move || {
                let mut chunk = vec![0; (length - offset).min(CHUNK_BYTES) as usize];
                file.read_exact_at(&mut chunk, offset)?;
                let end = offset + chunk.len() as u64;
                std::io::Result::Ok((end > offset).then_some((chunk, end)))
            });
            async { read.await? }
        });
        (request.header(CONTENT_LENGTH, length)).body(Body::wrap_stream(chunks))
    };
    let response = admin.send_transfer(Method::PUT, tenant, query, attach_body);
    let created: Value = response.await?.json().await?;
    drop(bar);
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
