//! Stored formats of pagefill. This crate performs no I/O.
