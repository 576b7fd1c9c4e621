//! The client over HTTP, against the stand-in store and against mocks on loopback.

mod deviations;
mod faults;
mod mock;

use pagefill_s3sim::{Config, Handle};
use pagefill_store::{Store, StoreOptions, Tuning};

const KEY: &str = "ab/tenant/Az09._,=+@:-";

async fn start_store() -> (Handle, Store) {
    let stand_in = pagefill_s3sim::start(Config::zero_latency()).await.unwrap();
    let options =
        StoreOptions::for_stand_in("s3://bucket/some/prefix/", &format!("{}/", stand_in.url()));
    (
        stand_in,
        Store::connect(&options, Tuning::default()).unwrap(),
    )
}
