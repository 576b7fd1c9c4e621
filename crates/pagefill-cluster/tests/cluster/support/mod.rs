//! A cluster in one process, on an in-memory store. It opens no socket.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use object_store::{memory::InMemory, throttle::ThrottledStore};
use pagefill_cluster::{
    CallError, Lane, Node, NodeOptions, RequestError, StartError, Transport, VersionRange,
};
use pagefill_format::TenantName;
use pagefill_sql::Access;
use pagefill_store::Store;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: NodeOptions,
}

/// A server's address is its node id.
#[derive(Default)]
pub struct Network {
    pub nodes: Mutex<BTreeMap<String, Weak<Node>>>,
    /// The destination and contents of every message.
    pub messages: Mutex<Vec<(String, Bytes)>>,
    /// The number of calls to addresses that `nodes` lacks.
    pub refusal_count: AtomicUsize,
    /// Calls to and from these servers never end.
    pub unresponsive_ids: Mutex<BTreeSet<String>>,
    /// Calls from these servers never end.
    pub ids_without_egress: Mutex<BTreeSet<String>>,
    /// Calls to these servers arrive 20 to 70 ms late.
    pub slow_ids: Mutex<BTreeSet<String>>,
    /// Calls to and from these servers are delivered at the given time at the earliest.
    pub stall_ends: Mutex<BTreeMap<String, Instant>>,
    /// Calls on the control lane take this long, as after a lost packet.
    pub control_delay: Mutex<Duration>,
    /// The replies of one server to another, keyed by their ids in that order, arrive this late.
    pub reply_delays: Mutex<BTreeMap<[String; 2], Duration>>,
    /// The data lane's replies to these servers are held, and are lost once the id is removed.
    pub held_reply_ids: watch::Sender<BTreeSet<String>>,
    /// A server that receives a message with this text ends: it is removed from `nodes`.
    pub fatal_text: Mutex<Option<&'static str>>,
    /// A message with this text arrives at once, but its task starts 10 ms late, even if the call is dropped.
    pub overtaken_text: Mutex<Option<&'static str>>,
    /// `fatal_text` ends no server once `nodes` has only this many.
    pub min_node_count: Mutex<usize>,
    /// Calls between the two servers of a pair never end.
    pub cut_links: Mutex<BTreeSet<BTreeSet<String>>>,
    /// The first server's running calls to the second are dropped, and its new ones are refused.
    pub reset_links: watch::Sender<BTreeSet<[String; 2]>>,
    /// The `--page-memory` of the servers that start later, which may be below the flag's minimum.
    pub page_memory: Mutex<Option<ByteSize>>,
    /// The `--snapshot-interval` of the servers that start later.
    pub snapshot_interval: Mutex<Option<Duration>>,
    /// The `--takeover-timeout` of the servers that start later.
    pub takeover_timeout: Mutex<Option<Duration>>,
    pub bucket: Arc<InMemory>,
    pub cpu_pressures: Mutex<Vec<Arc<pagefill_runtime::CpuPressure>>>,
    /// Each server's path to the shared store.
    pub stores: Mutex<BTreeMap<String, Arc<ThrottledStore<Arc<InMemory>>>>>,
}

struct NodeTransport {
    network: Arc<Network>,
    id: String,
}

