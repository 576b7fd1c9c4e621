//! S3 reports a denied key of a bulk delete inside a 200 response.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use pagefill_store::{Priority, Store, StoreError, StoreOptions, Tuning};
use tokio::net::TcpListener;

const RESPONSE: &str = "<DeleteResult>
    <Deleted><Key>allowed</Key></Deleted>
    <Error><Key>denied</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>
</DeleteResult>";

#[tokio::test]
async fn denied_key_fails_a_bulk_delete_without_a_retry() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let router = Router::new().fallback(async move || {
        counter.fetch_add(1, Ordering::Relaxed);
        RESPONSE
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());

    let options = StoreOptions::for_stand_in("s3://bucket", &endpoint);
    let store = Store::connect(&options, Tuning::default()).unwrap();
    let keys = ["allowed", "denied"].map(String::from);
    let result = store.delete(&keys, Priority::Upkeep).await;
    let Err(StoreError::Rejected { cause, .. }) = result else {
        panic!("expected a rejection, got {result:?}");
    };
    assert!(cause.contains("AccessDenied"), "{cause}");
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
}
