//! Runs the `pagefill` binary as a user does.

mod backup;
mod dev;
mod fixture;
mod import;
mod limits;
mod operate;
mod retention;
mod security;
