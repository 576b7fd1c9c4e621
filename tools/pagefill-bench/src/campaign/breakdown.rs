//! Where the time after a campaign's losses went: phases, requests, machines, and the last machines.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Formatter};

use super::machine::{HostRole, MachineSample, MachineTrace};
use super::server_log::{EventKind, RequestTimes, ServerEvent};
use crate::rack_loss::{Class, FirstAnswer, StatusSample, compute_mean};
use crate::report::{Report, compute_quantiles};

/// Two hosts' estimates of a fault's time differ by at most this much.
const CLOCK_ERROR_MS: f64 = 3.0;
/// The machines and requests beyond this quantile are the tail.
const TAIL_QUANTILE: f64 = 0.9;

/// A lost tenant's first answer, with what the servers logged about that tenant.
struct Recovery<'a> {
    answer: &'a FirstAnswer,
    events: Vec<&'a ServerEvent>,
    /// The host that answered, or else that took the tenant over, or else that of its standby.
    host: Option<&'a str>,
}

/// Returns when a tenant finished a phase: infinity if it did not, and `None` if it needed none.
type GetTime = fn(&Recovery) -> Option<f64>;
type GetShare = fn(&MachineSample, &MachineSample) -> f64;

const PHASES: [(&str, GetTime); 6] = [
    ("detection", |r| r.get_arrival_ms()),
    ("first store request", |r| {
        let starts = r.answer.timeline.iter().map(|entry| entry.start_ms);
        starts.reduce(f64::min)
    }),
    ("first answer of the mix", |r| r.get_answer_ms()),
    ("takeover", |r| {
        Some(r.find_takeover().map_or(f64::INFINITY, |e| e.time_ms))
    }),
    ("new standby loaded", |r| {
        r.find_status_ms(|status| status.standby.is_some())
    }),
    ("fill complete", |r| {
        r.find_status_ms(|status| status.missing_page_count == 0)
    }),
];

const REQUEST_PARTS: [&str; 9] = [
    "client, before sending",
    "detection",
    "earlier attempts and routing",
    "takeover",
    "scheduler queue and vote",
    "SQL and run-ahead",
    "pages from the store",
    "commit or lease",
    "response",
];

const MACHINE_SHARES: [(&str, GetShare); 10] = [
    ("user %", |a, b| b.compute_cpu_percent(a, |s| s.user_ms)),
    ("kernel %", |a, b| b.compute_cpu_percent(a, |s| s.kernel_ms)),
    ("steal %", |a, b| b.compute_cpu_percent(a, |s| s.steal_ms)),
    ("iowait %", |a, b| {
        b.compute_cpu_percent(a, |s| s.io_wait_ms)
    }),
    ("idle %", |a, b| b.compute_cpu_percent(a, |s| s.idle_ms)),
    ("servers %", |a, b| {
        b.compute_cpu_percent(a, |s| s.server_ms)
    }),
    ("run queue %", |a, b| {
        100.0 * (b.cpu_pressure_ms - a.cpu_pressure_ms) / (b.time_ms - a.time_ms)
    }),
    ("disk wait %", |a, b| {
        100.0 * (b.io_pressure_ms - a.io_pressure_ms) / (b.time_ms - a.time_ms)
    }),
    ("sent MB/s", |a, b| {
        (b.sent_bytes - a.sent_bytes) / 1e3 / (b.time_ms - a.time_ms)
    }),
    ("disk MB/s", |a, b| {
        (b.disk_written_bytes - a.disk_written_bytes) / 1e3 / (b.time_ms - a.time_ms)
    }),
];

impl<'a> Recovery<'a> {
    /// Returns the request that a server finished last before the correct first answer of the mix.
    fn find_request(&self) -> Option<(&'a ServerEvent, RequestTimes)> {
        let answer_ms = self.get_answer_ms().filter(|ms| ms.is_finite())?;
        let requests = self.events.iter().filter_map(|&event| match event.kind {
            EventKind::Request(times) => Some((event, times)),
            _ => None,
        });
        (requests.filter(|(event, _)| event.time_ms <= answer_ms + CLOCK_ERROR_MS))
            .filter(|(event, times)| event.time_ms > times.total_ms)
            .max_by(|a, b| a.0.time_ms.total_cmp(&b.0.time_ms))
    }

