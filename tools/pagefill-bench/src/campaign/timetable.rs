//! When each rack fails and returns.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;

use crate::rack_loss::Fault;

/// The measurement of a loss starts this long before its fault.
pub const LEAD_TIME: Duration = Duration::from_secs(12);
/// A rack's servers are expected to answer this long after its return.
const RESTART_TIME: Duration = Duration::from_secs(8);

#[derive(Clone, Debug)]
pub struct ScheduledLoss {
    pub fault: Fault,
    pub start: Duration,
    pub end: Duration,
    pub rack: usize,
    /// Position in the timetable, from 1.
    pub number: usize,
}

impl FromStr for ScheduledLoss {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let format_error = || format!("expected FAULT:START-END, found {text:?}");
        let (fault_name, interval) = text.split_once(':').with_context(format_error)?;
        let (start, end) = interval.split_once('-').with_context(format_error)?;
        let parse_offset = |text: &str| {
            text.parse()
                .map(Duration::from_secs)
                .with_context(format_error)
        };
        let (start, end) = (parse_offset(start)?, parse_offset(end)?);
        ensure!(
            LEAD_TIME <= start && start < end,
            "in {text:?}, START must be at least {LEAD_TIME:?} and before END"
        );
        let fault = Fault::from_str(fault_name, false).map_err(|error| anyhow!(error))?;
        Ok(Self {
            fault,
            start,
            end,
            rack: 0,
            number: 0,
        })
    }
}

impl ScheduledLoss {
    /// Returns whether the rack is down, or still starting, at any time of `interval`.
    pub fn is_rack_down(&self, interval: &Range<Duration>) -> bool {
        self.start <= interval.end && interval.start < self.end + RESTART_TIME
    }
}

/// Gives the losses their racks in turn.
pub fn assign_racks(losses: &mut [ScheduledLoss], rack_count: usize) -> Result<()> {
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
        let loss = &mut losses[index];
        (loss.rack, loss.number) = (index % rack_count, index + 1);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_timetable(text: &str, rack_count: usize) -> Result<Vec<ScheduledLoss>> {
        let mut losses: Vec<ScheduledLoss> =
            text.split(',').map(str::parse).collect::<Result<_>>()?;
        assign_racks(&mut losses, rack_count)?;
        Ok(losses)
    }

    #[test]
    fn racks_fail_in_turn() {
        let losses = parse_timetable("crash:20-60,silent:30-60,crash:90-99", 2).unwrap();
        let actual: Vec<_> = losses.iter().map(|loss| (loss.rack, loss.fault)).collect();
        assert_eq!(
            actual,
            [(0, Fault::Crash), (1, Fault::Silent), (0, Fault::Crash)]
        );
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