#[async_trait]
impl Transport for NodeTransport {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError> {
        let network = &self.network;
        let node = network.nodes.lock().get(address).and_then(Weak::upgrade);
        let Some(node) = node else {
            network.refusal_count.fetch_add(1, Relaxed);
            return Err(CallError::NotSent);
        };
        (network.messages.lock()).push((address.to_owned(), message.clone()));
        let is_unresponsive = |id| network.unresponsive_ids.lock().contains(id);
        let lacks_egress = network.ids_without_egress.lock().contains(&self.id);
        if is_unresponsive(address) || is_unresponsive(&self.id) || lacks_egress {
            return std::future::pending().await;
        }
        if (network.cut_links.lock()).contains(&[address.to_owned(), self.id.clone()].into()) {
            return std::future::pending().await;
        }
        let get_stall_end = |id| network.stall_ends.lock().get(id).copied();
        if let Some(stall_end) = get_stall_end(address).max(get_stall_end(&self.id)) {
            tokio::time::sleep_until(stall_end).await;
        }
        if network.slow_ids.lock().contains(address) {
            let delay_ms = 20 + network.messages.lock().len() as u64 % 50;
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        let control_delay = *network.control_delay.lock();
        if lane == Lane::Control && !control_delay.is_zero() {
            tokio::time::sleep(control_delay).await;
        }
        let has_text = |text: &str| String::from_utf8_lossy(&message).contains(text);
        if network.fatal_text.lock().is_some_and(has_text)
            && network.nodes.lock().len() > *network.min_node_count.lock()
        {
            network.nodes.lock().remove(address);
            network.ids_without_egress.lock().insert(address.to_owned());
            return Err(CallError::Lost);
        }
        let link = [self.id.clone(), address.to_owned()];
        let mut reset_links = network.reset_links.subscribe();
        if reset_links.borrow().contains(&link) {
            return Err(CallError::NotSent);
        }
        if network.overtaken_text.lock().is_some_and(has_text) {
            let reply = node.handle_message(message);
            let task = tokio::spawn(async {
                tokio::time::sleep(Duration::from_millis(10)).await;
                reply.await
            });
            return Ok(task.await.unwrap());
        }
        let reply = tokio::select! {
            biased;
            reply = node.handle_message(message) => reply,
            _ = reset_links.wait_for(|links| links.contains(&link)) => return Err(CallError::Lost),
        };
        let ids = [address.to_owned(), self.id.clone()];
        let reply_delay = network.reply_delays.lock().get(&ids).copied();
        if let Some(delay) = reply_delay {
            tokio::time::sleep(delay).await;
        }
        let mut held_ids = network.held_reply_ids.subscribe();
        if lane == Lane::Data && held_ids.borrow().contains(&self.id) {
            _ = held_ids.wait_for(|ids| !ids.contains(&self.id)).await;
            return Err(CallError::Lost);
        }
        Ok(reply)
    }

    fn disconnect(&self, _: &str) {}
}

impl Network {
    /// Starts a server with an empty disk. Its rack is the part of `id` before any period, and its
    /// zone the part of that before a hyphen, if it begins with `zone`.
    pub async fn start_node(
        self: &Arc<Self>,
        directory: &Path,
        id: &str,
        versions: VersionRange,
    ) -> Result<Arc<Node>, StartError> {
        let data_directory = tempfile::tempdir_in(directory).unwrap().keep();
        self.start_process(&data_directory, id, id, versions).await
    }

    /// Starts a process of the server `id`, which the network knows by `address`.
    pub async fn start_process(
        self: &Arc<Self>,
        data_directory: &Path,
        id: &str,
        address: &str,
        versions: VersionRange,
    ) -> Result<Arc<Node>, StartError> {
        let data_directory = data_directory.to_str().unwrap();
        let arguments = [
            "test",
            "--node-id",
            id,
            "--rack",
            id.split('.').next().unwrap(),
            "--data-dir",
            data_directory,
        ];
        let options = Arguments::parse_from(arguments).options;
        let options = NodeOptions {
            versions,
            zone: (id.split_once('-').map(|(zone, _)| zone.to_owned()))
                .filter(|zone| zone.starts_with("zone")),
            page_memory: self.page_memory.lock().unwrap_or(options.page_memory),
            snapshot_interval: (self.snapshot_interval.lock()).unwrap_or(options.snapshot_interval),
            takeover_timeout: *self.takeover_timeout.lock(),
            ..options
        };
        let transport = Arc::new(NodeTransport {
            network: self.clone(),
            id: address.to_owned(),
        });
        let backend = Arc::new(ThrottledStore::new(self.bucket.clone(), Default::default()));
        self.stores
            .lock()
            .insert(address.to_owned(), backend.clone());
        let store = Store::from_object_store(backend, Default::default());
        (self.cpu_pressures.lock()).push(store.get_cpu_pressure().clone());
        let node = Node::new(store, options, address.to_owned(), transport)?;
        self.nodes
            .lock()
            .insert(address.to_owned(), Arc::downgrade(&node));
        node.join().await.map(|()| node)
    }
}

/// Starts `node_count` servers, named by their indexes.
pub async fn start_cluster(directory: &Path, node_count: usize) -> (Arc<Network>, Vec<Arc<Node>>) {
    let (network, mut nodes) = (Arc::new(Network::default()), Vec::new());
    for id in (0..node_count).map(|index| index.to_string()) {
        let node = network.start_node(directory, &id, VersionRange::default());
        nodes.push(node.await.unwrap());
    }
    (network, nodes)
}

/// Returns the JSON response to `sql`.
pub async fn execute_sql(
    node: &Node,
    tenant: &TenantName,
    sql: &str,
) -> Result<String, RequestError> {
    let request = serde_json::json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let request = serde_json::from_value(request).unwrap();
    let response = node.execute(tenant, request, Access::ReadWrite).await?;
    Ok(String::from_utf8(response.into()).unwrap())
}
