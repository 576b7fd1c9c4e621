//! The calls on one outgoing connection.

use std::{collections::HashMap, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Notify, oneshot},
};
use tokio_util::sync::CancellationToken;

use crate::transport::{
    CallError,
    framing::{ABORT_FLAG, Incoming, exchange_frames},
    send_queue::SendQueue,
};

#[derive(Default)]
struct Calls {
    started_count: u64,
    /// By call id. Dropping a sender fails its call.
    reply_senders: HashMap<u64, oneshot::Sender<Bytes>>,
    is_closed: bool,
}

/// It holds only what calls that are still awaited need.
#[derive(Default)]
pub(super) struct Link {
    requests: SendQueue,
    calls: Mutex<Calls>,
    pub call_started: Notify,
    /// Cancelled when the link takes no more calls.
    pub draining: CancellationToken,
    pub closing: CancellationToken,
}

/// Withdraws the unsent part of a request when its call is dropped.
struct CallGuard<'a> {
    link: &'a Link,
    call_id: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.link.calls.lock().reply_senders.remove(&self.call_id);
        self.link.requests.remove_message(self.call_id);
    }
}

/// Fails the calls of a link whose task has ended or was dropped.
struct CloseGuard(Arc<Link>);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.draining.cancel();
        let mut calls = self.0.calls.lock();
        calls.is_closed = true;
        calls.reply_senders.clear();
    }
}

impl Link {
    pub async fn call(&self, message: Bytes) -> Result<Bytes, CallError> {
        let (reply_sender, reply) = oneshot::channel();
        let call_id = {
            let mut calls = self.calls.lock();
            calls.started_count += 1;
            let call_id = calls.started_count;
            if calls.is_closed || self.requests.push_message(call_id, message).is_err() {
                return Err(CallError::NotSent);
            }
            calls.reply_senders.insert(call_id, reply_sender);
            call_id
        };
        self.call_started.notify_one();
        let _guard = CallGuard {
            link: self,
            call_id,
        };
        (reply.await).map_err(|_| match self.requests.remove_message(call_id) {
            true => CallError::NotSent,
            false => CallError::Lost,
        })
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.lock().reply_senders.is_empty()
    }

    /// Runs `connection` until it ends or `closing` is cancelled, and then fails the remaining calls.
    pub fn run_until_closed(
        self: Arc<Self>,
        connection: impl Future<Output = ()>,
    ) -> impl Future<Output = ()> {
        let guard = CloseGuard(self);
        async move { _ = guard.0.closing.run_until_cancelled(connection).await }
    }

    pub async fn exchange_calls(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let take_sender = |call_id| self.calls.lock().reply_senders.remove(&call_id);
        let is_awaited = |call_id| self.calls.lock().reply_senders.contains_key(&call_id);
        let receive = |incoming| match incoming {
            Incoming::Message(call_id, reply) => {
                _ = take_sender(call_id).map(|sender| sender.send(reply))
            }
            Incoming::Fragment(call_id) if !is_awaited(call_id) => {
                self.requests.push_signal(call_id | ABORT_FLAG)
            }
            Incoming::Fragment(_) => {}
            Incoming::Abort(call_id) => drop(take_sender(call_id)),
            Incoming::GoAway => self.draining.cancel(),
        };
        exchange_frames(stream, &self.requests, receive).await
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::io::duplex;

    use super::*;
    use crate::transport::framing::FRAGMENT_BYTES;

    fn create_large_message() -> Bytes {
        vec![0; 100 * FRAGMENT_BYTES].into()
    }

    #[tokio::test]
    async fn dropped_call_never_delivers_its_partly_sent_request() {
        let (link, replies, (client, server)) =
            (Link::default(), SendQueue::default(), duplex(1024));
        let mut call = Box::pin(link.call(create_large_message()));
        let mut send = Box::pin(link.exchange_calls(client));
        assert!(poll!(&mut call).is_pending() && poll!(&mut send).is_pending());
        drop(call);
        let mut frame_names = Vec::new();
        let serve = exchange_frames(server, &replies, |incoming| {
            frame_names.push(match incoming {
                Incoming::Message(call_id, message) => {
                    replies.push_message(call_id, message).unwrap();
                    "message"
                }
                Incoming::Fragment(_) => "fragment",
                Incoming::Abort(_) => "abort",
                Incoming::GoAway => unreachable!("a client sends no such frame"),
            })
        });
        tokio::select! {
            reply = link.call("next".into()) => assert_eq!(reply, Ok("next".into())),
            result = futures::future::try_join(send, serve) => panic!("the connection ended: {result:?}"),
        }
        assert_eq!(frame_names, ["fragment", "abort", "message"]);
    }

    #[tokio::test]
    async fn large_reply_to_a_dropped_call_is_aborted() {
        let (link, replies, (client, server)) =
            (Link::default(), SendQueue::default(), duplex(1024));
        let call_id = 1;
        (replies.push_message(call_id, create_large_message())).unwrap();
        let (sender, mut removals) = tokio::sync::mpsc::unbounded_channel();
        let serve = exchange_frames(server, &replies, |incoming| {
            if let Incoming::Abort(call_id) = incoming {
                sender.send(replies.remove_message(call_id)).unwrap();
            }
        });
        let receive = link.exchange_calls(client);
        tokio::select! {
            was_unsent = removals.recv() => assert_eq!(was_unsent, Some(true)),
            result = futures::future::try_join(receive, serve) => panic!("the connection ended: {result:?}"),
        }
    }

    #[tokio::test]
    async fn closed_link_reports_which_requests_may_have_arrived() {
        let (link, (client, _server)) = (Arc::new(Link::default()), duplex(1024));
        let mut sent = Box::pin(link.call("small".into()));
        let mut unsent = Box::pin(link.call(create_large_message()));
        let connection = async { _ = link.exchange_calls(client).await };
        let mut task = Box::pin(link.clone().run_until_closed(connection));
        assert!(poll!(&mut sent).is_pending() && poll!(&mut unsent).is_pending());
        assert!(poll!(&mut task).is_pending());
        drop(task);
        assert_eq!(sent.await, Err(CallError::Lost));
        assert_eq!(unsent.await, Err(CallError::NotSent));
        assert_eq!(link.call(Bytes::new()).await, Err(CallError::NotSent));
    }
}
