//! Replaces the built-in string functions whose time is the product of their arguments' lengths.
//!
//! SQLite cannot interrupt a function call, and one such call on two large values takes hours. These
//! give the same results, also for text that is not UTF-8, in linear time or under the timeout.

mod full_text;
mod json_patch;
mod pattern;

use std::collections::HashSet;
use std::ffi::{CStr, c_int};
use std::sync::{Arc, LazyLock};
use std::{ptr, slice};

use memchr::memmem;
use parking_lot::Mutex;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi};

use self::pattern::Syntax;
use crate::executor::Executor;
use crate::is_thread_stopped;
use crate::sandbox::Sandbox;

/// A function checks for an interrupt each time that it has compared this many bytes.
const BYTES_PER_INTERRUPT_CHECK: usize = 4096;

/// The error is a result code of SQLite. A function that sets no result returns NULL.
type Outcome = Result<(), c_int>;
type Function = fn(&Call<'_>) -> Outcome;

const FUNCTIONS: [(&CStr, c_int, Function); 6] = [
    (c"instr", 2, find_substring),
    (c"ltrim", 2, |call| trim_characters(call, true, false)),
    (c"replace", 3, replace_substring),
    (c"rtrim", 2, |call| trim_characters(call, false, true)),
    (c"trim", 2, |call| trim_characters(call, true, true)),
    (c"unhex", 2, decode_hex),
];

struct Definition {
    name: &'static CStr,
    argument_count: c_int,
    function: Function,
    /// In addition to those that every function has.
    flags: c_int,
    syntax: Syntax,
}

impl Definition {
    fn new(name: &'static CStr, argument_count: c_int, function: Function) -> Self {
        Self {
            name,
            argument_count,
            function,
            flags: 0,
            syntax: Syntax::default(),
        }
    }
}

/// Registers the functions on `connection`, without reading any page.
///
/// # Safety
/// `sandbox` must be valid for as long as the connection can run a statement.
pub(crate) unsafe fn register_string_functions(
    connection: &Connection,
    sandbox: *const Mutex<Sandbox>,
    is_like_case_sensitive: bool,
) -> rusqlite::Result<()> {
    unsafe extern "C" fn drop_registration(registration: *mut std::ffi::c_void) {
        // SAFETY: SQLite passes the box of the call below, once.
        drop(unsafe { Box::from_raw(registration.cast::<Registration>()) });
    }

    let definitions = (FUNCTIONS.into_iter())
        .map(|(name, argument_count, function)| Definition::new(name, argument_count, function))
        .chain(pattern::list_definitions(is_like_case_sensitive))
        .chain(json_patch::list_definitions());
    for Definition {
        name,
        argument_count,
        function,
        flags,
        syntax,
    } in definitions
    {
        let flags = flags | ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;
        let registration = Box::into_raw(Box::new(Registration {
            syntax,
            function,
            sandbox,
        }));
        // SAFETY: the handle and the name are valid, and SQLite owns the box, also after a failure.
        let code = unsafe {
            ffi::sqlite3_create_function_v2(
                connection.handle(),
                name.as_ptr(),
                argument_count,
                flags,
                registration.cast(),
                Some(call_function),
                None,
                None,
                Some(drop_registration),
            )
        };
        check_code(code)?;
    }
    Ok(())
}

/// Gives a `connection` without a session the servers' functions. A long call fails once
/// [`is_thread_stopped`] holds.
pub fn register_stoppable_functions(connection: &Connection) -> rusqlite::Result<()> {
    static SANDBOX: LazyLock<Mutex<Sandbox>> = LazyLock::new(|| {
        Mutex::new(Sandbox {
            should_stop: Some(Arc::new(is_thread_stopped)),
            ..Sandbox::default()
        })
    });
    pagefill_functions::register_interruptible_functions(connection, Arc::new(is_thread_stopped))?;
    // SAFETY: the sandbox is static.
    unsafe { register_string_functions(connection, &raw const *SANDBOX, false) }
}

fn check_code(code: c_int) -> rusqlite::Result<()> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

impl Executor {
    /// Puts FTS5's functions under the timeout. The first call may read the schema.
    pub fn replace_full_text_functions(&self) -> rusqlite::Result<()> {
        if !self.has_full_text_functions.get() {
            // SAFETY: the connection's hooks hold the sandbox.
            unsafe { full_text::register_full_text_functions(&self.connection, &self.sandbox) }?;
            self.has_full_text_functions.set(true);
        }
        Ok(())
    }

    /// Lets the query planner use an index for LIKE and GLOB. The first call reads the schema.
    pub fn enable_pattern_indexes(&self) -> rusqlite::Result<()> {
        if !self.has_pattern_indexes.get() {
            (self.connection).query_one(pattern::ACTIVATION_SQL, [], |_| Ok(()))?;
            self.has_pattern_indexes.set(true);
        }
        Ok(())
    }

    /// Must precede `PRAGMA case_sensitive_like`. While any statement is active, that replaces no
    /// function but still changes what the query planner assumes. An R-Tree keeps a blob handle, which
    /// is such a statement, from a write until the next savepoint.
    pub fn close_blob_handles(&self) -> rusqlite::Result<()> {
        match self.connection.is_busy() {
            true => (self.connection).execute_batch("SAVEPOINT pagefill; RELEASE pagefill"),
            false => Ok(()),
        }
    }

    /// Replaces the built-in LIKE again, which `PRAGMA case_sensitive_like` has restored.
    pub fn replace_built_in_like(&self) -> rusqlite::Result<()> {
        let (connection, sandbox) = (&self.connection, Arc::as_ptr(&self.sandbox));
        let is_case_sensitive =
            connection.query_one("SELECT 'a' NOT LIKE 'A'", [], |row| row.get(0))?;
        self.has_pattern_indexes.set(false);
        // SAFETY: the connection's hooks hold the sandbox.
        unsafe { register_string_functions(connection, sandbox, is_case_sensitive) }
    }
}

#[repr(C)]
struct Registration {
    /// Must be first.
    syntax: Syntax,
    function: Function,
    sandbox: *const Mutex<Sandbox>,
}

/// A running call. `rusqlite` does not expose SQLite's conversions of a value to text.
struct Call<'a> {
    context: *mut ffi::sqlite3_context,
    arguments: &'a [*mut ffi::sqlite3_value],
    sandbox: &'a Mutex<Sandbox>,
    syntax: Syntax,
}

