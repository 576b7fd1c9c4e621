//! Loopback addresses that concurrent test processes never share.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use parking_lot::Mutex;
use tokio::net::TcpSocket;

/// Below the ephemeral range, so no outgoing connection takes a port during a restart.
const PORT_RANGE: Range<u16> = 10_240..32_000;
const BLOCK_LENGTH: u16 = 32;

/// Reserves blocks of ports by listening on the first port of each. A port therefore stays
/// reserved while its server is not yet started, or is restarting.
struct AddressAllocator {
    reservations: Vec<TcpListener>,
    unused_ports: Range<u16>,
}

fn bind_port(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

/// The probe does not listen. A child that another thread is spawning holds a copy of it until
/// `exec`, and a copy that listened would keep the port from its server.
fn probe_port(port: u16) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    Ok(socket)
}

impl AddressAllocator {
    const fn new() -> Self {
        Self {
            reservations: Vec::new(),
            unused_ports: 0..0,
        }
    }

    fn allocate_address(&mut self) -> SocketAddr {
        loop {
            if let Some(port) = self.unused_ports.find(|&port| probe_port(port).is_ok()) {
                return (Ipv4Addr::LOCALHOST, port).into();
            }
            let mut first_ports: Vec<_> = PORT_RANGE.step_by(BLOCK_LENGTH.into()).collect();
            fastrand::shuffle(&mut first_ports);
            let (first_port, reservation) = first_ports
                .into_iter()
                .find_map(|port| Some((port, bind_port(port)?)))
                .unwrap_or_else(|| panic!("every block of ports in {PORT_RANGE:?} is reserved"));
            self.reservations.push(reservation);
            self.unused_ports = first_port + 1..first_port + BLOCK_LENGTH;
        }
    }
}

/// Returns a free loopback address that no other call returns, in any process, while this one runs.
pub fn allocate_address() -> SocketAddr {
    static ALLOCATOR: Mutex<AddressAllocator> = Mutex::new(AddressAllocator::new());
    ALLOCATOR.lock().allocate_address()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Independent random choices of 1,000 ports would have about 20 collisions.
    #[test]
    fn independent_allocators_return_distinct_addresses() {
        let mut allocators: Vec<_> = (0..20).map(|_| AddressAllocator::new()).collect();
        let addresses: HashSet<_> = (0..1000)
            .map(|index| allocators[index % 20].allocate_address())
            .collect();
        assert_eq!(addresses.len(), 1000);
    }

    #[test]
    fn probe_detects_a_listener_and_does_not_prevent_one() {
        let port = allocate_address().port();
        let _probe = probe_port(port).unwrap();
        let _listener = bind_port(port).expect("the open probe leaves the port usable");
        assert!(probe_port(port).is_err());
    }
}
