//! The timers of all groups, which share one task. A commit sets several, and most never matter.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefill_protocol::Event;
use parking_lot::Mutex;
use tokio::{sync::Notify, task::coop::consume_budget, time::timeout_at};

use crate::replication::{Replication, group::GroupDriver};

/// The time since the server's start, and a number that orders equal times.
pub(super) type TimerKey = (Duration, u64);

#[derive(Default)]
struct State {
    drivers: BTreeMap<TimerKey, Arc<GroupDriver>>,
    set_count: u64,
    /// When the task wakes at the latest. `None` while there is no task.
    wake_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Timers {
    state: Mutex<State>,
    earlier_timer_set: Notify,
}

impl Replication {
    /// Replaces `timer`, the only one of `driver`, unless it is due by `time`.
    pub(super) fn set_timer(
        self: &Arc<Self>,
        driver: &Arc<GroupDriver>,
        timer: &mut Option<TimerKey>,
        time: Duration,
    ) {
        if timer.is_some_and(|(earlier_time, _)| earlier_time <= time) {
            return;
        }
        let mut state = self.timers.state.lock();
        state.set_count += 1;
        let key = (time, state.set_count);
        if let Some(previous_key) = timer.replace(key) {
            state.drivers.remove(&previous_key);
        }
        state.drivers.insert(key, driver.clone());
        match state.wake_time {
            Some(wake_time) if wake_time <= time => return,
            Some(_) => self.timers.earlier_timer_set.notify_one(),
            None => _ = self.process.spawn(self.clone().run_timers()),
        }
        state.wake_time = Some(time);
    }

    /// Ends when no timer is left.
    async fn run_timers(self: Arc<Self>) {
        loop {
            let due_timer = {
                let mut state = self.timers.state.lock();
                state.wake_time = state.drivers.first_key_value().map(|(key, _)| key.0);
                let Some(time) = state.wake_time else { return };
                let is_due = time <= self.process.started_at.elapsed();
                is_due
                    .then(|| state.drivers.pop_first())
                    .flatten()
                    .ok_or(time)
            };
            match due_timer {
                Ok((key, driver)) => {
                    driver.fire_timer(key);
                    consume_budget().await;
                }
                Err(time) => {
                    let earlier_timer = self.timers.earlier_timer_set.notified();
                    _ = timeout_at(self.process.started_at + time, earlier_timer).await;
                }
            }
        }
    }
}

impl GroupDriver {
    fn fire_timer(self: &Arc<Self>, key: TimerKey) {
        let mut state = self.state.lock();
        if state.timer.take_if(|timer| *timer == key).is_some() {
            self.step(&mut state, Event::Tick, None);
        }
    }
}
