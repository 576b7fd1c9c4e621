//! Errors, and the classification of one attempt's failure.

use std::time::Duration;

/// Why a call failed. After any error of a write, its outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("object {key} does not exist")]
    NotFound { key: String },
    #[error("object store is unavailable for {key} after {elapsed:.1?}: {cause}")]
    Unavailable {
        key: String,
        elapsed: Duration,
        cause: String,
    },
    #[error("request for {key} was rejected: {cause}")]
    Rejected { key: String, cause: String },
    #[error("invalid object store configuration: {0}")]
    Configuration(String),
    #[error("object store is incompatible: {0}")]
    Incompatible(String),
}

/// Why one attempt failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("HTTP 404 NoSuchKey")]
    NotFound,
    /// The object still has the version that a conditional read named.
    #[error("HTTP 304")]
    NotModified,
    /// The store, or a service that it depends on, asked for a lower request rate.
    #[error("{0}")]
    Throttled(String),
    #[error("{0}")]
    Transient(String),
    #[error("{0}")]
    Permanent(String),
}

/// Parts of the error codes with which S3, KMS and STS throttle, some of them with status 400.
const THROTTLING_CODES: [&str; 4] = ["SlowDown", "Throttl", "LimitExceeded", "TooManyRequests"];

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error;
        // `object_store` exposes the HTTP status and the S3 error code only in its message.
        let message = error.to_string();
        let status = extract_between(&message, "status code: ", " ").and_then(|s| s.parse().ok());
        let code = extract_between(&message, "<Code>", "</Code>")
            // DeleteObjects reports the error of one key inside a 200 response.
            .or_else(|| extract_between(&message, "(code: ", ")"))
            .unwrap_or_default();
        // An error body can echo the signed request, session token included, so it is dropped.
        let cause = match status {
            Some::<u16>(status) => format!("HTTP {status} {code}").trim_end().to_owned(),
            None => describe_chain(&error),
        };
        match (error, status) {
            (_, Some(404)) if code == "NoSuchBucket" => Self::Permanent(cause),
            (Error::NotFound { .. }, Some(404)) if code == "NoSuchKey" => Self::NotFound,
            // Only the store's own code proves absence: a proxy without a backend also sends 404.
            (_, Some(404)) => Self::Transient(format!("{cause} without the code NoSuchKey")),
            // An in-process store has no HTTP status.
            (Error::NotFound { .. }, None) => Self::NotFound,
            (Error::NotModified { .. }, _) => Self::NotModified,
            (_, Some(429 | 503)) => Self::Throttled(cause),
            _ if THROTTLING_CODES.iter().any(|part| code.contains(part)) => Self::Throttled(cause),
            (_, Some(408 | 409)) => Self::Transient(cause),
            _ if code == "RequestTimeout" => Self::Transient(cause),
            (_, Some(300..=499 | 501)) => Self::Permanent(cause),
            _ if message.contains("Invalid range") => Self::Permanent(cause),
            _ if code == "AccessDenied" => Self::Permanent(cause),
            (Error::Generic { .. } | Error::JoinError { .. }, _) => Self::Transient(cause),
            _ => Self::Permanent(cause),
        }
    }
}

fn extract_between<'a>(text: &'a str, start: &str, end: &str) -> Option<&'a str> {
    Some(text.split_once(start)?.1.split_once(end)?.0)
}

/// Returns the message of `error` with that of its root cause, such as "Connection refused".
fn describe_chain(error: &(dyn std::error::Error + 'static)) -> String {
    let message = error.to_string();
    let root = std::iter::successors(Some(error), |error| error.source()).last();
    match root.map(ToString::to_string) {
        Some(root) if !message.contains(&root) => format!("{message}: {root}"),
        _ => message,
    }
}
