//! The options of `sqlite3_db_config`, which the program sets on its local handle.
//!
//! The options that are not named here change no result: they concern ATTACH, extensions and schema
//! edits, which the server refuses, client-defined functions, which never run, or only speed and files.

use std::ffi::c_int;

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{
    ParsedStatement, StatementKind, is_any_keyword, locate_tokens, starts_with_keywords,
};

use crate::error::{Error, Result};

/// An option that is the same flag as a pragma.
pub struct Setting {
    option: c_int,
    option_name: &'static str,
    pub pragma_name: &'static str,
    /// The value that the tenant's server has.
    remote_value: bool,
}

/// Each option that the server cannot change, with its only value and the name of the other.
const FIXED_OPTIONS: [(c_int, bool, &str); 4] = [
    (
        ffi::SQLITE_DBCONFIG_ENABLE_TRIGGER,
        true,
        "SQLITE_DBCONFIG_ENABLE_TRIGGER = 0",
    ),
    (
        ffi::SQLITE_DBCONFIG_ENABLE_VIEW,
        true,
        "SQLITE_DBCONFIG_ENABLE_VIEW = 0",
    ),
    (
        ffi::SQLITE_DBCONFIG_ENABLE_COMMENTS,
        true,
        "SQLITE_DBCONFIG_ENABLE_COMMENTS = 0",
    ),
    (
        ffi::SQLITE_DBCONFIG_RESET_DATABASE,
        false,
        "SQLITE_DBCONFIG_RESET_DATABASE",
    ),
];

/// Reads an option of `sqlite3_db_config`, after setting it unless `new_value` is -1.
pub unsafe fn configure_option(
    database: *mut ffi::sqlite3,
    option: c_int,
    new_value: c_int,
) -> bool {
    let mut value: c_int = 0;
    // SAFETY: the callers' options take these two arguments.
    unsafe { ffi::sqlite3_db_config(database, option, new_value, &raw mut value) };
    value != 0
}

pub struct Options {
    database: *mut ffi::sqlite3,
    settings: [Setting; 3],
}

impl Options {
    /// Gives `database`, which must outlive the result, the defaults of a tenant.
    pub unsafe fn new(database: *mut ffi::sqlite3) -> Self {
        let settings = [
            (
                ffi::SQLITE_DBCONFIG_ENABLE_FKEY,
                "SQLITE_DBCONFIG_ENABLE_FKEY",
                "foreign_keys",
                true,
            ),
            (
                ffi::SQLITE_DBCONFIG_LEGACY_ALTER_TABLE,
                "SQLITE_DBCONFIG_LEGACY_ALTER_TABLE",
                "legacy_alter_table",
                false,
            ),
            (
                ffi::SQLITE_DBCONFIG_REVERSE_SCANORDER,
                "SQLITE_DBCONFIG_REVERSE_SCANORDER",
                "reverse_unordered_selects",
                false,
            ),
        ];
        let settings = settings.map(|(option, option_name, pragma_name, remote_value)| Setting {
            option,
            option_name,
            pragma_name,
            remote_value,
        });
        let mut options = Self { database, settings };
        options.copy_remote_values(|setting| Some(setting.remote_value));
        options
    }

    pub fn is_enabled(&self, option: c_int) -> bool {
        // SAFETY: `database` outlives `self`.
        unsafe { configure_option(self.database, option, -1) }
    }

    /// Sets each option for whose pragma `get_value` knows the server's value.
    pub fn copy_remote_values(&mut self, get_value: impl Fn(&Setting) -> Option<bool>) {
        for setting in &mut self.settings {
            if let Some(value) = get_value(setting) {
                // SAFETY: `database` outlives `self`.
                setting.remote_value =
                    unsafe { configure_option(self.database, setting.option, value.into()) };
            }
        }
    }

    /// Returns the pragmas that give the server the options that the program has changed.
    pub fn create_pragmas(&mut self, is_in_transaction: bool) -> Result<String> {
        let is_changed =
            |(option, value, _): &(c_int, bool, &str)| self.is_enabled(*option) != *value;
        if let Some((.., feature)) = FIXED_OPTIONS.into_iter().find(is_changed) {
            return Err(Error::unsupported(feature));
        }
        let mut sql = String::new();
        for setting in &self.settings {
            let value = self.is_enabled(setting.option);
            if value == setting.remote_value {
                continue;
            }
            // SQLite ignores this pragma inside a transaction.
            if is_in_transaction && setting.option == ffi::SQLITE_DBCONFIG_ENABLE_FKEY {
                let feature = format!("{} inside a transaction", setting.option_name);
                self.copy_remote_values(|setting| {
                    (setting.option == ffi::SQLITE_DBCONFIG_ENABLE_FKEY)
                        .then_some(setting.remote_value)
                });
                return Err(Error::unsupported(&feature));
            }
            sql += &format!("PRAGMA {} = {value};", setting.pragma_name);
        }
        Ok(sql)
    }

    /// Returns whether `statement` has a token in double quotes that must not become a string.
    pub fn requires_names(&self, statement: &ParsedStatement) -> bool {
        let is_table_from_query = || {
            let mut tokens = locate_tokens(statement.sql);
            starts_with_keywords(statement.sql, &["CREATE"])
                && tokens.any(|token| token.depth == 0 && is_any_keyword(token.text, &["AS"]))
        };
        let option = match statement.kind {
            _ if !statement.has_double_quotes() => return false,
            StatementKind::SchemaWrite if !is_table_from_query() => ffi::SQLITE_DBCONFIG_DQS_DDL,
            StatementKind::Read | StatementKind::RowWrite | StatementKind::SchemaWrite => {
                ffi::SQLITE_DBCONFIG_DQS_DML
            }
            _ => return false,
        };
        !self.is_enabled(option)
    }
}