/// Counts the bytes that a call has compared.
struct WorkMeter<'a> {
    sandbox: &'a Mutex<Sandbox>,
    unchecked_bytes: usize,
}

impl<'a> WorkMeter<'a> {
    fn new(sandbox: &'a Mutex<Sandbox>) -> Self {
        Self {
            sandbox,
            unchecked_bytes: 0,
        }
    }

    /// Fails if the statement must stop.
    #[inline]
    fn add_work(&mut self, byte_count: usize) -> Outcome {
        self.unchecked_bytes += byte_count;
        if self.unchecked_bytes >= BYTES_PER_INTERRUPT_CHECK {
            self.unchecked_bytes = 0;
            if self.sandbox.lock().should_interrupt() {
                return Err(ffi::SQLITE_INTERRUPT);
            }
        }
        Ok(())
    }
}

unsafe extern "C" fn call_function(
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context, `argument_count` values, and the registration, whose
    // sandbox outlives the call.
    unsafe {
        let registration = &*ffi::sqlite3_user_data(context).cast::<Registration>();
        let call = Call {
            context,
            arguments: slice::from_raw_parts(arguments, argument_count as usize),
            sandbox: &*registration.sandbox,
            syntax: registration.syntax,
        };
        match (registration.function)(&call) {
            Ok(()) => {}
            Err(ffi::SQLITE_NOMEM) => ffi::sqlite3_result_error_nomem(context),
            Err(code) => ffi::sqlite3_result_error_code(context, code),
        }
    }
}

impl<'a> Call<'a> {
    fn get_type(&self, index: usize) -> c_int {
        // SAFETY: the value is valid during the call.
        unsafe { ffi::sqlite3_value_type(self.arguments[index]) }
    }

