//! What a replica remembers while another server owns the tenant, or none does.

use std::time::Duration;

use tokio::time::Instant;

use crate::message::Update;

/// A former owner keeps its whole file this long, in case the tenant is passed back.
pub(crate) const RETURN_PERIOD: Duration = Duration::from_secs(90);
/// The target of a move keeps what it has filled for this long, until the owner's first update comes.
const MOVE_STEP_VALIDITY: Duration = Duration::from_secs(15);

pub(crate) struct FollowerState {
    /// Whether the replica has ever been at the end of the log.
    pub has_caught_up: bool,
    /// Set by a request that this replica answered without an owner.
    pub is_owner_needed: bool,
    pub last_use: Instant,
    stepped_down_at: Option<Instant>,
    /// When this server last prepared a move of the tenant to it, outside the group.
    move_step_at: Option<Instant>,
    /// The owner's last update, without its records, and when it came.
    pub update: Option<(Update, Instant)>,
    pub is_ready: bool,
}

impl FollowerState {
    pub fn new() -> Self {
        Self {
            has_caught_up: false,
            is_owner_needed: false,
            last_use: Instant::now(),
            stepped_down_at: None,
            move_step_at: None,
            update: None,
            is_ready: false,
        }
    }

    /// `has_owned` is false for a candidate whose seal has lost.
    pub fn record_step_down(&mut self, has_owned: bool) {
        *self = Self {
            stepped_down_at: has_owned.then(Instant::now).or(self.stepped_down_at),
            ..Self::new()
        };
    }

    /// Returns whether this server stepped down within `age`, and has had no update from an owner since.
    pub fn awaits_successor(&self, age: Duration) -> bool {
        self.has_stepped_down_within(age) && self.update.is_none()
    }

    fn has_stepped_down_within(&self, age: Duration) -> bool {
        self.stepped_down_at
            .is_some_and(|time| time.elapsed() < age)
    }

    pub fn may_regain_ownership(&self) -> bool {
        self.has_stepped_down_within(RETURN_PERIOD)
    }

    pub fn record_move_step(&mut self) {
        (self.last_use, self.move_step_at) = (Instant::now(), Some(Instant::now()));
    }

    pub fn is_move_planned(&self) -> bool {
        match &self.update {
            Some((update, time)) if Some(*time) >= self.move_step_at => update.is_move_planned,
            _ => (self.move_step_at).is_some_and(|time| time.elapsed() < MOVE_STEP_VALIDITY),
        }
    }

    pub fn test_update(&self, test: impl FnOnce(&Update) -> bool) -> bool {
        self.update.as_ref().is_some_and(|(update, _)| test(update))
    }
}
