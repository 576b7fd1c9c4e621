//! Replies that the stand-in store does not produce.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use axum::{
    Router,
    http::{HeaderMap, Method, StatusCode},
    response::IntoResponse,
};
use pagefill_store::{CreateOutcome, Priority, Store, StoreError, StoreOptions, Tuning};
use tokio::{net::TcpListener, sync::Barrier};

/// Answers with each of `replies` in turn, and then with the last. Returns the request count too.
async fn start_mock(replies: &[(u16, &str)]) -> (Store, Arc<AtomicUsize>) {
    let replies = Vec::from_iter(
        (replies.iter())
            .map(|(status, body)| (StatusCode::from_u16(*status).unwrap(), body.to_string())),
    );
    start_mock_with_replies(replies).await
}

async fn start_mock_with_replies(
    replies: Vec<impl IntoResponse + Clone + Send + Sync + 'static>,
) -> (Store, Arc<AtomicUsize>) {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let router = Router::new().fallback(async move || {
        let index = counter.fetch_add(1, Ordering::Relaxed);
        replies[index.min(replies.len() - 1)].clone()
    });
    (start_mock_with_router(router).await, request_count)
}

async fn start_mock_with_router(router: Router) -> Store {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let options = StoreOptions::for_stand_in("s3://bucket", &endpoint);
    Store::connect(&options, Tuning::default()).unwrap()
}

/// The first write's check passes, and its write waits until one more check has passed. The
/// stand-in's `CheckThenWrite` waits for a random time instead, which the second writer can miss.
#[tokio::test]
async fn startup_check_refuses_conditional_writes_that_are_not_atomic() {
    let (check_count, barrier) = (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(2)));
    let router = Router::new().fallback(async move |method: Method, headers: HeaderMap| {
        if headers.contains_key("if-none-match") {
            if check_count.fetch_add(1, Ordering::Relaxed) >= 2 {
                let body = "<Error><Code>PreconditionFailed</Code></Error>";
                return (StatusCode::PRECONDITION_FAILED, body).into_response();
            }
            barrier.wait().await;
        }
        match method {
            Method::PUT => [("etag", "\"1\"")].into_response(),
            // The deletion of the probes is not retried after this.
            _ => StatusCode::FORBIDDEN.into_response(),
        }
    });
    let store = start_mock_with_router(router).await;
    let error = store.check_requirements().await.unwrap_err();
    let expected = "2 of 16 concurrent writes with If-None-Match succeeded";
    assert!(error.to_string().contains(expected), "{error}");
}

