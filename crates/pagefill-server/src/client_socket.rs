//! A client's socket, with a timeout on writes and a limit on reads that a handler can set.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::client_stall::{StallLimit, StallTimer};

const UNLIMITED: usize = usize::MAX;
const DISCARDING: usize = usize::MAX - 1;

/// The number of bytes after which reading from a `ClientSocket` pauses.
#[derive(Clone)]
pub(crate) struct ReadLimit {
    remaining_bytes: Arc<AtomicUsize>,
    paused: Arc<Notify>,
}

impl Default for ReadLimit {
    fn default() -> Self {
        Self {
            remaining_bytes: Arc::new(UNLIMITED.into()),
            paused: Arc::default(),
        }
    }
}

impl ReadLimit {
    pub fn set(&self, byte_count: usize) {
        self.remaining_bytes.store(byte_count, Relaxed);
    }

    /// This wakes no task, so the caller must be the one that reads.
    pub fn remove(&self) {
        self.set(UNLIMITED);
    }

    /// Drops all further input, so that a refused client can finish sending and read the refusal.
    pub fn discard_input(&self) {
        self.set(DISCARDING);
    }

    /// Returns once a read has been paused.
    pub async fn wait_for_pause(&self) {
        self.paused.notified().await;
    }
}

pub(crate) struct ClientSocket<S> {
    stream: S,
    read_limit: ReadLimit,
    write_timer: StallTimer,
}

impl<S: Unpin> ClientSocket<S> {
    pub fn new(stream: S, read_limit: ReadLimit, write_limit: StallLimit) -> Self {
        Self {
            stream,
            read_limit,
            write_timer: StallTimer::new(write_limit),
        }
    }

    fn poll_with_timeout<T>(
        &mut self,
        context: &mut Context,
        write: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let progress = write(Pin::new(&mut self.stream), context);
        Poll::Ready(ready!(self.write_timer.poll_progress(context, progress))?)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ClientSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let remaining_bytes = self.read_limit.remaining_bytes.load(Relaxed);
        if remaining_bytes == 0 {
            self.read_limit.paused.notify_one();
            return Poll::Pending;
        }
        if remaining_bytes == UNLIMITED {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        if remaining_bytes == DISCARDING {
            loop {
                let mut discarded = ReadBuf::new(buffer.initialize_unfilled());
                ready!(Pin::new(&mut self.stream).poll_read(context, &mut discarded))?;
                if discarded.filled().is_empty() {
                    return Poll::Ready(Ok(()));
                }
            }
        }
        let length = remaining_bytes.min(buffer.remaining());
        let mut limited_buffer = ReadBuf::new(buffer.initialize_unfilled_to(length));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut limited_buffer))?;
        let read_bytes = limited_buffer.filled().len();
        buffer.advance(read_bytes);
        self.read_limit.set(remaining_bytes - read_bytes);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ClientSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_with_timeout(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_with_timeout(context, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_with_timeout(context, S::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_with_timeout(context, S::poll_shutdown)
    }
}
