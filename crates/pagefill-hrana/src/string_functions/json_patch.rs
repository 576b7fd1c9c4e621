//! `json_patch` and `jsonb_patch`, under the statement timeout.
//!
//! SQLite searches the target for each member of the patch. Merging an object is the same as merging
//! its members in order, so a large patch is split, and SQLite's function applies one part at a time.

use std::cell::RefCell;
use std::ffi::c_int;

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi, params_from_iter};

use super::{Call, Definition, Outcome};

/// For each element of the patch, SQLite may visit every element and move every byte. These limit
/// the totals of one part, and so the time between two checks for an interrupt.
const MAX_VISITED_ELEMENT_COUNT: usize = 1 << 28;
const MAX_MOVED_BYTES: usize = 1 << 31;
/// SQLite's `JSON_MAX_DEPTH` and `JSON_SUBTYPE`.
const MAX_DEPTH: usize = 1000;
const JSON_SUBTYPE: u32 = b'J' as u32;
/// The flag of `json_valid` for the check by which JSON functions recognize JSONB.
const JSONB_HEADER_CHECK: i64 = 4;
/// The type of a JSONB object, and its first byte with a payload size of 4 bytes.
const OBJECT_TYPE: u8 = 0x0c;
const OBJECT_HEADER: u8 = 0xe0 | OBJECT_TYPE;

thread_local! {
    /// A connection that still has the built-in functions.
    static BUILT_IN: RefCell<Option<Connection>> = const { RefCell::new(None) };
}

pub(super) fn list_definitions() -> [Definition; 2] {
    [
        Definition {
            flags: ffi::SQLITE_RESULT_SUBTYPE,
            ..Definition::new(c"json_patch", 2, |call| patch_document(call, "json"))
        },
        Definition::new(c"jsonb_patch", 2, |call| patch_document(call, "jsonb")),
    ]
}

fn create_error(code: c_int, message: &str) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(code), Some(message.to_owned()))
}

/// Returns the text or blob that the built-in function `name` returns, or `None` for NULL.
fn call_built_in(name: &str, arguments: &[ValueRef<'_>]) -> rusqlite::Result<Option<Vec<u8>>> {
    BUILT_IN.with_borrow_mut(|connection| {
        let connection = match connection {
            Some(connection) => connection,
            None => connection.insert(Connection::open_in_memory()?),
        };
        let parameters = vec!["?"; arguments.len()].join(", ");
        let sql = format!("SELECT CAST({name}({parameters}) AS BLOB)");
        (connection.prepare_cached(&sql)?).query_row(params_from_iter(arguments), |row| row.get(0))
    })
}

/// Returns the lengths of the header and of the whole of the first element of `jsonb`.
fn measure_element(jsonb: &[u8]) -> Option<(usize, usize)> {
    let (header_length, payload_length) = match usize::from(jsonb.first()? >> 4) {
        length @ ..12 => (1, length),
        size_code => {
            let bytes = jsonb.get(1..1 + (1 << (size_code - 12)))?;
            let length = (bytes.iter()).fold(0, |length, &byte| length << 8 | usize::from(byte));
            (1 + bytes.len(), length)
        }
    };
    let length = payload_length.checked_add(header_length)?;
    (length <= jsonb.len()).then_some((header_length, length))
}

/// Counts the objects, labels and other values of `jsonb`, up to `max_count`. An array counts as one.
fn count_elements(mut jsonb: &[u8], max_count: usize) -> usize {
    let elements = std::iter::from_fn(|| {
        let (header_length, length) = measure_element(jsonb)?;
        let is_object = jsonb[0] & 0x0f == OBJECT_TYPE;
        jsonb.split_off(..if is_object { header_length } else { length })
    });
    elements.take(max_count).count()
}

struct Merge<'a> {
    call: &'a Call<'a>,
    target: Vec<u8>,
    /// The most elements of the patch in one part.
    max_element_count: usize,
    /// The labels from the root of the patch to the object that is being split.
    path: Vec<&'a [u8]>,
}

impl<'a> Merge<'a> {
    /// Merges `members` into the object at `path`.
    fn apply_members(&mut self, members: &[u8]) -> rusqlite::Result<()> {
        if self.call.sandbox.lock().should_interrupt() {
            return Err(create_error(ffi::SQLITE_INTERRUPT, "interrupted"));
        }
        let header_length = 1 + size_of::<u32>();
        let labels = self.path.iter().map(|label| label.len() + header_length);
        let length = header_length + labels.sum::<usize>() + members.len();
        let mut part = Vec::with_capacity(length);
        for content in self.path.iter().copied().chain([members]) {
            let payload_length = (length - part.len() - header_length) as u32;
            part.push(OBJECT_HEADER);
            part.extend(payload_length.to_be_bytes());
            part.extend(content);
        }
        let arguments = [ValueRef::Blob(&self.target), ValueRef::Blob(&part)];
        self.target = call_built_in("jsonb_patch", &arguments)?.unwrap_or_default();
        Ok(())
    }

