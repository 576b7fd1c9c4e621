//! Parsing of path-style S3 requests.

use std::{collections::HashMap, io, ops::Range, time::SystemTime};

use bytes::{Buf, Bytes, BytesMut};
use futures::{StreamExt, stream::BoxStream};
use hyper::{HeaderMap, Method, http::request::Parts};
use tokio_util::{
    codec::{Decoder, FramedRead},
    io::StreamReader,
};

use crate::{
    reply::{S3Error, S3Result},
    storage::{ETag, Metadata, Summary},
};

const MAX_KEY_LENGTH: usize = 1024;
const MAX_CHUNK_HEADER_LENGTH: usize = 4096;
const STORED_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
/// Lowercase query parameters that do not select an unsupported subresource, besides `x-*`.
const KNOWN_PARAMETERS: [&str; 17] = [
    "awsaccesskeyid",
    "continuation-token",
    "delete",
    "delimiter",
    "encoding-type",
    "expires",
    "fetch-owner",
    "list-type",
    "location",
    "marker",
    "max-keys",
    "partnumber",
    "prefix",
    "signature",
    "start-after",
    "uploadid",
    "uploads",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    GetObject,
    HeadObject,
    PutObject,
    DeleteObject,
    DeleteObjects,
    ListObjects,
    CreateUpload,
    UploadPart,
    CompleteUpload,
    AbortUpload,
    CreateBucket,
    HeadBucket,
    GetBucketLocation,
}

impl Operation {
    /// Returns the class by which statistics count the operation and faults select it.
    pub fn get_method(self) -> &'static str {
        match self {
            Self::GetObject | Self::GetBucketLocation => "GET",
            Self::HeadObject | Self::HeadBucket => "HEAD",
            Self::ListObjects => "LIST",
            Self::DeleteObject | Self::DeleteObjects | Self::AbortUpload => "DELETE",
            Self::PutObject
            | Self::CreateUpload
            | Self::UploadPart
            | Self::CompleteUpload
            | Self::CreateBucket => "PUT",
        }
    }

    pub fn is_write(self) -> bool {
        matches!(self.get_method(), "PUT" | "DELETE")
    }
}

pub struct S3Request {
    pub operation: Operation,
    /// `BUCKET/KEY`, or `BUCKET/PREFIX` for a listing.
    pub path: String,
    pub query: HashMap<String, String>,
    pub headers: HeaderMap,
    /// Added to the modification time of the object that the request writes.
    pub clock_offset_s: i32,
}

/// Decodes `/BUCKET/KEY` to `BUCKET/KEY`.
pub fn decode_path(encoded: &str) -> S3Result<String> {
    let path = percent_encoding::percent_decode_str(encoded.strip_prefix('/').unwrap_or(encoded))
        .decode_utf8()
        .map_err(|_| {
            S3Error::new(
                400,
                "InvalidURI",
                format_args!("path {encoded:?} is not UTF-8"),
            )
        })?;
    let (bucket, key) = path.split_once('/').unwrap_or((&path, ""));
    if key.len() > MAX_KEY_LENGTH {
        let message = format!("key has {} bytes; the limit is {MAX_KEY_LENGTH}", key.len());
        return Err(S3Error::new(400, "KeyTooLongError", message));
    }
    if bucket.is_empty() || key.contains(char::MAX) {
        return Err(S3Error::invalid_argument(format_args!(
            "path {encoded:?} has no bucket, or contains U+10FFFF"
        )));
    }
    Ok(format!("{bucket}/{key}"))
}

/// Splits `path` into its bucket and key.
pub fn split_path(path: &str) -> (&str, &str) {
    path.split_once('/').unwrap_or((path, ""))
}

/// Returns the bucket and first key segment: the unit of rate limiting and sharding.
pub fn get_prefix(path: &str) -> &str {
    path.match_indices('/')
        .nth(1)
        .map_or(path, |(offset, _)| &path[..offset])
}

