//! The socket options of peer connections.

use std::{io, net::SocketAddr, os::fd::BorrowedFd, time::Duration};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::BufReader,
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};

use crate::transport::{Lane, PING_TIMEOUT, link::Link};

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
    let socket = SockRef::from(stream);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    // Both ends need it: only the accepting one can detect that replies alone are dropped.
    socket.set_tcp_user_timeout(Some(DATA_USER_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}

pub(super) fn add_read_buffer(stream: TcpStream, lane: Lane) -> BufReader<TcpStream> {
    match lane {
        Lane::Control => BufReader::with_capacity(CONTROL_READ_BUFFER_BYTES, stream),
        Lane::Data => BufReader::with_capacity(DATA_READ_BUFFER_BYTES, stream),
    }
}

/// A ping succeeds on either lane, so its timeout never closes a connection that fails alone.
pub(super) fn set_lane_timeouts(stream: &TcpStream, lane: Lane) -> io::Result<()> {
    match lane {
        Lane::Control => SockRef::from(stream).set_tcp_user_timeout(Some(PING_TIMEOUT)),
        Lane::Data => Ok(()),
    }
}

/// Shortens the keepalive time of a data connection while a call of `link` waits for its reply, as
/// only probes can then go unacknowledged. Returns only an error.
///
/// A server has an idle connection to every other, whose probes would be most of a fleet's packets.
pub(super) async fn probe_during_calls(socket: BorrowedFd<'_>, link: &Link) -> io::Result<()> {
    let set_keepalive_time = |time| {
        let keepalive = TcpKeepalive::new().with_time(time);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive.with_interval(DATA_KEEPALIVE_INTERVAL))
    };
    loop {
        link.call_started.notified().await;
        sleep(DATA_KEEPALIVE_INTERVAL).await;
        if link.has_calls() {
            set_keepalive_time(DATA_KEEPALIVE_TIME)?;
            while link.has_calls() {
                sleep(DATA_KEEPALIVE_INTERVAL).await;
            }
            set_keepalive_time(KEEPALIVE_TIME)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn keepalive_time_is_short_only_while_a_call_waits() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        configure_stream(&stream).unwrap();
        set_lane_timeouts(&stream, Lane::Data).unwrap();
        let link = Link::default();
        let read_keepalive_time = async || {
            sleep(DATA_KEEPALIVE_TIME).await;
            SockRef::from(&stream).tcp_keepalive_time().unwrap()
        };
        let check = async {
            for _ in 0..2 {
                assert_eq!(read_keepalive_time().await, KEEPALIVE_TIME);
                tokio::select! {
                    time = read_keepalive_time() => assert_eq!(time, DATA_KEEPALIVE_TIME),
                    result = link.call("request".into()) => panic!("the call ended: {result:?}"),
                }
            }
        };
        tokio::select! {
            () = check => {}
            result = probe_during_calls(stream.as_fd(), &link) => panic!("the probes ended: {result:?}"),
        }
    }
}
