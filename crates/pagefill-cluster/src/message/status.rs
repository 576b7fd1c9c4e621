//! What the admin API reports.

use std::{fmt, path::PathBuf};

use pagefill_format::{
    CpuQuota, Durability, Epoch, StandbyCachePercent, StatementTimeout, TenantName, Txid,
};
use pagefill_storage::LogHead;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::Error};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TenantState {
    /// No reachable server owns the tenant. Its next request opens it.
    Closed,
    Incomplete,
    Complete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Draining,
    Unreachable,
}

impl fmt::Display for TenantState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantStatus {
    #[schema(value_type = String)]
    pub name: TenantName,
    pub owner: Option<String>,
    /// Named once it has loaded its working set.
    pub standby: Option<String>,
    /// Whether a standby, named or still loading, has been sent the hot pages.
    pub standby_has_hot_pages: bool,
    pub witness: Option<String>,
    #[schema(value_type = String)]
    pub durability: Durability,
    /// Whether commits are acknowledged from the group's disks. At the `replicated` level they go
    /// to the bucket instead while the group does not span three racks.
    pub is_replicating: bool,
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// The newest durable transaction.
    #[schema(value_type = u64)]
    pub txid: Txid,
    /// The newest transaction in the bucket.
    #[schema(value_type = u64)]
    pub stored_txid: Txid,
    pub state: TenantState,
    pub page_size: u32,
    pub page_count: u32,
    pub missing_page_count: u32,
    #[schema(value_type = Option<String>)]
    pub database_path: Option<PathBuf>,
    pub fill_paused: bool,
    pub fill_pages_per_second: f64,
    pub fill_error: Option<String>,
    /// Disk space that the standby uses.
    pub standby_bytes: u64,
    // A peer message has this and the next two as tagged fields.
    #[serde(
        default,
        serialize_with = "serialize_in_json",
        deserialize_with = "deserialize_from_json"
    )]
    #[schema(value_type = u8)]
    pub standby_cache_percent: StandbyCachePercent,
    /// In cores.
    #[serde(
        default,
        serialize_with = "serialize_in_json",
        deserialize_with = "deserialize_from_json"
    )]
    #[schema(value_type = Option<f64>)]
    pub cpu_quota: Option<CpuQuota>,
    /// Absent for the owner's `--statement-timeout`.
    #[serde(
        default,
        serialize_with = "serialize_in_json",
        deserialize_with = "deserialize_from_json"
    )]
    #[schema(value_type = Option<String>)]
    pub statement_timeout: Option<StatementTimeout>,
    /// Null unless one is running.
    #[serde(
        default,
        serialize_with = "serialize_in_json",
        deserialize_with = "deserialize_from_json"
    )]
    pub schema_change: Option<SchemaChangeStatus>,
    pub layer_count: usize,
    /// The size in the bucket of the current layers.
    pub stored_bytes: u64,
    pub size_quota_bytes: Option<u64>,
    /// The percentage present of each of 128 equal page ranges.
    #[schema(value_type = Vec<u32>)]
    pub presence_map: Vec<u8>,
}

/// The running statement of a transaction that changes the schema, or a running VACUUM.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SchemaChangeStatus {
    /// Its first 1,000 bytes. Empty for a read-only admin token.
    pub sql: String,
    pub elapsed_ms: u64,
    pub read_page_count: u64,
    pub written_page_count: u64,
    /// Both are present once a large commit is being uploaded.
    pub uploaded_page_count: Option<u64>,
    pub upload_page_count: Option<u64>,
}

fn serialize_in_json<S: Serializer>(
    value: &impl Serialize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => value.serialize(serializer),
        false => serializer.serialize_unit(),
    }
}

fn deserialize_from_json<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    match deserializer.is_human_readable() {
        true => T::deserialize(deserializer),
        false => Ok(T::default()),
    }
}

