//! The date and time functions that Django's SQLite backend calls.
//!
//! Values are civil times in ISO 8601, whose UTC offset is ignored, and durations are microseconds.
//! Text that is no such value gives NULL. Time zones come from the database that is compiled in, so
//! that they do not depend on the server's operating system.

use std::sync::LazyLock;

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, ToSpan};
use rusqlite::Result;
use rusqlite::types::{Type, Value};

use crate::{Call, Definition};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

static TIME_ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

pub(crate) const FUNCTIONS: &[Definition] = &[
    ("django_date_extract", 2, |call| {
        extract_field(call, get_datetime(call, 1))
    }),
    ("django_datetime_extract", 4, |call| {
        extract_field(call, get_local_datetime(call, 1)?)
    }),
    ("django_time_extract", 2, |call| {
        extract_field(call, get_time(call, 1))
    }),
    ("django_date_trunc", 4, |call| {
        let value = truncate_datetime(call, get_local_datetime(call, 1)?)?;
        Ok(value.map(format_date).into())
    }),
    ("django_datetime_trunc", 4, |call| {
        let value = truncate_datetime(call, get_local_datetime(call, 1)?)?;
        Ok(value.map(format_datetime).into())
    }),
    ("django_time_trunc", 4, |call| {
        let value = get_local_datetime(call, 1)?.or_else(|| get_time(call, 1));
        Ok(truncate_datetime(call, value)?.map(format_time).into())
    }),
    ("django_datetime_cast_date", 3, |call| {
        Ok(get_local_datetime(call, 0)?.map(format_date).into())
    }),
    ("django_datetime_cast_time", 3, |call| {
        Ok(get_local_datetime(call, 0)?.map(format_time).into())
    }),
    ("django_time_diff", 2, |call| {
        Ok(subtract_datetimes(get_time(call, 0), get_time(call, 1)))
    }),
    ("django_timestamp_diff", 2, |call| {
        Ok(subtract_datetimes(
            get_datetime(call, 0),
            get_datetime(call, 1),
        ))
    }),
    ("django_format_dtdelta", 3, apply_operator),
];

fn format_date(value: DateTime) -> String {
    value.date().to_string()
}

/// A fraction has six digits or is absent, as in the values that Django stores and compares.
fn format_time(value: DateTime) -> String {
    match value.subsec_nanosecond() / 1000 {
        0 => format!("{:.0}", value.time()),
        _ => format!("{:.6}", value.time()),
    }
}

fn format_datetime(value: DateTime) -> String {
    format!("{} {}", value.date(), format_time(value))
}

fn get_temporal_text<'a>(call: &'a Call<'_>, index: usize) -> Option<&'a str> {
    let text = call.context.get_raw(index).as_str().ok()?;
    Some(text.trim().trim_end_matches('Z'))
}

/// A date stands for its midnight.
fn get_datetime(call: &Call<'_>, index: usize) -> Option<DateTime> {
    get_temporal_text(call, index)?.parse().ok()
}

/// Returns a time of day on an arbitrary, fixed date.
fn get_time(call: &Call<'_>, index: usize) -> Option<DateTime> {
    let time: Time = get_temporal_text(call, index)?.parse().ok()?;
    Some(Date::ZERO.to_datetime(time))
}

fn is_date(call: &Call<'_>, index: usize) -> bool {
    get_temporal_text(call, index).is_some_and(|text| !text.contains([' ', 'T', 't']))
}

/// Accepts an IANA name, or an optional one before an offset, as in `UTC+05:30` or `+0530`.
/// `default_name` stands for an absent name.
fn parse_time_zone(name: &str, default_name: &str) -> Option<(TimeZone, SignedDuration)> {
    if let Ok(time_zone) = TIME_ZONES.get(name) {
        return Some((time_zone, SignedDuration::ZERO));
    }
    let (name, offset) = name.split_at(name.rfind(['+', '-'])?);
    // Without its designator, a time such as `0530` is refused because it could be a month and a day.
    let time = (offset[1..].parse::<Time>()).or_else(|_| format!("T{}", &offset[1..]).parse());
    let magnitude = time.ok()?.duration_since(Time::midnight());
    let time_zone = TIME_ZONES.get(if name.is_empty() { default_name } else { name });
    let sign = if offset.starts_with('-') { -1 } else { 1 };
    Some((time_zone.ok()?, magnitude * sign))
}

/// The two arguments after `index` are the time zones of the result and of the value, or NULL.
fn get_local_datetime(call: &Call<'_>, index: usize) -> Result<Option<DateTime>> {
    let value = get_datetime(call, index);
    let (Some(value), Some(target_name), Some(source_name)) =
        (value, call.get_text(index + 1), call.get_text(index + 2))
    else {
        return Ok(value);
    };
    if target_name == source_name || is_date(call, index) {
        return Ok(Some(value));
    }
    let get_time_zone = |name: &str| {
        parse_time_zone(name, &source_name)
            .ok_or_else(|| call.create_error(format_args!("unknown time zone {name:.64}")))
    };
    let (source_zone, source_offset) = get_time_zone(&source_name)?;
    let (target_zone, target_offset) = get_time_zone(&target_name)?;
    // A timestamp ends a day before the last date. Dates and daylight saving rules repeat after 400 years.
    let shift = SignedDuration::from_hours(24 * 146_097) * i32::from(value.year() == 9999);
    let result = (value.checked_add(target_offset - source_offset - shift))
        .and_then(|value| source_zone.to_timestamp(value))
        .and_then(|timestamp| target_zone.to_datetime(timestamp).checked_add(shift));
    result.map(Some).map_err(|error| call.create_error(error))
}

