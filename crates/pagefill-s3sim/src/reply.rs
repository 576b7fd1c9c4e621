//! Responses whose bodies are read from disk only when they are due.

use std::{fmt::Display, io};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use hyper::{
    HeaderMap, StatusCode,
    header::{HeaderValue, IntoHeaderName},
};
use serde::Serialize;

use crate::storage::Slice;

/// Granularity of disk reads and link queues: 2.6 ms at 100 MB/s.
pub const CHUNK_SIZE: u64 = 256 << 10;

pub enum Chunk {
    Memory(Bytes),
    Disk(Slice),
}

impl Chunk {
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Disk(slice) => slice.length,
        }
    }

    pub async fn load_bytes(self) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes),
            Self::Disk(slice) => slice.read_bytes().await,
        }
    }
}

pub struct Payload {
    pub length: u64,
    pub chunks: BoxStream<'static, io::Result<Chunk>>,
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        let length = bytes.len() as u64;
        Self {
            length,
            chunks: stream::iter((length > 0).then_some(Ok(Chunk::Memory(bytes)))).boxed(),
        }
    }
}

pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub payload: Payload,
}

impl Reply {
    pub fn new(status: StatusCode, body: impl Into<Bytes>) -> Self {
        Self {
            status,
            headers: HeaderMap::new(),
            payload: body.into().into(),
        }
    }

    pub fn from_xml(document: &impl Serialize) -> Self {
        let mut text = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
        quick_xml::se::to_writer(&mut text, document).expect("response types serialize as XML");
        Self::new(StatusCode::OK, text).with_header("content-type", "application/xml")
    }

    pub fn from_json(document: &impl Serialize) -> Self {
        let text = serde_json::to_vec(document).expect("response types serialize as JSON");
        Self::new(StatusCode::OK, text).with_header("content-type", "application/json")
    }

    pub fn with_header(mut self, name: impl IntoHeaderName, value: impl Display) -> Self {
        let value =
            HeaderValue::try_from(value.to_string()).expect("generated header values are ASCII");
        self.headers.insert(name, value);
        self
    }
}

/// An S3 error response.
#[derive(Debug, Serialize)]
#[serde(rename = "Error", rename_all = "PascalCase")]
pub struct S3Error {
    #[serde(skip)]
    pub status: u16,
    pub code: &'static str,
    pub message: String,
}

pub type S3Result<T> = Result<T, S3Error>;

impl S3Error {
    pub fn new(status: u16, code: &'static str, message: impl Display) -> Self {
        Self {
            status,
            code,
            message: message.to_string(),
        }
    }

    pub fn invalid_argument(message: impl Display) -> Self {
        Self::new(400, "InvalidArgument", message)
    }

    pub fn no_such_key(path: &str) -> Self {
        Self::new(
            404,
            "NoSuchKey",
            format_args!("object {path:?} does not exist"),
        )
    }

    pub fn precondition_failed(header: &str) -> Self {
        Self::new(
            412,
            "PreconditionFailed",
            format_args!("condition {header} does not hold"),
        )
    }
}

impl From<io::Error> for S3Error {
    fn from(error: io::Error) -> Self {
        Self::new(500, "InternalError", error)
    }
}

impl From<S3Error> for Reply {
    fn from(error: S3Error) -> Self {
        let status = StatusCode::from_u16(error.status).expect("error statuses are constants");
        Self {
            status,
            ..Self::from_xml(&error)
        }
    }
}