    /// Returns `None` for NULL. Each function converts an argument once, so the bytes stay valid.
    fn get_text(&self, index: usize) -> Result<Option<&'a [u8]>, c_int> {
        if self.get_type(index) == ffi::SQLITE_NULL {
            return Ok(None);
        }
        // SAFETY: the value is valid during the call.
        unsafe { read_text(self.arguments[index]) }.map(Some)
    }

    /// Like `get_text` for a value that is not NULL, but leaves the type of a blob's register alone.
    fn copy_text(&self, index: usize) -> Result<Vec<u8>, c_int> {
        // SAFETY: the value is valid during the call, and its copy until it is freed. SQLite's
        // functions accept a null copy, which has no text.
        unsafe {
            let copy = ffi::sqlite3_value_dup(self.arguments[index]);
            let text = read_text(copy).map(<[u8]>::to_vec);
            ffi::sqlite3_value_free(copy);
            text
        }
    }

    fn get_blob(&self, index: usize) -> Result<&'a [u8], c_int> {
        let value = self.arguments[index];
        // SAFETY: the value is valid during the call, and has the length that SQLite reports.
        unsafe {
            match (
                ffi::sqlite3_value_bytes(value),
                ffi::sqlite3_value_blob(value),
            ) {
                (0, _) => Ok(&[]),
                (_, bytes) if bytes.is_null() => Err(ffi::SQLITE_NOMEM),
                (length, bytes) => Ok(slice::from_raw_parts(bytes.cast(), length as usize)),
            }
        }
    }

    fn get_value(&self, index: usize) -> Result<ValueRef<'a>, c_int> {
        let value = self.arguments[index];
        // SAFETY: the value is valid during the call, and is read as the type that it has.
        Ok(unsafe {
            match self.get_type(index) {
                ffi::SQLITE_INTEGER => ValueRef::Integer(ffi::sqlite3_value_int64(value)),
                ffi::SQLITE_FLOAT => ValueRef::Real(ffi::sqlite3_value_double(value)),
                ffi::SQLITE_TEXT => ValueRef::Text(read_text(value)?),
                ffi::SQLITE_BLOB => ValueRef::Blob(self.get_blob(index)?),
                _ => ValueRef::Null,
            }
        })
    }

    fn get_limit(&self, category: c_int) -> usize {
        // SAFETY: the context and its connection are valid during the call.
        unsafe {
            let connection = ffi::sqlite3_context_db_handle(self.context);
            ffi::sqlite3_limit(connection, category, -1) as usize
        }
    }

    fn return_error(&self, message: &str) -> Outcome {
        let (bytes, length) = (
            get_pointer(message.as_bytes()).cast(),
            message.len() as c_int,
        );
        // SAFETY: the context is valid during the call, and SQLite copies the bytes.
        unsafe { ffi::sqlite3_result_error(self.context, bytes, length) };
        Ok(())
    }

    fn return_integer(&self, value: usize) -> Outcome {
        // SAFETY: the context is valid during the call.
        unsafe { ffi::sqlite3_result_int64(self.context, value as i64) };
        Ok(())
    }

    fn return_text(&self, text: &[u8]) -> Outcome {
        let (bytes, length) = (get_pointer(text).cast(), text.len() as c_int);
        // SAFETY: the context is valid during the call, and SQLite copies the bytes.
        unsafe { ffi::sqlite3_result_text(self.context, bytes, length, ffi::SQLITE_TRANSIENT()) };
        Ok(())
    }

    fn return_blob(&self, blob: &[u8]) -> Outcome {
        let (bytes, length) = (get_pointer(blob).cast(), blob.len() as c_int);
        // SAFETY: as in `return_text`.
        unsafe { ffi::sqlite3_result_blob(self.context, bytes, length, ffi::SQLITE_TRANSIENT()) };
        Ok(())
    }
}

/// The pointer of an empty slice may dangle.
fn get_pointer(bytes: &[u8]) -> *const u8 {
    match bytes {
        [] => ptr::from_ref(&0),
        _ => bytes.as_ptr(),
    }
}

/// # Safety
/// `value` must be null, or valid and unchanged for `'a`.
unsafe fn read_text<'a>(value: *mut ffi::sqlite3_value) -> Result<&'a [u8], c_int> {
    // SAFETY: guaranteed by the caller. The length is that of the text, as it is read after it.
    unsafe {
        let text = ffi::sqlite3_value_text(value);
        (!text.is_null())
            .then(|| slice::from_raw_parts(text, ffi::sqlite3_value_bytes(value) as usize))
            .ok_or(ffi::SQLITE_NOMEM)
    }
}

fn is_continuation(byte: u8) -> bool {
    byte & 0xc0 == 0x80
}

fn truncate_at_nul(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// Splits the first character off `text`, as SQLite does.
fn take_character<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (&first, rest) = text.split_first()?;
    let continuations = (rest.iter()).take_while(|&&byte| first >= 0xc0 && is_continuation(byte));
    text.split_off(..1 + continuations.count())
}

fn decode_character(character: &[u8]) -> u32 {
    let first = character[0];
    if first < 0xc0 {
        return first.into();
    }
    let first_bits = u32::from(first) & (0x7f >> first.leading_ones());
    let append_bits = |code: u32, byte: &u8| code << 6 | u32::from(byte & 0x3f);
    match character[1..].iter().fold(first_bits, append_bits) {
        ..0x80 | 0xd800..0xe000 => 0xfffd,
        code => code,
    }
}

