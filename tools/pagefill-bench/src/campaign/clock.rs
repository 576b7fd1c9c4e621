//! The timetable's clock. Hosts' own clocks may differ by more than a first answer takes.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use pagefill_testkit::wait_until;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::tenant::get_unix_microseconds;

const PROBE_COUNT: usize = 16;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(120);

/// Answers each datagram with this host's Unix time in microseconds, until the result is dropped.
pub fn serve_time(address: SocketAddr) -> Result<JoinSet<()>> {
    let socket = std::net::UdpSocket::bind(address)
        .with_context(|| format!("cannot listen on UDP {address}"))?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        while let Ok((_, peer)) = socket.recv_from(&mut [0]).await {
            _ = socket
                .send_to(&get_unix_microseconds().to_le_bytes(), peer)
                .await;
        }
    });
    Ok(tasks)
}

pub struct Clock {
    /// The host and port of [`serve_time`].
    pub reference: (String, u16),
    pub start_unix_seconds: u64,
}

impl Clock {
    /// Returns the local instant of `offset` in the timetable, to within half of a round trip.
    /// Clocks drift, so call it shortly before that instant.
    pub async fn locate_offset(&self, offset: Duration) -> Result<Instant> {
        let description = format!("the reference clock at {:?} answers", self.reference);
        let probe = || async { self.probe_reference().await.map(Some) };
        let (local_time, reference_time) =
            wait_until(&description, SYNCHRONIZATION_TIMEOUT, probe).await?;
        Ok(local_time
            + (Duration::from_secs(self.start_unix_seconds) + offset)
                .saturating_sub(reference_time)
            - reference_time.saturating_sub(Duration::from_secs(self.start_unix_seconds) + offset))
    }

    /// Returns the midpoint of the shortest of several round trips, and the Unix time it read.
    async fn probe_reference(&self) -> Result<(Instant, Duration)> {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        socket.connect(&self.reference).await?;
        let mut readings = Vec::new();
        for _ in 0..PROBE_COUNT {
            let (sent_at, mut reply) = (Instant::now(), [0; 8]);
            socket.send(&[0]).await?;
            timeout(PROBE_TIMEOUT, socket.recv(&mut reply)).await??;
            let round_trip = sent_at.elapsed();
            readings.push((
                round_trip,
                sent_at + round_trip / 2,
                u64::from_le_bytes(reply),
            ));
        }
        let (_, midpoint, unix_microseconds) =
            readings.into_iter().min().expect("PROBE_COUNT is positive");
        Ok((midpoint, Duration::from_micros(unix_microseconds)))
    }
}
