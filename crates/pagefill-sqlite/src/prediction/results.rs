//! Reads the result rows of a request's statements from its encoded response.

use pagefill_hrana::{CursorEntry, Value};
use serde::Deserialize;

use super::{
    profile::Slots,
    shape::{Key, MAX_LIST_LENGTH},
};

/// A larger response would take too long to decode. Only its statements' arguments are then used.
const MAX_RESPONSE_BYTES: usize = 256 << 10;
const MAX_VALUE_COUNT: usize = 2048;

pub(super) type Rows = Vec<Vec<Value>>;

/// The fields that lead to rows, at any level of a response. Hrana's own types are tagged enums, for
/// which serde would copy the response at each level.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Part {
    results: Vec<Part>,
    response: Option<Box<Part>>,
    result: Option<Box<Part>>,
    step_results: Vec<Option<Part>>,
    rows: Rows,
    lines: String,
}

fn decode_cursor(lines: &str) -> Vec<Rows> {
    let mut steps = Vec::new();
    for entry in lines
        .lines()
        .map_while(|line| serde_json::from_str(line).ok())
    {
        match (entry, steps.last_mut()) {
            (CursorEntry::StepBegin { step, .. }, _) => steps.resize_with(step + 1, Rows::new),
            (CursorEntry::Row { row }, Some(rows)) => rows.push(row),
            _ => {}
        }
    }
    steps
}

/// Returns the rows of each step of each request. `response` is the JSON of a `PipelineResponse`.
pub(super) fn decode_rows(response: &[u8]) -> Vec<Vec<Rows>> {
    let response = Some(response).filter(|response| response.len() <= MAX_RESPONSE_BYTES);
    let response: Option<Part> = response.and_then(|json| serde_json::from_slice(json).ok());
    let list_steps = |result: Part| {
        let response = *result.response.unwrap_or_default();
        match response.result {
            None => decode_cursor(&response.lines),
            Some(result) if result.step_results.is_empty() => vec![result.rows],
            Some(result) => Vec::from_iter(
                (result.step_results.into_iter()).map(|step| step.unwrap_or_default().rows),
            ),
        }
    };
    response
        .into_iter()
        .flat_map(|response| response.results)
        .map(list_steps)
        .collect()
}

/// Appends a slot for each column of `rows`.
pub(super) fn append_columns(slots: &mut Slots, rows: Rows) {
    let (first_slot, column_count) = (slots.len(), rows.first().map_or(0, Vec::len));
    slots.resize_with(first_slot + column_count, Vec::new);
    for row in rows
        .into_iter()
        .take(MAX_LIST_LENGTH.min(MAX_VALUE_COUNT / column_count.max(1)))
    {
        for (keys, value) in slots[first_slot..].iter_mut().zip(row) {
            keys.push(Key::new(value));
        }
    }
}