impl S3Request {
    pub fn parse(parts: Parts) -> S3Result<Self> {
        let mut path = decode_path(parts.uri.path())?;
        let query: HashMap<String, String> =
            serde_urlencoded::from_str(parts.uri.query().unwrap_or_default())
                .map_err(S3Error::invalid_argument)?;
        let has = |name| query.contains_key(name);
        let is_known =
            |name: String| name.starts_with("x-") || KNOWN_PARAMETERS.contains(&name.as_str());
        let is_supported = query.keys().map(|name| name.to_lowercase()).all(is_known);
        let is_bucket = split_path(&path).1.is_empty();
        let operation = match (&parts.method, is_bucket, has("uploadId")) {
            _ if !is_supported => None,
            (&Method::GET, true, _) if has("location") => Some(Operation::GetBucketLocation),
            (&Method::GET, true, _) if !has("uploads") => Some(Operation::ListObjects),
            (&Method::HEAD, true, _) => Some(Operation::HeadBucket),
            (&Method::PUT, true, _) => Some(Operation::CreateBucket),
            (&Method::POST, true, _) if has("delete") => Some(Operation::DeleteObjects),
            (&Method::GET, false, false) if !has("partNumber") => Some(Operation::GetObject),
            (&Method::HEAD, false, false) => Some(Operation::HeadObject),
            (&Method::PUT, false, false) => Some(Operation::PutObject),
            (&Method::DELETE, false, false) => Some(Operation::DeleteObject),
            (&Method::POST, false, false) if has("uploads") => Some(Operation::CreateUpload),
            (&Method::PUT, false, true) => Some(Operation::UploadPart),
            (&Method::POST, false, true) => Some(Operation::CompleteUpload),
            (&Method::DELETE, false, true) => Some(Operation::AbortUpload),
            _ => None,
        };
        let operation = operation.ok_or_else(|| {
            S3Error::new(
                501,
                "NotImplemented",
                format_args!("{} {} is not supported", parts.method, parts.uri),
            )
        })?;
        if operation == Operation::ListObjects {
            path.extend(query.get("prefix").map(String::as_str));
        }
        Ok(Self {
            operation,
            path,
            query,
            headers: parts.headers,
            clock_offset_s: 0,
        })
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.query.get(name).map(String::as_str)
    }

    pub fn get_access_key_id(&self) -> &str {
        let from_header = self
            .get_header("authorization")
            .and_then(|value| Some(value.split_once("Credential=")?.1));
        let credential = from_header
            .or(self.get_parameter("X-Amz-Credential"))
            .unwrap_or_default();
        credential
            .split('/')
            .next()
            .filter(|id| id.bytes().all(|byte| byte.is_ascii_graphic()))
            .unwrap_or_default()
    }

    pub fn get_metadata(&self) -> Metadata {
        let is_stored =
            |name: &str| name.starts_with("x-amz-meta-") || STORED_HEADERS.contains(&name);
        let headers = self
            .headers
            .iter()
            .filter(|(name, value)| is_stored(name.as_str()) && *value != "aws-chunked");
        headers
            .map(|(name, value)| (name.to_string(), value.as_bytes().to_vec()))
            .collect()
    }

    pub fn is_conditional(&self) -> bool {
        self.headers
            .keys()
            .any(|name| name.as_str().starts_with("if-"))
    }

    pub fn remove_conditions(&mut self) {
        for name in [
            "if-match",
            "if-none-match",
            "if-modified-since",
            "if-unmodified-since",
        ] {
            self.headers.remove(name);
        }
    }

    /// Checks the conditions of a write against the ETag of the current object.
    pub fn check_write_conditions(&self, current: Option<ETag>) -> S3Result<()> {
        match (
            self.get_header("if-match"),
            self.get_header("if-none-match"),
            current,
        ) {
            (_, Some(condition), _) if condition != "*" => Err(S3Error::new(
                501,
                "NotImplemented",
                "If-None-Match on a write must be *",
            )),
            (_, Some(_), Some(_)) => Err(S3Error::precondition_failed("If-None-Match")),
            (Some(_), _, None) => Err(S3Error::no_such_key(&self.path)),
            (Some(condition), _, Some(etag)) if !etag.matches_condition(condition) => {
                Err(S3Error::precondition_failed("If-Match"))
            }
            _ => Ok(()),
        }
    }

