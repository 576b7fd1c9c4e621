//! The S3 operations, without latency, limits or faults.

mod list;
mod multipart;
mod request;

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use hyper::{
    StatusCode,
    header::{HeaderName, HeaderValue},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::request::{Operation, S3Request, get_prefix, split_path};
use crate::{
    reply::{Reply, S3Error, S3Result},
    shards::Shards,
    storage::{Content, Object, Summary},
};

const MAX_PUT_LENGTH: u64 = 5 << 30;
const MAX_DOCUMENT_LENGTH: usize = 8 << 20;
const MAX_DELETE_COUNT: usize = 1000;

/// The received body of a request.
pub enum RequestBody {
    Content(Content),
    Document(Vec<u8>),
}

impl RequestBody {
    fn parse_xml<T: DeserializeOwned>(&self) -> S3Result<T> {
        let document = if let Self::Document(document) = self {
            &document[..]
        } else {
            &[]
        };
        quick_xml::de::from_reader(document)
            .map_err(|error| S3Error::new(400, "MalformedXML", error))
    }
}

/// Collects a body of at most `MAX_DOCUMENT_LENGTH` bytes.
pub async fn read_document(mut body: BoxStream<'_, io::Result<Bytes>>) -> S3Result<Vec<u8>> {
    let mut document = Vec::new();
    while let Some(bytes) = body.try_next().await? {
        document.extend_from_slice(&bytes);
        if document.len() > MAX_DOCUMENT_LENGTH {
            return Err(S3Error::new(
                400,
                "EntityTooLarge",
                format_args!("body exceeds {MAX_DOCUMENT_LENGTH} bytes"),
            ));
        }
    }
    Ok(document)
}

fn check_put_length(length: u64) -> S3Result<()> {
    if length > MAX_PUT_LENGTH {
        let message = format!(
            "{length} bytes exceed the limit of {MAX_PUT_LENGTH} for one request; use a multipart upload"
        );
        return Err(S3Error::new(400, "EntityTooLarge", message));
    }
    Ok(())
}

fn get_modified_time(object: &Summary) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(object.modified_ms)
}

