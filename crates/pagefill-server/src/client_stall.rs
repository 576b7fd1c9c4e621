//! Ends the wait for a client that sends or accepts no bytes, and does so early in a shutdown.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::BoxError;
use axum::body::HttpBody;
use bytes::Bytes;
use hyper::body::{Frame, Incoming, SizeHint};
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::sync::CancellationToken;

/// A shutdown waits at most this long for a client that makes no progress.
pub(crate) const SHUTDOWN_STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct StallLimit {
    /// Applies until `shutdown`. It is a multiple of `SHUTDOWN_STALL_TIMEOUT`.
    pub timeout: Duration,
    /// Cloning the token itself would take a lock that all connections share.
    pub shutdown: Arc<CancellationToken>,
}

pub(crate) struct StallTimer {
    limit: StallLimit,
    /// The start of the current stall, and its next check.
    stall: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl StallTimer {
    pub fn new(limit: StallLimit) -> Self {
        Self { limit, stall: None }
    }

    /// Returns the output of `progress`, or an error if it has been pending for too long.
    pub fn poll_progress<T>(
        &mut self,
        context: &mut Context,
        progress: Poll<T>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(output) = progress {
            self.stall = None;
            return Poll::Ready(Ok(output));
        }
        let (started_at, check) = (self.stall)
            .get_or_insert_with(|| (Instant::now(), Box::pin(sleep(SHUTDOWN_STALL_TIMEOUT))));
        loop {
            ready!(check.as_mut().poll(context));
            let duration = check.deadline() - *started_at;
            if duration >= self.limit.timeout || self.limit.shutdown.is_cancelled() {
                let message = format!("the client has made no progress for {duration:.0?}");
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
            }
            let deadline = check.deadline() + SHUTDOWN_STALL_TIMEOUT;
            check.as_mut().reset(deadline);
        }
    }
}

/// A request's body, which fails if its client stalls.
pub(crate) struct ClientBody {
    body: Incoming,
    timer: StallTimer,
}

impl ClientBody {
    pub fn new(body: Incoming, limit: StallLimit) -> Self {
        let timer = StallTimer::new(limit);
        Self { body, timer }
    }
}

impl HttpBody for ClientBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let progress = Pin::new(&mut self.body).poll_frame(context);
        let frame = ready!(self.timer.poll_progress(context, progress))?;
        Poll::Ready(frame.map(|frame| Ok(frame?)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