    fn find_takeover(&self) -> Option<&'a ServerEvent> {
        let is_takeover = |event: &&ServerEvent| matches!(event.kind, EventKind::Takeover { .. });
        (self.events.iter().copied().filter(is_takeover))
            .min_by(|a, b| a.time_ms.total_cmp(&b.time_ms))
    }

    fn get_answer_ms(&self) -> Option<f64> {
        (self.answer.class.is_in_mix()).then(|| self.answer.sample.get_latency_ms())
    }

    /// Returns when a request of the tenant was first passed to a survivor of its group.
    fn get_arrival_ms(&self) -> Option<f64> {
        let starts = self.events.iter().filter_map(|event| match event.kind {
            EventKind::Request(times) => Some(event.time_ms - times.total_ms),
            EventKind::Reroute { call_ms } => Some(event.time_ms - call_ms),
            EventKind::Takeover { .. } => None,
        });
        let interval = 0.0..self.answer.sample.latency_ms;
        (starts.filter(|start| interval.contains(start))).reduce(f64::min)
    }

    fn find_status_ms(&self, predicate: fn(&StatusSample) -> bool) -> Option<f64> {
        let status = (self.answer.statuses.iter().skip(1)).find(|status| predicate(status));
        Some(status.map_or(f64::INFINITY, |status| status.time_ms))
    }

    /// Divides the first answer's time into [`REQUEST_PARTS`].
    fn divide_time(&self) -> Option<[f64; REQUEST_PARTS.len()]> {
        let ((event, times), answer) = (self.find_request()?, self.answer);
        let sql_ms = times.sql_ms + times.run_ahead_ms;
        let (arrival_ms, start_ms) = (self.get_arrival_ms()?, event.time_ms - times.total_ms);
        // A request that has waited for a takeover starts again after it.
        let takeover_ms = match self
            .find_takeover()
            .map(|event| (event.time_ms, &event.kind))
        {
            Some((end_ms, EventKind::Takeover { takeover_ms, .. })) => {
                (end_ms.min(start_ms) - (end_ms - takeover_ms).max(arrival_ms)).max(0.0)
            }
            _ => 0.0,
        };
        Some([
            answer.send_ms,
            arrival_ms - answer.send_ms,
            start_ms - arrival_ms - takeover_ms,
            takeover_ms,
            // A standby fetches pages during its vote, so `before_sql_ms` would count them twice.
            times.total_ms - sql_ms - times.page_wait_ms - times.gate_ms,
            sql_ms,
            times.page_wait_ms,
            times.gate_ms,
            answer.sample.latency_ms - event.time_ms,
        ])
    }
}

fn write_row(
    formatter: &mut Formatter,
    name: &str,
    cells: impl IntoIterator<Item = impl fmt::Display>,
) -> fmt::Result {
    write!(formatter, "{name:34}")?;
    for cell in cells {
        write!(formatter, "{:>13}", cell.to_string())?;
    }
    writeln!(formatter)
}

fn write_numbers(
    formatter: &mut Formatter,
    name: &str,
    values: impl IntoIterator<Item = f64>,
) -> fmt::Result {
    let format_number = |value: f64| match value.abs() < 100.0 {
        true => format!("{value:.1}"),
        false => format!("{value:.0}"),
    };
    let cells = values.into_iter().map(format_number);
    write_row(formatter, &format!("  {name}"), cells)
}

/// Returns the mean of a share over `traces`, between the readings nearest to the two times.
fn compute_mean_share(traces: &[&MachineTrace], get_share: GetShare, times_ms: [f64; 2]) -> f64 {
    let compute_share = |trace: &&MachineTrace| {
        let [start, end] = times_ms.map(|time_ms| {
            let get_distance = |sample: &&MachineSample| (sample.time_ms - time_ms).abs() as u64;
            trace.samples.iter().min_by_key(get_distance)
        });
        Some(get_share(start?, end?)).filter(|share| share.is_finite())
    };
    compute_mean(&Vec::from_iter(traces.iter().filter_map(compute_share)))
}

/// The tables of some losses, pooled. A machine counts once for each of them.
pub struct Breakdown<'a> {
    recoveries: Vec<Recovery<'a>>,
    traces: Vec<&'a MachineTrace>,
}

