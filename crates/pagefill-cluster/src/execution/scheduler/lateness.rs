//! Adapts what the scheduler admits to the delay of the async runtime. See `journal/cold-admission.md`.
//!
//! A queue that grants through the runtime admits less as the runtime gets later, which bounds that
//! delay. Each keeps a minimum share of the CPU, as the delay may come from work that it does not admit.

use std::time::Duration;

use pagefill_runtime::{Capacity, Demand};

use crate::execution::scheduler::{Resource, SERVER_TURN_US, UNITS_PER_CORE};

/// No request has arrived for this long, so a punctual runtime has no backlog.
const IDLE_GAP: Duration = Duration::from_micros(500);
/// Beyond this delay, the estimated costs of requests grow with its cube. Short turns leave no worker idle.
const TARGET_TASK_DELAY: Duration = Duration::from_millis(8);
/// For each such CPU time of a worker's delay, a turn admits one more request, whatever its estimate.
/// A lower rate starves cheap requests while cold ones make the runtime late (bug 480).
const TURN_GROWTH_TIME: Duration = Duration::from_millis(1);
/// The same for a pass of run-ahead. With its store reads, it spans three or more such delays.
const PASS_GROWTH_TIME: Duration = Duration::from_millis(16);
/// For each such delay by other processes, a tenant gets its part of a turn once more.
const TENANT_TURN_GROWTH_DELAY: Duration = Duration::from_millis(2);
/// For each such delay, a turn admits its estimated cost once more.
const TURN_GROWTH_DELAY: Duration = Duration::from_millis(32);
/// The same for the passes of first answers, which so get most of a late runtime.
const URGENT_PASS_GROWTH_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lateness {
    /// The recent wait of a ready task.
    pub task_delay: Duration,
    /// The CPU time that the process uses meanwhile, for each worker. Other processes have the rest.
    pub cpu_time: Duration,
}

fn divide_units(unit_count: u64, delay: Duration, period: Duration) -> u64 {
    unit_count.div_ceil(1 + (delay.as_micros() / period.as_micros().max(1)) as u64)
}

impl Lateness {
    fn get_cost_factor(self) -> f64 {
        (self.task_delay.div_duration_f64(TARGET_TASK_DELAY).powi(3)).max(1.0)
    }

    /// Returns the time without an arrival after which a turn has ended. A late runtime spaces
    /// arrivals by its backlog, so a gap shorter than its delay shows no idleness.
    pub fn get_idle_gap(self) -> Duration {
        match self.task_delay > TARGET_TASK_DELAY {
            true => self.task_delay,
            false => IDLE_GAP,
        }
    }

    /// Returns the capacity of the next turn. A turn that other processes prolong would otherwise
    /// limit a busy tenant's rate, although the workers are idle. So would estimates that have grown.
    pub fn scale_turn_capacity(self, capacity: Capacity) -> Capacity {
        let delay = self.task_delay.saturating_sub(self.cpu_time);
        let factor = 1 + delay.div_duration_f64(TENANT_TURN_GROWTH_DELAY) as u64;
        Capacity {
            tenant: capacity.tenant * factor.max(self.get_cost_factor() as u64),
            ..capacity
        }
    }

    /// Returns `demand` with the units of `resource` that it takes.
    pub fn scale_demand(self, resource: Resource, demand: Demand) -> Demand {
        let Self {
            task_delay,
            cpu_time,
        } = self;
        let core_units = UNITS_PER_CORE * demand.unit_count;
        let unit_count = match (resource, demand.is_urgent) {
            (Resource::Turn, true) => {
                divide_units(demand.unit_count, task_delay, TURN_GROWTH_DELAY)
            }
            (Resource::Turn, false) => {
                let factor = self.get_cost_factor();
                let max_unit_count = divide_units(SERVER_TURN_US, cpu_time, TURN_GROWTH_TIME);
                divide_units(
                    (demand.unit_count as f64 * factor) as u64,
                    task_delay,
                    TURN_GROWTH_DELAY,
                )
                .min(max_unit_count)
            }
            // A granted core is idle until its holder's task runs, so a short run takes only the part that it will use.
            (Resource::Core, _) => divide_units(core_units, task_delay, demand.cost),
            (Resource::Pass, true) => {
                divide_units(core_units, task_delay, URGENT_PASS_GROWTH_DELAY)
            }
            (Resource::Pass, false) => divide_units(core_units, cpu_time, PASS_GROWTH_TIME),
            _ => demand.unit_count,
        };
        Demand {
            unit_count,
            ..demand
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many demands of `cost_us` one worker or core admits at once.
    fn count_grants(
        resource: Resource,
        cost_us: u64,
        is_urgent: bool,
        [delay_ms, cpu_ms]: [u64; 2],
    ) -> u64 {
        let lateness = Lateness {
            task_delay: Duration::from_millis(delay_ms),
            cpu_time: Duration::from_millis(cpu_ms),
        };
        let unit_count = if resource == Resource::Turn {
            cost_us
        } else {
            1
        };
        let demand = Demand {
            tenant: 0,
            unit_count,
            cost: Duration::from_micros(cost_us),
            is_urgent,
        };
        (resource.get_capacity(1).server)
            .div_ceil(lateness.scale_demand(resource, demand).unit_count)
    }

    #[test]
    fn limit_of_a_tenant_grows_with_its_estimates_and_with_a_delay_from_other_processes() {
        let limits = [[8, 0], [8, 8], [16, 16]].map(|times_ms| {
            let [task_delay, cpu_time] = times_ms.map(Duration::from_millis);
            let lateness = Lateness {
                task_delay,
                cpu_time,
            };
            lateness
                .scale_turn_capacity(Resource::Turn.get_capacity(1))
                .tenant
        });
        assert_eq!(limits, [750, 150, 1200]);
    }

    #[test]
    fn cheap_requests_keep_1000_grants_a_second_however_late_other_work_makes_the_runtime() {
        for delay_ms in [10, 16, 25, 40, 100, 250] {
            let grant_count = count_grants(Resource::Turn, 100, false, [delay_ms, delay_ms]);
            assert!(grant_count >= delay_ms, "{grant_count} in {delay_ms} ms");
        }
    }

    #[test]
    fn late_runtime_has_short_turns_and_each_resource_keeps_a_minimum_rate() {
        // Punctual, late because of other processes, late because of its own work, and very late.
        let latenesses = [[0, 0], [40, 0], [16, 16], [40, 40]];
        for (resource, cost_us, is_urgent, expected_counts) in [
            (Resource::Turn, 100, false, [20, 1, 17, 41]),
            (Resource::Turn, 100, true, [20, 40, 20, 40]),
            (Resource::Core, 1000, false, [2, 64, 32, 64]),
            (Resource::Core, 50_000, false, [2, 2, 2, 2]),
            (Resource::Pass, 3000, false, [1, 1, 2, 3]),
            (Resource::Pass, 3000, true, [1, 16, 8, 16]),
        ] {
            let counts =
                latenesses.map(|lateness| count_grants(resource, cost_us, is_urgent, lateness));
            assert_eq!(
                counts, expected_counts,
                "{resource:?}, {cost_us} µs, {is_urgent}"
            );
        }
    }
}
