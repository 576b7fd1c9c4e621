//! Concurrency primitives that know nothing of databases or clusters.

mod byte_budget;
mod caching_allocator;
mod cpu_clock;
mod cpu_pressure;
mod delay_control;
mod fair_queue;
pub mod inline;
mod next_flight;
pub mod panic_scope;
mod retry;
mod short_slice;
mod single_flight;

pub use byte_budget::{BudgetScope, ByteBudget, Reservation};
pub use caching_allocator::{CachingAllocator, enable_block_cache};
pub use cpu_clock::read_thread_cpu_time;
pub use cpu_pressure::CpuPressure;
pub use delay_control::DelayControl;
pub use fair_queue::{Capacity, Demand, FairQueue, LimitScope, TenantId};
pub use next_flight::{Flight, NextFlight};
pub use retry::{Backoff, RetryPolicy, add_jitter};
pub use short_slice::{request_default_slice, request_short_slice};
pub use single_flight::SingleFlight;
