//! Tests of a volume over an in-memory store with latency, in paused time.

mod announcement;
mod disk;
mod faulty_disk;
mod fill;
mod lost_writes;
mod merge;
mod model;
#[allow(dead_code)]
#[path = "../../../pagefill-storage/tests/fuzz/mutation.rs"]
mod mutation;
mod peer;
mod resources;
mod scan;
mod scarce_link;
mod server;
mod sketches;
#[allow(dead_code)]
#[path = "../../../pagefill-storage/tests/storage/support.rs"]
mod support;
