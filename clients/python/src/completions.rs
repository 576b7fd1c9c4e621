//! Tells an event loop which tasks have finished. The runtime's thread thus never takes the GIL, so
//! its heartbeats do not wait for Python code, and the interpreter's exit does not affect it.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;

#[pyclass(frozen)]
pub struct CompletionQueue {
    pub channel: Arc<Channel>,
}

/// Owns both ends of the socket pair, so that a write never raises `SIGPIPE`.
pub struct Channel {
    /// `reader` has one unread byte while this is not empty.
    task_ids: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl Channel {
    pub fn report_completion(&self, task_id: u64) {
        let mut task_ids = self.task_ids.lock().unwrap();
        if task_ids.is_empty() {
            (&self.writer)
                .write_all(&[0])
                .expect("the socket is open and its buffer is empty");
        }
        task_ids.push(task_id);
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        let channel = Channel {
            task_ids: Mutex::default(),
            reader,
            writer,
        };
        Ok(Self {
            channel: channel.into(),
        })
    }

    /// Returns a descriptor that is readable while a finished task's id has not been taken.
    fn fileno(&self) -> RawFd {
        self.channel.reader.as_raw_fd()
    }

    fn take_task_ids(&self) -> PyResult<Vec<u64>> {
        let mut task_ids = self.channel.task_ids.lock().unwrap();
        if !task_ids.is_empty() {
            (&self.channel.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut task_ids))
    }
}
