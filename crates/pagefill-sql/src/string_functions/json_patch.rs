//! `json_patch` and `jsonb_patch`, under the statement timeout.
//!
//! SQLite searches the target for each member of the patch. Merging an object is the same as merging
//! its members in order, so a large patch is split, and SQLite's function applies one member at a time.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ffi::c_int;
use std::hash::{BuildHasher, RandomState};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi, params_from_iter};

use super::{Call, Definition, Outcome, truncate_at_nul};

/// For each element of the patch, SQLite may visit or move every byte. This limits
/// the total of one call, and so the time between two checks for an interrupt.
const MAX_VISITED_BYTES: usize = 1 << 28;
/// SQLite's `JSON_MAX_DEPTH` and `JSON_SUBTYPE`.
const MAX_DEPTH: usize = 1000;
const JSON_SUBTYPE: u32 = b'J' as u32;
/// The flag of `json_valid` for the check by which JSON functions recognize JSONB.
const JSONB_HEADER_CHECK: i64 = 4;
/// JSONB's element types.
const TEXT_TYPE: u8 = 0x07;
const JSON_TEXT_TYPE: u8 = 0x08;
const JSON5_TEXT_TYPE: u8 = 0x09;
const RAW_TEXT_TYPE: u8 = 0x0a;
const OBJECT_TYPE: u8 = 0x0c;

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

/// Takes the first element of `jsonb`, and returns it and its payload.
fn take_element<'a>(jsonb: &mut &'a [u8]) -> rusqlite::Result<(&'a [u8], &'a [u8])> {
    let (header_length, length) = measure_element(jsonb).ok_or_else(create_malformed_error)?;
    let element;
    (element, *jsonb) = jsonb.split_at(length);
    Ok((element, &element[header_length..]))
}

/// Takes the first member of `members`, and returns it and its value.
fn take_member<'a>(members: &mut &'a [u8]) -> rusqlite::Result<(&'a [u8], &'a [u8])> {
    let start = *members;
    let (label, value) = (take_element(members)?.0, take_element(members)?.0);
    Ok((&start[..label.len() + value.len()], value))
}

fn create_malformed_error() -> rusqlite::Error {
    create_error(ffi::SQLITE_ERROR, "malformed JSON")
}

fn is_object(jsonb: &[u8]) -> bool {
    jsonb.first().is_some_and(|byte| byte & 0x0f == OBJECT_TYPE)
}

/// Returns the text by which SQLite compares the label of `member`.
fn decode_label(mut member: &[u8]) -> rusqlite::Result<Cow<'_, [u8]>> {
    let (label, payload) = take_element(&mut member)?;
    match label[0] & 0x0f {
        TEXT_TYPE | RAW_TEXT_TYPE => Ok(payload.into()),
        JSON_TEXT_TYPE | JSON5_TEXT_TYPE => {
            let arguments = [ValueRef::Blob(label), ValueRef::Text(b"$")];
            let text = call_built_in("json_extract", &arguments)?.unwrap_or_default();
            Ok(truncate_at_nul(&text).to_vec().into())
        }
        _ => Err(create_malformed_error()),
    }
}

/// Returns the shortest header of an object.
fn encode_header(payload_length: usize) -> Vec<u8> {
    let (size_code, byte_count) = match payload_length {
        0..12 => (payload_length as u8, 0),
        12..0x100 => (12, 1),
        0x100..0x1_0000 => (13, 2),
        _ => (14, 4),
    };
    let size = (payload_length as u32).to_be_bytes();
    [
        &[size_code << 4 | OBJECT_TYPE],
        &size[size.len() - byte_count..],
    ]
    .concat()
}

/// Returns what replaces `target_member`. An absent or deleted member is empty.
fn merge_member(target_member: &[u8], patch_member: &[u8]) -> rusqlite::Result<Vec<u8>> {
    let objects =
        [target_member, patch_member].map(|member| [&encode_header(member.len()), member].concat());
    let arguments = objects.each_ref().map(|object| ValueRef::Blob(object));
    let object = call_built_in("jsonb_patch", &arguments)?.unwrap_or_default();
    Ok(take_element(&mut &object[..])?.1.to_vec())
}

struct Merge<'a> {
    call: &'a Call<'a>,
    target: Vec<u8>,
    hasher: RandomState,
}

/// Describes a member of an object of the target.
struct MemberEntry {
    label_hash: u32,
    length: u32,
}

