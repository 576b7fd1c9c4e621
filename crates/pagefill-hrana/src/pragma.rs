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

/// Each list of names, with the kind that it has without an argument and with one.
const PRAGMAS: [(&[&str], [PragmaKind; 2]); 7] = {
    use PragmaKind::{Denied, Ignored, Read, Setting, Write};
    [
        (&["incremental_vacuum", "optimize"], [Write, Write]),
        (
            &["application_id", "auto_vacuum", "user_version"],
            [Read, Write],
        ),
        (
            &[
                "collation_list",
                "compile_options",
                "data_version",
                "database_list",
                "foreign_key_check",
                "foreign_key_list",
                "freelist_count",
                "function_list",
                "index_info",
                "index_list",
                "index_xinfo",
                "integrity_check",
                "module_list",
                "page_count",
                "pragma_list",
                "quick_check",
                "table_info",
                "table_list",
                "table_xinfo",
            ],
            [Read, Read],
        ),
        (
            &[
                "analysis_limit",
                "automatic_index",
                "case_sensitive_like",
                "defer_foreign_keys",
                "foreign_keys",
                "ignore_check_constraints",
                "legacy_alter_table",
                "query_only",
                "recursive_triggers",
                "reverse_unordered_selects",
                "secure_delete",
            ],
            [Read, Setting],
        ),
        (&["wal_checkpoint"], [Ignored, Ignored]),
        (
            &[
                "busy_timeout",
                "cache_size",
                "cache_spill",
                "cell_size_check",
                "checkpoint_fullfsync",
                "encoding",
                "fullfsync",
                "journal_mode",
                "journal_size_limit",
                "locking_mode",
                "mmap_size",
                "page_size",
                "read_uncommitted",
                "synchronous",
                "temp_store",
                "threads",
                "trusted_schema",
                "wal_autocheckpoint",
            ],
            [Read, Ignored],
        ),
        (
            &["max_page_count", "schema_version", "writable_schema"],
            [Read, Denied],
        ),
    ]
};

/// Returns `name` in lower case, or an empty text for an unknown pragma, and its kind.
pub fn classify_pragma(name: &str, has_argument: bool) -> (&'static str, PragmaKind) {
    let find_name = |(names, kinds): &(&[&'static str], [PragmaKind; 2])| {
        let name = names
            .iter()
            .find(|other| name.eq_ignore_ascii_case(other))?;
        Some((*name, kinds[usize::from(has_argument)]))
    };
    (PRAGMAS.iter().find_map(find_name)).unwrap_or(("", PragmaKind::Denied))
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
