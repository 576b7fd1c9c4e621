//! Owns the connection of a stream, so that no path that drops it has to clean up.

use std::{
    ops::{Deref, DerefMut},
    sync::Weak,
};

use pagefill_format::RequestId;
use pagefill_sqlite::{Connection, Database};
use pagefill_storage::run_blocking;
use tokio::runtime::Handle;
use tokio_util::sync::DropGuard;

use crate::replication::owner::Owner;

/// Dropping it closes the connection on a blocking thread, as a rollback can take seconds.
pub(crate) struct StreamConnection {
    /// Present until it is moved out.
    connection: Option<Connection>,
    /// If present, dropping it outside a transaction suspends the stream again instead.
    pub reservation: Option<Reservation>,
}

/// Keeps a baton valid while its request, which only reads, has no response. A client that cancels
/// that request has no other baton for its temporary objects.
pub(crate) struct Reservation {
    pub owner: Weak<Owner>,
    pub stream_id: RequestId,
    /// Wakes the later requests with that baton.
    pub _guard: DropGuard,
}

impl StreamConnection {
    pub fn into_inner(mut self) -> Connection {
        self.connection.take().expect("it has not been moved out")
    }

    /// Ends a request that gets no response. It can block.
    pub fn release(self, database: &Database) {
        if self.reservation.is_none() {
            database.release_connection(self.into_inner());
        }
    }
}

impl From<Connection> for StreamConnection {
    fn from(connection: Connection) -> Self {
        Self {
            connection: Some(connection),
            reservation: None,
        }
    }
}

impl Deref for StreamConnection {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.connection.as_ref().expect("it has not been moved out")
    }
}

impl DerefMut for StreamConnection {
    fn deref_mut(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("it has not been moved out")
    }
}

impl Drop for StreamConnection {
    fn drop(&mut self) {
        let Some(connection) = self.connection.take() else {
            return;
        };
        if let Some(reservation) = self.reservation.as_ref()
            && let Some(owner) = reservation.owner.upgrade()
            && !std::thread::panicking()
            && !connection.session.is_in_transaction()
        {
            let sessions = owner.get_sessions();
            (sessions.streams).restore_stream(reservation.stream_id, connection);
            sessions.stream_opened.notify_one();
        } else if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(run_blocking(move || drop(connection)));
        }
    }
}
