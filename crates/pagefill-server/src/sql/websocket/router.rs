//! The streams, cursors and stored SQL of one WebSocket connection.

use std::collections::HashMap;
use std::sync::Arc;

use pagefill_hrana::{Batch, Error, SqlSource, SqlText, Stmt, StreamRequest};
use pagefill_runtime::panic_scope::catch_future_panic;
use pagefill_sql::StoredSql;
use serde::Deserialize;
use tokio::sync::mpsc;

use super::SocketState;
use super::stream::{Job, Operation, serve_stream};
use crate::sql::MAX_REQUEST_BYTES;
use crate::sql::stream::BackendStream;

const MAX_STREAM_COUNT: usize = 1024;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Request {
    OpenStream {
        stream_id: i32,
    },
    CloseStream {
        stream_id: i32,
    },
    Execute {
        stream_id: i32,
        stmt: Stmt,
    },
    Batch {
        stream_id: i32,
        batch: Batch,
    },
    Sequence {
        stream_id: i32,
        #[serde(flatten)]
        source: SqlSource,
    },
    Describe {
        stream_id: i32,
        #[serde(flatten)]
        source: SqlSource,
    },
    GetAutocommit {
        stream_id: i32,
    },
    StoreSql {
        sql_id: i32,
        sql: SqlText,
    },
    CloseSql {
        sql_id: i32,
    },
    OpenCursor {
        stream_id: i32,
        cursor_id: i32,
        batch: Batch,
    },
    FetchCursor {
        cursor_id: i32,
        max_count: usize,
    },
    CloseCursor {
        cursor_id: i32,
    },
}

impl Request {
    /// Returns the stream on which the request runs statements.
    fn get_executing_stream_id(&self) -> Option<i32> {
        match self {
            Self::Execute { stream_id, .. }
            | Self::Batch { stream_id, .. }
            | Self::Sequence { stream_id, .. }
            | Self::OpenCursor { stream_id, .. } => Some(*stream_id),
            _ => None,
        }
    }
}

pub(super) enum Route {
    /// The request is complete; its response has only this type.
    Response(&'static str),
    Stream(mpsc::UnboundedSender<Job>, Operation),
}

pub(super) struct Router {
    socket: Arc<SocketState>,
    stored_sql: StoredSql,
    streams: HashMap<i32, mpsc::UnboundedSender<Job>>,
    /// Stream ids by cursor id.
    cursor_streams: HashMap<i32, i32>,
}

impl Router {
    pub fn new(socket: Arc<SocketState>) -> Self {
        Self {
            socket,
            stored_sql: StoredSql::default(),
            streams: HashMap::new(),
            cursor_streams: HashMap::new(),
        }
    }

    /// Applies `request` to the connection's state, and adds the size of any stored SQL that it
    /// uses to `request_bytes`. A stream learns of each of its statements that is refused.
    pub fn route_request(
        &mut self,
        request: Request,
        request_bytes: &mut usize,
    ) -> Result<Route, Error> {
        let stream_id = request.get_executing_stream_id();
        self.apply_request(request, request_bytes).or_else(|error| {
            // The stream or the stored SQL may be missing only because the token has expired.
            let error = self
                .socket
                .check_token()
                .map_or_else(Error::from, |()| error);
            match stream_id.and_then(|stream_id| self.streams.get(&stream_id)) {
                Some(stream) => Ok(Route::Stream(stream.clone(), Operation::Refuse(error))),
                None => Err(error),
            }
        })
    }

