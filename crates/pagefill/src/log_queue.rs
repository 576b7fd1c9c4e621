//! Writes a server's log on a thread of its own, so that a stalled reader blocks no request.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, Sender, SyncSender};
use std::time::Duration;

const MAX_QUEUED_LINE_COUNT: usize = 16_384;
/// A caller waits this long for its line, so that a crash loses none while the reader keeps up.
const WRITE_TIMEOUT: Duration = Duration::from_millis(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

pub struct LogQueue {
    /// The sender beside a line is dropped once the line is written.
    lines: SyncSender<(Vec<u8>, Sender<()>)>,
    /// Set from a timeout until the queue is empty. No caller waits meanwhile.
    is_stalled: AtomicBool,
    dropped_line_count: AtomicU64,
}

impl LogQueue {
    /// Starts a thread that writes to `output` until the process exits.
    pub fn new(mut output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let (lines, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let queue = Arc::new(Self {
            lines,
            is_stalled: AtomicBool::default(),
            dropped_line_count: AtomicU64::default(),
        });
        let state = queue.clone();
        let write_lines = move || {
            while let Ok(first) = receiver.recv() {
                for (line, _completion) in std::iter::once(first).chain(receiver.try_iter()) {
                    _ = output.write_all(&line);
                }
                let dropped_line_count = state.dropped_line_count.swap(0, Relaxed);
                if dropped_line_count > 0 {
                    tracing::warn!(dropped_line_count, "the log's reader was too slow");
                }
                state.is_stalled.store(false, Relaxed);
            }
        };
        (std::thread::Builder::new().name("log".into())).spawn(write_lines)?;
        Ok(queue)
    }

    /// Queues `line` unless the queue is full, and waits up to `timeout` until it is written.
    fn push_line(&self, line: &[u8], timeout: Duration) {
        let (sender, completion) = mpsc::channel();
        if self.lines.try_send((line.to_vec(), sender)).is_err() {
            self.dropped_line_count.fetch_add(1, Relaxed);
        } else if !timeout.is_zero()
            && completion.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout)
        {
            self.is_stalled.store(true, Relaxed);
        }
    }

    /// Queues `last_line` and waits up to `DRAIN_TIMEOUT` for all lines, unless the queue is full.
    pub fn drain_lines(&self, last_line: &str) {
        self.push_line(last_line.as_bytes(), DRAIN_TIMEOUT);
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let timeout = match self.is_stalled.load(Relaxed) {
            true => Duration::ZERO,
            false => WRITE_TIMEOUT,
        };
        self.push_line(line, timeout);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn full_pipe_blocks_no_caller_and_keeps_the_queued_lines_in_order() {
    use std::io::BufRead;

    let (reader, writer) = io::pipe().unwrap();
    let (queue, (sender, completion)) = (LogQueue::new(writer).unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        for index in 0..3 * MAX_QUEUED_LINE_COUNT {
            let line = format!("{index:099}\n");
            queue.as_ref().write_all(line.as_bytes()).unwrap();
        }
        sender.send(queue.dropped_line_count.load(Relaxed))
    });
    let dropped_line_count = completion.recv_timeout(Duration::from_secs(20));
    assert!(dropped_line_count.expect("the caller is blocked") > 0);
    let lines = io::BufReader::new(reader).lines();
    for (index, line) in lines.take(MAX_QUEUED_LINE_COUNT).enumerate() {
        assert_eq!(line.unwrap(), format!("{index:099}"));
    }
}
