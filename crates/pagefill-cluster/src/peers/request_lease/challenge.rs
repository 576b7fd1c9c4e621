//! Confirms a router on its own connection, for an owner or relay that cannot connect to it.
//!
//! While a router waits for a reply, it keeps a `Message::PollChallenge` open on the receiver. The
//! receiver answers it with a new challenge when a ping is overdue, and the next poll echoes that.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::{
    message::wire::{Message, Response},
    peers::Peers,
    transport::{Lane, PING_TIMEOUT},
};

/// A poll without a challenge ends after this. It is shorter than `PING_TIMEOUT`.
const POLL_DURATION: Duration = Duration::from_secs(2);

/// The highest challenges for one router.
#[derive(Default)]
struct ChallengeState {
    issued: u64,
    echoed: u64,
}

#[derive(Default)]
pub(crate) struct Challenges {
    /// No value recurs, so a late echo confirms no later challenge.
    issued_count: AtomicU64,
    /// By the router's incarnation.
    states: Mutex<HashMap<u64, watch::Sender<ChallengeState>>>,
    /// The incarnations that this server is polling.
    polled_peers: Mutex<HashSet<u64>>,
}

impl Challenges {
    fn get_state(&self, router: u64) -> watch::Sender<ChallengeState> {
        self.states.lock().entry(router).or_default().clone()
    }

    pub(super) fn remove_unused_states(&self) {
        (self.states.lock()).retain(|_, state| state.sender_count() > 1);
    }

    /// Returns once the incarnation `router` has echoed a challenge that was issued during this call.
    pub(super) async fn challenge_router(&self, router: u64) {
        let challenge = self.issued_count.fetch_add(1, SeqCst) + 1;
        let state = self.get_state(router);
        state.send_modify(|state| state.issued = state.issued.max(challenge));
        _ = (state.subscribe())
            .wait_for(|state| state.echoed >= challenge)
            .await;
    }

    pub async fn answer_poll(&self, router: u64, echoed: u64) -> Response {
        let state = self.get_state(router);
        state.send_modify(|state| state.echoed = state.echoed.max(echoed));
        let mut receiver = state.subscribe();
        let wait = receiver.wait_for(|state| state.issued > state.echoed);
        match timeout(POLL_DURATION, wait).await {
            Ok(Ok(state)) => Response::Challenge(state.issued),
            _ => Response::Done,
        }
    }
}

impl Peers {
    /// Echoes the challenges of `peer` until a poll fails or gets none.
    pub(super) fn start_challenge_poll(self: &Arc<Self>, peer: &NodeIdentity) {
        if !(self.leases.challenges.polled_peers.lock()).insert(peer.incarnation) {
            return;
        }
        let (peers, peer) = (self.clone(), peer.clone());
        tokio::spawn(async move {
            let mut poll = Message::PollChallenge { echoed: 0 };
            while let Ok(Ok(Ok(Response::Challenge(echoed)))) =
                timeout(PING_TIMEOUT, peers.exchange(&peer, &poll, Lane::Control)).await
            {
                poll = Message::PollChallenge { echoed };
            }
            (peers.leases.challenges.polled_peers.lock()).remove(&peer.incarnation);
        });
    }
}
