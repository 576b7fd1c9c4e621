//! Bounds the bytes that a server holds, in total and for each tenant.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

/// A tenant may hold this many bytes for each that stays free.
const TENANT_BYTES_PER_FREE_BYTE: u64 = 7;

/// One tenant, named by a `K`, may use half of it, and 7/8 of what the others leave. So the tenants
/// that hold most are refused first. It never waits, as the holders of the budget may be waiting for
/// the caller.
pub struct ByteBudget<K> {
    max_bytes: AtomicU64,
    usage: Mutex<Usage<K>>,
}

struct Usage<K> {
    total_bytes: u64,
    /// Has no entry of zero.
    tenant_bytes: BTreeMap<K, u64>,
}

/// The limit that refused a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BudgetScope {
    Tenant,
    Server,
}

/// Counts toward its budget until it is dropped.
pub struct Reservation<K: Ord + Clone> {
    budget: Arc<ByteBudget<K>>,
    tenant: K,
    byte_count: u64,
}

impl<K: Ord + Clone> ByteBudget<K> {
    pub fn new(max_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            max_bytes: max_bytes.into(),
            usage: Mutex::new(Usage {
                total_bytes: 0,
                tenant_bytes: BTreeMap::new(),
            }),
        })
    }

    pub fn get_max_bytes(&self, scope: BudgetScope) -> u64 {
        match scope {
            BudgetScope::Tenant => self.max_bytes.load(Relaxed) / 2,
            BudgetScope::Server => self.max_bytes.load(Relaxed),
        }
    }

    pub fn set_max_bytes(&self, max_bytes: u64) {
        self.max_bytes.store(max_bytes, Relaxed);
    }

    /// Returns a reservation of no bytes.
    pub fn create_reservation(self: &Arc<Self>, tenant: K) -> Reservation<K> {
        Reservation {
            budget: self.clone(),
            tenant,
            byte_count: 0,
        }
    }
}

impl<K: Ord + Clone> Reservation<K> {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the sum of the tenant's reservations.
    pub fn get_tenant_bytes(&self) -> u64 {
        *(self.budget.usage.lock().tenant_bytes.get(&self.tenant)).unwrap_or(&0)
    }

    /// Fails, and changes nothing, if `byte_count` bytes exceed a limit and are not the only ones
    /// in its scope. A reservation never shrinks.
    pub fn extend_to(&mut self, byte_count: u64) -> Result<(), BudgetScope> {
        if byte_count <= self.byte_count {
            return Ok(());
        }
        let (added_bytes, mut usage) = (byte_count - self.byte_count, self.budget.usage.lock());
        let tenant_bytes = usage.tenant_bytes.get(&self.tenant).unwrap_or(&0) + added_bytes;
        let total_bytes = usage.total_bytes + added_bytes;
        if tenant_bytes > (self.budget.get_max_bytes(BudgetScope::Tenant)).max(byte_count) {
            return Err(BudgetScope::Tenant);
        }
        let free_bytes =
            (self.budget.get_max_bytes(BudgetScope::Server)).saturating_sub(total_bytes);
        if total_bytes > byte_count
            && tenant_bytes > free_bytes.saturating_mul(TENANT_BYTES_PER_FREE_BYTE)
        {
            return Err(BudgetScope::Server);
        }
        usage.tenant_bytes.insert(self.tenant.clone(), tenant_bytes);
        (usage.total_bytes, self.byte_count) = (total_bytes, byte_count);
        Ok(())
    }
}

impl<K: Ord + Clone> Drop for Reservation<K> {
    fn drop(&mut self) {
        if self.byte_count == 0 {
            return;
        }
        let mut usage = self.budget.usage.lock();
        usage.total_bytes -= self.byte_count;
        if let Entry::Occupied(mut entry) = usage.tenant_bytes.entry(self.tenant.clone()) {
            *entry.get_mut() -= self.byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_apply_until_the_reservations_are_dropped() {
        let budget = ByteBudget::new(100);
        let [mut first, mut second, mut third, mut fourth] =
            ["a", "a", "b", "c"].map(|tenant| budget.create_reservation(tenant));
        assert_eq!(first.extend_to(30), Ok(()));
        assert_eq!(second.extend_to(21), Err(BudgetScope::Tenant));
        assert_eq!(second.extend_to(20), Ok(()));
        assert_eq!(third.extend_to(44), Err(BudgetScope::Server));
        assert_eq!(third.extend_to(43), Ok(()));
        assert_eq!(fourth.extend_to(7), Err(BudgetScope::Server));
        assert_eq!(fourth.extend_to(6), Ok(()));
        drop(first);
        assert_eq!(fourth.extend_to(30), Ok(()));
        drop((second, third, fourth));
        let usage = budget.usage.lock();
        assert_eq!((usage.total_bytes, usage.tenant_bytes.len()), (0, 0));
    }

    #[test]
    fn only_reservation_may_exceed_the_limits() {
        let budget = ByteBudget::new(100);
        let [mut first, mut second] = ["a", "b"].map(|tenant| budget.create_reservation(tenant));
        assert_eq!(first.extend_to(500), Ok(()));
        assert_eq!(second.extend_to(1), Err(BudgetScope::Server));
    }
}
