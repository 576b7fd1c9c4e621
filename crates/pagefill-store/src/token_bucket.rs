//! A budget that refills at a constant rate.

use tokio::time::Instant;

pub(crate) struct TokenBucket {
    capacity: f64,
    tokens_per_s: f64,
    tokens: f64,
    updated_at: Instant,
}

impl TokenBucket {
    pub fn new(capacity: f64, tokens_per_s: f64) -> Self {
        Self {
            capacity,
            tokens_per_s,
            tokens: capacity,
            updated_at: Instant::now(),
        }
    }

    pub fn add_tokens(&mut self, count: f64) {
        self.tokens = (self.tokens + count).min(self.capacity);
    }

    /// Takes `count` tokens, or none if fewer are available.
    pub fn take_tokens(&mut self, count: f64) -> bool {
        let now = Instant::now();
        self.add_tokens((now - self.updated_at).as_secs_f64() * self.tokens_per_s);
        self.updated_at = now;
        let is_available = self.tokens >= count;
        if is_available {
            self.tokens -= count;
        }
        is_available
    }
}
