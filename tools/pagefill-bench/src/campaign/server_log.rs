//! The requests and takeovers after each loss, from the servers' logs.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::machine::{HostRole, MachineTrace};
use super::timetable::LEAD_TIME;
use crate::report::Report;

pub const JSON_LOG_ARGUMENT: &str = "--log-format=json";
pub const REQUEST_LOG_ARGUMENT: &str = "--log=info,pagefill_cluster::request_log=debug";
/// A request that arrives later than this after a fault is kept only if it is slow.
const ARRIVAL_LIMIT_MS: f64 = 1000.0;
const SLOW_REQUEST_MS: f64 = 200.0;
/// Every first request has ended by this long after its fault.
const END_LIMIT_MS: f64 = 6000.0;

/// A server's division of the time of a request that it answered. See `docs/operations.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct RequestTimes {
    pub total_ms: f64,
    pub before_sql_ms: f64,
    pub sql_ms: f64,
    pub run_ahead_ms: f64,
    pub page_wait_ms: f64,
    pub gate_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(untagged)]
pub enum EventKind {
    Request(RequestTimes),
    /// A router's call of a server other than the lost owner, whether that answered or asked for a takeover.
    Reroute {
        call_ms: f64,
    },
    Takeover {
        takeover_ms: f64,
        previous_owner: String,
    },
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct ServerEvent {
    pub host: String,
    pub server: String,
    pub tenant: String,
    /// The last loss before the event. A takeover shortly before a fault is listed for that one too.
    pub loss_number: usize,
    /// The end of the request or takeover, since that loss's fault.
    pub time_ms: f64,
    #[serde(flatten)]
    pub kind: EventKind,
}

#[derive(Deserialize)]
struct LogLine {
    timestamp: String,
    tenant: String,
    #[serde(flatten)]
    kind: EventKind,
}

fn parse_line(line: &str) -> Option<(LogLine, u64)> {
    let line: LogLine = serde_json::from_str(line).ok()?;
    let time = humantime::parse_rfc3339(&line.timestamp).ok()?;
    let unix_time = time.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    Some((line, unix_time.as_micros() as u64))
}

fn parse_events(line: &str, server: &str, traces: &[MachineTrace]) -> Vec<ServerEvent> {
    let Some((line, unix_us)) = parse_line(line) else {
        return Vec::new();
    };
    let (earlier_traces, later_traces) =
        traces.split_at(traces.partition_point(|trace| trace.fault_unix_us <= unix_us));
    let create_event = |trace: &MachineTrace| {
        let time_ms = (unix_us as f64 - trace.fault_unix_us as f64) / 1e3;
        let is_kept = match line.kind {
            EventKind::Request(RequestTimes { total_ms, .. })
            | EventKind::Reroute { call_ms: total_ms } => {
                (0.0..END_LIMIT_MS).contains(&time_ms)
                    && (time_ms - total_ms < ARRIVAL_LIMIT_MS || total_ms >= SLOW_REQUEST_MS)
            }
            EventKind::Takeover { .. } => -time_ms <= LEAD_TIME.as_millis() as f64,
        };
        is_kept.then(|| ServerEvent {
            host: trace.host.clone(),
            server: server.to_owned(),
            tenant: line.tenant.clone(),
            loss_number: trace.loss_number,
            time_ms,
            kind: line.kind.clone(),
        })
    };
    (earlier_traces.last().into_iter().chain(later_traces))
        .filter_map(create_event)
        .collect()
}

/// Removes the first answers of tenants that left the lost racks between their listing and the fault.
pub fn remove_departed_tenants(report: &mut Report) {
    let lost_hosts: HashSet<_> = (report.machine_traces.iter())
        .filter(|trace| trace.role == HostRole::Lost)
        .map(|trace| (trace.loss_number, &trace.host))
        .collect();
    let mut takeovers = Vec::from_iter((report.server_events.iter()).filter(|e| e.time_ms < 0.0));
    takeovers.sort_by(|a, b| a.time_ms.total_cmp(&b.time_ms));
    let last_hosts: HashMap<_, _> = (takeovers.into_iter())
        .map(|event| ((event.loss_number, &event.tenant), &event.host))
        .collect();
    let listed_count = report.first_answers.len();
    report.first_answers.retain(|answer| {
        let last_host = last_hosts.get(&(answer.loss_number, &answer.tenant));
        last_host.is_none_or(|host| lost_hosts.contains(&(answer.loss_number, host)))
    });
    let departed_count = listed_count - report.first_answers.len();
    if departed_count > 0 {
        report.add_count("listed tenants that left before the fault", departed_count);
    }
}

/// Reads the log of `server`. `traces` are those of its host, in the order of the losses.
pub fn read_events(
    log_directory: &Path,
    server: &str,
    traces: &[MachineTrace],
) -> Result<Vec<ServerEvent>> {
    let path = log_directory.join(format!("{server}.log"));
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = BufReader::new(file).lines().map_while(Result::ok);
    Ok((lines.flat_map(|line| parse_events(&line, server, traces))).collect())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn events_are_timed_from_the_last_fault() {
        let traces = [(1, 10), (2, 40)].map(|(loss_number, second)| MachineTrace {
            host: "a".to_owned(),
            role: HostRole::Survivor,
            loss_number,
            fault_unix_us: second * 1_000_000,
            samples: Vec::new(),
        });
        let format_request = |total_ms| {
            format!(
                r#""total_ms":{total_ms},"before_sql_ms":1.0,"sql_ms":1.0,"run_ahead_ms":1.0,"page_wait_ms":1.0,"gate_ms":1.0"#
            )
        };
        let takeover = r#""takeover_ms":80.5,"previous_owner":"b""#.to_owned();
        for (second, fields, expected) in [
            ("09.000", format_request(5), vec![]),
            ("10.120", format_request(90), vec![(1, 120.0)]),
            ("12.000", format_request(90), vec![]),
            ("42.000", format_request(300), vec![(2, 2000.0)]),
            ("50.000", format_request(300), vec![]),
            ("40.100", r#""call_ms":70.5"#.to_owned(), vec![(2, 100.0)]),
            ("50.000", takeover.clone(), vec![(2, 10_000.0)]),
            ("20.000", takeover.clone(), vec![(1, 10_000.0)]),
            ("35.000", takeover, vec![(1, 25_000.0), (2, -5000.0)]),
            ("40.100", r#""error":"timeout""#.to_owned(), vec![]),
        ] {
            let line =
                format!(r#"{{"timestamp":"1970-01-01T00:00:{second}Z","tenant":"t",{fields}}}"#);
            let events = parse_events(&line, "server", &traces);
            let actual = Vec::from_iter(events.iter().map(|e| (e.loss_number, e.time_ms)));
            assert_eq!(actual, expected, "{line}");
        }
    }

    #[test]
    fn tenant_that_left_before_the_fault_is_not_lost() {
        let create_answer = |tenant| {
            json!({
                "tenant": tenant, "template": {"schema": "mail", "size_bytes": 1},
                "durability": "bucket", "class": "read", "fault": "crash", "loss_number": 1,
                "is_entry_lost": true, "lacks_standby": false,
                "sample": {"latency_ms": 100, "outcome": "Correct"},
            })
        };
        let create_takeover = |tenant, host, time_ms| {
            json!({
                "host": host, "server": "server", "tenant": tenant, "loss_number": 1,
                "time_ms": time_ms, "takeover_ms": 45, "previous_owner": "server",
            })
        };
        let report = json!({
            "commands": [], "samples": {}, "values": {}, "counts": {}, "ratios": {},
            "first_answers": (["stayed", "departed", "returned"].map(create_answer)),
            "server_events": [
                create_takeover("stayed", "survivor", 90),
                create_takeover("departed", "survivor", -9000),
                create_takeover("returned", "lost", -2000),
                create_takeover("returned", "survivor", -9000),
            ],
        });
        let mut report: Report = serde_json::from_value(report).unwrap();
        report.machine_traces.push(MachineTrace {
            host: "lost".to_owned(),
            role: HostRole::Lost,
            loss_number: 1,
            fault_unix_us: 0,
            samples: Vec::new(),
        });
        remove_departed_tenants(&mut report);
        let tenants = Vec::from_iter(report.first_answers.iter().map(|answer| &answer.tenant));
        assert_eq!(tenants, ["stayed", "returned"]);
    }
}
