//! The requests and takeovers after each loss, from the servers' logs.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::machine::MachineTrace;

/// Make a server log every request, as JSON.
pub const LOG_ARGUMENTS: [&str; 2] = [
    "--log-format=json",
    "--log=info,pagefill_cluster::request_log=debug",
];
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
    /// The last loss before the event.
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

fn parse_event(line: &str, server: &str, traces: &[MachineTrace]) -> Option<ServerEvent> {
    let line: LogLine = serde_json::from_str(line).ok()?;
    let time = humantime::parse_rfc3339(&line.timestamp).ok()?;
    let unix_us = time
        .duration_since(SystemTime::UNIX_EPOCH)
        .ok()?
        .as_micros() as u64;
    let trace = traces
        .iter()
        .rfind(|trace| trace.fault_unix_us <= unix_us)?;
    let time_ms = (unix_us - trace.fault_unix_us) as f64 / 1e3;
    let is_kept = match line.kind {
        EventKind::Request(RequestTimes { total_ms, .. })
        | EventKind::Reroute { call_ms: total_ms } => {
            time_ms < END_LIMIT_MS
                && (time_ms - total_ms < ARRIVAL_LIMIT_MS || total_ms >= SLOW_REQUEST_MS)
        }
        EventKind::Takeover { .. } => true,
    };
    is_kept.then(|| ServerEvent {
        host: trace.host.clone(),
        server: server.to_owned(),
        tenant: line.tenant,
        loss_number: trace.loss_number,
        time_ms,
        kind: line.kind,
    })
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
    Ok((lines.filter_map(|line| parse_event(&line, server, traces))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::campaign::machine::HostRole;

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
            ("09.000", format_request(5), None),
            ("10.120", format_request(90), Some((1, 120.0))),
            ("12.000", format_request(90), None),
            ("42.000", format_request(300), Some((2, 2000.0))),
            ("50.000", format_request(300), None),
            ("40.100", r#""call_ms":70.5"#.to_owned(), Some((2, 100.0))),
            ("50.000", takeover, Some((2, 10_000.0))),
            ("40.100", r#""error":"timeout""#.to_owned(), None),
        ] {
            let line =
                format!(r#"{{"timestamp":"1970-01-01T00:00:{second}Z","tenant":"t",{fields}}}"#);
            let event = parse_event(&line, "server", &traces);
            let actual = event.map(|event| (event.loss_number, event.time_ms));
            assert_eq!(actual, expected, "{line}");
        }
    }
}
