//! The client over HTTP, against the stand-in store and against mocks on loopback.

mod deviations;
mod faults;
mod mock;

use pagefill_s3sim::{Config, Handle};
use pagefill_store::{Store, StoreOptions, Tuning};

const KEY: &str = "ab/tenant/Az09._,=+@:-";

async fn start_store() -> (Handle, Store) {
    start_configured_store(Config::zero_latency()).await
}

async fn start_configured_store(config: Config) -> (Handle, Store) {
    let stand_in = pagefill_s3sim::start(config).await.unwrap();
    let options =
        StoreOptions::for_stand_in("s3://bucket/some/prefix/", &format!("{}/", stand_in.url()));
    (
        stand_in,
        Store::connect(&options, Tuning::default()).unwrap(),
    )
}
