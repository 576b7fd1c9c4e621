//! An owner's fill of its file.

use std::{sync::Arc, time::Duration};

use derive_new::new;
use pagefill_volume::VolumeError;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    membership::registry::Registry,
    message::{Reply, TenantRequest},
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    process::Process,
    replication::{owner::Owner, replica::Replica},
};

const WORKING_SET_TIMEOUT: Duration = Duration::from_secs(10);
/// After a takeover, the fill leaves the links to the first requests for this long.
const FILL_DELAY: Duration = Duration::from_millis(300);
const WORKING_SET_DELAY: Duration = Duration::from_millis(100);
/// How long the fill waits for an unresponsive previous owner, which may only have stalled.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
const RETURN_PERIOD: Duration = Duration::from_secs(80);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Fill {
    pub state: Mutex<FillState>,
    pub is_paused: watch::Sender<bool>,
    /// Set once the page indexes and interior pages are local.
    has_working_set: watch::Sender<bool>,
}

impl Fill {
    pub fn is_paused(&self) -> bool {
        *self.is_paused.borrow()
    }

    pub fn has_working_set(&self) -> bool {
        *self.has_working_set.borrow()
    }
}

#[derive(Clone, Default)]
pub(crate) struct FillState {
    pub pages_per_second: f64,
    pub error: Option<String>,
}

impl Owner {
    pub fn get_fill(&self) -> &Fill {
        self.extensions.get()
    }

    /// Pauses the fill, once the working set is local: without it every miss is a large read.
    pub async fn pause_fill(&self) {
        self.get_fill().is_paused.send_replace(true);
        _ = timeout(
            WORKING_SET_TIMEOUT,
            self.get_fill()
                .has_working_set
                .subscribe()
                .wait_for(|is_local| *is_local),
        )
        .await;
    }
}

/// Fills the files of the tenants that this server owns.
#[derive(new)]
pub(crate) struct Fills {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
}

impl Fills {
    /// Plans to pass the tenant back if the previous owner is here again with far more of the file.
    /// Returns false while that server is unresponsive.
    async fn plan_failback(self: &Arc<Self>, owner: &Owner, replica: &Replica) -> bool {
        let members = self.registry.get_members();
        let Some(predecessor) = members.iter().find(|member| {
            owner
                .predecessor
                .as_ref()
                .is_some_and(|owner| owner.id == member.id)
        }) else {
            return true;
        };
        match self.peers.probe(predecessor, FAILURE_TIMEOUT).await {
            // A tenant that moved for lack of disk space stays.
            Some(load)
                if load.accepts_tenants()
                    && load.get_spare_bytes() >= replica.get_size()
                    && !owner.standby_feed.is_move_planned() =>
            {
                let reply = self
                    .peers
                    .call_live(
                        predecessor,
                        TenantRequest::CountLocalPages.address(&replica.tenant),
                    )
                    .await;
                let page_count = u64::from(replica.log.lock_head().stack.get_page_count());
                let max_missing_page_count = replica.volume.count_missing_pages() / 2;
                if let Ok(Reply::PageCount(count)) = reply
                    && page_count.saturating_sub(count) < max_missing_page_count
                {
                    owner
                        .standby_feed
                        .plan_move(predecessor.clone(), max_missing_page_count);
                }
                true
            }
            Some(_) => true,
            None => self.peers.get_unresponsive_duration(predecessor) == Duration::MAX,
        }
    }

    /// Measures the fill's speed, and returns when the fill should stop.
    async fn supervise_fill(self: &Arc<Self>, owner: &Owner, replica: &Replica) {
        let mut is_paused = owner.get_fill().is_paused.subscribe();
        while !owner.standby_feed.is_move_planned() {
            let (missing_page_count, started_at) =
                (replica.volume.count_missing_pages(), Instant::now());
            if timeout(POLL_INTERVAL, is_paused.wait_for(|is_paused| *is_paused))
                .await
                .is_ok()
            {
                return;
            }
            if owner.started_at.elapsed() < RETURN_PERIOD {
                self.plan_failback(owner, replica).await;
            }
            let rate = missing_page_count.saturating_sub(replica.volume.count_missing_pages())
                as f64
                / started_at.elapsed().as_secs_f64();
            let mut fill = owner.get_fill().state.lock();
            fill.pages_per_second = if fill.pages_per_second == 0.0 {
                rate
            } else {
                0.8 * fill.pages_per_second + 0.2 * rate
            };
            fill.error.take_if(|_| rate > 0.0);
        }
    }

    pub async fn run_fill(self: &Arc<Self>, owner: &Owner, replica: &Replica) {
        sleep(WORKING_SET_DELAY).await;
        let store = &self.process.store;
        let wait_after_error = async |error: VolumeError| {
            owner.get_fill().state.lock().error = Some(error.to_string());
            sleep(POLL_INTERVAL).await;
        };
        while let Err(error) = store
            .run_before_fills(replica.volume.maintain_working_pages())
            .await
        {
            wait_after_error(error).await;
        }
        let load_sketches = async {
            while let Err(error) = store
                .run_before_fills(replica.volume.maintain_working_set())
                .await
            {
                wait_after_error(error).await;
            }
            owner.get_fill().has_working_set.send_replace(true);
        };
        // Except after a failure, the fill runs beside the sketches, which take too few bytes at once to use a fast link.
        tokio::join!(biased; load_sketches, self.fill_file(owner, replica));
    }

    async fn fill_file(self: &Arc<Self>, owner: &Owner, replica: &Replica) {
        sleep_until(owner.started_at + FILL_DELAY).await;
        while !replica.volume.is_complete()
            && !self.plan_failback(owner, replica).await
            && owner.started_at.elapsed() < PREDECESSOR_TIMEOUT
        {
            sleep(FILL_DELAY).await;
        }
        let mut is_paused = owner.get_fill().is_paused.subscribe();
        loop {
            // Compaction makes new layers, whose indexes a paused tenant needs as well.
            while timeout_at(
                self.process.get_next_tick(POLL_INTERVAL),
                is_paused.wait_for(|is_paused| !*is_paused),
            )
            .await
            .is_err()
            {
                _ = replica.volume.download_indexes().await;
            }
            let result = tokio::select! {
                biased;
                () = self.supervise_fill(owner, replica) => None,
                result = replica.volume.fill() => Some(result),
            };
            *owner.get_fill().state.lock() = FillState {
                pages_per_second: 0.0,
                error: result
                    .as_ref()
                    .and_then(|result| result.as_ref().err())
                    .map(ToString::to_string),
            };
            match result {
                Some(Ok(())) => {
                    let seconds = owner.started_at.elapsed().as_secs_f64();
                    tracing::info!(tenant = %replica.tenant, seconds, "the file is complete");
                    replica.volume.wait_for_page_loss().await;
                }
                Some(Err(error)) => {
                    tracing::warn!(tenant = %replica.tenant, %error, "the fill is waiting");
                    sleep(POLL_INTERVAL).await;
                }
                None => sleep(FILL_DELAY).await,
            }
        }
    }
}