fn find_substring(call: &Call<'_>) -> Outcome {
    let find_in_text = |text: &[u8], needle: &[u8]| {
        // A match begins at the start of the text or of a character.
        let offset = match needle.first() {
            Some(&byte) if is_continuation(byte) => text.starts_with(needle).then_some(0),
            _ => memmem::find(text, needle),
        }?;
        let later_bytes = text.iter().skip(1).take(offset);
        Some(later_bytes.filter(|&&byte| !is_continuation(byte)).count())
    };
    let index = match [0, 1].map(|index| call.get_type(index)) {
        [ffi::SQLITE_NULL, _] | [_, ffi::SQLITE_NULL] => return Ok(()),
        [ffi::SQLITE_BLOB, ffi::SQLITE_BLOB] => memmem::find(call.get_blob(0)?, call.get_blob(1)?),
        [ffi::SQLITE_BLOB, _] | [_, ffi::SQLITE_BLOB] => {
            let (mut text, mut needle) = (call.copy_text(0)?, call.copy_text(1)?);
            // A blob of one byte is an empty text in UTF-16, for which SQLite finds the terminator.
            if needle.is_empty() && !call.get_blob(1)?.is_empty() {
                text.push(0);
                needle.push(0);
            }
            find_in_text(&text, &needle)
        }
        _ => (call.get_text(0)?.zip(call.get_text(1)?))
            .and_then(|(text, needle)| find_in_text(text, needle)),
    };
    call.return_integer(index.map_or(0, |index| index + 1))
}

fn replace_substring(call: &Call<'_>) -> Outcome {
    let (Some(text), Some(pattern)) = (call.get_text(0)?, call.get_text(1)?) else {
        return Ok(());
    };
    if matches!(pattern, [] | [0, ..]) {
        return call.return_text(text);
    }
    let Some(replacement) = call.get_text(2)? else {
        return Ok(());
    };
    let (mut output, mut end) = (Vec::with_capacity(text.len()), 0);
    let max_length = call.get_limit(ffi::SQLITE_LIMIT_LENGTH);
    for start in memmem::find_iter(text, pattern) {
        output.extend(&text[end..start]);
        output.extend(replacement);
        end = start + pattern.len();
        if output.len() > max_length {
            return Err(ffi::SQLITE_TOOBIG);
        }
    }
    output.extend(&text[end..]);
    call.return_text(&output)
}

fn trim_characters(call: &Call<'_>, trims_start: bool, trims_end: bool) -> Outcome {
    let (Some(mut text), Some(characters)) = (call.get_text(0)?, call.get_text(1)?) else {
        return Ok(());
    };
    let characters = truncate_at_nul(characters);
    let mut meter = WorkMeter::new(call.sandbox);
    for (is_start, is_enabled) in [(true, trims_start), (false, trims_end)] {
        let mut candidates = if is_enabled { characters } else { &[] };
        while let Some(character) = take_character(&mut candidates) {
            let remainder = match is_start {
                true => text.strip_prefix(character),
                false => text.strip_suffix(character),
            };
            if let Some(remainder) = remainder {
                (text, candidates) = (remainder, characters);
            }
            meter.add_work(character.len())?;
        }
    }
    call.return_text(text)
}

fn decode_hex(call: &Call<'_>) -> Outcome {
    let (Some(text), Some(mut separators)) = (call.get_text(0)?, call.get_text(1)?) else {
        return Ok(());
    };
    let separators = std::iter::from_fn(|| take_character(&mut separators));
    let mut separator_codes = HashSet::new();
    separators.for_each(|separator| _ = separator_codes.insert(decode_character(separator)));
    let parse_digit = |character: &[u8]| char::from(character[0]).to_digit(16);
    let (mut text, mut output) = (truncate_at_nul(text), Vec::new());
    while let Some(character) = take_character(&mut text) {
        match parse_digit(character) {
            Some(high) => match take_character(&mut text).and_then(parse_digit) {
                Some(low) => output.push((high << 4 | low) as u8),
                None => return Ok(()),
            },
            None if separator_codes.contains(&decode_character(character)) => {}
            None => return Ok(()),
        }
    }
    call.return_blob(&output)
}

#[test]
fn long_call_without_a_session_ends_when_its_thread_is_stopped() {
    let connection = Connection::open_in_memory().unwrap();
    register_stoppable_functions(&connection).unwrap();
    let sql = "SELECT hex(zeroblob(20000)) GLOB '*' || hex(zeroblob(1000)) || '[1]'";
    let run = || connection.query_one(sql, [], |row| row.get::<_, bool>(0));
    let error = crate::run_until_stopped(Arc::new(|| true), run)
        .unwrap()
        .unwrap_err();
    assert_eq!(
        error.sqlite_error_code(),
        Some(rusqlite::ErrorCode::OperationInterrupted)
    );
}
