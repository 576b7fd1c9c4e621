//! sqlite-vec's scalar functions for vectors of 32-bit floats, with its blob format.
//!
//! sqlite-vec itself can crash when an allocation fails, which is how a server enforces a statement's
//! limits. See journal/sql-functions.md.

use std::borrow::Cow;

use rusqlite::Result;
use rusqlite::types::{Value, ValueRef};

use crate::{Call, Definition};

/// A float in little-endian order.
type Element = [u8; 4];

/// Independent sums let the compiler use SIMD. Their number is fixed, so every CPU rounds alike.
const LANE_COUNT: usize = 8;

pub(crate) const FUNCTIONS: &[Definition] = &[
    ("vec_f32", 1, |call| {
        Ok(get_vector(call, 0)?.map(|vector| vector.concat()).into())
    }),
    ("vec_length", 1, |call| {
        Ok(get_vector(call, 0)?
            .map(|vector| vector.len() as i64)
            .into())
    }),
    ("vec_to_json", 1, |call| {
        let Some(vector) = get_vector(call, 0)? else {
            return Ok(Value::Null);
        };
        let values = Vec::from_iter(vector.iter().copied().map(f32::from_le_bytes));
        let json = serde_json::to_string(&values).map_err(|error| call.create_error(error))?;
        Ok(json.into())
    }),
    ("vec_distance_l1", 2, |call| {
        compute_distance(call, |left, right| {
            sum_terms(left, right, |x, y| (x - y).abs())
        })
    }),
    ("vec_distance_l2", 2, |call| {
        compute_distance(call, |left, right| {
            sum_terms(left, right, |x, y| (x - y) * (x - y)).sqrt()
        })
    }),
    ("vec_distance_cosine", 2, |call| {
        compute_distance(call, |left, right| {
            let multiply = |left, right| sum_terms(left, right, |x, y| x * y);
            1.0 - multiply(left, right) / (multiply(left, left) * multiply(right, right)).sqrt()
        })
    }),
];

fn parse_json(call: &Call<'_>, json: &[u8]) -> Result<Vec<Element>> {
    let values: Vec<f32> = serde_json::from_slice(json)
        .map_err(|error| call.create_error(format_args!("invalid JSON vector: {error}")))?;
    Ok(values.into_iter().map(f32::to_le_bytes).collect())
}

fn get_vector<'a>(call: &'a Call<'_>, index: usize) -> Result<Option<Cow<'a, [Element]>>> {
    let vector: Cow<'_, [Element]> = match call.context.get_raw(index) {
        ValueRef::Null => return Ok(None),
        ValueRef::Blob(bytes) if bytes.len() % size_of::<Element>() == 0 => {
            bytes.as_chunks().0.into()
        }
        ValueRef::Text(json) => parse_json(call, json)?.into(),
        _ => Cow::default(),
    };
    match vector.is_empty() {
        true => Err(call.create_error(format_args!(
            "argument {} must be a non-empty JSON array, or a blob of 32-bit floats",
            index + 1
        ))),
        false => Ok(Some(vector)),
    }
}

fn sum_terms(left: &[Element], right: &[Element], compute_term: impl Fn(f32, f32) -> f32) -> f64 {
    let mut sums = [0.0; LANE_COUNT];
    let mut add_terms = |left: &[Element], right: &[Element]| {
        for (sum, (x, y)) in sums.iter_mut().zip(left.iter().zip(right)) {
            *sum += compute_term(f32::from_le_bytes(*x), f32::from_le_bytes(*y));
        }
    };
    let (left_chunks, left_rest) = left.as_chunks::<LANE_COUNT>();
    let (right_chunks, right_rest) = right.as_chunks::<LANE_COUNT>();
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        add_terms(left, right);
    }
    add_terms(left_rest, right_rest);
    sums.into_iter().map(f64::from).sum()
}

fn compute_distance(call: &Call<'_>, compute: fn(&[Element], &[Element]) -> f64) -> Result<Value> {
    let Some((left, right)) = get_vector(call, 0)?.zip(get_vector(call, 1)?) else {
        return Ok(Value::Null);
    };
    if left.len() != right.len() {
        let cause = format!(
            "the vectors have {} and {} dimensions",
            left.len(),
            right.len()
        );
        return Err(call.create_error(cause));
    }
    Ok(compute(&left, &right).into())
}