impl TenantStatus {
    /// Describes a tenant of which only the name is known.
    fn new_unopened(name: TenantName) -> Self {
        Self {
            name,
            owner: None,
            standby: None,
            standby_has_hot_pages: false,
            witness: None,
            durability: Durability::Bucket,
            is_replicating: false,
            stored_txid: Txid::ZERO,
            epoch: Epoch::ZERO,
            txid: Txid::ZERO,
            state: TenantState::Closed,
            page_size: 0,
            page_count: 0,
            missing_page_count: 0,
            database_path: None,
            fill_paused: false,
            fill_pages_per_second: 0.0,
            fill_error: None,
            standby_bytes: 0,
            standby_cache_percent: StandbyCachePercent::DEFAULT,
            cpu_quota: None,
            statement_timeout: None,
            schema_change: None,
            layer_count: 0,
            stored_bytes: 0,
            size_quota_bytes: None,
            presence_map: Vec::new(),
        }
    }

    /// Describes a tenant from its log alone.
    pub(crate) fn new_closed(name: TenantName, head: &LogHead) -> Self {
        Self {
            epoch: head.state.position.epoch,
            txid: head.state.txid,
            stored_txid: head.state.txid,
            durability: head.state.durability,
            is_replicating: head.state.may_have_unshipped_tail(),
            page_size: head.stack.page_size.into(),
            page_count: head.stack.get_page_count(),
            missing_page_count: head.stack.get_page_count(),
            layer_count: head.stack.layers.len(),
            stored_bytes: head.stack.get_stored_bytes(),
            size_quota_bytes: head.manifest.size_quota_bytes,
            standby_cache_percent: head.manifest.standby_cache_percent.unwrap_or_default(),
            cpu_quota: head.manifest.cpu_quota,
            statement_timeout: head.manifest.statement_timeout,
            ..Self::new_unopened(name)
        }
    }
}

/// A tenant in the list of tenants.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum TenantListEntry {
    Reported(Box<TenantStatus>),
    /// The tenant is closed or changing its owner, or its owner is unreachable or has no proof of ownership.
    NoOwnerReported {
        name: TenantName,
    },
}

impl TenantListEntry {
    pub fn get_name(&self) -> &TenantName {
        match self {
            Self::Reported(status) => &status.name,
            Self::NoOwnerReported { name } => name,
        }
    }

    pub fn get_status(&self) -> Option<&TenantStatus> {
        match self {
            Self::Reported(status) => Some(status),
            Self::NoOwnerReported { .. } => None,
        }
    }
}

impl From<TenantStatus> for TenantListEntry {
    fn from(status: TenantStatus) -> Self {
        Self::Reported(status.into())
    }
}

/// Every entry has the fields of a `TenantStatus`. Unknown ones are null, false or 0.
impl Serialize for TenantListEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Reported(status) => status.serialize(serializer),
            Self::NoOwnerReported { name } => {
                let status = TenantStatus::new_unopened(name.clone());
                let mut fields = serde_json::to_value(status).map_err(S::Error::custom)?;
                fields["state"] = "no_owner_reported".into();
                fields["durability"].take();
                fields["standby_cache_percent"].take();
                fields.serialize(serializer)
            }
        }
    }
}

/// A takeover from an owner that had stopped answering.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failover {
    #[schema(value_type = String)]
    pub tenant: TenantName,
    pub previous_owner: String,
    pub unix_ms: u64,
    /// From the decision to take over until the seal was durable.
    pub takeover_ms: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub id: String,
    pub rack: String,
    pub zone: Option<String>,
    pub address: String,
    pub state: NodeState,
    pub owned_tenant_count: u64,
    pub standby_tenant_count: u64,
    pub owned_bytes: u64,
    /// The disk space that its running fills still need.
    pub missing_bytes: u64,
    pub failover_count: u64,
    pub recent_failovers: Vec<Failover>,
}

/// The result of a restore in place. Restoring `previous_txid` undoes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Restoration {
    /// The new transaction, which has the restored state.
    #[schema(value_type = u64)]
    pub txid: Txid,
    #[schema(value_type = u64)]
    pub previous_txid: Txid,
    /// The transaction whose state was restored. `None` if that has expired already.
    #[schema(value_type = Option<u64>)]
    pub restored_txid: Option<Txid>,
}
