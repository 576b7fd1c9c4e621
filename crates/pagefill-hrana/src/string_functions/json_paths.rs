//! Limits the work of one call of a JSON function that takes many paths.
//!
//! SQLite searches the document once for each path, and cannot be interrupted meanwhile. A function
//! that shadowed a built-in one could neither call it nor have its flags, so the check is inserted
//! into the built-in definitions, which all connections of the process share.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};
use std::{ptr, slice};

use parking_lot::Mutex;
use rusqlite::{Connection, ffi};

use super::check_code;

/// The limit on the number of paths times the bytes of all arguments.
const MAX_SEARCHED_BYTES: u64 = 1 << 30;
/// A call with at most this many paths may have arguments of any size.
const MAX_UNCHECKED_PATH_COUNT: u64 = 32;
/// The name after `json_` or `jsonb_`, and the number of arguments for each path.
const FUNCTIONS: [(&str, u64, ScalarFunction); 6] = [
    ("array_insert", 2, call_within_limit::<0>),
    ("extract", 1, call_within_limit::<1>),
    ("insert", 2, call_within_limit::<2>),
    ("remove", 1, call_within_limit::<3>),
    ("replace", 2, call_within_limit::<4>),
    ("set", 2, call_within_limit::<5>),
];

type ScalarFunction =
    unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, *mut *mut ffi::sqlite3_value);

/// SQLite's implementation of each of `FUNCTIONS`.
static BUILT_INS: [OnceLock<ScalarFunction>; 6] = [const { OnceLock::new() }; 6];

const _: () = assert!(
    ffi::SQLITE_VERSION_NUMBER == 3_055_000,
    "compare StatementPrefix, Instruction, ContextPrefix, FunctionPrefix and CONTEXT_OPERAND with \
     the new version's source"
);

/// SQLite's `P4_FUNCCTX`.
const CONTEXT_OPERAND: i8 = -14;

/// The first fields of SQLite's `Vdbe`.
#[repr(C)]
struct StatementPrefix {
    links: [*const c_void; 4],
    counters: [c_int; 6],
    change_count: i64,
    savepoint_index: c_int,
    time_and_constraint_counts: [i64; 4],
    arrays: [*const c_void; 4],
    instructions: *const Instruction,
    instruction_count: c_int,
}

/// SQLite's `VdbeOp`, without the fields of its debugging and profiling options.
#[repr(C)]
struct Instruction {
    opcode: u8,
    operand_type: i8,
    integer_operands: [c_int; 3],
    /// Valid only if `operand_type` is `CONTEXT_OPERAND`.
    context: *const ContextPrefix,
}

/// The first fields of SQLite's `sqlite3_context`.
#[repr(C)]
struct ContextPrefix {
    result: *const c_void,
    function: *const FunctionPrefix,
}

/// The first fields of SQLite's `FuncDef`.
#[repr(C)]
struct FunctionPrefix {
    argument_count: i16,
    flags: u32,
    user_data: *const c_void,
    next: *const c_void,
    implementation: AtomicPtr<()>,
    aggregate_methods: [*const c_void; 3],
    name: *const c_char,
}

/// Returns the definition of the built-in function `name`, from a statement that calls it.
fn find_built_in(name: &str) -> rusqlite::Result<&'static FunctionPrefix> {
    let connection = Connection::open_in_memory()?;
    let sql = CString::new(format!("SELECT {name}(?)"))?;
    let mut statement = ptr::null_mut();
    // SAFETY: the handle and `sql` are valid. The structures are those of the bundled SQLite, whose
    // version is asserted above, and are read before the statement is finalized. `connection` shadows
    // no function, so the definition is static, and SQLite writes it only in its initialization.
    unsafe {
        check_code(ffi::sqlite3_prepare_v2(
            connection.handle(),
            sql.as_ptr(),
            -1,
            &mut statement,
            ptr::null_mut(),
        ))?;
        let program = statement.cast::<StatementPrefix>();
        let call = (0..(*program).instruction_count as usize)
            .map(|index| (*program).instructions.add(index))
            .find(|&instruction| (*instruction).operand_type == CONTEXT_OPERAND)
            .expect("the statement calls a function");
        let definition = &*(*(*call).context).function;
        ffi::sqlite3_finalize(statement);
        assert_eq!(CStr::from_ptr(definition.name).to_str(), Ok(name));
        Ok(definition)
    }
}

/// Applies the limit to every connection of the process. It has no effect after its first success.
pub(crate) fn limit_json_paths() -> rusqlite::Result<()> {
    static INSTALLATION_LOCK: Mutex<()> = Mutex::new(());
    let _guard = INSTALLATION_LOCK.lock();
    for ((name, _, wrapper), built_in) in FUNCTIONS.into_iter().zip(&BUILT_INS) {
        if built_in.get().is_some() {
            continue;
        }
        let text = &find_built_in(&format!("json_{name}"))?.implementation;
        let binary = &find_built_in(&format!("jsonb_{name}"))?.implementation;
        assert_eq!(text.load(SeqCst), binary.load(SeqCst));
        // SAFETY: the field is `xSFunc`, which has this type and is not null in a scalar function.
        let function = unsafe { std::mem::transmute::<*mut (), ScalarFunction>(text.load(SeqCst)) };
        built_in.get_or_init(|| function);
        text.store(wrapper as *mut (), SeqCst);
        binary.store(wrapper as *mut (), SeqCst);
    }
    Ok(())
}

/// Calls SQLite's implementation of `FUNCTIONS[INDEX]`, unless the call exceeds `MAX_SEARCHED_BYTES`.
unsafe extern "C" fn call_within_limit<const INDEX: usize>(
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    let path_count = (argument_count as u64).saturating_sub(1) / FUNCTIONS[INDEX].1;
    // SAFETY: SQLite passes a valid context and `argument_count` values, and copies the message.
    unsafe {
        if path_count > MAX_UNCHECKED_PATH_COUNT {
            let byte_count: u64 = (slice::from_raw_parts(arguments, argument_count as usize)
                .iter())
            .map(|&value| match ffi::sqlite3_value_type(value) {
                ffi::SQLITE_TEXT | ffi::SQLITE_BLOB => ffi::sqlite3_value_bytes(value) as u64,
                _ => 0,
            })
            .sum();
            if path_count * byte_count > MAX_SEARCHED_BYTES {
                let message = format!(
                    "a JSON function has {path_count} paths and {byte_count} bytes of arguments, \
                     whose product exceeds {MAX_SEARCHED_BYTES}; use several calls with fewer paths"
                );
                ffi::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int);
                return;
            }
        }
        BUILT_INS[INDEX].wait()(context, argument_count, arguments);
    }
}