fn format_modified_time(object: &Summary) -> String {
    humantime::format_rfc3339_millis(get_modified_time(object)).to_string()
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CopyFields {
    e_tag: String,
    last_modified: String,
}

#[derive(Serialize)]
enum CopyResult {
    CopyObjectResult(CopyFields),
    CopyPartResult(CopyFields),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectIdentifier {
    key: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Delete {
    object: Vec<ObjectIdentifier>,
    #[serde(default)]
    quiet: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct DeleteResult {
    deleted: Vec<ObjectIdentifier>,
}

#[derive(Serialize)]
struct LocationConstraint;

pub struct Api {
    pub shards: Shards,
    uploads: multipart::Uploads,
}

impl Api {
    pub fn new(shards: Shards) -> Self {
        Self {
            shards,
            uploads: Default::default(),
        }
    }

    /// Receives the whole body, which has no visible effect until `execute_request`.
    pub async fn receive_body(
        &self,
        request: &S3Request,
        body: BoxStream<'_, io::Result<Bytes>>,
    ) -> S3Result<RequestBody> {
        let is_upload = matches!(
            request.operation,
            Operation::PutObject | Operation::UploadPart
        );
        if !is_upload || request.headers.contains_key("x-amz-copy-source") {
            return read_document(body).await.map(RequestBody::Document);
        }
        let (length, body) = request.decode_body(body)?;
        check_put_length(length)?;
        match self.shards.get_storage()?.write_content(length, body).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Err(S3Error::new(400, "IncompleteBody", error))
            }
            result => Ok(RequestBody::Content(result?)),
        }
    }

    pub async fn execute_request(&self, request: &S3Request, body: RequestBody) -> S3Result<Reply> {
        match request.operation {
            Operation::GetObject | Operation::HeadObject => self.get_object(request).await,
            Operation::PutObject | Operation::UploadPart => self.put_content(request, body).await,
            Operation::DeleteObject => {
                self.replace_object(request, None).await?;
                Ok(Reply::new(StatusCode::NO_CONTENT, ""))
            }
            Operation::DeleteObjects => self.delete_objects(request, body.parse_xml()?).await,
            Operation::ListObjects => list::list_objects(&self.shards, request).await,
            Operation::CreateUpload => Ok(self.uploads.create_upload(request)),
            Operation::CompleteUpload => {
                let (object, reply) = self.uploads.assemble_object(request, body.parse_xml()?)?;
                self.replace_object(request, Some(object)).await?;
                self.uploads.remove_upload(request);
                Ok(reply)
            }
            Operation::AbortUpload => {
                self.uploads.remove_upload(request);
                Ok(Reply::new(StatusCode::NO_CONTENT, ""))
            }
            Operation::CreateBucket | Operation::HeadBucket => Ok(Reply::new(StatusCode::OK, "")),
            Operation::GetBucketLocation => Ok(Reply::from_xml(&LocationConstraint)),
        }
    }

    /// Checks the conditions of a write now, so that its execution is unconditional.
    pub async fn check_and_remove_conditions(&self, request: &mut S3Request) -> S3Result<()> {
        let object = self.shards.get_storage()?.get_object(&request.path).await?;
        request.check_write_conditions(object.map(|object| object.get_summary().etag))?;
        request.remove_conditions();
        Ok(())
    }

    async fn replace_object(
        &self,
        request: &S3Request,
        mut object: Option<Object>,
    ) -> S3Result<()> {
        if let Some(object) = &mut object {
            let offset_ms = i64::from(request.clock_offset_s) * 1000;
            object.modified_ms = object.modified_ms.saturating_add_signed(offset_ms);
        }
        let storage = self.shards.get_storage()?;
        storage
            .replace_object(&request.path, object, |current| {
                request.check_write_conditions(current)
            })
            .await
    }

    async fn get_object(&self, request: &S3Request) -> S3Result<Reply> {
        let object = self.shards.get_storage()?.get_object(&request.path).await?;
        let object = object.ok_or_else(|| S3Error::no_such_key(&request.path))?;
        let summary = object.get_summary();
        let mut reply = Reply::new(StatusCode::OK, "")
            .with_header("etag", summary.etag)
            .with_header(
                "last-modified",
                httpdate::HttpDate::from(get_modified_time(&summary)),
            )
            .with_header("accept-ranges", "bytes");
        if !request.check_read_conditions("", &summary)? {
            return Ok(Reply {
                status: StatusCode::NOT_MODIFIED,
                ..reply
            });
        }
        for (name, value) in object.metadata {
            if let (Ok(name), Ok(value)) =
                (HeaderName::try_from(name), HeaderValue::try_from(value))
            {
                reply.headers.append(name, value);
            }
        }
        let Some(range) = request.get_range("range", summary.length)? else {
            return Ok(Reply {
                payload: object.content.to_payload(),
                ..reply
            });
        };
        let reply = reply.with_header(
            "content-range",
            format_args!("bytes {}-{}/{}", range.start, range.end - 1, summary.length),
        );
        Ok(Reply {
            status: StatusCode::PARTIAL_CONTENT,
            payload: object.content.select_range(range).to_payload(),
            ..reply
        })
    }

    /// Executes PutObject, UploadPart, CopyObject and UploadPartCopy.
    async fn put_content(&self, request: &S3Request, body: RequestBody) -> S3Result<Reply> {
        let (object, is_copy) = match body {
            RequestBody::Content(content) => (
                Object::new(Arc::new(content), request.get_metadata()),
                false,
            ),
            RequestBody::Document(_) => (self.copy_source(request).await?, true),
        };
        let summary = object.get_summary();
        let create_result = if request.operation == Operation::UploadPart {
            self.uploads.add_part(request, object.content)?;
            CopyResult::CopyPartResult
        } else {
            self.replace_object(request, Some(object)).await?;
            CopyResult::CopyObjectResult
        };
        let reply = if is_copy {
            Reply::from_xml(&create_result(CopyFields {
                e_tag: summary.etag.to_string(),
                last_modified: format_modified_time(&summary),
            }))
        } else {
            Reply::new(StatusCode::OK, "")
        };
        Ok(reply.with_header("etag", summary.etag))
    }

    async fn copy_source(&self, request: &S3Request) -> S3Result<Object> {
        let path =
            request::decode_path(request.get_header("x-amz-copy-source").unwrap_or_default())?;
        let source = self
            .shards
            .fetch_object(&path)
            .await?
            .ok_or_else(|| S3Error::no_such_key(&path))?;
        if !request.check_read_conditions("x-amz-copy-source-", &source.get_summary())? {
            return Err(S3Error::precondition_failed(
                "x-amz-copy-source-if-none-match or -if-modified-since",
            ));
        }
        let content = match request.get_range("x-amz-copy-source-range", source.content.length)? {
            Some(range) => Arc::new(source.content.select_range(range)),
            None => source.content,
        };
        check_put_length(content.length)?;
        let is_replaced = request.get_header("x-amz-metadata-directive") == Some("REPLACE");
        Ok(Object::new(
            content,
            if is_replaced {
                request.get_metadata()
            } else {
                source.metadata
            },
        ))
    }

    async fn delete_objects(&self, request: &S3Request, delete: Delete) -> S3Result<Reply> {
        if delete.object.len() > MAX_DELETE_COUNT {
            let message = format!(
                "request has {} keys; the limit is {MAX_DELETE_COUNT}",
                delete.object.len()
            );
            return Err(S3Error::new(400, "MalformedXML", message));
        }
        let paths = delete
            .object
            .iter()
            .map(|object| format!("{}{}", request.path, object.key));
        self.shards.delete_objects(paths.collect()).await?;
        Ok(Reply::from_xml(&DeleteResult {
            deleted: if delete.quiet {
                Vec::new()
            } else {
                delete.object
            },
        }))
    }
}