/// The first argument names the field.
fn extract_field(call: &Call<'_>, value: Option<DateTime>) -> Result<Value> {
    let Some((field, value)) = call.get_text(0).zip(value) else {
        return Ok(Value::Null);
    };
    Ok(Value::Integer(match &*field {
        "year" => value.year().into(),
        "iso_year" => value.iso_week_date().year().into(),
        "quarter" => ((value.month() + 2) / 3).into(),
        "month" => value.month().into(),
        "week" => value.iso_week_date().week().into(),
        "week_day" => value.weekday().to_sunday_one_offset().into(),
        "iso_week_day" => value.weekday().to_monday_one_offset().into(),
        "day" => value.day().into(),
        "hour" => value.hour().into(),
        "minute" => value.minute().into(),
        "second" => value.second().into(),
        "microsecond" => (value.subsec_nanosecond() / 1000).into(),
        _ => return Err(call.create_error(format_args!("unknown field {field:.64}"))),
    }))
}

/// The first argument names the unit.
fn truncate_datetime(call: &Call<'_>, value: Option<DateTime>) -> Result<Option<DateTime>> {
    let Some((unit, value)) = call.get_text(0).zip(value) else {
        return Ok(None);
    };
    let (date, hour, minute) = (value.date(), value.hour(), value.minute());
    let result = match &*unit {
        "year" => Ok(date.first_of_year().into()),
        "quarter" => Date::new(date.year(), (date.month() - 1) / 3 * 3 + 1, 1).map(Into::into),
        "month" => Ok(date.first_of_month().into()),
        "week" => (date.checked_sub(date.weekday().to_monday_zero_offset().days())).map(Into::into),
        "day" => Ok(date.into()),
        "hour" => Ok(date.at(hour, 0, 0, 0)),
        "minute" => Ok(date.at(hour, minute, 0, 0)),
        "second" => Ok(date.at(hour, minute, value.second(), 0)),
        _ => return Err(call.create_error(format_args!("unknown unit {unit:.64}"))),
    };
    result.map(Some).map_err(|error| call.create_error(error))
}

fn subtract_datetimes(left: Option<DateTime>, right: Option<DateTime>) -> Value {
    let difference = left
        .zip(right)
        .map(|(left, right)| left.duration_since(right));
    difference
        .map(|duration| duration.as_micros() as i64)
        .into()
}

/// Adds `sign` times the duration at `duration_index` to the datetime at `datetime_index`. As in
/// Python, a date stays a date, and moves by the duration's whole days, rounded down.
fn add_duration(
    call: &Call<'_>,
    datetime_index: usize,
    duration_index: usize,
    sign: i32,
) -> Result<Value> {
    let exact_duration = call.context.get_raw(duration_index).as_i64().ok();
    let duration = exact_duration.or_else(|| Some(call.get_real(duration_index)? as i64));
    let operands = get_datetime(call, datetime_index).zip(duration);
    let Some((value, microseconds)) = operands else {
        return Ok(Value::Null);
    };
    let (duration, format_result): (_, fn(DateTime) -> String) = match is_date(call, datetime_index)
    {
        true => {
            let day_count = microseconds.div_euclid(MICROSECONDS_PER_DAY);
            (SignedDuration::from_hours(24 * day_count), format_date)
        }
        false => (SignedDuration::from_micros(microseconds), format_datetime),
    };
    let result = value.checked_add(duration * sign);
    Ok(format_result(result.map_err(|error| call.create_error(error))?).into())
}

/// The arguments are an operator and two operands, each a datetime, a duration or a factor.
fn apply_operator(call: &Call<'_>) -> Result<Value> {
    let Some(operator) = call.get_text(0) else {
        return Ok(Value::Null);
    };
    let is_integer = |index| call.context.get_raw(index).data_type() == Type::Integer;
    let compute = |apply_integer: fn(i64, i64) -> Option<i64>, apply_real: fn(f64, f64) -> f64| {
        let integers = call.get_integer(1).zip(call.get_integer(2));
        let exact_result = (integers.filter(|_| is_integer(1) && is_integer(2)))
            .and_then(|(left, right)| apply_integer(left, right));
        let reals = call.get_real(1).zip(call.get_real(2));
        let real_result = reals.map(|(left, right)| apply_real(left, right));
        Ok(exact_result.map_or(
            real_result.filter(|value| value.is_finite()).into(),
            Value::Integer,
        ))
    };
    let is_number = |index| call.get_real(index).is_some();
    match (operator.trim(), is_number(1), is_number(2)) {
        ("+", true, true) => compute(i64::checked_add, |left, right| left + right),
        ("-", true, true) => compute(i64::checked_sub, |left, right| left - right),
        ("*", ..) => compute(i64::checked_mul, |left, right| left * right),
        ("/", ..) => compute(|_, _| None, |left, right| left / right),
        ("+", true, false) => add_duration(call, 2, 1, 1),
        ("+", ..) => add_duration(call, 1, 2, 1),
        ("-", _, true) => add_duration(call, 1, 2, -1),
        ("-", ..) => Ok(subtract_datetimes(
            get_datetime(call, 1),
            get_datetime(call, 2),
        )),
        _ => Err(call.create_error(format_args!("unknown operator {operator:.64}"))),
    }
}
