//! Parses the durations of options, URLs and admin requests.

use std::time::Duration;

use humantime::DurationError;

/// A million years. Adding a multiple of it to a clock's time does not overflow.
const MAX_DURATION: Duration = Duration::from_secs(1_000_000 * 31_557_600);

/// Like `humantime::parse_duration`, which panics if a carry of exactly one second overflows.
/// A duration beyond `MAX_DURATION` becomes that.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    // A term, which ends with its unit, cannot have that carry by itself.
    (text.as_bytes())
        .chunk_by(|left, right| !left.is_ascii_alphabetic() || right.is_ascii_alphabetic())
        .filter_map(|term| humantime::parse_duration(str::from_utf8(term).ok()?).ok())
        .try_fold(Duration::ZERO, Duration::checked_add)
        .ok_or(DurationError::NumberOverflow)?;
    Ok(humantime::parse_duration(text)?.min(MAX_DURATION))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflow_is_an_error_and_a_huge_duration_is_clamped() {
        for text in [
            "18446744073709551615s 1000000000ns",
            "18446744073709551615.5s500ms",
            "18446744073709551600s 15 s 1000000µs",
            "18446744073709551616s",
        ] {
            assert_eq!(parse_duration(text), Err(DurationError::NumberOverflow));
        }
        assert_eq!(parse_duration("18446744073709551615s"), Ok(MAX_DURATION));
        assert_eq!(parse_duration("1m 1000ms"), Ok(Duration::from_secs(61)));
    }
}
