//! Logs a server's panics, and ends the process unless the panic fails only one request.
//!
//! A server that has lost a background task, or half of a protocol step, would answer its peers' pings
//! and make no progress. Its end causes a failover.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::panic;
use std::sync::Arc;

use pagefill_runtime::panic_scope::is_panic_contained;

use crate::log_queue::LogQueue;

/// The default hook writes to standard error directly, so a stalled reader would prevent the exit.
pub fn install_panic_hook(log_queue: Arc<LogQueue>) {
    panic::set_hook(Box::new(move |panic| {
        let backtrace = Some(Backtrace::capture())
            .filter(|backtrace| backtrace.status() == BacktraceStatus::Captured)
            .map(|backtrace| backtrace.to_string());
        let panic = panic.to_string();
        if is_panic_contained() {
            return tracing::error!(panic, backtrace, "a request has failed on a bug");
        }
        tracing::error!(panic, backtrace, "aborting on a bug outside a request");
        log_queue.drain_lines("");
        std::process::abort();
    }));
}

/// Must precede the runtime's shutdown, at which work that still uses the runtime panics.
pub fn remove_panic_hook() {
    drop(panic::take_hook());
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use clap::Parser;
    use pagefill_runtime::panic_scope::{PanicScope, catch_future_panic};
    use pagefill_storage::run_blocking;
    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use crate::process::ProcessOptions;

    const ORIGIN_VARIABLE: &str = "PAGEFILL_TEST_PANIC_ORIGIN";

    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        process: ProcessOptions,
    }

    fn raise_panic() {
        panic!("planted");
    }

    #[test]
    #[ignore = "the child process of `only_a_panic_outside_a_request_ends_the_process`"]
    fn run_server_with_panic() {
        let Ok(origin) = std::env::var(ORIGIN_VARIABLE) else {
            return;
        };
        let (current, maximum) = (Some(0), Some(0));
        setrlimit(Resource::Core, Rlimit { current, maximum }).unwrap();
        let handler = catch_future_panic(async move {
            match origin.as_str() {
                "handler" => raise_panic(),
                "blocking work of a handler" => run_blocking(raise_panic).await,
                "task" => _ = tokio::spawn(async { raise_panic() }).await,
                "blocking work of a task" => _ = tokio::spawn(run_blocking(raise_panic)).await,
                "thread" => _ = std::thread::spawn(raise_panic).join(),
                _ => {
                    let _scope = PanicScope::enter(false);
                    raise_panic()
                }
            }
        });
        let command = async { Ok(_ = tokio::spawn(handler).await?) };
        let process = Arguments::parse_from(["test"]).process;
        process.run(true, true, command).unwrap();
    }

    #[test]
    fn only_a_panic_outside_a_request_ends_the_process() {
        for (origin, is_fatal) in [
            ("handler", false),
            ("blocking work of a handler", false),
            ("task", true),
            ("blocking work of a task", true),
            ("thread", true),
            ("protocol step in a handler", true),
        ] {
            let output = Command::new(std::env::current_exe().unwrap())
                .args(["--ignored", "--nocapture", "run_server_with_panic"])
                .env(ORIGIN_VARIABLE, origin)
                .output()
                .unwrap();
            let log = String::from_utf8_lossy(&output.stderr);
            let expected = match is_fatal {
                true => (None, Some(Signal::ABORT.as_raw())),
                false => (Some(0), None),
            };
            let actual = (output.status.code(), output.status.signal());
            assert_eq!(actual, expected, "{origin}: {log}");
            assert!(
                log.contains("panicked at") && log.contains("planted"),
                "{origin}: {log}"
            );
        }
    }
}
