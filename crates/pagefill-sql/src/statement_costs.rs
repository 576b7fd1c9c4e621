//! Sums the cost of statements by their shape, in bounded memory.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{RowCounts, statement_shape::compute_shape};

const MAX_SHAPE_COUNT: usize = 100;

/// The total of all runs of one shape.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementCost {
    /// The statement without its values.
    pub shape: String,
    pub run_count: u64,
    /// Includes waits for pages, locks and the CPU.
    pub total_time: Duration,
    pub max_time: Duration,
    pub read_row_count: u64,
    pub written_row_count: u64,
}

struct Entry {
    cost: StatementCost,
    /// An upper bound of the time that the shape took before it got this entry.
    uncounted_time: Duration,
}

/// The shapes with the highest total time, by the Space-Saving algorithm: a new shape replaces the
/// lowest entry and inherits its rank. So no shape with over 1% of the total time is missing, and a
/// count is too low only if its shape was replaced and has returned.
#[derive(Default)]
pub struct StatementCosts(Vec<Entry>);

impl StatementCost {
    pub(crate) fn new(sql: &str, time: Duration, row_counts: RowCounts) -> Self {
        Self {
            shape: compute_shape(sql),
            run_count: 1,
            total_time: time,
            max_time: time,
            read_row_count: row_counts.read_row_count,
            written_row_count: row_counts.written_row_count,
        }
    }

    pub fn add_cost(&mut self, other: &Self) {
        self.run_count += other.run_count;
        self.total_time += other.total_time;
        self.max_time = self.max_time.max(other.max_time);
        self.read_row_count += other.read_row_count;
        self.written_row_count += other.written_row_count;
    }
}

impl Entry {
    fn get_rank(&self) -> Duration {
        self.cost.total_time + self.uncounted_time
    }
}

impl StatementCosts {
    pub fn add_cost(&mut self, cost: StatementCost) {
        let entries = &mut self.0;
        if let Some(entry) = (entries.iter_mut()).find(|entry| entry.cost.shape == cost.shape) {
            entry.cost.add_cost(&cost);
        } else if entries.len() < MAX_SHAPE_COUNT {
            entries.push(Entry {
                cost,
                uncounted_time: Duration::ZERO,
            });
        } else if let Some(entry) = entries.iter_mut().min_by_key(|entry| entry.get_rank()) {
            (entry.uncounted_time, entry.cost) = (entry.get_rank(), cost);
        }
    }

    pub fn add_costs(&mut self, other: Self) {
        (other.0.into_iter()).for_each(|entry| self.add_cost(entry.cost));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_costs(&self) -> impl Iterator<Item = &StatementCost> {
        self.0.iter().map(|entry| &entry.cost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_cheap_shape_enters_a_table_that_slower_shapes_have_filled() {
        let mut costs = StatementCosts::default();
        let mut add_run = |sql: &str, time_us| {
            let time = Duration::from_micros(time_us);
            costs.add_cost(StatementCost::new(sql, time, RowCounts::default()));
        };
        add_run("SELECT slow", 1_000_000);
        for index in 0..10_000 {
            add_run(&format!("SELECT column{index}"), 100);
            if index >= 1000 {
                (0..4).for_each(|_| add_run("SELECT frequent", 10));
            }
        }
        let count_runs = |shape| {
            let cost = costs.iter_costs().find(|cost| cost.shape == shape);
            cost.map_or(0, |cost| cost.run_count)
        };
        assert_eq!(count_runs("SELECT slow"), 1);
        assert!((35_000..=36_000).contains(&count_runs("SELECT frequent")));
        assert_eq!(costs.iter_costs().count(), MAX_SHAPE_COUNT);
    }
}
