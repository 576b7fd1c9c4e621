//! Usage records: sums over ranges, interrupted writes, and expiry.

use std::{ops::Range, time::Duration};

use pagefill_format::{Usage, UsageRecord};
use pagefill_storage::{UsageWriter, delete_expired_usage, read_usage};
use pagefill_store::Store;

use crate::support::*;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

fn add_request(writer: &mut UsageWriter, time_ms: u64) {
    let mut usage = Usage::default();
    usage.add_request(Duration::from_millis(1), false);
    let tenants = [(parse_name("acme"), usage)].into();
    writer.add_usage(time_ms, &UsageRecord { tenants });
}

async fn count_requests(store: &Store, range: Range<u64>) -> (u64, Range<u64>) {
    let (record, range) = read_usage(store, range).await.unwrap();
    (
        record.tenants.values().map(Usage::count_requests).sum(),
        range,
    )
}

#[tokio::test(start_paused = true)]
async fn every_range_counts_each_request_once_also_after_expiry() {
    let store = create_slow_store(Duration::ZERO);
    let now_ms = store.get_unix_time_ms();
    let mut random = fastrand::Rng::with_seed(1);
    let mut draw_time = || {
        let max_age_ms = if random.bool() { 3 } else { 60 } * DAY_MS;
        now_ms - random.u64(..max_age_ms)
    };
    let mut times = Vec::from_iter((0..300).map(|_| draw_time()));
    times.push(now_ms - 402 * DAY_MS);
    times.sort();
    let mut writers = [1, 2].map(|incarnation| UsageWriter::new(store.clone(), incarnation));
    for (index, time_ms) in times.iter().enumerate() {
        add_request(&mut writers[index % 2], *time_ms);
        writers[index % 2].flush().await.unwrap();
    }
    let key_count = list_keys(&store, "usage/hour/").await.len();
    let oldest_key = list_keys(&store, "usage/day/").await.remove(0);
    delete_expired_usage(&store).await.unwrap();
    assert!(list_keys(&store, "usage/hour/").await.len() < key_count - 10);
    assert_eq!(list_keys(&store, &oldest_key).await, [""; 0]);

    assert_eq!(count_requests(&store, 0..u64::MAX).await.0, 300);
    for _ in 0..200 {
        let (first_ms, second_ms) = (draw_time(), draw_time());
        let range = first_ms.min(second_ms)..first_ms.max(second_ms);
        let (request_count, covered) = count_requests(&store, range.clone()).await;
        for (margin_ms, time_ms) in [
            (range.start - covered.start, range.start),
            (covered.end - range.end, range.end),
        ] {
            let is_recent = now_ms - time_ms < 45 * DAY_MS;
            assert!(margin_ms < if is_recent { HOUR_MS } else { DAY_MS });
        }
        let expected_count = times.iter().filter(|time| covered.contains(time)).count();
        assert_eq!(request_count, expected_count as u64, "{range:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_reply_and_backward_clock_step_change_no_count() {
    let store = create_slow_store(Duration::from_millis(10));
    let now_ms = store.get_unix_time_ms();
    let mut writer = UsageWriter::new(store.clone(), 1);
    add_request(&mut writer, now_ms - DAY_MS);
    writer.flush().await.unwrap();
    add_request(&mut writer, now_ms);
    writer.flush().await.unwrap();

    // The bucket now has versions that `writer` does not know, as after a write whose reply was lost.
    let mut duplicate = UsageWriter::new(store.clone(), 1);
    add_request(&mut duplicate, now_ms);
    add_request(&mut duplicate, now_ms);
    duplicate.flush().await.unwrap();
    add_request(&mut writer, now_ms);
    let cancelled = tokio::time::timeout(Duration::from_millis(5), writer.flush()).await;
    assert!(cancelled.is_err());
    add_request(&mut writer, now_ms - DAY_MS);
    writer.flush().await.unwrap();
    assert_eq!(count_requests(&store, 0..u64::MAX).await.0, 4);
}