    /// Checks the conditional headers that start with `prefix`. Returns false for "not modified".
    pub fn check_read_conditions(&self, prefix: &str, object: &Summary) -> S3Result<bool> {
        let get_condition = |name| self.get_header(&format!("{prefix}{name}"));
        let matches_etag = |name| Some(object.etag.matches_condition(get_condition(name)?));
        let is_modified_since = |name| {
            let time = httpdate::parse_http_date(get_condition(name)?).ok()?;
            Some(
                object.modified_ms / 1000
                    > time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs(),
            )
        };
        match (
            matches_etag("if-match"),
            is_modified_since("if-unmodified-since"),
        ) {
            (Some(false), _) => Err(S3Error::precondition_failed("If-Match")),
            (None, Some(true)) => Err(S3Error::precondition_failed("If-Unmodified-Since")),
            _ => Ok(matches_etag("if-none-match")
                .map(|matches| !matches)
                .or(is_modified_since("if-modified-since"))
                .unwrap_or(true)),
        }
    }

    /// Resolves the range in header `name`. As in S3, a malformed or multiple range is ignored.
    pub fn get_range(&self, name: &str, length: u64) -> S3Result<Option<Range<u64>>> {
        let parse_range = |text: &str| match text.strip_prefix("bytes=")?.split_once('-')? {
            ("", suffix_length) => Some(length.saturating_sub(suffix_length.parse().ok()?)..length),
            (first, "") => Some(first.parse().ok()?..length),
            (first, last) => {
                let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
                (first <= last).then(|| first..length.min(last.saturating_add(1)))
            }
        };
        let text = self.get_header(name).unwrap_or_default();
        match parse_range(text) {
            Some(range) if range.is_empty() => Err(S3Error::new(
                416,
                "InvalidRange",
                format_args!("range {text} is outside the object's {length} bytes"),
            )),
            range => Ok(range),
        }
    }

    /// Returns the declared length of the object bytes in `body`, and those bytes.
    pub fn decode_body<'a>(
        &self,
        body: BoxStream<'a, io::Result<Bytes>>,
    ) -> S3Result<(u64, BoxStream<'a, io::Result<Bytes>>)> {
        let (length, body) = match self.get_header("x-amz-decoded-content-length") {
            Some(length) => (
                Some(length),
                FramedRead::with_capacity(StreamReader::new(body), AwsChunkedDecoder(0), 256 << 10)
                    .boxed(),
            ),
            None => (self.get_header("content-length"), body),
        };
        let length = length.and_then(|length| length.parse().ok());
        Ok((
            length.ok_or_else(|| {
                S3Error::new(411, "MissingContentLength", "Content-Length is required")
            })?,
            body,
        ))
    }
}

/// Decodes `aws-chunked`, skipping signatures and trailers. Holds the bytes left in the chunk.
struct AwsChunkedDecoder(usize);

impl Decoder for AwsChunkedDecoder {
    type Item = Bytes;
    type Error = io::Error;

    fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<Bytes>> {
        let create_error =
            || io::Error::new(io::ErrorKind::InvalidData, "invalid aws-chunked size line");
        while self.0 == 0 {
            let Some(line_length) = input.iter().position(|&byte| byte == b'\n') else {
                return if input.len() > MAX_CHUNK_HEADER_LENGTH {
                    Err(create_error())
                } else {
                    Ok(None)
                };
            };
            let line = String::from_utf8_lossy(&input[..line_length]);
            let size = line.split(';').next().unwrap_or_default().trim();
            if !size.is_empty() && !size.contains(':') {
                self.0 = usize::from_str_radix(size, 16).map_err(|_| create_error())?;
            }
            input.advance(line_length + 1);
        }
        let data = input.split_to(self.0.min(input.len())).freeze();
        self.0 -= data.len();
        Ok((!data.is_empty()).then_some(data))
    }
}