    /// Merges `object`, the element of the patch at `path`, in parts.
    fn apply_object(&mut self, object: &'a [u8]) -> rusqlite::Result<()> {
        if self.path.len() > MAX_DEPTH {
            return Err(create_error(ffi::SQLITE_ERROR, "JSON nested too deep"));
        }
        let measure = |offset: usize| {
            measure_element(&object[offset..])
                .ok_or_else(|| create_error(ffi::SQLITE_ERROR, "malformed JSON"))
        };
        let mut start = measure(0)?.0;
        let (mut end, mut part_count) = (start, 0);
        while end < object.len() {
            let value_start = end + measure(end)?.1;
            let value_end = value_start + measure(value_start)?.1;
            let value = &object[value_start..value_end];
            let count = 1 + count_elements(value, self.max_element_count);
            if part_count > 0 && part_count + count > self.max_element_count {
                self.apply_members(&object[start..end])?;
                (start, part_count) = (end, 0);
            }
            if count > self.max_element_count {
                self.path.push(&object[end..value_start]);
                self.apply_object(value)?;
                self.path.pop();
                start = value_end;
            } else {
                part_count += count;
            }
            end = value_end;
        }
        match part_count {
            0 => Ok(()),
            _ => self.apply_members(&object[start..]),
        }
    }
}

/// Returns how many elements one part may have, if both documents together have these sizes. It is
/// at least a label and a value, so that only an object is split.
fn compute_part_size(element_count: usize, byte_count: usize) -> usize {
    (MAX_VISITED_ELEMENT_COUNT / element_count.max(1))
        .min(MAX_MOVED_BYTES / byte_count.max(1))
        .max(2)
}

/// `format` is `json` or `jsonb`.
fn compute_patch(
    call: &Call<'_>,
    format: &str,
    arguments: [ValueRef<'_>; 2],
) -> rusqlite::Result<Option<Vec<u8>>> {
    // An element has at least one byte.
    let [target_bytes, patch_bytes] =
        arguments.map(|value| value.as_bytes().map_or(0, <[u8]>::len));
    let byte_count = target_bytes + patch_bytes;
    if patch_bytes > compute_part_size(byte_count, byte_count)
        && let Some(target) = call_built_in("jsonb", &arguments[..1])?
        && let Some(patch) = call_built_in("jsonb", &arguments[1..])?
    {
        let [target_count, patch_count] =
            [&target, &patch].map(|jsonb| count_elements(jsonb, usize::MAX));
        let max_element_count = compute_part_size(target_count + patch_count, byte_count);
        if patch_count > max_element_count {
            let mut merge = Merge {
                call,
                target,
                max_element_count,
                path: Vec::new(),
            };
            merge.apply_object(&patch)?;
            return call_built_in(format, &[ValueRef::Blob(&merge.target)]);
        }
    }
    call_built_in(&format!("{format}_patch"), &arguments)
}

/// SQLite reads a blob that is not JSONB as text, in the encoding of the caller's database.
fn get_document<'a>(call: &Call<'a>, index: usize) -> Result<ValueRef<'a>, c_int> {
    let value @ ValueRef::Blob(_) = call.get_value(index)? else {
        return call.get_value(index);
    };
    let is_jsonb = call_built_in(
        "json_valid",
        &[value, ValueRef::Integer(JSONB_HEADER_CHECK)],
    )
    .map_err(|error| {
        error
            .sqlite_extended_error_code()
            .unwrap_or(ffi::SQLITE_ERROR)
    })?;
    match is_jsonb.as_deref() {
        Some(b"1") => Ok(value),
        _ => Ok(ValueRef::Text(call.get_text(index)?.unwrap_or_default())),
    }
}

fn patch_document(call: &Call<'_>, format: &str) -> Outcome {
    match compute_patch(
        call,
        format,
        [get_document(call, 0)?, get_document(call, 1)?],
    ) {
        Ok(None) => Ok(()),
        Ok(Some(jsonb)) if format == "jsonb" => call.return_blob(&jsonb),
        Ok(Some(text)) => {
            call.return_text(&text)?;
            // SAFETY: the context is valid during the call.
            unsafe { ffi::sqlite3_result_subtype(call.context, JSON_SUBTYPE) };
            Ok(())
        }
        Err(error) => match error.sqlite_extended_error_code() {
            Some(ffi::SQLITE_ERROR) | None => call.return_error(&error.to_string()),
            Some(code) => Err(code),
        },
    }
}
