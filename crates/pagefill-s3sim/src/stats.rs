//! Request and byte counters, and the state of each client.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::link::{Link, LinkStats};

/// Counters since the process started. Throttled and failed requests count; bytes are body bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub get_count: u64,
    pub head_count: u64,
    /// PUT, COPY and multipart requests.
    pub put_count: u64,
    pub list_count: u64,
    /// DELETE and bulk delete requests.
    pub delete_count: u64,
    pub throttled_count: u64,
    /// Requests that at least one fault selected.
    pub fault_count: u64,
    /// Accepted TCP connections.
    pub connection_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub object_count: u64,
    /// Sum of the sizes of all objects.
    pub object_bytes: u64,
    /// Object bytes in the data files, where copies count once.
    pub disk_bytes: u64,
    /// The shared link toward the clients, one entry for each queue of each shard; empty if it has no cap.
    pub total_links: Vec<LinkStats>,
    /// Keyed by `SOURCE_IP/ACCESS_KEY_ID`.
    pub clients: BTreeMap<String, ClientStats>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientStats {
    pub request_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// The link toward this client, if it has a cap.
    pub link: Option<LinkStats>,
}

impl Stats {
    /// Adds the counters of another process.
    pub(crate) fn merge_stats(&mut self, other: Self) {
        self.get_count += other.get_count;
        self.head_count += other.head_count;
        self.put_count += other.put_count;
        self.list_count += other.list_count;
        self.delete_count += other.delete_count;
        self.throttled_count += other.throttled_count;
        self.fault_count += other.fault_count;
        self.connection_count += other.connection_count;
        self.object_count += other.object_count;
        self.object_bytes += other.object_bytes;
        self.disk_bytes += other.disk_bytes;
        self.total_links.extend(other.total_links);
        other
            .clients
            .into_iter()
            .for_each(|(id, client)| self.add_client(id, client));
    }

    pub(crate) fn add_client(&mut self, id: String, other: ClientStats) {
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
        let client = self.clients.entry(id).or_default();
        client.request_count += other.request_count;
        client.bytes_sent += other.bytes_sent;
        client.bytes_received += other.bytes_received;
        client.link = client.link.take().or(other.link);
    }
}

pub(crate) struct Client {
    pub id: String,
    pub download_link: Option<Arc<Link>>,
    pub upload_link: Option<Arc<Link>>,
    pub counters: Mutex<ClientStats>,
}

impl Client {
    pub fn new(id: String, mb_per_s: f64) -> Self {
        Self {
            id,
            download_link: Link::new(mb_per_s),
            upload_link: Link::new(mb_per_s),
            counters: Mutex::default(),
        }
    }

    pub fn get_stats(&self) -> ClientStats {
        ClientStats {
            link: self.download_link.as_deref().map(Link::get_stats),
            ..self.counters.lock().clone()
        }
    }
}
