//! Distributions over the thread's seeded generator.

use std::time::Duration;

pub fn draw_chance(probability: f64) -> bool {
    fastrand::f64() < probability
}

/// Draws from 1 ms to `max`, with each order of magnitude equally likely.
pub fn draw_duration(max: Duration) -> Duration {
    Duration::from_millis((max.as_millis() as f64).powf(fastrand::f64()) as u64)
}

pub fn choose<T: Clone>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())].clone()
}
