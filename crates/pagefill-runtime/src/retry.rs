//! The delays between the attempts of a failing call.

use std::{mem::replace, time::Duration};

use tokio::time::sleep;

/// Returns a random duration between 0.5 and 1.5 times `duration`.
pub fn add_jitter(duration: Duration) -> Duration {
    duration.mul_f64(0.5 + fastrand::f64())
}

#[derive(Clone, Copy, Debug)]
pub enum RetryPolicy {
    Constant(Duration),
    /// Each delay has jitter, and its mean doubles from `initial` up to `max`.
    Exponential {
        initial: Duration,
        max: Duration,
    },
}

/// The state of one series of failures.
pub struct Backoff(RetryPolicy);

impl Backoff {
    /// Returns the delay after one more failure.
    pub fn next_delay(&mut self) -> Duration {
        match &mut self.0 {
            RetryPolicy::Constant(delay) => *delay,
            RetryPolicy::Exponential { initial: mean, max } => {
                add_jitter(replace(mean, (*mean * 2).min(*max)))
            }
        }
    }
}

impl RetryPolicy {
    pub fn start_backoff(self) -> Backoff {
        Backoff(self)
    }

    /// Calls `attempt` until it succeeds. A caller that has a deadline drops the future.
    pub async fn retry<T, E, F>(self, mut attempt: impl FnMut() -> F) -> T
    where
        F: Future<Output = Result<T, E>>,
    {
        let mut backoff = self.start_backoff();
        loop {
            if let Ok(output) = attempt().await {
                return output;
            }
            sleep(backoff.next_delay()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::time::Instant;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn exponential_delays_double_up_to_the_maximum() {
        let (initial, max) = (SECOND, 5 * SECOND);
        let mut backoff = RetryPolicy::Exponential { initial, max }.start_backoff();
        for mean in [1, 2, 4, 5, 5].map(Duration::from_secs) {
            let delay = backoff.next_delay();
            assert!((mean / 2..=mean * 3 / 2).contains(&delay), "{delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retry_waits_only_between_attempts() {
        let (mut results, start) = ([Err(()), Err(()), Ok(7)].into_iter(), Instant::now());
        let attempt = || ready(results.next().unwrap());
        assert_eq!(RetryPolicy::Constant(SECOND).retry(attempt).await, 7);
        assert_eq!(start.elapsed(), 2 * SECOND);
    }
}
