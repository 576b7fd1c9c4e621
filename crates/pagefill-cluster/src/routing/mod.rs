//! Takes a request to a server that can answer it.

pub(crate) mod crash_limit;
pub(crate) mod router;
pub(crate) mod routes;
