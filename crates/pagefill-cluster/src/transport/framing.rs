//! The frames of a peer connection. A large message is split, so that others overtake it.
//!
//! A frame is its length (4 bytes), a header (8) and a payload. The header is a call id and flags.

use std::{collections::HashMap, future::poll_fn, io};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::StreamExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_util::codec::LengthDelimitedCodec;

use crate::transport::send_queue::SendQueue;

pub(super) const FRAGMENT_BYTES: usize = 64 << 10;
const MAX_FRAME_BYTES: usize = 1 << 30;
const LENGTH_BYTES: usize = 4;
const HEADER_BYTES: usize = 8;
/// Set in each frame of a message but the last.
pub(super) const MORE_FRAGMENTS_FLAG: u64 = 1 << 63;
/// The sender has given up the call. The receiver discards what it holds of the request and the reply.
pub(super) const ABORT_FLAG: u64 = 1 << 61;
/// A frame with this header asks the client to send its further calls on a new connection.
pub(super) const GO_AWAY_HEADER: u64 = 0;

/// A header and a payload.
pub(super) type Frame = (u64, Bytes);

pub(super) enum Incoming {
    Message(u64, Bytes),
    /// More of this call's message follows.
    Fragment(u64),
    Abort(u64),
    GoAway,
}

/// The received fragments of a connection's unfinished messages, by call id.
#[derive(Default)]
struct PartialMessages(HashMap<u64, Vec<Bytes>>);

impl PartialMessages {
    fn add_frame(&mut self, (header, payload): Frame) -> Incoming {
        let call_id = header & !(MORE_FRAGMENTS_FLAG | ABORT_FLAG);
        if header == GO_AWAY_HEADER {
            Incoming::GoAway
        } else if header & ABORT_FLAG != 0 {
            self.0.remove(&call_id);
            Incoming::Abort(call_id)
        } else if header & MORE_FRAGMENTS_FLAG != 0 {
            self.0.entry(call_id).or_default().push(payload);
            Incoming::Fragment(call_id)
        } else if let Some(mut fragments) = self.0.remove(&call_id) {
            fragments.push(payload);
            Incoming::Message(call_id, fragments.concat().into())
        } else {
            Incoming::Message(call_id, payload)
        }
    }
}

/// Writes `frames` with one system call, unless one is too large to be copied.
async fn write_frames(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: Vec<Frame>,
) -> io::Result<()> {
    let get_copied_length =
        |(_, payload): &Frame| LENGTH_BYTES + HEADER_BYTES + payload.len().min(FRAGMENT_BYTES);
    let mut buffer = BytesMut::with_capacity(frames.iter().map(get_copied_length).sum());
    for (header, payload) in frames {
        let length = HEADER_BYTES + payload.len();
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other(format!(
                "a frame of {length} bytes exceeds {MAX_FRAME_BYTES}"
            )));
        }
        buffer.put_u32(length as u32);
        buffer.put_u64(header);
        match payload.len() < FRAGMENT_BYTES {
            true => buffer.put(payload),
            false => (writer.write_all_buf(&mut Buf::chain(&mut buffer, payload))).await?,
        }
    }
    writer.write_all(&buffer).await?;
    writer.flush().await
}

/// Sends the messages of `queue`, and passes each incoming frame to `receive`, until either side ends.
pub(super) async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    queue: &SendQueue,
    mut receive: impl FnMut(Incoming),
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(stream);
    let send_frames = async {
        loop {
            poll_fn(|context| queue.poll_ready(context)).await;
            write_frames(&mut writer, queue.take_frames()).await?;
        }
    };
    let receive_frames = async {
        let mut partial_messages = PartialMessages::default();
        let mut frames = LengthDelimitedCodec::builder()
            .max_frame_length(MAX_FRAME_BYTES)
            .new_read(reader);
        while let Some(mut frame) = frames.next().await.transpose()? {
            receive(partial_messages.add_frame((frame.try_get_u64()?, frame.freeze())));
        }
        Ok(())
    };
    tokio::select! {
        result = send_frames => result,
        result = receive_frames => result,
    }
}
