//! The allow-list of pragmas.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PragmaKind {
    Read,
    /// Writes to the database.
    Write,
    /// Changes the behavior of the connection.
    Setting,
    /// Would change a setting that the server controls; the current value is reported instead.
    Ignored,
    Denied,
}

pub fn classify_pragma(name: &str, has_argument: bool) -> PragmaKind {
    let kind_with_argument = match name.to_ascii_lowercase().as_str() {
        "incremental_vacuum" | "optimize" => return PragmaKind::Write,
        "application_id" | "auto_vacuum" | "user_version" => PragmaKind::Write,
        "collation_list" | "compile_options" | "data_version" | "database_list"
        | "foreign_key_check" | "foreign_key_list" | "freelist_count" | "function_list"
        | "index_info" | "index_list" | "index_xinfo" | "integrity_check" | "module_list"
        | "page_count" | "pragma_list" | "quick_check" | "table_info" | "table_list"
        | "table_xinfo" => PragmaKind::Read,
        "analysis_limit"
        | "automatic_index"
        | "case_sensitive_like"
        | "defer_foreign_keys"
        | "foreign_keys"
        | "ignore_check_constraints"
        | "legacy_alter_table"
        | "query_only"
        | "recursive_triggers"
        | "reverse_unordered_selects"
        | "secure_delete" => PragmaKind::Setting,
        "wal_checkpoint" => return PragmaKind::Ignored,
        "busy_timeout"
        | "cache_size"
        | "cache_spill"
        | "cell_size_check"
        | "checkpoint_fullfsync"
        | "encoding"
        | "fullfsync"
        | "journal_mode"
        | "journal_size_limit"
        | "locking_mode"
        | "mmap_size"
        | "page_size"
        | "read_uncommitted"
        | "synchronous"
        | "temp_store"
        | "threads"
        | "trusted_schema"
        | "wal_autocheckpoint" => PragmaKind::Ignored,
        "max_page_count" | "schema_version" | "writable_schema" => PragmaKind::Denied,
        _ => return PragmaKind::Denied,
    };
    if has_argument {
        kind_with_argument
    } else {
        PragmaKind::Read
    }
}

/// Returns whether the result of a pragma that only reads depends on the database size or the freelist.
pub fn reads_allocation(name: &str) -> bool {
    [
        "freelist_count",
        "integrity_check",
        "max_page_count",
        "page_count",
        "quick_check",
    ]
    .iter()
    .any(|pragma| name.eq_ignore_ascii_case(pragma))
}
