//! Bulk transfers over a link that is healthy but slow.

use tokio::time::timeout;

use super::*;

const SEGMENT_BYTES: usize = 16 << 20;

fn create_store(mb_per_s: f64) -> (Arc<Mutex<Network>>, Store) {
    let (network, mut stores) = create_servers(1, Tuning::default());
    network.lock().links = vec![Link::new(mb_per_s * 1e6)];
    (network, stores.remove(0))
}

async fn upload_segments(store: &Store, count: usize) -> Result<(), StoreError> {
    let upload = |_| store.put("a/a", CONTENTS.slice(..SEGMENT_BYTES), Bulk);
    join_all((0..count).map(upload)).await.into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn uploads_that_share_a_slow_link_are_each_sent_once() {
    let (network, store) = create_store(2.5);
    upload_segments(&store, 16).await.unwrap();
    assert_eq!(network.lock().request_count, 16);
}

#[tokio::test(start_paused = true)]
async fn segments_of_a_large_commit_that_share_a_slow_link_are_each_sent_once() {
    let (network, store) = create_store(2.5);
    let upload = |_| store.put("a/a", CONTENTS.slice(..SEGMENT_BYTES), Commit);
    for result in join_all((0..16).map(upload)).await {
        result.unwrap();
    }
    assert_eq!(network.lock().request_count, 16);
}

#[tokio::test(start_paused = true)]
async fn stalled_upload_is_hedged_promptly_once_others_show_a_fast_link() {
    let (network, store) = create_store(1000.0);
    upload_segments(&store, 1).await.unwrap();
    network.lock().extra_latency = Duration::from_secs(3600);
    let end_stall = async {
        sleep(Duration::from_secs(1)).await;
        network.lock().extra_latency = Duration::ZERO;
    };
    let started_at = Instant::now();
    tokio::join!(upload_segments(&store, 4), end_stall)
        .0
        .unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(15));
}

#[tokio::test(start_paused = true)]
async fn download_has_no_timeout_while_its_bytes_arrive() {
    let (_, store) = create_store(0.25);
    let bytes = store.get_range("a/a", 0..SEGMENT_BYTES as u64, Bulk).await;
    assert!(bytes.unwrap() == CONTENTS[..SEGMENT_BYTES]);
}

#[tokio::test(start_paused = true)]
async fn foreground_read_of_a_large_object_has_no_timeout_while_its_bytes_arrive() {
    let (_, store) = create_store(CONTENTS.len() as f64 / 1e6 / 30.0);
    let object = store.get("a/a", Urgent).await.unwrap();
    assert!(object.unwrap().bytes == *CONTENTS);
}

#[tokio::test(start_paused = true)]
async fn transfers_fail_in_time_if_the_store_stalls_or_refuses() {
    for (is_down, max_seconds) in [(true, 50), (false, 100)] {
        let (network, store) = create_store(2.5);
        network.lock().is_down = is_down;
        network.lock().extra_latency = Duration::from_secs(3600);
        let started_at = Instant::now();
        upload_segments(&store, 4).await.unwrap_err();
        assert!(started_at.elapsed().as_secs() < max_seconds);
        let started_at = Instant::now();
        store.get("a/a", Bulk).await.unwrap_err();
        assert!(started_at.elapsed().as_secs() < 35);
    }
}

#[tokio::test(start_paused = true)]
async fn log_records_that_share_a_link_of_one_megabyte_a_second_are_each_sent_once() {
    let (network, store) = create_store(1.0);
    for (record_bytes, record_count) in [(2 << 20, 1), (2 << 20, 8), (256 << 10, 40)] {
        network.lock().request_count = 0;
        let create = |_| store.create("a/a", CONTENTS.slice(..record_bytes), Commit);
        for result in join_all((0..record_count).map(create)).await {
            result.unwrap();
        }
        let request_count = network.lock().request_count;
        assert_eq!(request_count, record_count);
    }
}

#[tokio::test(start_paused = true)]
async fn store_is_not_down_while_the_bytes_of_a_download_arrive() {
    let (_, store) = create_store(1.0);
    let download = store.get_range("a/a", 0..SEGMENT_BYTES as u64, Bulk);
    timeout(Duration::from_secs(12), download)
        .await
        .unwrap_err();
    assert!(!store.is_down("a/a"));
}

#[tokio::test(start_paused = true)]
async fn store_that_answers_reads_is_down_only_for_a_tenant_whose_writes_it_refuses() {
    let (network, store) = create_store(1000.0);
    let _reader = Reader::start(&store, "b/b", Commit, 1);
    network.lock().refuses_writes = true;
    let put = store.put("a/a/log", CONTENTS.slice(..100), Commit);
    put.await.unwrap_err();
    assert!(store.is_down("a/a/manifest") && !store.is_down("b/b/manifest"));
    network.lock().refuses_writes = false;
    sleep(Duration::from_secs(3)).await;
    assert!(!store.is_down("a/a/manifest"));
}
