//! Exports the rest of SQLite's API unchanged. A jump also works for variadic functions.

use libsqlite3_sys::SQLITE_VERSION;

#[cfg(target_arch = "x86_64")]
macro_rules! jump_instruction {
    () => {
        "jmp"
    };
}

#[cfg(target_arch = "aarch64")]
macro_rules! jump_instruction {
    () => {
        "b"
    };
}

macro_rules! forward {
    ($($name:ident)*) => {$(
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() {
            std::arch::naked_asm!(concat!(jump_instruction!(), " local_", stringify!($name)))
        }
    )*};
}

include!(concat!(env!("OUT_DIR"), "/forwarded.rs"));

#[unsafe(export_name = "sqlite3_version")]
static VERSION: [u8; SQLITE_VERSION.count_bytes() + 1] =
    *SQLITE_VERSION.to_bytes_with_nul().first_chunk().unwrap();
