//! Directed network partitions between processes on loopback, through TCP proxies.
//!
//! A blocked link holds its bytes and resets nothing, as a silent network failure does. When it is
//! unblocked the bytes arrive late, unless the connections are reset first.

use std::{
    collections::HashSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
};

use anyhow::Result;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{Notify, watch},
};
use tokio_util::task::AbortOnDropHandle;

const FIRST_SOURCE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    Server(usize),
    Store,
    /// Any process that does not connect from a server's address.
    Client,
}

/// A direction of traffic: `(sender, receiver)`.
pub type Link = (Endpoint, Endpoint);

/// Returns the loopback address from which a server must connect, so that proxies recognize it.
pub fn get_source_ip(server_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_SOURCE_IP.to_bits() + server_index as u32)
}

fn find_server(source_ip: IpAddr) -> Option<Endpoint> {
    let IpAddr::V4(source_ip) = source_ip else {
        return None;
    };
    let index = source_ip.to_bits().checked_sub(FIRST_SOURCE_IP.to_bits())?;
    Some(Endpoint::Server(index as usize))
}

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
}

/// A listening proxy. Dropping it closes its connections.
pub struct Proxy {
    pub address: SocketAddr,
    _task: AbortOnDropHandle<()>,
}

impl Network {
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

    /// Starts a proxy to `target`.
    pub async fn start_proxy(
        self: &Arc<Self>,
        target: Endpoint,
        target_address: SocketAddr,
    ) -> Result<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (address, network) = (listener.local_addr()?, self.clone());
        let task = tokio::spawn(async move {
            let mut connections = tokio::task::JoinSet::new();
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    connections.spawn(network.clone().relay_streams(
                        stream,
                        target,
                        target_address,
                    ));
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Proxy {
            address,
            _task: AbortOnDropHandle::new(task),
        })
    }

    async fn relay_streams(
        self: Arc<Self>,
        client_stream: TcpStream,
        target: Endpoint,
        target_address: SocketAddr,
    ) -> Result<()> {
        let client = find_server(client_stream.peer_addr()?.ip()).unwrap_or(Endpoint::Client);
        let target_stream = TcpStream::connect(target_address).await?;
        client_stream.set_nodelay(true)?;
        target_stream.set_nodelay(true)?;
        let (client_reader, client_writer) = client_stream.into_split();
        let (target_reader, target_writer) = target_stream.into_split();
        // The directions end independently, so a killed client's held request still arrives.
        let (requests, responses) = tokio::join!(
            self.relay_direction(client_reader, target_writer, (client, target)),
            self.relay_direction(target_reader, client_writer, (target, client)),
        );
        requests.and(responses)
    }

    /// Copies bytes until either side closes. Dropping `writer` passes the close on.
    async fn relay_direction(
        &self,
        mut reader: OwnedReadHalf,
        mut writer: OwnedWriteHalf,
        link: Link,
    ) -> Result<()> {
        let mut blocked_links = self.blocked_links.subscribe();
        let mut buffer = vec![0; 32 * 1024];
        loop {
            let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
            if blocked_links.borrow().contains(&link) {
                tokio::select! {
                    biased;
                    () = self.reset.notified() => return Ok(()),
                    result = blocked_links.wait_for(|links| !links.contains(&link)) => drop(result?),
                }
            }
            if byte_count == 0 {
                return Ok(());
            }
            writer.write_all(&buffer[..byte_count]).await?;
        }
    }
}