impl Merge<'_> {
    fn create_entry(&self, member: &[u8]) -> rusqlite::Result<MemberEntry> {
        if self.call.sandbox.lock().should_interrupt() {
            return Err(create_error(ffi::SQLITE_INTERRUPT, "interrupted"));
        }
        Ok(MemberEntry {
            label_hash: self.hasher.hash_one(decode_label(member)?) as u32,
            length: member.len() as u32,
        })
    }

    /// Merges `member` into the target's `length` bytes at `offset`, and returns their new length.
    fn apply_member(
        &mut self,
        offset: usize,
        length: usize,
        member: &[u8],
        depth: usize,
    ) -> rusqlite::Result<usize> {
        let mut value = member;
        let label = take_element(&mut value)?.0;
        if is_object(value) && should_split_patch(length, value.len()) {
            if length == 0 {
                self.target
                    .splice(offset..offset, [label, &[OBJECT_TYPE]].concat());
            }
            let label_length = take_element(&mut &self.target[offset..])?.0.len();
            return Ok(label_length + self.apply_object(offset + label_length, value, depth + 1)?);
        }
        let range = offset..offset + length;
        let merged = merge_member(&self.target[range.clone()], member)?;
        self.target.splice(range, merged.iter().copied());
        Ok(merged.len())
    }

    /// Merges the object `patch` into the target's element at `start`, and returns its new length.
    fn apply_object(
        &mut self,
        start: usize,
        mut patch: &[u8],
        depth: usize,
    ) -> rusqlite::Result<usize> {
        if depth > MAX_DEPTH {
            return Err(create_error(ffi::SQLITE_ERROR, "JSON nested too deep"));
        }
        if !is_object(&self.target[start..]) {
            let length = take_element(&mut &self.target[start..])?.0.len();
            self.target.splice(start..start + length, [OBJECT_TYPE]);
        }
        let (object, mut members) = take_element(&mut &self.target[start..])?;
        let (old_length, old_payload_length) = (object.len(), members.len());
        let payload_start = start + old_length - old_payload_length;
        let mut entries = Vec::new();
        while !members.is_empty() {
            entries.push(self.create_entry(take_member(&mut members)?.0)?);
        }
        let mut members = take_element(&mut patch)?.1;
        while !members.is_empty() {
            let member = take_member(&mut members)?.0;
            let mut new_entry = self.create_entry(member)?;
            let (mut index, mut offset, mut length) = (0, payload_start, 0);
            for entry in &entries {
                if entry.label_hash == new_entry.label_hash
                    && decode_label(&self.target[offset..])? == decode_label(member)?
                {
                    length = entry.length as usize;
                    break;
                }
                (index, offset) = (index + 1, offset + entry.length as usize);
            }
            new_entry.length = self.apply_member(offset, length, member, depth)? as u32;
            let replacement = (new_entry.length > 0).then_some(new_entry);
            entries.splice(index..index + usize::from(length > 0), replacement);
        }
        let payload_length: usize = entries.iter().map(|entry| entry.length as usize).sum();
        if payload_length == old_payload_length {
            return Ok(old_length);
        }
        let header = encode_header(payload_length);
        self.target
            .splice(start..payload_start, header.iter().copied());
        Ok(header.len() + payload_length)
    }
}

/// Returns whether one call of SQLite's function could exceed `MAX_VISITED_BYTES`.
fn should_split_patch(target_bytes: usize, patch_bytes: usize) -> bool {
    patch_bytes.saturating_mul(target_bytes + patch_bytes) > MAX_VISITED_BYTES
}

/// `format` is `json` or `jsonb`.
fn compute_patch(
    call: &Call<'_>,
    format: &str,
    arguments: [ValueRef<'_>; 2],
) -> rusqlite::Result<Option<Vec<u8>>> {
    let [target_bytes, patch_bytes] =
        arguments.map(|value| value.as_bytes().map_or(0, <[u8]>::len));
    if should_split_patch(target_bytes, patch_bytes)
        && let Some(target) = call_built_in("jsonb", &arguments[..1])?
        && let Some(patch) = call_built_in("jsonb", &arguments[1..])?
        && is_object(&patch)
    {
        let mut merge = Merge {
            call,
            target,
            hasher: RandomState::new(),
        };
        merge.apply_object(0, &patch, 0)?;
        return call_built_in(format, &[ValueRef::Blob(&merge.target)]);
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
