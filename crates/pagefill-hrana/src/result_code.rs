//! The names of SQLite's result codes.

/// Indexed by primary code: its name, and the suffixes of its extended codes, separated by spaces.
/// The extended code with the n-th suffix is `primary | n << 8`.
const CODE_NAMES: [(&str, &str); 27] = [
    ("OK", ""),
    (
        "ERROR",
        "MISSING_COLLSEQ RETRY SNAPSHOT RESERVESIZE KEY UNABLE",
    ),
    ("INTERNAL", ""),
    ("PERM", ""),
    ("ABORT", " ROLLBACK"),
    ("BUSY", "RECOVERY SNAPSHOT TIMEOUT"),
    ("LOCKED", "SHAREDCACHE VTAB"),
    ("NOMEM", ""),
    (
        "READONLY",
        "RECOVERY CANTLOCK ROLLBACK DBMOVED CANTINIT DIRECTORY",
    ),
    ("INTERRUPT", ""),
    (
        "IOERR",
        "READ SHORT_READ WRITE FSYNC DIR_FSYNC TRUNCATE FSTAT UNLOCK RDLOCK DELETE BLOCKED NOMEM \
         ACCESS CHECKRESERVEDLOCK LOCK CLOSE DIR_CLOSE SHMOPEN SHMSIZE SHMLOCK SHMMAP SEEK \
         DELETE_NOENT MMAP GETTEMPPATH CONVPATH VNODE AUTH BEGIN_ATOMIC COMMIT_ATOMIC \
         ROLLBACK_ATOMIC DATA CORRUPTFS IN_PAGE BADKEY CODEC",
    ),
    ("CORRUPT", "VTAB SEQUENCE INDEX"),
    ("NOTFOUND", ""),
    ("FULL", ""),
    (
        "CANTOPEN",
        "NOTEMPDIR ISDIR FULLPATH CONVPATH DIRTYWAL SYMLINK",
    ),
    ("PROTOCOL", ""),
    ("EMPTY", ""),
    ("SCHEMA", ""),
    ("TOOBIG", ""),
    (
        "CONSTRAINT",
        "CHECK COMMITHOOK FOREIGNKEY FUNCTION NOTNULL PRIMARYKEY TRIGGER UNIQUE VTAB ROWID PINNED \
         DATATYPE",
    ),
    ("MISMATCH", ""),
    ("MISUSE", ""),
    ("NOLFS", ""),
    ("AUTH", "USER"),
    ("FORMAT", ""),
    ("RANGE", ""),
    ("NOTADB", ""),
];

fn get_names(raw_code: i32) -> (&'static str, &'static str) {
    *(CODE_NAMES.get(raw_code as usize & 0xff)).unwrap_or(&("UNKNOWN", ""))
}

/// Returns the value of the primary code `name`, such as `SQLITE_BUSY`.
pub(crate) fn find_primary_code(name: &str) -> Option<i32> {
    let name = name.strip_prefix("SQLITE_")?;
    let index = CODE_NAMES.iter().position(|(other, _)| *other == name)?;
    Some(index as i32)
}

pub(crate) fn format_primary_code(raw_code: i32) -> String {
    format!("SQLITE_{}", get_names(raw_code).0)
}

/// Returns the name of the primary code if `raw_code` has no name of its own.
pub(crate) fn format_extended_code(raw_code: i32) -> String {
    let (name, suffixes) = get_names(raw_code);
    let index = (raw_code as usize >> 8).checked_sub(1);
    match index.and_then(|index| suffixes.split(' ').nth(index)) {
        None | Some("") => format_primary_code(raw_code),
        Some(suffix) => format!("SQLITE_{name}_{suffix}"),
    }
}
