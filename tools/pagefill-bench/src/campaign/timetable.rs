//! When each rack or zone fails and returns.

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
    is_zone: bool,
    pub racks: Vec<usize>,
    /// Position in the timetable, from 1.
    pub number: usize,
}

impl FromStr for ScheduledLoss {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let format_error = || format!("expected FAULT:START-END[:zone], found {text:?}");
        let (fault_name, interval) = text.split_once(':').with_context(format_error)?;
        let zone_interval = interval.strip_suffix(":zone");
        let (start, end) = zone_interval
            .unwrap_or(interval)
            .split_once('-')
            .with_context(format_error)?;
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
            is_zone: zone_interval.is_some(),
            racks: Vec::new(),
            number: 0,
        })
    }
}

impl ScheduledLoss {
    /// Returns whether its racks are down, or still starting, at any time of `interval`.
    pub fn is_down(&self, interval: &Range<Duration>) -> bool {
        self.start <= interval.end && interval.start < self.end + RESTART_TIME
    }
}

/// Gives the losses their racks or zones in turn. Rack N is in zone N modulo `zone_count`.
pub fn assign_racks(
    losses: &mut [ScheduledLoss],
    rack_count: usize,
    zone_count: usize,
) -> Result<()> {
    ensure!(
        losses.is_sorted_by_key(|loss| loss.start),
        "--losses must be in the order of their START"
    );
    for index in 0..losses.len() {
        let (earlier_losses, [loss, ..]) = losses.split_at_mut(index) else {
            unreachable!("index is below the length");
        };
        ensure!(
            !loss.is_zone || zone_count > 1,
            "the loss of a zone needs --zones"
        );
        let turn = earlier_losses
            .iter()
            .filter(|other| other.is_zone == loss.is_zone)
            .count();
        loss.number = index + 1;
        loss.racks = match loss.is_zone {
            true => (turn % zone_count..rack_count)
                .step_by(zone_count)
                .collect(),
            false => vec![turn % rack_count],
        };
        for previous in earlier_losses {
            ensure!(
                previous.end + RESTART_TIME + LEAD_TIME <= loss.start
                    || !previous.racks.iter().any(|rack| loss.racks.contains(rack)),
                "loss {} starts before its rack has recovered from loss {}",
                loss.number,
                previous.number
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_timetable(text: &str, rack_count: usize) -> Result<Vec<ScheduledLoss>> {
        let mut losses: Vec<ScheduledLoss> =
            text.split(',').map(str::parse).collect::<Result<_>>()?;
        assign_racks(&mut losses, rack_count, 2)?;
        Ok(losses)
    }

    #[test]
    fn racks_fail_in_turn() {
        let losses = parse_timetable("crash:20-60,silent:30-60,crash:90-99", 2).unwrap();
        let actual: Vec<_> = losses
            .iter()
            .map(|loss| (loss.racks[0], loss.fault))
            .collect();
        assert_eq!(
            actual,
            [(0, Fault::Crash), (1, Fault::Silent), (0, Fault::Crash)]
        );
    }

    #[test]
    fn zone_loss_takes_all_racks_of_the_zone() {
        let losses = parse_timetable("crash:20-30,silent:50-60:zone,crash:90-99", 5).unwrap();
        let actual: Vec<_> = losses.into_iter().map(|loss| loss.racks).collect();
        assert_eq!(actual, [vec![0], vec![0, 2, 4], vec![1]]);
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
            "crash:20-60,crash:70-80:zone",
            "crash:20-60,crash:30-60,crash:61-70",
        ] {
            assert!(parse_timetable(text, 2).is_err(), "{text}");
        }
    }
}