impl<'a> Breakdown<'a> {
    pub fn new(report: &'a Report, loss_numbers: &[usize]) -> Self {
        let (mut events, mut hosts) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for event in (report.server_events.iter()).filter(|event| event.time_ms >= 0.0) {
            let key = (event.loss_number, &event.tenant);
            events.entry(key).or_default().push(event);
            hosts.insert(&event.server, event.host.as_str());
        }
        let describe_recovery = |answer: &'a FirstAnswer| {
            let mut recovery = Recovery {
                answer,
                events: (events.remove(&(answer.loss_number, &answer.tenant))).unwrap_or_default(),
                host: None,
            };
            let event = (recovery.find_request().map(|request| request.0))
                .or_else(|| recovery.find_takeover());
            let find_standby = || hosts.get(answer.statuses.first()?.standby.as_ref()?);
            recovery.host = (event.map(|event| &*event.host)).or_else(|| find_standby().copied());
            recovery
        };
        Self {
            recoveries: (report.first_answers.iter())
                .filter(|answer| loss_numbers.contains(&answer.loss_number))
                .map(describe_recovery)
                .collect(),
            traces: (report.machine_traces.iter())
                .filter(|trace| loss_numbers.contains(&trace.loss_number))
                .collect(),
        }
    }

    fn list_tenant_times(&self, get_time: GetTime) -> Vec<f64> {
        self.recoveries.iter().filter_map(get_time).collect()
    }

    /// Returns each machine's time for a phase, which is that of its last tenant.
    fn map_machine_times(&self, get_time: GetTime) -> BTreeMap<(&str, usize), f64> {
        let mut times = BTreeMap::new();
        for recovery in &self.recoveries {
            if let Some((host, time)) = recovery.host.zip(get_time(recovery)) {
                let key = (host, recovery.answer.loss_number);
                let last_time = times.entry(key).or_insert(time);
                *last_time = time.max(*last_time);
            }
        }
        times
    }

    fn write_phases(&self, formatter: &mut Formatter) -> fmt::Result {
        let header = [
            "machines 50%",
            "90%",
            "last",
            "tenants p50",
            "p90",
            "p99",
            "% finished",
            "tenants",
        ];
        write_row(formatter, "phase, ms after the fault", header)?;
        for (name, get_time) in PHASES {
            let machine_times = Vec::from_iter(self.map_machine_times(get_time).into_values());
            let times = self.list_tenant_times(get_time);
            let finished_count = times.iter().filter(|time| time.is_finite()).count() as f64;
            let count = times.len() as f64;
            let values = [
                &compute_quantiles(&machine_times, [0.5, TAIL_QUANTILE, 1.0])[..],
                &compute_quantiles(&times, [0.5, TAIL_QUANTILE, 0.99]),
                &[100.0 * finished_count / count, count],
            ];
            write_numbers(formatter, name, values.concat())?;
        }
        Ok(())
    }

    fn write_request_parts(&self, formatter: &mut Formatter) -> fmt::Result {
        let mut parts = Vec::from_iter(self.recoveries.iter().filter_map(Recovery::divide_time));
        parts.sort_by(|a, b| a.iter().sum::<f64>().total_cmp(&b.iter().sum()));
        let (fast, slow) = parts.split_at((parts.len() as f64 * TAIL_QUANTILE).ceil() as usize);
        let header = ["fastest 90%", "%", "slowest 10%", "%"];
        write_row(formatter, "correct answers of the mix, ms", header)?;
        for (index, name) in REQUEST_PARTS.iter().enumerate() {
            let summarize = |parts: &[[f64; REQUEST_PARTS.len()]]| {
                let sum: f64 = parts.iter().map(|part| part[index]).sum();
                let total: f64 = parts.iter().flatten().sum();
                [sum / parts.len() as f64, 100.0 * sum / total]
            };
            write_numbers(formatter, name, [fast, slow].map(summarize).concat())?;
        }
        Ok(())
    }

    /// Covers the time before the fault, and that from it until `end_ms`.
    fn write_machine_shares(
        formatter: &mut Formatter,
        name: &str,
        traces: &[&MachineTrace],
        end_ms: f64,
    ) -> fmt::Result {
        for (period, times_ms) in [("before", [-1e6, 0.0]), ("after", [0.0, end_ms])] {
            let shares = MACHINE_SHARES.map(|share| compute_mean_share(traces, share.1, times_ms));
            write_numbers(formatter, &format!("{name}, {period}"), shares)?;
        }
        Ok(())
    }

    /// Compares the machines whose first answers ended last with the others.
    fn write_machines(&self, formatter: &mut Formatter) -> fmt::Result {
        let times = self.map_machine_times(|recovery| recovery.get_answer_ms());
        let mut keys = Vec::from_iter(times.keys().copied());
        keys.sort_by(|a, b| times[a].total_cmp(&times[b]));
        let (early_keys, last_keys) =
            keys.split_at((keys.len() as f64 * TAIL_QUANTILE).ceil() as usize);
        // A failed request took as long as its timeout.
        let early_answers = (self.select_recoveries(early_keys).into_iter())
            .filter(|recovery| recovery.answer.class.is_in_mix());
        let end_ms = (early_answers.map(|r| r.answer.sample.latency_ms)).fold(0.0, f64::max);
        let title = format!("machines, until {end_ms:.0} ms");
        write_row(formatter, &title, MACHINE_SHARES.map(|share| share.0))?;
        let mut write_shares = |name, filter: &dyn Fn(&&MachineTrace) -> bool| {
            let traces = Vec::from_iter(self.traces.iter().copied().filter(filter));
            Self::write_machine_shares(formatter, name, &traces, end_ms)
        };
        write_shares("survivors", &|trace| trace.role == HostRole::Survivor)?;
        write_shares("the last 10% of them", &|trace| {
            last_keys.contains(&(&trace.host, trace.loss_number))
        })?;
        write_shares("store", &|trace| trace.role == HostRole::Store)?;
        write_shares("clients", &|trace| trace.role == HostRole::Client)?;

        let header = ["machines", "tenants each", "% no standby", "% writes"];
        write_row(formatter, "lost tenants", header)?;
        for (name, keys) in [("first 90%", early_keys), ("last 10%", last_keys)] {
            let recoveries = self.select_recoveries(keys);
            let (machine_count, count) = (keys.len() as f64, recoveries.len() as f64);
            let compute_percent = |filter: fn(&&&Recovery) -> bool| {
                100.0 * recoveries.iter().filter(filter).count() as f64 / count
            };
            let values = [
                machine_count,
                count / machine_count,
                compute_percent(|recovery| recovery.answer.lacks_standby),
                compute_percent(|recovery| recovery.answer.class == Class::Write),
            ];
            write_numbers(formatter, name, values)?;
        }
        Ok(())
    }

    fn select_recoveries(&self, keys: &[(&str, usize)]) -> Vec<&Recovery<'a>> {
        let is_selected = |recovery: &&Recovery| {
            (recovery.host).is_some_and(|host| keys.contains(&(host, recovery.answer.loss_number)))
        };
        self.recoveries.iter().filter(is_selected).collect()
    }
}

