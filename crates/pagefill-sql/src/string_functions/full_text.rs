//! FTS5's auxiliary functions, under the statement timeout.
//!
//! `snippet` and `highlight` are quadratic in the matches of a row. They read each match with `xInst`
//! and stop at its first error, so SQLite's own functions run with an `xInst` that checks the timeout.

use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use parking_lot::Mutex;
use rusqlite::{Connection, ffi};

use super::{WorkMeter, check_code};
use crate::sandbox::Sandbox;

/// The work that one call of `xInst` counts as.
const BYTES_PER_MATCH: usize = 16;

/// FTS5's table of methods, which all connections share, and a copy of it with [`read_match`].
static METHOD_TABLES: OnceLock<[ffi::Fts5ExtensionApi; 2]> = OnceLock::new();

const _: () = assert!(
    ffi::SQLITE_VERSION_NUMBER == 3_055_000,
    "compare GlobalPrefix and Auxiliary with the new version's source"
);

/// The first fields of FTS5's `Fts5Global`. Its interface cannot look up a function.
#[repr(C)]
struct GlobalPrefix {
    api: ffi::fts5_api,
    connection: *mut ffi::sqlite3,
    next_cursor_id: i64,
    first_function: *const Auxiliary,
}

/// FTS5's `Fts5Auxiliary`.
#[repr(C)]
struct Auxiliary {
    global: *mut c_void,
    name: *const c_char,
    user_data: *mut c_void,
    function: ffi::fts5_extension_function,
    destructor: *mut c_void,
    next: *const Auxiliary,
}

struct Registration<'a> {
    /// It has no user data of its own.
    built_in: ffi::fts5_extension_function,
    meter: RefCell<WorkMeter<'a>>,
}

/// Returns the FTS5 interface of `connection`, which is not null.
fn query_api(connection: &Connection) -> rusqlite::Result<*mut ffi::fts5_api> {
    let (mut api, mut statement) = (ptr::null_mut::<ffi::fts5_api>(), ptr::null_mut());
    let (sql, pointer_type) = (c"SELECT fts5(?)".as_ptr(), c"fts5_api_ptr".as_ptr());
    // SAFETY: the handle and the strings are valid, and `api` outlives the statement that writes it.
    unsafe {
        check_code(ffi::sqlite3_prepare_v2(
            connection.handle(),
            sql,
            -1,
            &mut statement,
            ptr::null_mut(),
        ))?;
        ffi::sqlite3_bind_pointer(statement, 1, (&raw mut api).cast(), pointer_type, None);
        ffi::sqlite3_step(statement);
        check_code(ffi::sqlite3_finalize(statement))?;
    }
    assert!(!api.is_null(), "fts5() sets its argument");
    Ok(api)
}

/// Shadows each built-in auxiliary function of `connection`. This may read the schema.
///
/// # Safety
/// `sandbox` must be valid for as long as the connection can run a statement.
pub(super) unsafe fn register_full_text_functions(
    connection: &Connection,
    sandbox: &Mutex<Sandbox>,
) -> rusqlite::Result<()> {
    unsafe extern "C" fn drop_registration(registration: *mut c_void) {
        // SAFETY: FTS5 passes the box of the call below, once.
        drop(unsafe { Box::from_raw(registration.cast::<Registration<'_>>()) });
    }

    let api = query_api(connection)?;
    // SAFETY: `api` is the start of the connection's `Fts5Global`, and the structures are those of the
    // bundled SQLite, whose version is asserted above. FTS5 adds functions at the head of the list,
    // frees none before the connection closes, and owns the box only if the call succeeds.
    unsafe {
        let create_function = (*api).xCreateFunction.expect("FTS5 sets every method");
        let mut next = (*api.cast::<GlobalPrefix>()).first_function;
        while let Some(auxiliary) = next.as_ref() {
            next = auxiliary.next;
            // An earlier call has registered this one before it failed.
            if !auxiliary.user_data.is_null() {
                continue;
            }
            let registration = Box::into_raw(Box::new(Registration {
                built_in: auxiliary.function,
                meter: WorkMeter::new(sandbox).into(),
            }));
            let code = create_function(
                api,
                auxiliary.name,
                registration.cast(),
                Some(call_built_in),
                Some(drop_registration),
            );
            check_code(code).inspect_err(|_| drop_registration(registration.cast()))?;
        }
    }
    Ok(())
}

/// # Safety
/// `cursor` must be that of a running [`call_built_in`], and `methods` FTS5's own.
unsafe fn get_registration<'a>(
    methods: &ffi::Fts5ExtensionApi,
    cursor: *mut ffi::Fts5Context,
) -> &'a Registration<'a> {
    // SAFETY: the user data of `call_built_in` is a registration, which lives as long as the connection.
    unsafe { &*methods.xUserData.expect("FTS5 sets every method")(cursor).cast() }
}

unsafe extern "C" fn call_built_in(
    methods: *const ffi::Fts5ExtensionApi,
    cursor: *mut ffi::Fts5Context,
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: FTS5 passes its methods and the valid arguments of an auxiliary function.
    unsafe {
        let [original, interruptible] = METHOD_TABLES.get_or_init(|| {
            let mut copy = *methods;
            copy.xInst = Some(read_match);
            [*methods, copy]
        });
        let built_in = get_registration(original, cursor).built_in;
        let built_in = built_in.expect("a built-in function is not null");
        built_in(interruptible, cursor, context, argument_count, arguments);
    }
}

unsafe extern "C" fn read_match(
    cursor: *mut ffi::Fts5Context,
    index: c_int,
    phrase: *mut c_int,
    column: *mut c_int,
    offset: *mut c_int,
) -> c_int {
    let [original, _] = METHOD_TABLES.get().expect("call_built_in has set them");
    // SAFETY: only a function that `call_built_in` runs has this method, and it passes its own cursor
    // and the valid arguments of `xInst`.
    let (code, registration) = unsafe {
        // `snippet` reads the outputs also after an error.
        let code =
            original.xInst.expect("FTS5 sets every method")(cursor, index, phrase, column, offset);
        (code, get_registration(original, cursor))
    };
    let outcome = registration.meter.borrow_mut().add_work(BYTES_PER_MATCH);
    outcome.err().unwrap_or(code)
}
