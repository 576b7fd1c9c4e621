//! Records the messages of an in-process cluster, and gives its servers mutated copies of them.
//! A server may answer anything, and must not panic. `PAGEFILL_TEST_SEEDS` sets the length of a run.

#[path = "../../pagefill-storage/tests/fuzz/mutation.rs"]
mod mutation;
#[path = "cluster/support/mod.rs"]
mod support;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use mutation::{BoundedAllocator, mutate_bytes};
use pagefill_cluster::{Node, Operation};
use support::{execute_sql, start_cluster};
use tokio::time::{sleep, timeout};

#[global_allocator]
static ALLOCATOR: BoundedAllocator = BoundedAllocator;
static PANIC_COUNT: AtomicUsize = AtomicUsize::new(0);

const BATCH_COUNT: usize = 20;
const MESSAGES_PER_BATCH: usize = 250;
/// A valid request may wait long, for example for a server that does not exist.
const REPLY_TIMEOUT: Duration = Duration::from_millis(50);

async fn generate_traffic(nodes: &[Arc<Node>]) {
    let tenant = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    for sql in [
        "CREATE TABLE item (body)",
        "INSERT INTO item VALUES (zeroblob(9000))",
        "SELECT count(*) FROM item",
    ] {
        for node in nodes {
            execute_sql(node, &tenant, sql).await.unwrap();
            node.tenants
                .run_operation(&tenant, Operation::Compact)
                .await
                .unwrap();
            node.status.get_tenant_status(&tenant).await.unwrap();
        }
        sleep(Duration::from_millis(300)).await;
    }
    nodes[0].servers.list_nodes().await.unwrap();
    nodes[0].status.list_tenants().await.unwrap();
}

/// Returns how many messages were rejected as malformed, and how many were not.
async fn run_cluster(directory: &std::path::Path) -> [usize; 2] {
    let (network, nodes) = start_cluster(directory, 3).await;
    generate_traffic(&nodes).await;
    // The last message of each length, which gives rare kinds as much weight as pings.
    let messages = network.messages.lock().clone().into_iter();
    let messages: BTreeMap<_, _> = messages.map(|entry| (entry.1.len(), entry)).collect();
    let corpus: Vec<_> = messages.into_values().collect();
    assert!(
        corpus.len() >= 8,
        "only {} kinds of message were recorded",
        corpus.len()
    );

    let send_mutation = async || {
        let (id, message) = fastrand::choice(&corpus).unwrap();
        let node = &nodes[id.parse::<usize>().unwrap()];
        // The header is kept, as a message between other incarnations is dropped unread.
        let body = postcard::take_from_bytes::<(u64, u64, u32)>(message)
            .unwrap()
            .1;
        let mut mutated = body.to_vec();
        mutate_bytes(&mut mutated);
        let message = [&message[..message.len() - body.len()], &mutated].concat();
        let reply = timeout(REPLY_TIMEOUT, node.handle_message(message.into())).await;
        reply.is_ok_and(|reply| {
            String::from_utf8_lossy(&reply).contains("peer message is malformed")
        })
    };
    let mut outcome_counts = [0; 2];
    for _ in 0..BATCH_COUNT {
        for is_malformed in join_all((0..MESSAGES_PER_BATCH).map(|_| send_mutation())).await {
            outcome_counts[usize::from(!is_malformed)] += 1;
        }
    }
    outcome_counts
}

#[test]
fn mutated_messages_cause_no_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANIC_COUNT.fetch_add(1, Relaxed);
        print_panic(panic);
    }));
    for seed in 0..std::env::var("PAGEFILL_TEST_SEEDS").map_or(2, |text| text.parse().unwrap()) {
        fastrand::seed(seed);
        let directory = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let outcome_counts = runtime.block_on(run_cluster(directory.path()));
        assert_eq!(PANIC_COUNT.swap(0, Relaxed), 0, "seed {seed}");
        assert!(!outcome_counts.contains(&0), "{outcome_counts:?}");
        runtime.shutdown_timeout(Duration::from_secs(1));
        // Work that was waiting for the runtime may panic when it stops.
        PANIC_COUNT.store(0, Relaxed);
    }
}
