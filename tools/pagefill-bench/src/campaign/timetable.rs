//! When each rack fails and returns.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;

use crate::scenario::failover::Fault;
use crate::workload::FirstRequest;

/// The measurement of a loss starts this long before its fault.
pub const LEAD_TIME: Duration = Duration::from_secs(12);
/// Clients stop using a rack this long before its fault, so that no request is in flight there.
const DRAIN_TIME: Duration = Duration::from_secs(2);
/// Clients use a rack again this long after its return.
const RESTART_TIME: Duration = Duration::from_secs(8);
/// The interval after a fault to which the cost of the first answers is attributed.
pub const BURST_DURATION: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
pub struct Loss {
    pub fault: Fault,
    pub start: Duration,
    pub end: Duration,
    pub kinds: Vec<FirstRequest>,
    pub rack: usize,
    /// Position in the timetable, from 1.
    pub number: usize,
    /// Losses with the same label are pooled in the report.
    pub label: String,
}

impl FromStr for Loss {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let format_error = || format!("expected FAULT:START-END[:KIND+KIND...], found {text:?}");
        let (fault_name, rest) = text.split_once(':').with_context(format_error)?;
        let (interval, kind_names) = rest.split_once(':').unwrap_or((rest, "ordinary"));
        let (start, end) = interval.split_once('-').with_context(format_error)?;
        let parse_offset = |text: &str| text.parse().map(Duration::from_secs);
        let (start, end) = (parse_offset(start)?, parse_offset(end)?);
        ensure!(
            LEAD_TIME <= start && start < end,
            "in {text:?}, START must be at least {LEAD_TIME:?} and before END"
        );
        let parse_kind = |name| FirstRequest::from_str(name, false).map_err(|error| anyhow!(error));
        let kinds: Vec<_> = kind_names
            .split('+')
            .map(parse_kind)
            .collect::<Result<_>>()?;
        Ok(Self {
            fault: Fault::from_str(fault_name, false).map_err(|error| anyhow!(error))?,
            start,
            end,
            label: format!(
                "{fault_name} ({})",
                if kinds.len() > 1 { "mixed" } else { kind_names }
            ),
            kinds,
            rack: 0,
            number: 0,
        })
    }
}

impl Loss {
    pub fn is_in_progress(&self, offset: Duration) -> bool {
        (self.start..self.end).contains(&offset)
    }

    /// Returns whether clients avoid the rack at `offset`.
    pub fn is_rack_avoided(&self, offset: Duration) -> bool {
        (self.start - DRAIN_TIME..self.end + RESTART_TIME).contains(&offset)
    }

    pub fn format_cpu_name(&self) -> String {
        format!(
            "{}: server CPU ms per lost tenant in the first 300 ms",
            self.label
        )
    }
}

/// Gives the losses their racks in turn, and marks those that start while another is in progress.
pub fn assign_racks(losses: &mut [Loss], rack_count: usize) -> Result<()> {
    for index in 0..losses.len() {
        let start = losses[index].start;
        if let Some(previous) = index.checked_sub(rack_count).map(|index| &losses[index]) {
            ensure!(
                previous.end + RESTART_TIME + LEAD_TIME <= start,
                "loss {} starts before its rack has recovered from loss {}",
                index + 1,
                previous.number
            );
        }
        let is_sorted = index == 0 || losses[index - 1].start <= start;
        ensure!(is_sorted, "--losses must be in the order of their START");
        let concurrent_count = losses
            .iter()
            .filter(|loss| loss.is_in_progress(start))
            .count();
        let loss = &mut losses[index];
        (loss.rack, loss.number) = (index % rack_count, index + 1);
        if concurrent_count > 1 {
            loss.label = format!("overlapping {}", loss.label);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_timetable(text: &str, rack_count: usize) -> Result<Vec<Loss>> {
        let mut losses: Vec<Loss> = text.split(',').map(str::parse).collect::<Result<_>>()?;
        assign_racks(&mut losses, rack_count)?;
        Ok(losses)
    }

    #[test]
    fn racks_fail_in_turn_and_overlapping_loss_is_labelled() {
        let text = "crash:20-60,silent:30-60:hot-read,crash:90-99:cold-read+cold-join";
        let losses = parse_timetable(text, 2).unwrap();
        let actual: Vec<_> = losses
            .iter()
            .map(|loss| (loss.rack, loss.label.as_str()))
            .collect();
        let expected = [
            (0, "crash (ordinary)"),
            (1, "overlapping silent (hot-read)"),
            (0, "crash (mixed)"),
        ];
        assert_eq!(actual, expected);
    }

    #[test]
    fn invalid_timetable_is_refused() {
        for text in [
            "crash",
            "crash:5-30",
            "crash:30-20",
            "flood:20-30",
            "crash:20-30:warm-read",
            "crash:50-60,crash:20-30",
            "crash:20-60,crash:30-60,crash:61-70",
        ] {
            assert!(parse_timetable(text, 2).is_err(), "{text}");
        }
    }
}
