//! The network between servers. A host's address is its index.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use pagefill_cluster::{CallError, Lane, Transport};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    attribution::{Cause, begin_fault},
    cluster::Cluster,
    process::{Process, get_time},
    random::{draw_chance, draw_duration},
    trace::record_event,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFault {
    /// Messages wait until the fault ends, as TCP retransmits them.
    Blocked,
    Slow,
    Reset,
}

/// A fault of one direction of one link.
pub struct LinkFaultPeriod {
    pub fault: LinkFault,
    pub source: usize,
    pub destination: usize,
    pub end: Duration,
}

#[derive(Default)]
pub struct Network {
    pub fault_periods: Mutex<Vec<LinkFaultPeriod>>,
}

impl Network {
    /// Waits for as long as a message takes from `source` to `destination`.
    async fn transmit(&self, source: usize, destination: usize) -> Result<(), CallError> {
        let fault = self.fault_periods.lock().iter().find_map(|period| {
            let remaining_time = period.end.checked_sub(get_time())?;
            ((period.source, period.destination) == (source, destination))
                .then_some((period.fault, remaining_time))
        });
        // A delayed message outlasts the period in which it was sent.
        let _fault = fault.map(|_| begin_fault(Cause::Network));
        match fault {
            Some((LinkFault::Blocked, remaining_time)) => {
                sleep(remaining_time + draw_duration(Duration::from_millis(200))).await;
            }
            Some((LinkFault::Slow, _)) => sleep(draw_duration(Duration::from_secs(1))).await,
            Some((LinkFault::Reset, _)) if draw_chance(0.3) => return Err(CallError::Lost),
            _ if fastrand::bool() => sleep(draw_duration(Duration::from_millis(3))).await,
            _ => {}
        }
        Ok(())
    }
}

pub struct HostTransport {
    cluster: Arc<Cluster>,
    host_index: usize,
    connections: Mutex<BTreeMap<String, CancellationToken>>,
}

impl HostTransport {
    pub fn new(cluster: Arc<Cluster>, host_index: usize) -> Self {
        Self {
            cluster,
            host_index,
            connections: Mutex::default(),
        }
    }
}

#[async_trait]
impl Transport for HostTransport {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError> {
        let (cluster, source) = (self.cluster.clone(), self.host_index);
        let destination: usize = address.parse().expect("an address is a host index");
        let exchange = async move {
            // A killed receiver never frees what it was given, which must not count against the sender.
            let message = Bytes::copy_from_slice(&{ message });
            // A message goes to the process that was listening when it was sent.
            let server = cluster.find_server(destination);
            cluster.network.transmit(source, destination).await?;
            let reply = match server {
                Some(server) => {
                    record_event(
                        "peer message",
                        format_args!("{source} to {destination} {lane:?}"),
                    );
                    // Each side gets a copy, which counts as its own memory.
                    let reply = server.run(|node| async move {
                        node.handle_message(Bytes::copy_from_slice(&message)).await
                    });
                    reply.await.ok_or(CallError::Lost)
                }
                None => Err(CallError::NotSent),
            };
            cluster.network.transmit(destination, source).await?;
            reply
        };
        let connection = self
            .connections
            .lock()
            .entry(address.to_owned())
            .or_default()
            .clone();
        let reply = connection.run_until_cancelled(Process::get_harness().run(exchange));
        let reply = reply.await.flatten().ok_or(CallError::Lost)??;
        Ok(Bytes::copy_from_slice(&reply))
    }

    fn disconnect(&self, address: &str) {
        if let Some(connection) = self.connections.lock().remove(address) {
            connection.cancel();
        }
    }
}
