//! The frames of a peer connection. A large reply is split, so that others overtake it.

use std::{
    collections::{HashMap, VecDeque},
    io,
    task::Poll,
};

use bytes::{Buf, Bytes, BytesMut};
use futures::{FutureExt, StreamExt};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter},
    sync::mpsc,
};
use tokio_util::codec::LengthDelimitedCodec;

use crate::transport::tcp::FRAGMENT_BYTES;

const MAX_FRAME_BYTES: usize = 1 << 30;
const MAX_FRAMES_PER_FLUSH: usize = 64;
/// Set in the call id of each frame of a reply but the last.
const MORE_FRAGMENTS_FLAG: u64 = 1 << 63;
/// A frame with this call id asks the client to send its further calls on a new connection.
pub(super) const GO_AWAY_CALL_ID: u64 = 0;
/// Set in the id of every call, since `0fdca77` splits no reply without it.
pub(super) const ACCEPTS_FRAGMENTS_FLAG: u64 = 1 << 62;

/// Sends each numbered message of `outgoing`, and passes each incoming one to `receive`, until either side ends.
pub(super) async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    outgoing: impl futures::Stream<Item = (u64, Bytes)>,
    mut receive: impl FnMut(u64, Bytes),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let mut frames = LengthDelimitedCodec::builder()
        .max_frame_length(MAX_FRAME_BYTES)
        .new_read(reader);
    let send_frames = async {
        // Small messages share a TLS record. A large one bypasses the buffer, and is not copied.
        let mut writer = BufWriter::new(writer);
        let mut outgoing = std::pin::pin!(outgoing.fuse());
        while let Some(first_frame) = outgoing.next().await {
            // Each frame is chosen only once the previous one is written.
            let ready_frames = std::iter::from_fn(|| outgoing.next().now_or_never()?);
            let batch = std::iter::once(first_frame).chain(ready_frames);
            for (call_id, message) in batch.take(MAX_FRAMES_PER_FLUSH) {
                let length = size_of_val(&call_id) + message.len();
                if length > MAX_FRAME_BYTES {
                    return Err(io::Error::other(format!(
                        "a frame of {length} bytes exceeds {MAX_FRAME_BYTES}"
                    )));
                }
                let header = [&(length as u32).to_be_bytes()[..], &call_id.to_be_bytes()].concat();
                writer
                    .write_all_buf(&mut Buf::chain(&header[..], message))
                    .await?;
            }
            writer.flush().await?;
        }
        Ok(())
    };
    let receive_frames = async {
        while let Some(mut frame) = frames.next().await.transpose()? {
            receive(frame.try_get_u64()?, frame.freeze());
        }
        Ok(())
    };
    tokio::select! {
        result = send_frames => result,
        result = receive_frames => result,
    }
}

/// Splits large replies. Fragments come in turn from the oldest and from the shortest of them.
/// Up to `FRAGMENT_BYTES` of whole replies precede each fragment.
pub(super) fn interleave_replies(
    mut replies: mpsc::UnboundedReceiver<(u64, Bytes)>,
) -> impl futures::Stream<Item = (u64, Bytes)> {
    let (mut large_replies, mut bytes_since_fragment) = (VecDeque::<(u64, Bytes)>::new(), 0);
    let mut selects_oldest = false;
    futures::stream::poll_fn(move |context| {
        while large_replies.is_empty() || bytes_since_fragment < FRAGMENT_BYTES {
            match replies.poll_recv(context) {
                Poll::Ready(Some((call_id, reply))) => {
                    if reply.len() <= FRAGMENT_BYTES {
                        bytes_since_fragment += reply.len();
                        return Poll::Ready(Some((call_id, reply)));
                    }
                    large_replies.push_back((call_id, reply));
                }
                poll if large_replies.is_empty() => return poll,
                _ => break,
            }
        }
        bytes_since_fragment = 0;
        selects_oldest = !selects_oldest;
        let shortest = (0..large_replies.len()).min_by_key(|index| large_replies[*index].1.len());
        let index = shortest.filter(|_| !selects_oldest).unwrap_or(0);
        let (call_id, reply) = &mut large_replies[index];
        if reply.len() <= FRAGMENT_BYTES {
            return Poll::Ready(large_replies.remove(index));
        }
        let fragment = reply.split_to(FRAGMENT_BYTES);
        Poll::Ready(Some((*call_id | MORE_FRAGMENTS_FLAG, fragment)))
    })
}

/// The received fragments of a connection's unfinished replies, by call id.
#[derive(Default)]
pub(super) struct PartialReplies(HashMap<u64, BytesMut>);

impl PartialReplies {
    /// Returns the whole reply if `frame` is its last.
    pub(super) fn add_frame(&mut self, call_id: u64, frame: Bytes) -> Option<Bytes> {
        if call_id & MORE_FRAGMENTS_FLAG != 0 {
            let reply = self.0.entry(call_id & !MORE_FRAGMENTS_FLAG).or_default();
            reply.extend_from_slice(&frame);
            return None;
        }
        let Some(mut reply) = self.0.remove(&call_id) else {
            return Some(frame);
        };
        reply.extend_from_slice(&frame);
        Some(reply.freeze())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends replies of `sizes`, each once the earlier ones have filled the connection's buffer.
    /// Returns their indexes in order of arrival.
    async fn transfer_replies(sizes: &[usize]) -> Vec<usize> {
        let create_reply = |size| Bytes::from_iter((0..size).map(|_| fastrand::u8(..)));
        let expected: Vec<_> = sizes.iter().copied().map(create_reply).collect();
        let (server, client) = tokio::io::duplex(1024);
        let (sender, replies) = mpsc::unbounded_channel();
        let mut send = Box::pin(exchange_frames(
            server,
            interleave_replies(replies),
            |_, _| {},
        ));
        for (call_id, reply) in (0..).zip(&expected) {
            sender.send((call_id, reply.clone())).unwrap();
            assert!(futures::poll!(&mut send).is_pending());
        }
        drop(sender);
        let mut indexes = Vec::new();
        let mut partial_replies = PartialReplies::default();
        let receive = exchange_frames(client, futures::stream::pending(), |call_id, frame| {
            if let Some(reply) = partial_replies.add_frame(call_id, frame) {
                let index = call_id as usize;
                assert!(reply == expected[index]);
                indexes.push(index);
            }
        });
        tokio::try_join!(send, receive).unwrap();
        indexes
    }

    #[tokio::test]
    async fn smaller_replies_overtake_a_large_one() {
        let sizes = [10 * FRAGMENT_BYTES, FRAGMENT_BYTES + 1, 0, FRAGMENT_BYTES];
        let indexes = transfer_replies(&sizes).await;
        assert_eq!(indexes, [2, 3, 1, 0]);
    }

    #[tokio::test]
    async fn small_replies_do_not_starve_a_large_one() {
        let sizes = [3, 1, 1, 1].map(|count| count * FRAGMENT_BYTES);
        let indexes = transfer_replies(&sizes).await;
        assert_eq!(indexes, [1, 2, 0, 3]);
    }
}
