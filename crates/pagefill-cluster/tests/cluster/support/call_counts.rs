//! Counts calls of the store.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use tracing::{
    Dispatch, Event, Subscriber,
    field::Field,
    subscriber::{DefaultGuard, NoSubscriber},
};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, prelude::*};

/// Counts the store client's calls for tenants' objects, by operation and kind of object.
#[derive(Clone, Default)]
pub struct CallCounts(pub Arc<Mutex<BTreeMap<String, u64>>>);

impl<S: Subscriber> Layer<S> for CallCounts {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut fields = BTreeMap::new();
        event.record(&mut |field: &Field, value: &dyn std::fmt::Debug| {
            fields.insert(field.name(), format!("{value:?}").replace('"', ""));
        });
        if let (Some(key), Some(operation)) = (fields.get("key"), fields.get("operation"))
            && let [_, "app", kind, ..] = key.split('/').collect::<Vec<_>>()[..]
        {
            let method = operation.trim_start_matches("Conditional");
            *self.0.lock().entry(format!("{method} {kind}")).or_default() += 1;
        }
    }
}

impl CallCounts {
    /// Counts the calls of this thread until the guard is dropped.
    pub fn start_counting() -> (Self, DefaultGuard) {
        Self::count_events("pagefill_store::request")
    }

    /// Like `start_counting`, for the replies that transfer an object or a part of it.
    pub fn start_counting_downloads() -> (Self, DefaultGuard) {
        Self::count_events("pagefill_store::attempt")
    }

    fn count_events(target: &str) -> (Self, DefaultGuard) {
        // While only one dispatcher exists, `tracing` caches a call site's interest from the first
        // thread that reaches it, which may be that of another test.
        static SECOND_DISPATCHER: LazyLock<Dispatch> =
            LazyLock::new(|| Dispatch::new(NoSubscriber::new()));
        LazyLock::force(&SECOND_DISPATCHER);
        let counts = Self::default();
        let filter = Targets::new().with_target(target, tracing::Level::TRACE);
        let subscriber = tracing_subscriber::registry().with(counts.clone().with_filter(filter));
        (counts, subscriber.set_default())
    }
}
