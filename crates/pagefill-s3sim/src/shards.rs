//! Placement of prefixes on shards, and the operations that span shards.

use std::{collections::BTreeMap, io};

use anyhow::Context;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Request, Response, Uri,
    body::{Frame, Incoming},
    http::uri::Authority,
};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Config, Fault,
    reply::{Reply, S3Error, S3Result},
    s3::get_prefix,
    storage::{ETag, ListEntry, ListQuery, Metadata, Object, Storage, Summary},
};

/// The HTTP/2 flow control between processes. The window of a connection is so large that slow
/// streams cannot block the others.
pub const STREAM_WINDOW_BYTES: u32 = 4 << 20;
pub const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
pub const MAX_FRAME_BYTES: u32 = 64 << 10;

pub const CALL_PATH: &str = "/_shard";

pub type HttpBody = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

pub fn create_http_body(
    bytes: impl futures::Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> HttpBody {
    StreamBody::new(bytes.map_ok(Frame::data).boxed())
}

pub fn stream_http_body(body: Incoming) -> BoxStream<'static, io::Result<Bytes>> {
    body.into_data_stream().map_err(io::Error::other).boxed()
}

/// A request between processes, sent as JSON to `CALL_PATH`. It has no latency, limits or faults.
#[derive(Serialize, Deserialize)]
pub enum Call {
    List(ListQuery),
    Delete(Vec<String>),
    Describe(String),
    Read(String, ETag),
    GetStats,
    SetFaults(Vec<Fault>),
    SetEgress(f64),
}

pub struct Shards {
    /// Empty if the store is not sharded.
    addresses: Vec<Authority>,
    local_index: Option<usize>,
    /// `None` on a gateway.
    storage: Option<Storage>,
    http_client: Client<HttpConnector, HttpBody>,
}

impl Shards {
    pub fn new(config: &Config, storage: Option<Storage>) -> anyhow::Result<Self> {
        let parse_address = |url: &String| {
            let uri = url
                .trim()
                .parse::<Uri>()
                .ok()
                .filter(|uri| matches!(uri.scheme_str(), None | Some("http")));
            uri.and_then(|uri| uri.into_parts().authority)
                .with_context(|| format!("--shards: {url:?} is not of the form http://HOST:PORT"))
        };
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Ok(Self {
            addresses: config
                .shards
                .iter()
                .map(parse_address)
                .collect::<anyhow::Result<_>>()?,
            local_index: config.shard,
            storage,
            // With a connection for each request, 100 gateways exhaust a shard's descriptors.
            http_client: Client::builder(TokioExecutor::new())
                .http2_only(true)
                .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
                .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .http2_max_frame_size(MAX_FRAME_BYTES)
                .http2_max_local_error_reset_streams(None)
                .build(connector),
        })
    }

    pub fn get_storage(&self) -> io::Result<&Storage> {
        self.storage.as_ref().ok_or_else(|| {
            io::Error::other("this process is a gateway; --shards must list only shards")
        })
    }

    /// Returns the index of the shard that owns `path`, unless this process does.
    pub fn find_remote_owner(&self, path: &str) -> Option<usize> {
        let hash = u128::from(xxh3_64(get_prefix(path).as_bytes()));
        let index = ((hash * self.addresses.len() as u128) >> 64) as usize;
        (!self.addresses.is_empty() && Some(index) != self.local_index).then_some(index)
    }

    /// Sends `request`, whose URI is a path and query, to shard `index`.
    pub async fn send_request(
        &self,
        index: usize,
        mut request: Request<HttpBody>,
    ) -> io::Result<Response<Incoming>> {
        let address = &self.addresses[index];
        let path = request
            .uri()
            .path_and_query()
            .map_or("/", |path| path.as_str());
        *request.uri_mut() = format!("http://{address}{path}")
            .parse()
            .map_err(io::Error::other)?;
        let response = self.http_client.request(request).await;
        response.map_err(|error| {
            io::Error::other(format!(
                "shard {index} at {address}: {:#}",
                anyhow::Error::from(error)
            ))
        })
    }

