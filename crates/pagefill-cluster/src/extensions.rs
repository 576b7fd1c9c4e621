//! State that a higher layer keeps for a tenant, without the tenant's types depending on that layer.

use std::{any::Any, sync::OnceLock};

const MAX_TYPE_COUNT: usize = 6;

/// Holds one value of each type. A lookup takes no lock.
#[derive(Default)]
pub(crate) struct Extensions([OnceLock<Box<dyn Any + Send + Sync>>; MAX_TYPE_COUNT]);

impl Extensions {
    /// Returns the value of type `T`, which the first call creates.
    pub fn get<T: Any + Default + Send + Sync>(&self) -> &T {
        (self.0.iter())
            .find_map(|slot| slot.get_or_init(|| Box::<T>::default()).downcast_ref())
            .expect("MAX_TYPE_COUNT covers every type")
    }
}
