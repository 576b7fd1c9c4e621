//! The socket options of peer connections.

use std::{io, net::SocketAddr, time::Duration};

use tokio::{
    io::BufReader,
    net::{TcpListener, TcpSocket, TcpStream},
};

use crate::transport::{Lane, PING_TIMEOUT};

const LISTEN_BACKLOG: u32 = 4096;
/// The kernel takes no more than this beyond what is in flight, since nothing can overtake its queue.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The TLS library alone would read 4 KiB with each system call.
const DATA_READ_BUFFER_BYTES: usize = 64 << 10;
const CONTROL_READ_BUFFER_BYTES: usize = 1 << 10;
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
/// A data connection is closed once the peer's kernel has acknowledged nothing for this long.
/// It exceeds `PING_TIMEOUT` plus `DATA_KEEPALIVE_TIME`, so it ends no connection that pings would keep.
const DATA_USER_TIMEOUT: Duration = Duration::from_secs(6);
const DATA_KEEPALIVE_TIME: Duration = Duration::from_secs(2);
const DATA_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Binds `address` with a backlog that holds the connections of a rack's failover.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(super) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = socket2::SockRef::from(stream);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    // Both ends need it: only the accepting one can detect that replies alone are dropped.
    socket.set_tcp_user_timeout(Some(DATA_USER_TIMEOUT))?;
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}

pub(super) fn add_read_buffer(stream: TcpStream, lane: Lane) -> BufReader<TcpStream> {
    match lane {
        Lane::Control => BufReader::with_capacity(CONTROL_READ_BUFFER_BYTES, stream),
        Lane::Data => BufReader::with_capacity(DATA_READ_BUFFER_BYTES, stream),
    }
}

/// A ping succeeds on either lane, so its timeout never closes a connection that fails alone.
pub(super) fn set_lane_timeouts(stream: &TcpStream, lane: Lane) -> io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    if lane == Lane::Control {
        return socket.set_tcp_user_timeout(Some(PING_TIMEOUT));
    }
    // While a call waits for its reply, only keepalive probes can go unacknowledged.
    let keepalive = socket2::TcpKeepalive::new()
        .with_time(DATA_KEEPALIVE_TIME)
        .with_interval(DATA_KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive)
}
