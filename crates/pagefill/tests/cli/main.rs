//! Runs the `pagefill` binary as a user does.

mod backup;
mod fixture;
mod import;
