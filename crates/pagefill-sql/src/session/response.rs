//! Encodes a pipeline's response, whose rows were encoded while their statements ran.

use std::ops::Range;

use pagefill_hrana::{StmtResult, StreamResponse, StreamResult};

use super::Session;
use super::close::Position;
use crate::executor::write_json;

/// Holds a point read, and what a response has beside its rows.
const INITIAL_CAPACITY: usize = 512;

/// The rows of a pipeline's statements.
pub(super) struct EncodedRows {
    pub json: Vec<u8>,
    /// For each successful statement in order, its comma-separated rows in `json`.
    pub ranges: Vec<(Position, Range<usize>)>,
}

impl EncodedRows {
    fn write_result(&self, json: &mut Vec<u8>, result: &StmtResult, position: Position) {
        json.extend_from_slice(br#"{"cols":"#);
        write_json(json, &result.cols);
        json.extend_from_slice(br#","rows":["#);
        let index = (self.ranges).binary_search_by_key(&position, |(position, _)| *position);
        let (_, range) = &self.ranges[index.expect("every result has a range")];
        json.extend_from_slice(&self.json[range.clone()]);
        json.extend_from_slice(br#"],"affected_row_count":"#);
        write_json(json, &result.changes.affected_row_count);
        json.extend_from_slice(br#","last_insert_rowid":"#);
        write_json(json, &result.changes.last_insert_rowid);
        json.push(b'}');
    }

    fn write_stream_result(&self, json: &mut Vec<u8>, result: &StreamResult, index: usize) {
        match result {
            StreamResult::Ok {
                response: StreamResponse::Execute { result },
            } => {
                json.extend_from_slice(br#"{"type":"ok","response":{"type":"execute","result":"#);
                self.write_result(json, result, (index, None));
                json.extend_from_slice(b"}}");
            }
            StreamResult::Ok {
                response: StreamResponse::Batch { result },
            } => {
                json.extend_from_slice(br#"{"type":"ok","response":{"type":"batch","result":"#);
                json.extend_from_slice(br#"{"step_results":"#);
                write_array(
                    json,
                    &result.step_results,
                    |json, result, step| match result {
                        Some(result) => self.write_result(json, result, (index, Some(step))),
                        None => json.extend_from_slice(b"null"),
                    },
                );
                json.extend_from_slice(br#","step_errors":"#);
                write_json(json, &result.step_errors);
                json.extend_from_slice(b"}}}");
            }
            result => write_json(json, result),
        }
    }
}

fn write_array<T>(json: &mut Vec<u8>, items: &[T], write_item: impl Fn(&mut Vec<u8>, &T, usize)) {
    json.push(b'[');
    for (index, item) in items.iter().enumerate() {
        if index > 0 {
            json.push(b',');
        }
        write_item(json, item, index);
    }
    json.push(b']');
}

impl Session {
    /// Makes the next [`Self::execute`] leave the rows out of its results, and keep them as JSON for
    /// [`Self::encode_response`].
    pub fn enable_row_encoding(&mut self) {
        self.encoded_rows = Some(EncodedRows {
            json: Vec::with_capacity(INITIAL_CAPACITY),
            ranges: Vec::new(),
        });
    }

    /// Returns the JSON encoding of a `PipelineResponse` with the `results` of the last [`Self::execute`].
    ///
    /// # Panics
    /// Unless [`Self::enable_row_encoding`] preceded that call.
    pub fn encode_response(&mut self, baton: Option<&str>, results: &[StreamResult]) -> Vec<u8> {
        let rows = self.encoded_rows.take().expect("row encoding is enabled");
        let mut json =
            Vec::with_capacity(rows.json.len() + rows.json.len() / 16 + INITIAL_CAPACITY);
        json.extend_from_slice(br#"{"baton":"#);
        write_json(&mut json, &baton);
        json.extend_from_slice(br#","base_url":null,"results":"#);
        write_array(&mut json, results, |json, result, index| {
            rows.write_stream_result(json, result, index)
        });
        json.push(b'}');
        json
    }
}
