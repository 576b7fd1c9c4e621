//! `/_stats`, `/_faults`, `/_egress`, `/_trace` and the calls between processes.

use std::{collections::HashSet, time::Duration};

use hyper::{Request, body::Incoming};
use serde::Deserialize;

use crate::{
    Fault, Stats,
    reply::{Reply, S3Error, S3Result},
    s3::read_document,
    service::Service,
    shards::{CALL_PATH, Call, stream_http_body},
    trace::MAX_TRACE_DURATION,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EgressSettings {
    total_mb_per_s: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TraceSettings {
    duration_ms: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TraceFilter {
    key_segments: HashSet<String>,
}

pub async fn handle_control_request(
    service: &Service,
    request: Request<Incoming>,
) -> S3Result<Reply> {
    let (parts, body) = request.into_parts();
    let body = read_document(stream_http_body(body)).await?;
    match (
        parts.method.as_str(),
        parts.uri.path().trim_end_matches('/'),
    ) {
        ("GET", "/_stats") => {
            let mut stats = service.get_stats();
            for shard_stats in service
                .api
                .shards
                .call_other_shards::<Stats>(&Call::GetStats)
                .await?
            {
                stats.merge_stats(shard_stats);
            }
            Ok(Reply::from_json(&stats))
        }
        ("GET", "/_faults") => Ok(Reply::from_json(&service.faults.get_faults())),
        ("PUT", "/_faults") => {
            let faults = parse_faults(&body).map_err(|error| {
                S3Error::invalid_argument(format_args!(
                    "expected a JSON array of faults, such as [{{\"kind\":\"down\"}}]: {error}"
                ))
            })?;
            broadcast_faults(service, faults).await
        }
        ("DELETE", "/_faults") => broadcast_faults(service, Vec::new()).await,
        ("PUT", "/_egress") => {
            let EgressSettings { total_mb_per_s } =
                serde_json::from_slice(&body).map_err(S3Error::invalid_argument)?;
            if total_mb_per_s < 0.001 || service.config.total_mb_per_s == 0.0 {
                return Err(S3Error::invalid_argument(format_args!(
                    "total_mb_per_s {total_mb_per_s} must be at least 0.001, and needs a store that was started with --total-mb-per-s"
                )));
            }
            service.set_egress(total_mb_per_s);
            let call = Call::SetEgress(total_mb_per_s);
            service.api.shards.call_other_shards::<()>(&call).await?;
            Ok(Reply::from_json(&()))
        }
        ("PUT", "/_trace") => {
            let TraceSettings { duration_ms } =
                serde_json::from_slice(&body).map_err(S3Error::invalid_argument)?;
            let duration = Duration::from_millis(duration_ms);
            if duration > MAX_TRACE_DURATION {
                return Err(S3Error::invalid_argument(format_args!(
                    "duration_ms {duration_ms} exceeds {MAX_TRACE_DURATION:?}"
                )));
            }
            let now_us = service.trace.start_recording(duration);
            Ok(Reply::from_json(&serde_json::json!({"now_us": now_us})))
        }
        ("GET", "/_trace") => {
            let mut entries = service.trace.list_entries();
            if !body.is_empty() {
                let TraceFilter { key_segments } =
                    serde_json::from_slice(&body).map_err(S3Error::invalid_argument)?;
                entries
                    .retain(|entry| (entry.key.split('/')).any(|part| key_segments.contains(part)));
            }
            Ok(Reply::from_json(&entries))
        }
        ("POST", CALL_PATH) => {
            execute_call(
                service,
                serde_json::from_slice(&body).map_err(S3Error::invalid_argument)?,
            )
            .await
        }
        (method, path) => Err(S3Error::new(
            404,
            "NoSuchEndpoint",
            format_args!(
                "{method} {path}: the control API has GET /_stats; GET, PUT, DELETE /_faults; PUT /_egress; and GET, PUT /_trace"
            ),
        )),
    }
}

fn parse_faults(body: &[u8]) -> anyhow::Result<Vec<Fault>> {
    let documents: Vec<serde_json::Map<_, _>> = serde_json::from_slice(body)?;
    let parse_fault = |document: serde_json::Map<_, _>| {
        let fault: Fault = serde_json::from_value(document.clone().into())?;
        fault.validate()?;
        // Serde cannot deny unknown fields beside a flattened one, and a misspelled filter would select every request.
        let known_fields = serde_json::to_value(&fault)?;
        match document
            .keys()
            .find(|name| known_fields.get(name).is_none())
        {
            Some(name) => anyhow::bail!("unknown field `{name}`"),
            None => Ok(fault),
        }
    };
    documents.into_iter().map(parse_fault).collect()
}

async fn broadcast_faults(service: &Service, faults: Vec<Fault>) -> S3Result<Reply> {
    service.faults.set_faults(faults.clone());
    service
        .api
        .shards
        .call_other_shards::<()>(&Call::SetFaults(faults.clone()))
        .await?;
    Ok(Reply::from_json(&faults))
}

async fn execute_call(service: &Service, call: Call) -> S3Result<Reply> {
    let storage = service.api.shards.get_storage()?;
    Ok(match call {
        Call::List(query) => Reply::from_json(&storage.list_entries(&query).await?),
        Call::Delete(paths) => Reply::from_json(&storage.delete_objects(&paths).await?),
        Call::Describe(path) => Reply::from_json(
            &storage
                .get_object(&path)
                .await?
                .map(|object| (object.get_summary(), object.metadata)),
        ),
        Call::Read(path, etag) => service.api.shards.read_content(&path, etag).await?,
        Call::GetStats => Reply::from_json(&service.get_stats()),
        Call::SetEgress(total_mb_per_s) => {
            service.set_egress(total_mb_per_s);
            Reply::from_json(&())
        }
        Call::SetFaults(faults) => {
            service.faults.set_faults(faults);
            Reply::from_json(&())
        }
    })
}