impl fmt::Display for Breakdown<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.write_phases(formatter)?;
        self.write_request_parts(formatter)?;
        self.write_machines(formatter)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Host `a` answers two tenants at 100 and 150 ms, and `b` fails to answer one.
    fn create_report() -> Report {
        let create_answer = |tenant, latency_ms, outcome| {
            json!({
                "tenant": tenant, "template": {"schema": "mail", "size_bytes": 1},
                "durability": "bucket", "class": "read", "fault": "crash", "loss_number": 1,
                "is_entry_lost": true, "lacks_standby": false, "send_ms": 3,
                "sample": {"latency_ms": latency_ms, "outcome": outcome},
            })
        };
        let create_request = |tenant, time_ms| {
            json!({
                "host": "a", "server": "a-0", "tenant": tenant, "loss_number": 1, "time_ms": time_ms,
                "total_ms": 70, "before_sql_ms": 65, "sql_ms": 1, "run_ahead_ms": 4,
                "page_wait_ms": 50, "gate_ms": 2,
            })
        };
        let report = json!({
            "commands": [], "samples": {}, "values": {}, "counts": {}, "ratios": {},
            "first_answers": [
                create_answer("x", 100, json!("Correct")),
                create_answer("y", 150, json!("Correct")),
                create_answer("z", 20, json!({"Error": "refused"})),
            ],
            "server_events": [
                create_request("x", 98),
                create_request("x", 400),
                create_request("y", 149),
                {
                    "host": "a", "server": "a-0", "tenant": "y", "loss_number": 1, "time_ms": 30,
                    "call_ms": 10,
                },
                {
                    "host": "a", "server": "a-0", "tenant": "y", "loss_number": 1, "time_ms": 75,
                    "takeover_ms": 45, "previous_owner": "c-0",
                },
                {
                    "host": "b", "server": "b-0", "tenant": "z", "loss_number": 1, "time_ms": 900,
                    "takeover_ms": 80, "previous_owner": "c-0",
                },
            ],
        });
        serde_json::from_value(report).unwrap()
    }

    #[test]
    fn parts_of_an_answer_come_from_its_own_request() {
        let report = create_report();
        let recoveries = Breakdown::new(&report, &[1]).recoveries;
        let expected = [3.0, 25.0, 0.0, 0.0, 13.0, 5.0, 50.0, 2.0, 2.0];
        assert_eq!(recoveries[0].divide_time(), Some(expected));
        let expected = [3.0, 17.0, 14.0, 45.0, 13.0, 5.0, 50.0, 2.0, 1.0];
        assert_eq!(recoveries[1].divide_time(), Some(expected));
        assert_eq!(recoveries[2].divide_time(), None);
    }

    #[test]
    fn machine_finishes_with_its_last_tenant_and_never_after_an_error() {
        let report = create_report();
        let breakdown = Breakdown::new(&report, &[1]);
        let actual = breakdown.map_machine_times(|recovery| recovery.get_answer_ms());
        let expected = [(("a", 1), 150.0), (("b", 1), f64::INFINITY)];
        assert_eq!(actual, expected.into());
        assert!(breakdown.to_string().contains("machines, until 150 ms"));
        assert!(Breakdown::new(&report, &[2]).recoveries.is_empty());
    }
}