    async fn send_call(&self, index: usize, call: &Call) -> io::Result<Incoming> {
        let body = create_http_body(stream::iter([Ok(serde_json::to_vec(call)?.into())]));
        let response = self
            .send_request(
                index,
                Request::post(CALL_PATH)
                    .body(body)
                    .map_err(io::Error::other)?,
            )
            .await?;
        if !response.status().is_success() {
            let message = response
                .collect()
                .await
                .map_err(io::Error::other)?
                .to_bytes();
            return Err(io::Error::other(format!(
                "shard {index}: {}",
                String::from_utf8_lossy(&message)
            )));
        }
        Ok(response.into_body())
    }

    async fn call_shard<T: DeserializeOwned>(&self, index: usize, call: &Call) -> io::Result<T> {
        let body = self
            .send_call(index, call)
            .await?
            .collect()
            .await
            .map_err(io::Error::other)?;
        Ok(serde_json::from_slice(&body.to_bytes())?)
    }

    pub async fn call_other_shards<T: DeserializeOwned>(&self, call: &Call) -> io::Result<Vec<T>> {
        let indexes = (0..self.addresses.len()).filter(|&index| Some(index) != self.local_index);
        try_join_all(indexes.map(|index| self.call_shard(index, call))).await
    }

    /// Lists the local shard, and also the others if the query's prefix can match several first segments.
    pub async fn list_entries(&self, query: &ListQuery) -> io::Result<Vec<ListEntry>> {
        let mut entries = self.get_storage()?.list_entries(query).await?;
        if get_prefix(&query.prefix) == query.prefix {
            entries.extend(
                self.call_other_shards::<Vec<ListEntry>>(&Call::List(query.clone()))
                    .await?
                    .concat(),
            );
            entries.sort_by(|left, right| left.0.cmp(&right.0));
            entries.dedup_by(|left, right| left.0 == right.0);
        }
        Ok(entries)
    }

    pub async fn delete_objects(&self, paths: Vec<String>) -> io::Result<()> {
        let mut paths_by_owner = BTreeMap::<_, Vec<_>>::new();
        for path in paths {
            paths_by_owner
                .entry(self.find_remote_owner(&path))
                .or_default()
                .push(path);
        }
        let deletions = paths_by_owner.into_iter().map(|(owner, paths)| async move {
            match owner {
                Some(index) => self.call_shard(index, &Call::Delete(paths)).await,
                None => self.get_storage()?.delete_objects(&paths).await,
            }
        });
        try_join_all(deletions).await.map(drop)
    }

    /// Returns an object of any shard with its bytes on this shard, which stores them at most once.
    pub async fn fetch_object(&self, path: &str) -> io::Result<Option<Object>> {
        let storage = self.get_storage()?;
        let Some(index) = self.find_remote_owner(path) else {
            return storage.get_object(path).await;
        };
        let description: Option<(Summary, Metadata)> = self
            .call_shard(index, &Call::Describe(path.to_owned()))
            .await?;
        let Some((summary, metadata)) = description else {
            return Ok(None);
        };
        let fetch = async {
            let body = self
                .send_call(index, &Call::Read(path.to_owned(), summary.etag))
                .await?;
            storage
                .write_content(summary.length, stream_http_body(body))
                .await
        };
        let mut object = Object::new(
            storage.get_or_fetch_content(summary.etag, fetch).await?,
            metadata,
        );
        object.modified_ms = summary.modified_ms;
        Ok(Some(object))
    }

    /// Answers `Call::Read`.
    pub async fn read_content(&self, path: &str, etag: ETag) -> S3Result<Reply> {
        let object = self
            .get_storage()?
            .get_object(path)
            .await?
            .filter(|object| object.content.etag == etag);
        let object = object
            .ok_or_else(|| S3Error::precondition_failed("that the copy source is unchanged"))?;
        Ok(Reply {
            payload: object.content.to_payload(),
            ..Reply::new(hyper::StatusCode::OK, "")
        })
    }
}
