//! Numeric functions, and the aggregates for variance and standard deviation.

use rusqlite::functions::{Aggregate, Context};
use rusqlite::{Connection, Result};

use crate::{DETERMINISTIC_FLAGS, Definition, convert_to_real};

pub(crate) const FUNCTIONS: &[Definition] = &[
    ("bitxor", 2, |call| {
        let operands = call.get_integer(0).zip(call.get_integer(1));
        Ok(operands.map(|(left, right)| left ^ right).into())
    }),
    ("cot", 1, |call| {
        let cotangent = call.get_real(0).map(|angle| angle.tan().recip());
        Ok(cotangent.filter(|value| value.is_finite()).into())
    }),
];

pub(crate) fn register_aggregates(connection: &Connection) -> Result<()> {
    for (name, is_sample, is_deviation) in [
        ("stddev_pop", false, true),
        ("stddev_samp", true, true),
        ("var_pop", false, false),
        ("var_samp", true, false),
    ] {
        let aggregate = Variance {
            is_sample,
            is_deviation,
        };
        connection.create_aggregate_function(name, 1, DETERMINISTIC_FLAGS, aggregate)?;
    }
    Ok(())
}

struct Variance {
    is_sample: bool,
    /// Whether the result is the square root.
    is_deviation: bool,
}

/// The state of Welford's algorithm, which stays accurate if the mean is far larger than the deviation.
#[derive(Default)]
struct Moments {
    count: f64,
    mean: f64,
    squared_deviation_sum: f64,
}

impl Aggregate<Moments, Option<f64>> for Variance {
    fn init(&self, _: &mut Context<'_>) -> Result<Moments> {
        Ok(Moments::default())
    }

    fn step(&self, context: &mut Context<'_>, moments: &mut Moments) -> Result<()> {
        if let Some(value) = convert_to_real(context.get_raw(0)) {
            let deviation = value - moments.mean;
            moments.count += 1.0;
            moments.mean += deviation / moments.count;
            moments.squared_deviation_sum += deviation * (value - moments.mean);
        }
        Ok(())
    }

    fn finalize(&self, _: &mut Context<'_>, moments: Option<Moments>) -> Result<Option<f64>> {
        let moments = moments.unwrap_or_default();
        let divisor = moments.count - f64::from(self.is_sample);
        let variance = (divisor > 0.0).then(|| moments.squared_deviation_sum / divisor);
        Ok(variance.map(|value| {
            if self.is_deviation {
                value.sqrt()
            } else {
                value
            }
        }))
    }
}
