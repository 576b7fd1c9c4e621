//! The costs of the statements that a replica has run in the last one to two hours.
//!
//! They are only in memory, and end when the replica closes.

use std::time::Duration;

use pagefill_sql::{StatementCost, StatementCosts};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::replication::replica::Replica;

const PERIOD_DURATION: Duration = Duration::from_secs(3600);

/// At most two periods, each with the time of its first statement.
#[derive(Default)]
pub(crate) struct StatementHistory(Mutex<Vec<(Instant, StatementCosts)>>);

impl Replica {
    pub fn get_statement_history(&self) -> &StatementHistory {
        self.extensions.get()
    }
}

impl StatementHistory {
    pub fn add_costs(&self, costs: StatementCosts) {
        if costs.is_empty() {
            return;
        }
        let (now, mut periods) = (Instant::now(), self.0.lock());
        match periods.last_mut() {
            Some((started_at, totals)) if now - *started_at < PERIOD_DURATION => {
                totals.add_costs(costs)
            }
            _ => {
                periods.retain(|(started_at, _)| now - *started_at < 2 * PERIOD_DURATION);
                periods.push((now, costs));
            }
        }
    }

    /// Returns the age of the first counted statement, and the costs. A shape may appear twice.
    pub fn list_costs(&self) -> Option<(Duration, Vec<StatementCost>)> {
        let mut periods = self.0.lock();
        periods.retain(|(started_at, _)| started_at.elapsed() < 2 * PERIOD_DURATION);
        let costs = periods.iter().flat_map(|(_, costs)| costs.iter_costs());
        Some((periods.first()?.0.elapsed(), costs.cloned().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn history_covers_one_to_two_hours() {
        let history = StatementHistory::default();
        for minute in 0..300 {
            let mut costs = StatementCosts::default();
            costs.add_cost(StatementCost {
                shape: "SELECT ?".to_owned(),
                run_count: 1,
                total_time: Duration::ZERO,
                max_time: Duration::ZERO,
                read_row_count: 0,
                written_row_count: 0,
            });
            history.add_costs(costs);
            let (age, costs) = history.list_costs().unwrap();
            let age_minutes = age.as_secs() / 60;
            assert!((minute.min(60)..120).contains(&age_minutes), "{age:?}");
            let run_count: u64 = costs.iter().map(|cost| cost.run_count).sum();
            assert_eq!(run_count, age_minutes + 1);
            tokio::time::advance(Duration::from_secs(60)).await;
        }
        tokio::time::advance(2 * PERIOD_DURATION).await;
        assert_eq!(history.list_costs(), None);
    }
}
