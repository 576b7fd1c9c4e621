//! Carries bytes between servers that have a cluster key in common.

pub(crate) mod keys;
pub(crate) mod tcp;
