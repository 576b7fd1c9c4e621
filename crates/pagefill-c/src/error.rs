//! Failures as SQLite's result codes and messages.

use std::ffi::{CString, c_int};

use libsqlite3_sys as ffi;
use pagefill_client::ErrorKind;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone)]
pub struct Error {
    code: c_int,
    message: String,
}

impl Error {
    pub fn new(code: c_int, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { code, message }
    }

    pub fn unsupported(feature: &str) -> Self {
        let message = format!("{feature} is not available on a pagefill tenant");
        Self::new(ffi::SQLITE_ERROR, message)
    }

    pub fn get_message(&self) -> &str {
        &self.message
    }

    /// Returns the error of a COMMIT that has ended its transaction, which SQLITE_BUSY would deny.
    pub fn after_rollback(self) -> Self {
        match self.code & 0xff {
            ffi::SQLITE_BUSY => Self::new(ffi::SQLITE_ABORT_ROLLBACK, self.message),
            _ => self,
        }
    }

    /// Programs repeat a call after these two codes, so only one that has applied nothing returns them.
    pub fn after_possible_commit(self) -> Self {
        if self.code & 0xff != ffi::SQLITE_BUSY && self.code != ffi::SQLITE_ABORT_ROLLBACK {
            return self;
        }
        let message = format!(
            "{}; earlier statements of the script may have committed",
            self.message
        );
        Self::new(ffi::SQLITE_ERROR, message)
    }

    /// Makes this the error of `database`, and returns the code that its settings call for.
    pub unsafe fn report(self, database: *mut ffi::sqlite3) -> c_int {
        let message = CString::new(self.message.replace('\0', "")).unwrap_or_default();
        // SAFETY: `database` is open, and SQLite copies the message.
        unsafe {
            ffi::sqlite3_set_errmsg(database, self.code, message.as_ptr());
            ffi::sqlite3_errcode(database)
        }
    }

    /// Returns the error that a call on the local `database` has left.
    pub unsafe fn from_database(database: *mut ffi::sqlite3) -> Self {
        // SAFETY: SQLite returns a C string for any connection.
        unsafe {
            let message = std::ffi::CStr::from_ptr(ffi::sqlite3_errmsg(database));
            let code = ffi::sqlite3_extended_errcode(database);
            Self::new(code, message.to_string_lossy())
        }
    }
}

impl From<pagefill_client::Error> for Error {
    fn from(error: pagefill_client::Error) -> Self {
        match error.is_retryable() {
            true => Self::from_remote(&error),
            false => Self::from_remote(&error).after_possible_commit(),
        }
    }
}

impl Error {
    fn from_remote(error: &pagefill_client::Error) -> Self {
        if let Some(code) = error.raw_code() {
            return Self::new(code, error.message());
        }
        let code = match error.kind() {
            // Frameworks repeat a statement whose message has certain phrases, and a cause can quote
            // a load balancer.
            ErrorKind::OutcomeUnknown => {
                let cause = CString::new(error.to_string()).unwrap_or_default();
                // SAFETY: the format takes one C string.
                unsafe { ffi::sqlite3_log(ffi::SQLITE_IOERR, c"%s".as_ptr(), cause.as_ptr()) };
                let message =
                    "OUTCOME_UNKNOWN: the commit may have been applied; read before you repeat it";
                return Self::new(ffi::SQLITE_IOERR, message);
            }
            ErrorKind::TransactionAborted => ffi::SQLITE_ABORT_ROLLBACK,
            _ if error.is_retryable() => ffi::SQLITE_BUSY,
            ErrorKind::Unauthorized => ffi::SQLITE_AUTH,
            ErrorKind::TenantNotFound => ffi::SQLITE_CANTOPEN,
            ErrorKind::Misuse => ffi::SQLITE_MISUSE,
            ErrorKind::StateLost => ffi::SQLITE_IOERR,
            _ => ffi::SQLITE_ERROR,
        };
        Self::new(code, error.to_string())
    }
}
