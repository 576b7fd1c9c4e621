//! The messages that wait for one direction of a peer connection, and the order in which they leave.
//!
//! The oldest message and the shortest one take turns of `FRAGMENT_BYTES`. So a large message never
//! delays a small one by more than a turn, and is never starved.

use std::{
    collections::{BTreeMap, BTreeSet},
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::transport::framing::{ABORT_FLAG, FRAGMENT_BYTES, Frame, MORE_FRAGMENTS_FLAG};

/// A queue that holds this much takes no message of over `FRAGMENT_BYTES`.
const MAX_BYTES_FOR_LARGE_MESSAGE: usize = 512 << 20;
/// A queue that holds this much takes no message at all.
const MAX_QUEUED_BYTES: usize = 2 * MAX_BYTES_FOR_LARGE_MESSAGE;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct QueueFull;

struct QueuedMessage {
    unsent: Bytes,
    is_started: bool,
}

#[derive(Default)]
struct State {
    /// By call id, which ascends with the age of the call.
    messages: BTreeMap<u64, QueuedMessage>,
    /// The unsent length and the call id of each of `messages`.
    lengths: BTreeSet<(usize, u64)>,
    byte_count: usize,
    /// The headers of frames without a message, which precede all messages.
    signals: Vec<u64>,
    selects_shortest: bool,
    waker: Option<Waker>,
}

impl State {
    fn insert_message(&mut self, call_id: u64, message: QueuedMessage) {
        self.byte_count += message.unsent.len();
        self.lengths.insert((message.unsent.len(), call_id));
        self.messages.insert(call_id, message);
    }

    fn remove_message(&mut self, call_id: u64) -> Option<QueuedMessage> {
        let message = self.messages.remove(&call_id)?;
        self.byte_count -= message.unsent.len();
        self.lengths.remove(&(message.unsent.len(), call_id));
        Some(message)
    }

    fn take_frame(&mut self) -> Option<Frame> {
        let call_id = match self.selects_shortest {
            true => self.lengths.first()?.1,
            false => *self.messages.first_key_value()?.0,
        };
        let mut message = self.remove_message(call_id)?;
        if message.unsent.len() <= FRAGMENT_BYTES {
            return Some((call_id, message.unsent));
        }
        let fragment = message.unsent.split_to(FRAGMENT_BYTES);
        message.is_started = true;
        self.insert_message(call_id, message);
        Some((call_id | MORE_FRAGMENTS_FLAG, fragment))
    }
}

#[derive(Default)]
pub(super) struct SendQueue(Mutex<State>);

impl SendQueue {
    fn update_and_wake<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let (result, waker) = (update(&mut state), state.waker.take());
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        result
    }

    pub fn push_message(&self, call_id: u64, message: Bytes) -> Result<(), QueueFull> {
        let max_byte_count = match message.len() > FRAGMENT_BYTES {
            true => MAX_BYTES_FOR_LARGE_MESSAGE,
            false => MAX_QUEUED_BYTES,
        };
        let message = QueuedMessage {
            unsent: message,
            is_started: false,
        };
        self.update_and_wake(|state| {
            (state.byte_count < max_byte_count)
                .then(|| state.insert_message(call_id, message))
                .ok_or(QueueFull)
        })
    }

    pub fn push_signal(&self, header: u64) {
        self.update_and_wake(|state| state.signals.push(header));
    }

    /// Returns whether part of the message was unsent, in which case the peer never handles it.
    pub fn remove_message(&self, call_id: u64) -> bool {
        let message = self.0.lock().remove_message(call_id);
        if message.as_ref().is_some_and(|message| message.is_started) {
            self.push_signal(call_id | ABORT_FLAG);
        }
        message.is_some()
    }

    pub fn poll_ready(&self, context: &mut Context) -> Poll<()> {
        let mut state = self.0.lock();
        if state.messages.is_empty() && state.signals.is_empty() {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Takes the frames of one turn. A message of over `FRAGMENT_BYTES` is split.
    pub fn take_frames(&self) -> Vec<Frame> {
        let mut state = self.0.lock();
        let signals = state.signals.drain(..);
        let mut frames = Vec::from_iter(signals.map(|header| (header, Bytes::new())));
        let mut byte_count = 0;
        while byte_count < FRAGMENT_BYTES
            && let Some(frame) = state.take_frame()
        {
            byte_count += frame.1.len();
            frames.push(frame);
        }
        state.selects_shortest = !state.selects_shortest && !state.messages.is_empty();
        frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(lengths: &[usize]) -> SendQueue {
        let queue = SendQueue::default();
        for (call_id, length) in (0..).zip(lengths) {
            (queue.push_message(call_id, vec![0; *length].into())).unwrap();
        }
        queue
    }

    /// Returns the header of each frame that ends a message or aborts one, until the queue is empty.
    fn list_final_headers(queue: &SendQueue) -> Vec<u64> {
        let turns = std::iter::repeat_with(|| queue.take_frames());
        let frames = turns.take_while(|frames| !frames.is_empty()).flatten();
        (frames.map(|(header, _)| header))
            .filter(|header| header & MORE_FRAGMENTS_FLAG == 0)
            .collect()
    }

    #[test]
    fn messages_that_fit_one_turn_leave_in_order() {
        let queue = create_queue(&[3000, 20, 1000, 0]);
        assert_eq!(list_final_headers(&queue), [0, 1, 2, 3]);
    }

    #[test]
    fn smaller_messages_overtake_a_large_one() {
        let queue = create_queue(&[10 * FRAGMENT_BYTES, FRAGMENT_BYTES + 1, FRAGMENT_BYTES, 0]);
        assert_eq!(list_final_headers(&queue), [3, 2, 1, 0]);
    }

    #[test]
    fn small_message_overtakes_a_backlog_of_unsplit_ones() {
        let queue = create_queue(&[[FRAGMENT_BYTES; 100].as_slice(), &[100]].concat());
        assert_eq!(list_final_headers(&queue)[..2], [0, 100]);
    }

    #[test]
    fn small_messages_do_not_starve_a_large_one() {
        let queue = create_queue(&[3, 1, 1, 1, 1].map(|count| count * FRAGMENT_BYTES));
        assert_eq!(list_final_headers(&queue), [1, 0, 2, 3, 4]);
    }

    #[test]
    fn removed_message_is_aborted_only_if_it_was_started() {
        let queue = create_queue(&[2 * FRAGMENT_BYTES; 3]);
        queue.take_frames();
        assert!(queue.remove_message(0) && queue.remove_message(1));
        assert_eq!(list_final_headers(&queue), [ABORT_FLAG, 2]);
        assert!(!queue.remove_message(2));
    }

    #[test]
    fn full_queue_refuses_large_messages_before_small_ones() {
        let (queue, large) = (SendQueue::default(), Bytes::from(vec![0; 1 << 20]));
        let mut call_ids = 0..;
        let mut count_accepted = |message: Bytes| {
            let push = |call_id: &u64| queue.push_message(*call_id, message.clone()).is_ok();
            call_ids.by_ref().take_while(push).count()
        };
        assert_eq!(count_accepted(large.clone()), 512);
        assert_eq!(count_accepted(large.slice(..FRAGMENT_BYTES)), 8192);
    }
}
