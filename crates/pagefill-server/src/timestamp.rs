//! The spellings of a time, in `--timestamp` and in the admin API.

use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use jiff::Timestamp;
use jiff::fmt::rfc2822;
use pagefill_format::MERGE_INTERVAL_MS;

/// Larger Unix times are in milliseconds: this is the year 5138 in seconds and 1973 in milliseconds.
const MAX_UNIX_SECONDS: i64 = 100_000_000_000;
/// The zone names that have an offset in RFC 2822. Its parsers read any other name as UTC.
const RFC_2822_ZONE_NAMES: [&str; 12] = [
    "UT", "UTC", "GMT", "Z", "EST", "EDT", "CST", "CDT", "MST", "MDT", "PST", "PDT",
];

/// A point in time. An age counts back from the store's clock, which also labels the commits.
#[derive(Clone, Copy, Debug)]
pub enum TimeArgument {
    Absolute(SystemTime),
    Age(Duration),
}

impl TimeArgument {
    pub fn resolve(self, now_ms: u64) -> SystemTime {
        match self {
            Self::Absolute(time) => time,
            Self::Age(age) => UNIX_EPOCH + Duration::from_millis(now_ms).saturating_sub(age),
        }
    }

    /// Like `resolve`. An age of a minute or more is rounded to a time that is exact in any tenant's history.
    pub fn resolve_restore_time(self, now_ms: u64) -> SystemTime {
        match self {
            Self::Age(age) if age >= Duration::from_secs(60) => {
                let time_ms = now_ms.saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX));
                UNIX_EPOCH + Duration::from_millis(time_ms - time_ms % MERGE_INTERVAL_MS)
            }
            // Peer messages cannot encode an earlier time.
            _ => self.resolve(now_ms).max(UNIX_EPOCH),
        }
    }
}

impl FromStr for TimeArgument {
    type Err = anyhow::Error;

    /// Parses a duration followed by `ago`, or what `parse_timestamp` does.
    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.trim().strip_suffix("ago") {
            Some(age) => Self::Age(pagefill_format::parse_duration(age.trim())?),
            None => Self::Absolute(parse_timestamp(text)?.try_into()?),
        })
    }
}

/// Fails if `text`, a valid RFC 2822 time, has a zone name without a defined offset.
fn check_zone_name(text: &str) -> Result<()> {
    let without_comment = text.split_once('(').map_or(text, |(time, _)| time);
    let zone = (without_comment.split_whitespace().next_back()).unwrap_or_default();
    let is_defined = |name: &&str| name.eq_ignore_ascii_case(zone);
    ensure!(
        zone.starts_with(['+', '-']) || RFC_2822_ZONE_NAMES.iter().any(is_defined),
        "the time zone {zone:?} has no defined offset; use a numeric one, as in \"07 Jan 2027 14:05 +0100\""
    );
    Ok(())
}

/// Parses ISO 8601 or RFC 2822 with an offset, or Unix time.
fn parse_timestamp(text: &str) -> Result<Timestamp> {
    let text = text.trim();
    if let Ok(time) = rfc2822::parse(text) {
        check_zone_name(text)?;
        return Ok(time.timestamp());
    }
    let normalized = text
        .to_uppercase()
        .replace(" +", "+")
        .replace(" -", "-")
        .replace(" Z", "Z");
    let normalized = match normalized.strip_suffix("UTC").map(str::trim_end) {
        Some(time) if time.parse::<Timestamp>().is_ok() => time.to_owned(),
        Some(time) => format!("{time}Z"),
        None => normalized,
    };
    if let Ok(timestamp) = normalized.parse() {
        return Ok(timestamp);
    }
    if text.parse::<jiff::civil::DateTime>().is_ok() {
        bail!(
            "a time and a time zone are required, as in 2027-01-07T13:05:00Z or \"2027-01-07 14:05 +01:00\""
        );
    }
    match text.trim_start_matches('@').parse::<f64>() {
        Ok(number) if number >= MAX_UNIX_SECONDS as f64 => {
            Ok(Timestamp::from_millisecond(number as i64)?)
        }
        Ok(number) if number >= 0.0 => Ok(Timestamp::from_millisecond(
            (number * 1000.0).round() as i64
        )?),
        _ => bail!("expected a form such as 2027-01-07T13:05:00Z, 1799327100 or \"10m ago\""),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equivalent_spellings_give_the_same_timestamp() {
        for text in [
            "2027-01-07T13:05:00Z",
            " 2027-01-07t13:05:00.000z\r\n",
            "2027-01-07 13:05 UTC",
            "2027-01-07 14:05:00+01:00",
            "2027-01-07 08:05:00 -0500",
            "2027-01-07 13:05:00 +0000 UTC",
            "2027-01-07 13:05:00+00",
            "Thu, 07 Jan 2027 13:05:00 GMT",
            "Thu, 07 Jan 2027 13:05:00 UTC",
            "Thu, 07 Jan 2027 08:05:00 est",
            "Thu, 07 Jan 2027 14:05:00 +0100 (CET)",
            "1799327100",
            "@1799327100.0",
            "1799327100000",
        ] {
            assert_eq!(
                parse_timestamp(text).expect(text).as_second(),
                1_799_327_100,
                "{text}"
            );
        }
    }

    #[test]
    fn age_is_subtracted_from_the_given_time() {
        let time: TimeArgument = "1h 30m ago".parse().unwrap();
        assert_eq!(time.resolve(5_401_000), UNIX_EPOCH + Duration::from_secs(1));
    }

    #[test]
    fn ambiguous_and_invalid_text_is_rejected_with_the_cause() {
        for (text, expected) in [
            ("2027-01-07 13:05:00", "time zone"),
            ("2027-01-07", "time zone"),
            ("20270107", "time zone"),
            ("Thu, 07 Jan 2027 14:05:00 CET", "time zone \"CET\""),
            ("07 Jan 2027 03:05 hst (Hawaii)", "time zone \"hst\""),
            ("Thu, 07 Jan 2027 14:05:00 A", "time zone \"A\""),
            ("yesterday", "expected a form"),
            ("NaN", "expected a form"),
        ] {
            let message = parse_timestamp(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
