//! `/_stats`, `/_faults` and the calls between processes.

use hyper::{Request, body::Incoming};

use crate::{
    Fault, Stats,
    reply::{Reply, S3Error, S3Result},
    s3::read_document,
    service::Service,
    shards::{CALL_PATH, Call, stream_http_body},
};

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
                "{method} {path}: the control API has GET /_stats and GET, PUT, DELETE /_faults"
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
        Call::SetFaults(faults) => {
            service.faults.set_faults(faults);
            Reply::from_json(&())
        }
    })
}