/// S3 reports a denied key of a bulk delete inside a 200 response.
#[tokio::test]
async fn denied_key_fails_a_bulk_delete_without_a_retry() {
    const REPLY: &str = "<DeleteResult>
        <Deleted><Key>allowed</Key></Deleted>
        <Error><Key>denied</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>
    </DeleteResult>";
    let (store, request_count) = start_mock(&[(200, REPLY)]).await;
    let keys = ["allowed", "denied"].map(String::from);
    let result = store.delete(&keys, Priority::Maintenance).await;
    let Err(StoreError::Rejected { cause, .. }) = result else {
        panic!("expected a rejection, got {result:?}");
    };
    assert!(cause.contains("AccessDenied"), "{cause}");
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn throttling_with_status_400_is_retried() {
    let (store, request_count) = start_mock(&[
        (400, "<Error><Code>ThrottlingException</Code></Error>"),
        (400, "<Error><Code>KMS.ThrottlingException</Code></Error>"),
        (400, "<Error><Code>RequestLimitExceeded</Code></Error>"),
        (404, "<Error><Code>NoSuchKey</Code></Error>"),
    ])
    .await;
    assert_eq!(store.get("key", Priority::Maintenance).await, Ok(None));
    assert_eq!(request_count.load(Ordering::Relaxed), 4);
}

#[tokio::test]
async fn rejection_names_the_operation_and_omits_the_body() {
    let reply = "<Error><Code>NotImplemented</Code><Token>secret</Token></Error>";
    let (store, _) = start_mock(&[(501, reply)]).await;
    let error = store.create("key", "x".into(), Priority::Maintenance).await;
    assert_eq!(
        error.unwrap_err().to_string(),
        "request for key was rejected: conditional PutObject: HTTP 501 NotImplemented"
    );
}

fn format_listing(is_truncated: bool, keys: &[&str]) -> String {
    let format_entry = |key| {
        format!(
            "<Contents><Key>{key}</Key><Size>1</Size>\
             <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        )
    };
    let entries = String::from_iter(keys.iter().map(format_entry));
    format!(
        "<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>{entries}</ListBucketResult>"
    )
}

#[tokio::test]
async fn malformed_listing_is_repeated() {
    for corrupt_key in ["a/3", "a//"] {
        let (store, _) = start_mock(&[
            (200, &format_listing(false, &[corrupt_key, "a/2"])),
            (200, &format_listing(false, &["a/1", "a/2"])),
        ])
        .await;
        let entries = store.list("a", Priority::Maintenance).await.unwrap();
        let keys = Vec::from_iter(entries.iter().map(|entry| &entry.key));
        assert_eq!(keys, ["a/1", "a/2"]);
    }
}

#[tokio::test]
async fn endless_listing_fails() {
    const REPLY: &str = "<ListBucketResult><IsTruncated>true</IsTruncated>\
        <NextContinuationToken>1</NextContinuationToken></ListBucketResult>";
    let (store, _) = start_mock(&[(200, REPLY)]).await;
    let error = store.list("a", Priority::Maintenance).await.unwrap_err();
    assert!(error.to_string().contains("pages have no key"), "{error}");
}

#[tokio::test]
async fn truncated_or_unordered_listing_is_not_returned() {
    let (store, _) = start_mock(&[
        (200, &format_listing(true, &["a/1"])),
        (200, &format_listing(false, &["a/2", "a/1"])),
    ])
    .await;
    let error = store.list("a", Priority::Maintenance).await.unwrap_err();
    assert!(error.to_string().contains("a/1 after a/2"), "{error}");
}

type TaggedReply = ([(&'static str, &'static str); 2], &'static str);

const HTML_PAGE: TaggedReply = (
    [("etag", "\"page\""), ("content-type", "text/html")],
    "<html>Down for maintenance</html>",
);
const JSON_PAGE: TaggedReply = (
    [("etag", "\"page\""), ("content-type", "application/json")],
    r#"{"status": "maintenance"}"#,
);

fn create_store_reply(body: &'static str) -> TaggedReply {
    let content_type = ("content-type", "binary/octet-stream");
    ([("etag", "\"object\""), content_type], body)
}

#[tokio::test]
async fn proxy_page_with_etag_does_not_acknowledge_a_write() {
    for page in [HTML_PAGE, JSON_PAGE] {
        let replies = vec![page, page, create_store_reply("")];
        let (store, request_count) = start_mock_with_replies(replies.clone()).await;
        let result = store.put("key", "x".into(), Priority::Maintenance).await;
        assert_eq!((result, request_count.load(Ordering::Relaxed)), (Ok(()), 3));

        // The second request reads the object, to find out whether the first was applied.
        let (store, request_count) = start_mock_with_replies(replies).await;
        let outcome = store.create("key", "x".into(), Priority::Maintenance).await;
        assert_eq!(outcome, Ok(CreateOutcome::Created));
        assert_eq!(request_count.load(Ordering::Relaxed), 3);
    }
}

#[tokio::test]
async fn proxy_page_with_etag_is_not_returned_as_an_object() {
    let (store, _) = start_mock_with_replies(vec![HTML_PAGE, create_store_reply("x")]).await;
    let object = store.get("key", Priority::Maintenance).await.unwrap();
    assert_eq!(object.unwrap().bytes, "x");
}

/// A versioned bucket returns such pages for a range of delete markers.
#[tokio::test]
async fn empty_truncated_pages_extend_the_timeout_of_a_listing() {
    const EMPTY_PAGE_COUNT: u32 = 55;
    let router = Router::new().fallback(async |uri: axum::http::Uri| {
        let mut parameters = uri.query().unwrap_or_default().split('&');
        let token = parameters.find_map(|parameter| parameter.strip_prefix("continuation-token="));
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        let elements = match token.map_or(0, |token| token.parse().unwrap()) {
            EMPTY_PAGE_COUNT => "<Contents><Key>a/1</Key><Size>1</Size>\
                <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
                <CommonPrefixes><Prefix>a/b/</Prefix></CommonPrefixes>"
                .to_owned(),
            index => format!(
                "<IsTruncated>true</IsTruncated><NextContinuationToken>{}</NextContinuationToken>",
                index + 1
            ),
        };
        format!("<ListBucketResult>{elements}</ListBucketResult>")
    });
    let store = start_mock_with_router(router).await;
    let (entries, directories) = tokio::join!(
        store.list("a", Priority::Commit),
        store.list_directories("a", Priority::Commit)
    );
    assert_eq!(entries.unwrap()[0].key, "a/1");
    assert_eq!(directories.unwrap(), ["b"]);
}

#[tokio::test]
async fn repeated_pages_after_an_error_extend_the_timeout_of_a_listing() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    const EMPTY_PAGE_COUNT: u32 = 55;
    static HAS_FAILED: AtomicBool = AtomicBool::new(false);
    let router = Router::new().fallback(async |uri: axum::http::Uri| {
        let mut parameters = uri.query().unwrap_or_default().split('&');
        let token = parameters.find_map(|parameter| parameter.strip_prefix("continuation-token="));
        if HAS_FAILED.load(Relaxed) {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
        let elements = match token.map_or(0, |token| token.parse().unwrap()) {
            EMPTY_PAGE_COUNT if HAS_FAILED.swap(true, Relaxed) => String::new(),
            EMPTY_PAGE_COUNT => return Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
            index => format!(
                "<IsTruncated>true</IsTruncated><NextContinuationToken>{}</NextContinuationToken>",
                index + 1
            ),
        };
        Ok(format!("<ListBucketResult>{elements}</ListBucketResult>"))
    });
    let store = start_mock_with_router(router).await;
    assert_eq!(store.list("a", Priority::Commit).await.unwrap(), []);
}
