//! Directed network partitions between processes on loopback, through TCP proxies.
//!
//! A blocked link holds its bytes and resets nothing, as a silent network failure does. When it is
//! unblocked the bytes arrive late, unless the connections are reset first.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::Arc,
    time::Instant,
};

use anyhow::Result;
use parking_lot::Mutex;
use procfs::process::{FDTarget, Process};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{Notify, OnceCell, watch},
};
use tokio_util::task::AbortOnDropHandle;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    Server(usize),
    Store,
}

/// A direction of traffic: `(sender, receiver)`.
pub type Link = (Endpoint, Endpoint);

/// The local and the remote address.
type SocketAddresses = (SocketAddr, SocketAddr);
type SocketOwners = HashMap<SocketAddresses, Endpoint>;

/// Returns both directions of every link between the servers in `side` and the other servers.
pub fn list_links_across(side: &[usize], server_count: usize) -> Vec<Link> {
    let pairs = (0..server_count)
        .flat_map(|sender| (0..server_count).map(move |receiver| (sender, receiver)));
    pairs
        .filter(|(sender, receiver)| side.contains(sender) != side.contains(receiver))
        .map(|(sender, receiver)| (Endpoint::Server(sender), Endpoint::Server(receiver)))
        .collect()
}

/// The state that all proxies of one cluster share.
#[derive(Default)]
pub struct Network {
    blocked_links: watch::Sender<HashSet<Link>>,
    reset: Notify,
    process_ids: Mutex<HashMap<usize, u32>>,
    /// When the last scan of the sockets began, and its result.
    last_scan: tokio::sync::Mutex<Option<(Instant, SocketOwners)>>,
}

/// A listening proxy. Dropping it closes its connections.
pub struct Proxy {
    pub address: SocketAddr,
    _task: AbortOnDropHandle<()>,
}

/// One proxied connection.
struct Connection {
    network: Arc<Network>,
    client_address: SocketAddr,
    proxy_address: SocketAddr,
    client: OnceCell<Option<Endpoint>>,
    target: Endpoint,
}

impl Network {
    /// Records the process of a server, by which proxies recognize the connections that it opens.
    pub fn register_process(&self, server_index: usize, process_id: u32) {
        self.process_ids.lock().insert(server_index, process_id);
    }

    pub fn block_links(&self, links: &[Link]) {
        self.blocked_links
            .send_modify(|blocked_links| blocked_links.extend(links));
    }

    pub fn unblock_links(&self, links: &[Link]) {
        self.blocked_links
            .send_modify(|blocked_links| blocked_links.retain(|link| !links.contains(link)));
    }

    /// Closes every connection that holds bytes on a blocked link, which loses these bytes.
    pub fn reset_blocked_connections(&self) {
        self.reset.notify_waiters();
    }

    /// Starts a proxy to `target`. If `client` is `None`, any registered server may connect.
    pub async fn start_proxy(
        self: &Arc<Self>,
        client: Option<Endpoint>,
        target: Endpoint,
        target_address: SocketAddr,
    ) -> Result<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy_address = listener.local_addr()?;
        let network = self.clone();
        let task = tokio::spawn(async move {
            let mut connections = tokio::task::JoinSet::new();
            loop {
                let Ok((stream, client_address)) = listener.accept().await else {
                    continue;
                };
                let (network, client) = (network.clone(), OnceCell::new_with(client.map(Some)));
                let connection = Connection {
                    network,
                    client_address,
                    proxy_address,
                    client,
                    target,
                };
                connections.spawn(connection.relay_streams(stream, target_address));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Proxy {
            address: proxy_address,
            _task: AbortOnDropHandle::new(task),
        })
    }

    /// Finds the server that owns a socket. On loopback the source address does not identify it.
    ///
    /// A scan takes long on a busy machine, and a partition needs the owners of hundreds of sockets
    /// at once. So a scan serves every call that was made before it began.
    async fn find_socket_owner(&self, socket: SocketAddresses) -> Option<Endpoint> {
        let called_at = Instant::now();
        let mut last_scan = self.last_scan.lock().await;
        if last_scan
            .as_ref()
            .is_none_or(|(started_at, _)| *started_at < called_at)
        {
            let (started_at, process_ids) = (Instant::now(), self.process_ids.lock().clone());
            let owners = tokio::task::spawn_blocking(move || scan_socket_owners(process_ids));
            *last_scan = Some((started_at, owners.await.ok()?));
        }
        last_scan.as_ref()?.1.get(&socket).copied()
    }
}

fn scan_socket_owners(process_ids: HashMap<usize, u32>) -> SocketOwners {
    let mut owners_by_inode = HashMap::new();
    for (server_index, process_id) in process_ids {
        let descriptors = Process::new(process_id as i32).and_then(|process| process.fd());
        for descriptor in descriptors.into_iter().flatten().flatten() {
            if let FDTarget::Socket(inode) = descriptor.target {
                owners_by_inode.insert(inode, Endpoint::Server(server_index));
            }
        }
    }
    let sockets = procfs::net::tcp().unwrap_or_default().into_iter();
    sockets
        .filter_map(|socket| {
            let owner = *owners_by_inode.get(&socket.inode)?;
            Some(((socket.local_address, socket.remote_address), owner))
        })
        .collect()
}

impl Connection {
    async fn relay_streams(
        self,
        client_stream: TcpStream,
        target_address: SocketAddr,
    ) -> Result<()> {
        let target_stream = TcpStream::connect(target_address).await?;
        client_stream.set_nodelay(true)?;
        target_stream.set_nodelay(true)?;
        let (client_reader, client_writer) = client_stream.into_split();
        let (target_reader, target_writer) = target_stream.into_split();
        // The directions end independently, so a killed client's held request still arrives.
        let (requests, responses) = tokio::join!(
            self.relay_direction(client_reader, target_writer, |client| (client, self.target)),
            self.relay_direction(target_reader, client_writer, |client| (self.target, client)),
        );
        requests.and(responses)
    }

    /// Copies bytes until either side closes. Dropping `writer` passes the close on.
    async fn relay_direction(
        &self,
        mut reader: OwnedReadHalf,
        mut writer: OwnedWriteHalf,
        build_link: impl Fn(Endpoint) -> Link,
    ) -> Result<()> {
        let mut blocked_links = self.network.blocked_links.subscribe();
        let mut buffer = vec![0; 32 * 1024];
        loop {
            let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
            let is_partitioned = !blocked_links.borrow().is_empty();
            // Identifying the client takes time, during which a reset must not be missed.
            let reset = self.network.reset.notified();
            if is_partitioned && let Some(client) = self.identify_client().await {
                let link = build_link(client);
                tokio::select! {
                    biased;
                    () = reset => return Ok(()),
                    result = blocked_links.wait_for(|links| !links.contains(&link)) => drop(result?),
                }
            }
            if byte_count == 0 {
                return Ok(());
            }
            writer.write_all(&buffer[..byte_count]).await?;
        }
    }

    async fn identify_client(&self) -> Option<Endpoint> {
        let socket = (self.client_address, self.proxy_address);
        let find_client = || self.network.find_socket_owner(socket);
        *self.client.get_or_init(find_client).await
    }
}