    fn apply_request(
        &mut self,
        mut request: Request,
        request_bytes: &mut usize,
    ) -> Result<Route, Error> {
        self.inline_stored_sql(&mut request, request_bytes)?;
        let pipeline = Operation::Pipeline;
        // A stream checks the token of each of its requests, in order with the others.
        if matches!(
            request,
            Request::OpenStream { .. } | Request::StoreSql { .. }
        ) {
            self.socket.check_token()?;
        }
        let (stream_id, operation) = match request {
            Request::Execute { stream_id, stmt } => {
                (stream_id, pipeline(StreamRequest::Execute { stmt }))
            }
            Request::Batch { stream_id, batch } => {
                (stream_id, pipeline(StreamRequest::Batch { batch }))
            }
            Request::Sequence { stream_id, source } => {
                (stream_id, pipeline(StreamRequest::Sequence(source)))
            }
            Request::Describe { stream_id, source } => {
                (stream_id, pipeline(StreamRequest::Describe(source)))
            }
            Request::GetAutocommit { stream_id } => {
                (stream_id, pipeline(StreamRequest::GetAutocommit))
            }
            Request::OpenStream { stream_id } => {
                self.open_stream(stream_id)?;
                return Ok(Route::Response("open_stream"));
            }
            Request::CloseStream { stream_id } => {
                self.cursor_streams
                    .retain(|_, cursor_stream_id| *cursor_stream_id != stream_id);
                return Ok(match self.streams.remove(&stream_id) {
                    Some(stream) => Route::Stream(stream, pipeline(StreamRequest::Close)),
                    None => Route::Response("close_stream"),
                });
            }
            Request::StoreSql { sql_id, sql } => {
                self.stored_sql.insert(sql_id, &sql)?;
                return Ok(Route::Response("store_sql"));
            }
            Request::CloseSql { sql_id } => {
                self.stored_sql.remove(sql_id);
                return Ok(Route::Response("close_sql"));
            }
            Request::OpenCursor {
                stream_id,
                cursor_id,
                batch,
            } => {
                self.open_cursor(stream_id, cursor_id)?;
                (
                    stream_id,
                    Operation::OpenCursor(StreamRequest::SpoolBatch { batch }),
                )
            }
            Request::FetchCursor {
                cursor_id,
                max_count,
            } => match self.cursor_streams.get(&cursor_id) {
                Some(&stream_id) => (stream_id, Operation::FetchCursor { max_count }),
                None => {
                    return Err(Error::new(
                        "CURSOR_NOT_OPEN",
                        format!("cursor {cursor_id} is not open"),
                    ));
                }
            },
            Request::CloseCursor { cursor_id } => match self.cursor_streams.remove(&cursor_id) {
                Some(stream_id) => (stream_id, Operation::CloseCursor),
                None => return Ok(Route::Response("close_cursor")),
            },
        };
        match self.streams.get(&stream_id) {
            Some(stream) => Ok(Route::Stream(stream.clone(), operation)),
            None => Err(Error::new(
                "STREAM_NOT_OPEN",
                format!("stream {stream_id} is not open"),
            )),
        }
    }

    /// Replaces each `sql_id` in `request` with its SQL, whose length is added to `request_bytes`.
    fn inline_stored_sql(
        &self,
        request: &mut Request,
        request_bytes: &mut usize,
    ) -> Result<(), Error> {
        let mut inline_sql = |source: &mut SqlSource| {
            if source.sql_id.is_some() {
                let sql = self.stored_sql.resolve(source)?;
                *request_bytes += sql.len();
                if *request_bytes > MAX_REQUEST_BYTES {
                    let message = format!(
                        "with its stored SQL, the request exceeds {MAX_REQUEST_BYTES} bytes"
                    );
                    return Err(Error::new("REQUEST_TOO_LARGE", message));
                }
                (source.sql, source.sql_id) = (Some(sql.clone()), None);
            }
            Ok(())
        };
        match request {
            Request::Execute {
                stmt: Stmt { source, .. },
                ..
            }
            | Request::Sequence { source, .. }
            | Request::Describe { source, .. } => inline_sql(source)?,
            Request::Batch { batch, .. } | Request::OpenCursor { batch, .. } => {
                batch
                    .steps
                    .iter_mut()
                    .try_for_each(|step| inline_sql(&mut step.stmt.source))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn open_cursor(&mut self, stream_id: i32, cursor_id: i32) -> Result<(), Error> {
        if self
            .cursor_streams
            .iter()
            .any(|(&cursor, &stream)| cursor == cursor_id || stream == stream_id)
        {
            let message = format!(
                "cursor_id {cursor_id} is in use, or stream {stream_id} already has a cursor"
            );
            return Err(Error::new("CURSOR_IN_USE", message));
        }
        if self.streams.contains_key(&stream_id) {
            self.cursor_streams.insert(cursor_id, stream_id);
        }
        Ok(())
    }

    fn open_stream(&mut self, stream_id: i32) -> Result<(), Error> {
        if self.streams.contains_key(&stream_id) {
            return Err(Error::new(
                "STREAM_ID_IN_USE",
                format!("stream {stream_id} is already open"),
            ));
        }
        if self.streams.len() == MAX_STREAM_COUNT {
            return Err(Error::new(
                "TOO_MANY_STREAMS",
                format!("a connection is limited to {MAX_STREAM_COUNT} streams"),
            ));
        }
        let (sender, jobs) = mpsc::unbounded_channel();
        let stream = BackendStream {
            backend: self.socket.state.backend.clone(),
            tenant: self.socket.tenant.clone(),
            baton: None,
        };
        let task = serve_stream(stream, jobs, self.socket.clone());
        (self.socket.state.tasks).spawn(catch_future_panic(task));
        self.streams.insert(stream_id, sender);
        Ok(())
    }
}
